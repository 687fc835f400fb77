#include "archive/stream_writer.h"

#include <algorithm>
#include <utility>

#include "archive/settings.h"
#include "topology/change_log_state.h"
#include "topology/partition_rules.h"

namespace twinleaf::archive {
namespace {

// Before compression. A single record can exceed it.
constexpr size_t kObjectSize = size_t{8} << 20;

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
    } else if (is_primary) {
      partitions_[id] = {
          .timeline = partition.loss_epoch(),
          .closed_timestamp = CountMicroseconds(resources_.environment.clock->GetWallTime()),
          .closed_wall_time = start_wall_time_};
    } else {
      partitions_.erase(id);
    }
  }
}

Status StreamWriter::ArchiveNewRecords(const ArchiveFiles& files, uint64_t expiry_timestamp) {
  TL_RETURN_IF_ERROR(WriteObject(files, expiry_timestamp));
  TL_RETURN_IF_ERROR(ResumePartitions(files));
  if (partitions_.empty()) return OkStatus();
  std::vector<PartitionId> ended_partitions;
  for (const auto& [id, progress] : partitions_) {
    if (!progress.is_primary) ended_partitions.push_back(id);
  }
  resources_.log->ExtendReader(*reader_, read_partitions_);
  while (reader_->ReadNextRecords([this](const auto& record) { AddRecord(record); })) {
    if (encoder_.buffered_size() >= kObjectSize) {
      TL_RETURN_IF_ERROR(WriteObject(files, expiry_timestamp));
    }
  }
  TL_RETURN_IF_ERROR(WriteObject(files, expiry_timestamp));
  std::erase_if(partitions_, [&](const auto& entry) {
    return !entry.second.is_primary && std::ranges::binary_search(ended_partitions, entry.first);
  });
  return OkStatus();
}

uint64_t StreamWriter::GetArchivedTimestamp() const {
  uint64_t timestamp = UINT64_MAX;
  for (const auto& [id, progress] : partitions_) {
    timestamp = std::min(timestamp, progress.closed_timestamp);
  }
  return timestamp;
}

Status StreamWriter::ResumePartitions(const ArchiveFiles& files) {
  if (std::ranges::all_of(partitions_, [](const auto& entry) { return entry.second.is_resumed; })) {
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(files.CheckOwner(resources_.control->GetMap()->state().cluster_id()));
  TL_ASSIGN_OR_RETURN(const Inventory inventory, files.ReadInventory());
  uint64_t start_wall_time = UINT64_MAX;
  read_partitions_.clear();
  for (auto& [id, progress] : partitions_) {
    const std::span<const LogRange> ranges = inventory.GetRanges(id);
    if (!std::exchange(progress.is_resumed, true) && !ranges.empty()) {
      const LogRange& range = ranges.back();
      if (range.timeline == progress.timeline) progress.read_lsn = range.last_lsn;
      progress.closed_timestamp = std::max(start_wall_time_, range.closed_timestamp);
      progress.closed_wall_time = std::max(start_wall_time_, range.closed_wall_time);
    }
    start_wall_time = std::min(start_wall_time, progress.closed_wall_time);
    read_partitions_.push_back(id);
  }
  if (read_partitions_.empty()) return OkStatus();
  reader_ = resources_.log->CreateHistoryReader(
      read_partitions_, WallTime(std::chrono::microseconds(start_wall_time)) - kMaxClockSkew);
  return OkStatus();
}

void StreamWriter::AddRecord(const storage::CommittedRecord& record) {
  const auto entry = partitions_.find(record.partition);
  if (entry == partitions_.end()) return;
  Progress& progress = entry->second;
  if (!progress.is_resumed || record.position.lsn <= progress.read_lsn ||
      record.position.epoch < progress.timeline) {
    return;
  }
  progress.read_lsn = record.position.lsn;
  encoder_.AddRecord(record.partition, progress.timeline, record.position, record.batch);
}

Status StreamWriter::WriteObject(const ArchiveFiles& files, uint64_t expiry_timestamp) {
  if (unwritten_object_.empty() && encoder_.buffered_size() == 0) return OkStatus();
  const uint64_t now = CountMicroseconds(resources_.environment.clock->GetWallTime());
  const topology::ChangeLogState state =
      topology::ReadChangeLogState(resources_.control->GetMap()->state().catalog());
  TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk&) {
    if (unwritten_object_.empty()) {
      unwritten_object_ = encoder_.FinishObject(now, expiry_timestamp, state.last_schema_change());
    }
    return files.WriteObject(files.MakeStreamName(stream_id_), encoder_.index().timestamp(),
                             unwritten_object_);
  }));
  resources_.statistics->written_byte_count += std::exchange(unwritten_object_, {}).size();
  for (const Run& run : encoder_.index().runs()) {
    const auto entry = partitions_.find(run.partition());
    if (entry == partitions_.end() || entry->second.read_lsn != run.last_lsn() ||
        run.closed_timestamp() == 0) {
      continue;
    }
    entry->second.closed_timestamp = run.closed_timestamp();
    entry->second.closed_wall_time = run.closed_wall_time();
  }
  return OkStatus();
}

}  // namespace twinleaf::archive
