#include "archive/stream_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "archive/settings.h"
#include "base/cluster_version.h"
#include "topology/change_log_state.h"
#include "topology/partition_rules.h"
#include "transaction/log/record.h"

namespace twinleaf::archive {
namespace {

// One of this many objects omits the runs whose objects have been deleted.
constexpr uint64_t kObjectsPerRunCleanup = 600;

}  // namespace

void StreamWriter::UpdatePartitions() {
  const topology::ClusterMapPointer map = resources_.control->GetMap();
  const NodeId node_id = resources_.control->GetNodeId();
  for (PartitionId id = 0; id < map->partition_count(); ++id) {
    const topology::Partition& partition = map->GetPartition(id);
    const topology::Copy* copy = topology::FindCopy(partition, node_id);
    const bool is_primary = partition.primary_node_id() == node_id && copy != nullptr &&
                            copy->shard() == resources_.shard;
    const auto entry = partitions_.find(id);
    if (entry != partitions_.end() && entry->second.timeline == partition.loss_epoch()) {
      entry->second.is_primary = is_primary;
      entry->second.was_demoted |= !is_primary;
    } else if (is_primary) {
      partitions_[id] = {
          .timeline = partition.loss_epoch(),
          .promotion_lsn = resources_.log->GetCommittedPosition(id).lsn,
          .archived_wall_time = ReadWallTime(*resources_.environment.clock, *resources_.control),
          .closed_wall_time = start_wall_time_};
    } else {
      partitions_.erase(id);
    }
  }
}

Status StreamWriter::ArchiveNewRecords(const ArchiveFiles& files) {
  TL_RETURN_IF_ERROR(WriteObject(files));
  TL_RETURN_IF_ERROR(ResumePartitions(files));
  if (partitions_.empty()) return OkStatus();
  std::vector<PartitionId> ended_partitions;
  for (const auto& [id, progress] : partitions_) {
    if (!progress.is_primary) ended_partitions.push_back(id);
  }
  resources_.log->ExtendReader(*reader_, read_partitions_);
  while (reader_->ReadNextRecords([this](const auto& record) { AddRecord(record); })) {
    if (encoder_.buffered_size() >= kObjectSize) {
      TL_RETURN_IF_ERROR(WriteObject(files));
    }
  }
  TL_RETURN_IF_ERROR(WriteObject(files));
  std::erase_if(partitions_, [&](const auto& entry) {
    return !entry.second.is_primary && std::ranges::binary_search(ended_partitions, entry.first);
  });
  return WriteHints(files);
}

bool StreamWriter::HasPrimary() const {
  return std::ranges::any_of(partitions_,
                             [](const auto& entry) { return entry.second.is_primary; });
}

bool StreamWriter::HasFormerPrimary() const {
  return std::ranges::any_of(partitions_,
                             [](const auto& entry) { return !entry.second.is_primary; });
}

uint64_t StreamWriter::GetArchivedWallTime() const {
  uint64_t wall_time = UINT64_MAX;
  for (const auto& [id, progress] : partitions_) {
    wall_time = std::min(wall_time, progress.archived_wall_time);
  }
  return wall_time;
}

Status StreamWriter::ResumePartitions(const ArchiveFiles& files) {
  while (true) {
    std::vector<PartitionId> new_partitions;
    for (const auto& [id, progress] : partitions_) {
      if (!progress.is_resumed) new_partitions.push_back(id);
    }
    if (new_partitions.empty()) return OkStatus();
    TL_ASSIGN_OR_RETURN(const Inventory inventory, ReadInventory(files, new_partitions));
    for (auto& [id, progress] : partitions_) {
      if (!std::ranges::binary_search(new_partitions, id)) continue;
      progress.is_resumed = true;
      if (inventory.GetRanges(id).empty()) continue;
      const LogRange& range = inventory.GetRanges(id).back();
      if (range.timeline == progress.timeline) {
        progress.first_archived_lsn = range.runs.front().first_lsn();
        progress.read_lsn = progress.last_archived_lsn = range.last_lsn;
        progress.max_archived_timestamp =
            std::ranges::max(range.runs, {}, &Run::last_object_timestamp).last_object_timestamp();
      }
      progress.closed_wall_time = std::max(start_wall_time_, range.closed_wall_time);
      progress.archived_wall_time = progress.closed_wall_time;
      if (progress.was_demoted) {
        std::ranges::copy(inventory.ListGaps(id), std::back_inserter(fillable_gaps_));
      }
    }
    OpenReader();
  }
}

// An end that is too early only makes the stream repeat records.
StatusOr<Inventory> StreamWriter::ReadInventory(const ArchiveFiles& files,
                                                std::span<const PartitionId> partitions) const {
  TL_RETURN_IF_ERROR(files.CheckOwner(resources_.control->GetMap()->state().cluster_id()));
  TL_ASSIGN_OR_RETURN(Inventory inventory, files.ReadHintedInventory(partitions));
  const auto is_unknown = [&](PartitionId id) {
    if (inventory.GetRanges(id).empty()) return true;
    // The hints of a successor's base copy do not lead to the records before a gap.
    const auto entry = partitions_.find(id);
    return entry != partitions_.end() && entry->second.was_demoted &&
           inventory.GetRanges(id).front().runs.front().first_lsn() >
               entry->second.promotion_lsn + 1;
  };
  if (std::ranges::any_of(partitions, is_unknown)) return files.ReadInventory();
  return inventory;
}

void StreamWriter::OpenReader() {
  const uint64_t max_wall_time =
      CountMicroseconds(resources_.environment.clock->GetWallTime() + kMaxClockSkew);
  uint64_t start_wall_time = max_wall_time;
  read_partitions_.clear();
  for (const auto& [id, progress] : partitions_) {
    // A time in the future is that of a wrong clock, and says nothing about this leaf's log.
    const uint64_t time = progress.closed_wall_time;
    start_wall_time = std::min(start_wall_time, time > max_wall_time ? 0 : time);
    read_partitions_.push_back(id);
  }
  if (read_partitions_.empty()) return;
  reader_ = resources_.log->CreateHistoryReader(
      read_partitions_, WallTime(std::chrono::microseconds(start_wall_time)) - kMaxClockSkew);
}

void StreamWriter::AddRecord(const storage::CommittedRecord& record) {
  const auto entry = partitions_.find(record.partition);
  if (entry == partitions_.end()) return;
  Progress& progress = entry->second;
  if (!progress.is_resumed || record.position.epoch < progress.timeline) return;
  // After all nodes have returned to older disks, the cluster uses the same LSNs and epochs again.
  if (record.position.lsn >= progress.first_archived_lsn &&
      record.position.lsn <= progress.last_archived_lsn) {
    const StatusOr<transaction::Record> decoded = transaction::DecodeRecord(record.batch);
    has_diverged_ |= decoded.ok() && decoded->timestamp > progress.max_archived_timestamp;
  }
  if (has_diverged_ || record.position.lsn <= progress.read_lsn) return;
  if (record.position.lsn > progress.read_lsn + 1) {
    has_unwritten_gap_ = true;
    if (progress.read_lsn != 0) {
      spdlog::warn("partition {}: LSNs {} to {} are not archived, and this leaf's log lacks them",
                   record.partition, progress.read_lsn + 1, record.position.lsn - 1);
    }
  }
  progress.read_lsn = record.position.lsn;
  encoder_.AddRecord(record.partition, progress.timeline, record.position, record.batch);
}

Status StreamWriter::WriteObject(const ArchiveFiles& files) {
  if (has_diverged_) {
    if (files.CheckOwner(resources_.control->GetMap()->state().cluster_id()).ok()) {
      TL_RETURN_IF_ERROR(files.Abandon());
    }
    return files.MakeAbandonedError();
  }
  if (unwritten_object_.empty() && encoder_.buffered_size() == 0) return OkStatus();
  const uint64_t now = ReadWallTime(*resources_.environment.clock, *resources_.control);
  const topology::ClusterMapPointer map = resources_.control->GetMap();
  const topology::ChangeLogState state = topology::ReadChangeLogState(map->state().catalog());
  const std::string stream = files.MakeStreamName(stream_id_);
  TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk&) {
    if (unwritten_object_.empty()) {
      const bool cleans_runs = ++object_count_ % kObjectsPerRunCleanup == 0;
      const uint64_t first_timestamp = cleans_runs ? files.FindFirstObject(stream).value_or(0) : 0;
      unwritten_object_ = encoder_.FinishObject(now, first_timestamp, state.last_schema_change());
    }
    return files.WriteObject(map->state().cluster_id(), stream, encoder_.index().timestamp(),
                             unwritten_object_);
  }));
  has_stored_gap_ |= std::exchange(has_unwritten_gap_, false);
  resources_.statistics->written_byte_count += std::exchange(unwritten_object_, {}).size();
  for (const Run& run : encoder_.index().runs()) {
    const auto entry = partitions_.find(run.partition());
    if (entry == partitions_.end() || entry->second.read_lsn != run.last_lsn() ||
        run.closed_timestamp() == 0) {
      continue;
    }
    entry->second.archived_wall_time = entry->second.closed_wall_time = run.closed_wall_time();
  }
  return OkStatus();
}

Status StreamWriter::WriteHints(const ArchiveFiles& files) {
  if (resources_.control->GetMap()->state().cluster_version() < cluster_version::kSafetyFixes) {
    return OkStatus();
  }
  std::vector<PartitionId> ids;
  for (const auto& [id, progress] : partitions_) {
    if (progress.is_resumed && !progress.has_hint) ids.push_back(id);
  }
  TL_RETURN_IF_ERROR(files.location().RunOnWorkers(ids.size(), [&](io::Disk&, size_t i) {
    return files.WriteHint(ids[i], files.MakeStreamName(stream_id_));
  }));
  for (auto& [id, progress] : partitions_) progress.has_hint |= std::ranges::binary_search(ids, id);
  return OkStatus();
}

}  // namespace twinleaf::archive
