#include "archive/base_copier.h"

#include <algorithm>
#include <chrono>

#include "archive/base_copy.h"
#include "archive/range_reader.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "transaction/log/metadata.h"

namespace twinleaf::archive {
namespace {

// Of one leaf thread, before compression.
constexpr size_t kMaxBytesPerMicrosecond = 20;

// A standby copies no metadata, so it could not complete such a row.
bool HasPartialRow(const storage::Metadata& metadata) {
  const transaction::MetadataKey prefix(transaction::MetadataKind::kPartialValue);
  return !storage::ListMetadata(metadata, prefix.view()).empty();
}

}  // namespace

Status RenewBaseCopies(const ShardResources& resources, const ArchiveFiles& files, Duration max_age,
                       std::span<const PartitionId> partitions,
                       absl::FunctionRef<bool(PartitionId)> is_primary) {
  TL_RETURN_IF_ERROR(files.CheckOwner(resources.control->GetMap()->state().cluster_id()));
  TL_ASSIGN_OR_RETURN(const auto copies, ListBaseCopies(files.location()));
  TL_ASSIGN_OR_RETURN(const Inventory inventory, files.ReadInventory());
  Status status;
  for (const PartitionId id : partitions) {
    const BaseCopy copy{id, resources.control->GetMap()->GetPartition(id).loss_epoch(),
                        resources.log->GetCommittedPosition(id),
                        CountMicroseconds(resources.environment.clock->GetWallTime())};
    const auto latest = copies.find(id);
    const bool is_current =
        latest != copies.end() && latest->second.timeline == copy.timeline &&
        latest->second.wall_time + CountMicroseconds(max_age) > copy.wall_time &&
        !inventory.GetRanges(id).empty() &&
        FindContinuation(inventory, latest->second) == &inventory.GetRanges(id).back();
    if (is_current || !is_primary(id)) continue;
    if (!resources.log->HasLease(id) || copy.position.epoch < copy.timeline ||
        HasPartialRow(resources.store->GetMetadata(id))) {
      status.Update(MakeError(errors::kRetryable, "partition {} cannot be copied now", id));
      continue;
    }
    status.Update(WriteBaseCopy(files.location(), copy, *resources.store, [&](size_t size) {
      io::SleepFiber(std::chrono::microseconds(size / kMaxBytesPerMicrosecond));
      return is_primary(id) ? OkStatus()
                            : MakeError(errors::kRetryable, "partition {} has moved", id);
    }));
  }
  return status;
}

Status ReplayArchivedPartition(const ArchiveFiles& files, replication::ArchiveReplay& replay) {
  TL_ASSIGN_OR_RETURN(const auto copies, ListBaseCopies(files.location()));
  const auto latest = copies.find(replay.partition());
  if (latest == copies.end() || latest->second.timeline >= replay.loss_epoch()) return OkStatus();
  const BaseCopy& copy = latest->second;
  if (copy.position > replay.committed()) {
    TL_RETURN_IF_ERROR(replay.ReplaceCopy(copy.position, [&](storage::PartitionLoader& loader) {
      return ReadBaseCopy(files.location(), copy, loader);
    }));
  }
  TL_ASSIGN_OR_RETURN(const Inventory inventory, files.ReadInventory());
  const LogRange* range = FindContinuation(inventory, copy);
  const LogPosition start = replay.committed();
  if (range == nullptr || range->last_lsn <= start.lsn) return OkStatus();
  RangeReader reader(files, range->runs, GetReplayStart(copy));
  while (true) {
    TL_ASSIGN_OR_RETURN(const bool has_record, reader.Next());
    if (!has_record) return OkStatus();
    const LogPosition position = reader.position();
    if (position.lsn <= start.lsn) continue;
    // The copy is of a later timeline than the base copy.
    if (position.epoch < start.epoch) return OkStatus();
    TL_RETURN_IF_ERROR(replay.AppendRecord(position, reader.payload()));
  }
}

}  // namespace twinleaf::archive
