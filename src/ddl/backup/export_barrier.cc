#include "ddl/backup/export_barrier.h"

#include <chrono>
#include <optional>

#include "archive/base_copy.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "ddl/backup/log_archive.h"

namespace twinleaf::ddl {
namespace {

// Three periods of the archivers.
constexpr Duration kLoadTimeout = std::chrono::seconds(3);

// Returns the first partition that a restore would not bring to `timestamp`, if there is one.
StatusOr<std::optional<PartitionId>> FindLatePartition(const archive::ArchiveFiles& files,
                                                       const topology::ClusterMap& map,
                                                       uint64_t timestamp) {
  TL_ASSIGN_OR_RETURN(const auto copies, archive::ListBaseCopies(files.location()));
  TL_ASSIGN_OR_RETURN(const archive::Inventory inventory, files.ReadInventory());
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    // A restore stops at a gap after the base copy. Without a base copy, it is refused.
    const archive::LogRange* range =
        copies.contains(id) ? FindContinuation(inventory, copies.at(id))
                            : inventory.FindRange(id, map.GetPartition(id).loss_epoch());
    if (range == nullptr || range->closed_timestamp < timestamp) return id;
  }
  return std::nullopt;
}

}  // namespace

StatusOr<uint64_t> WaitForExport(const Resources& resources, Duration timeout,
                                 absl::FunctionRef<Status()> check_interrupt) {
  const topology::ClusterMapPointer map = resources.control_client->GetMap();
  const archive::Settings settings = archive::ReadSettings(map->state().catalog());
  if (settings.location().empty()) return 0;
  TL_ASSIGN_OR_RETURN(
      const archive::ArchiveFiles files,
      archive::ArchiveFiles::Locate(resources.environment, resources.storage, settings));
  // A barrier that refuses nothing raises this clock above the commits of other coordinators.
  TL_RETURN_IF_ERROR(resources.data_client->RaiseTableBarrier({}, {}));
  const uint64_t timestamp = resources.data_client->ReadClock();
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + timeout;
  Status timeout_error =
      MakeError(errors::kIo, "Log archive '{}' does not answer", settings.location());
  const auto check_wait = [&] {
    return clock.GetMonotonicTime() > deadline ? timeout_error : check_interrupt();
  };
  while (true) {
    TL_ASSIGN_OR_RETURN(const std::optional<PartitionId> late_partition,
                        AccessStorage(resources, check_wait, [files, map, timestamp] {
                          return FindLatePartition(files, *map, timestamp);
                        }));
    if (!late_partition) return timestamp;
    timeout_error = MakeError(errors::kIo, "Log archive '{}' lacks commits of partition {}",
                              settings.location(), *late_partition);
    TL_RETURN_IF_ERROR(check_wait());
    io::SleepFiber(kRetryDelay);
  }
}

bool TryExportLoad(const Resources& resources, absl::FunctionRef<Status()> check_interrupt) {
  return WaitForExport(resources, kLoadTimeout, check_interrupt).ok();
}

}  // namespace twinleaf::ddl
