#include "replication/shard_context.h"

#include <algorithm>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {

bool ShardContext::IsNodeDown(NodeId id) const {
  const topology::Node* node = control->GetMap()->FindNode(id);
  return node == nullptr || node->is_down();
}

bool ShardContext::IsMapOlderThan(const PartitionLog& log) const {
  return GetPartition(log.id()).epoch() <
         std::max(log.last().epoch, log_writer->GetDiscardEpoch(log.id()));
}

bool ShardContext::IsEpochCurrent(const PartitionLog& log) const {
  const PartitionId id = log.id();
  const bool have_voters_agreed =
      id < epochs_at_boot.size() && GetPartition(id).epoch() >= epochs_at_boot[id];
  return (have_voters_agreed || IsBootRegistered()) && !IsMapOlderThan(log);
}

void ShardContext::DiscardLog(PartitionLog& log, Task callback) const {
  const Epoch epoch = std::max(log.last().epoch, GetPartition(log.id()).epoch());
  log.Reset({});
  log_writer->DiscardPartition(log.id(), epoch, std::move(callback));
}

bool ShardContext::HasLostRecords(PartitionId id) const {
  const topology::Copy* copy = topology::FindCopy(GetPartition(id), local.node_id);
  return copy != nullptr && copy->in_sync() && log_writer->HasLostRecordsOf(copy->boot_id());
}

bool ShardContext::HasOtherInSyncCopy(const topology::Partition& partition) const {
  return std::ranges::any_of(partition.copies(), [this](const topology::Copy& copy) {
    return copy.in_sync() && copy.node_id() != local.node_id;
  });
}

bool ShardContext::CanRebuildStore(const Status& error) const {
  const auto is_expendable = [this](const topology::Partition& partition) {
    const topology::Copy* copy = topology::FindCopy(partition, local.node_id);
    return copy == nullptr || GetEndpoint(*copy) != local || HasOtherInSyncCopy(partition);
  };
  return HasErrorCode(error, errors::kCorruption) && options.damaged_store_handler &&
         std::ranges::all_of(control->GetMap()->state().partitions(), is_expendable);
}

void ShardContext::Terminate(const Status& reason) const {
  if (CanRebuildStore(reason)) options.damaged_store_handler();
  environment.runtime->Terminate(reason);
}

uint32_t ShardContext::GetSegmentFormat() const {
  const bool is_enabled = options.copy_service != nullptr &&
                          transport->GetClusterVersion() >= cluster_version::kPeakLoad;
  return is_enabled ? store->GetSegmentFormat() : 0;
}

void ShardContext::RecordStart(MonotonicTime start_time) {
  constexpr Duration kMaxStartDuration = std::chrono::milliseconds(50);
  constexpr Duration kPauseDuration = std::chrono::milliseconds(10);
  const MonotonicTime now = GetTime();
  start_duration += now - start_time;
  if (start_duration < kMaxStartDuration) return;
  start_duration = {};
  next_start_time = now + kPauseDuration;
}

topology::RestartPoint MakeRestartPoint(Epoch new_epoch, LogPosition last) {
  topology::RestartPoint point;
  point.set_new_epoch(new_epoch);
  point.set_last_epoch(last.epoch);
  point.set_last_lsn(last.lsn);
  return point;
}

topology::PartitionChange* AddChange(const ShardContext& context, PartitionId id,
                                     topology::PartitionChange::Kind kind, NodeId node_id,
                                     topology::PartitionChanges* request) {
  topology::PartitionChange* change = request->add_changes();
  change->set_kind(kind);
  change->set_partition_id(id);
  change->set_epoch(context.GetPartition(id).epoch());
  change->set_node_id(node_id);
  return change;
}

}  // namespace twinleaf::replication
