#include "archive/base_copier.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "archive/base_copy.h"
#include "archive/range_reader.h"
#include "archive/recovery_point.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "transaction/log/metadata.h"

namespace twinleaf::archive {
namespace {

// Of one leaf thread, before compression.
constexpr size_t kMaxBytesPerMicrosecond = 20;
// A recovery point that is this much later than a base copy covers all changes in it.
constexpr Duration kMinCopyOverlap = std::chrono::minutes(1);

// A standby copies no metadata, so it could not complete such a row.
bool HasPartialRow(const storage::Metadata& metadata) {
  const transaction::MetadataKey prefix(transaction::MetadataKind::kPartialValue);
  return !storage::ListMetadata(metadata, prefix.view()).empty();
}

// Returns whether `latest` is later than its partition's copy in `lost_copies`, if there is one.
bool FollowsLostCopies(const BaseCopy& latest, std::span<const BaseCopy> lost_copies) {
  return std::ranges::none_of(lost_copies, [&](const BaseCopy& lost) {
    return lost.partition == latest.partition && lost >= latest;
  });
}

// Returns those of `partitions` whose latest base copy is lost, too old or followed by a gap.
StatusOr<std::vector<PartitionId>> ListOutdatedPartitions(const ShardResources& resources,
                                                          const ArchiveFiles& files,
                                                          const std::string& stream,
                                                          Duration max_age,
                                                          std::span<const PartitionId> partitions,
                                                          std::span<const BaseCopy> lost_copies) {
  TL_ASSIGN_OR_RETURN(const auto copies, ListBaseCopies(files.location()));
  const WallTime now = resources.control->GetConfirmedWallTime().value_or(
      resources.environment.clock->GetWallTime());
  std::vector<PartitionId> outdated_ids;
  std::vector<PartitionId> unverified_ids;
  for (const PartitionId id : partitions) {
    const auto latest = copies.find(id);
    const bool is_recent =
        latest != copies.end() && FollowsLostCopies(latest->second, lost_copies) &&
        latest->second.timeline == resources.control->GetMap()->GetPartition(id).loss_epoch() &&
        latest->second.wall_time + CountMicroseconds(max_age) > CountMicroseconds(now);
    (is_recent ? unverified_ids : outdated_ids).push_back(id);
  }
  // The hinted streams usually suffice to show that there is no gap.
  for (const bool uses_hints : {true, false}) {
    if (unverified_ids.empty()) break;
    TL_ASSIGN_OR_RETURN(
        const Inventory inventory,
        uses_hints ? files.ReadHintedInventory(unverified_ids, {stream}) : files.ReadInventory());
    std::erase_if(unverified_ids, [&](PartitionId id) {
      return !inventory.GetRanges(id).empty() &&
             FindContinuation(inventory, copies.at(id)) == &inventory.GetRanges(id).back();
    });
  }
  outdated_ids.insert(outdated_ids.end(), unverified_ids.begin(), unverified_ids.end());
  return outdated_ids;
}

// Deletes the previous copies of those `partitions` whose latest copy a standby can use.
Status DeleteSupersededCopies(const ArchiveFiles& files, std::span<const PartitionId> partitions,
                              std::span<const BaseCopy> lost_copies) {
  TL_ASSIGN_OR_RETURN(auto copies, ListAllBaseCopies(files.location()));
  for (const PartitionId id : partitions) {
    if (copies[id].size() < 2 || !FollowsLostCopies(copies[id].front(), lost_copies)) continue;
    const BaseCopy& latest = copies[id].front();
    TL_ASSIGN_OR_RETURN(const std::optional<RecoveryPoint> point, FindRecoveryPoint(files));
    if (point && point->wall_time() > latest.wall_time + CountMicroseconds(kMinCopyOverlap)) {
      TL_RETURN_IF_ERROR(DeleteEarlierCopies(files.location(), latest));
    }
  }
  return OkStatus();
}

Status RenewBaseCopy(const ShardResources& resources, const ArchiveFiles& files,
                     const std::string& stream, PartitionId id,
                     absl::FunctionRef<bool(PartitionId)> is_primary) {
  std::vector<std::string> earlier_streams;
  TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk&) -> Status {
    TL_ASSIGN_OR_RETURN(earlier_streams, files.ListHints(id));
    return OkStatus();
  }));
  std::erase(earlier_streams, stream);
  if (!is_primary(id)) return OkStatus();
  const BaseCopy copy{id, resources.control->GetMap()->GetPartition(id).loss_epoch(),
                      resources.log->GetCommittedPosition(id),
                      ReadWallTime(*resources.environment.clock, *resources.control)};
  if (!resources.log->HasLease(id) || copy.position.epoch < copy.timeline ||
      HasPartialRow(resources.store->GetMetadata(id))) {
    return MakeError(errors::kRetryable, "partition {} cannot be copied now", id);
  }
  TL_RETURN_IF_ERROR(WriteBaseCopy(files.location(), copy, *resources.store, [&](size_t size) {
    io::SleepFiber(std::chrono::microseconds(size / kMaxBytesPerMicrosecond));
    return is_primary(id) ? OkStatus()
                          : MakeError(errors::kRetryable, "partition {} has moved", id);
  }));
  // The copy can have gone to the mount point of storage that is not mounted.
  TL_RETURN_IF_ERROR(files.CheckOwner(resources.control->GetMap()->state().cluster_id()));
  return files.location().RunOnWorker([&](io::Disk&) {
    for (const std::string& name : earlier_streams) files.DeleteHint(id, name);
    return OkStatus();
  });
}

}  // namespace

Status RenewBaseCopies(const ShardResources& resources, const ArchiveFiles& files,
                       uint64_t stream_id, Duration max_age,
                       std::span<const PartitionId> partitions,
                       std::span<const BaseCopy> lost_copies,
                       absl::FunctionRef<bool(PartitionId)> is_primary) {
  TL_RETURN_IF_ERROR(files.CheckOwner(resources.control->GetMap()->state().cluster_id()));
  const std::string stream = files.MakeStreamName(stream_id);
  TL_ASSIGN_OR_RETURN(
      const std::vector<PartitionId> outdated_ids,
      ListOutdatedPartitions(resources, files, stream, max_age, partitions, lost_copies));
  Status status = DeleteSupersededCopies(files, partitions, lost_copies);
  for (const PartitionId id : outdated_ids) {
    status.Update(RenewBaseCopy(resources, files, stream, id, is_primary));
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
