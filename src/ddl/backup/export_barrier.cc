#include "ddl/backup/export_barrier.h"

#include <chrono>
#include <map>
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
std::optional<PartitionId> FindLatePartition(const std::map<PartitionId, archive::BaseCopy>& copies,
                                             const archive::Inventory& inventory,
                                             const topology::ClusterMap& map, uint64_t timestamp) {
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
  while (true) {
    const MonotonicTime start_time = clock.GetMonotonicTime();
    TL_ASSIGN_OR_RETURN(
        const auto copies,
        AccessStorage(resources, files.location(), timeout, check_interrupt,
                      [files] { return archive::ListBaseCopies(files.location()); }));
    TL_ASSIGN_OR_RETURN(const archive::Inventory inventory,
                        ReadInventory(resources, files, timeout, check_interrupt));
    const std::optional<PartitionId> late_partition =
        FindLatePartition(copies, inventory, *map, timestamp);
    if (!late_partition) return timestamp;
    if (start_time > deadline) {
      return MakeError(errors::kIo, "Log archive '{}' lacks commits of partition {}",
                       settings.location(), *late_partition);
    }
    TL_RETURN_IF_ERROR(check_interrupt());
    io::SleepFiber(kRetryDelay);
  }
}

bool TryExportLoad(const Resources& resources, absl::FunctionRef<Status()> check_interrupt) {
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + kLoadTimeout;
  const auto check_wait = [&] {
    if (clock.GetMonotonicTime() <= deadline) return check_interrupt();
    return MakeError(errors::kIo, "The log archive lacks the load");
  };
  return WaitForExport(resources, kLoadTimeout, check_wait).ok();
}

}  // namespace twinleaf::ddl
