#include "topology/cluster_status.h"

#include <algorithm>
#include <utility>

namespace twinleaf::topology {
namespace {

void AddCopyReport(const Partition& partition, NodeId node_id, const CopyStatus& report,
                   PartitionStatus& status) {
  const auto copy = std::ranges::find(partition.copies(), node_id, &Copy::node_id);
  if (copy == partition.copies().end()) return;
  status.copies[node_id] = report;
  const bool is_serving = report.state() == CopyStatus::SERVING;
  if (is_serving && node_id == partition.primary_node_id()) {
    status.is_serving = partition.unrepaired_epoch() == 0;
  }
  if (copy->in_sync() && (is_serving || report.state() == CopyStatus::REPLICATING)) {
    ++status.live_copy_count;
  }
}

}  // namespace

ClusterStatus ClusterStatus::Create(ClusterMapPointer map, const std::vector<NodeStatus>& reports) {
  ClusterStatus status;
  status.partitions.resize(map->partition_count());
  for (const NodeStatus& report : reports) {
    status.map_versions[report.node_id()] = report.map_version();
    status.cluster_versions[report.node_id()] = report.cluster_version();
    status.health_reports[report.node_id()] = report.health();
    if (report.is_master()) status.master_id = report.node_id();
    for (const RequestLoad& shard : report.shard_loads()) {
      RequestLoad& sum = status.loads[report.node_id()];
      sum.set_request_count(sum.request_count() + shard.request_count());
      sum.set_total_duration_microseconds(sum.total_duration_microseconds() +
                                          shard.total_duration_microseconds());
      sum.set_shed_request_count(sum.shed_request_count() + shard.shed_request_count());
      for (int i = 0; i < shard.phase_microseconds_size(); ++i) {
        if (i == sum.phase_microseconds_size()) sum.add_phase_microseconds(0);
        sum.set_phase_microseconds(i, sum.phase_microseconds(i) + shard.phase_microseconds(i));
      }
      for (const auto& [cause, count] : shard.refusal_counts()) {
        (*sum.mutable_refusal_counts())[cause] += count;
      }
    }
    for (const DiskUsage& shard : report.shard_disks()) {
      const auto [entry, is_first] = status.disk_usages.try_emplace(report.node_id(), shard);
      if (is_first) continue;
      DiskUsage& sum = entry->second;
      sum.set_stored_bytes(sum.stored_bytes() + shard.stored_bytes());
      sum.set_free_bytes(std::min(sum.free_bytes(), shard.free_bytes()));
    }
    for (const CopyStatus& copy : report.copies()) {
      if (copy.partition_id() >= map->partition_count()) continue;
      AddCopyReport(map->GetPartition(copy.partition_id()), report.node_id(), copy,
                    status.partitions[copy.partition_id()]);
    }
  }
  status.map = std::move(map);
  return status;
}

uint32_t ClusterStatus::CountUnavailablePartitions() const {
  return std::ranges::count(partitions, false, &PartitionStatus::is_serving);
}

uint32_t ClusterStatus::CountSingleCopyPartitions() const {
  return std::ranges::count_if(partitions, [](const PartitionStatus& partition) {
    return partition.is_serving && partition.live_copy_count < 2;
  });
}

std::optional<int64_t> ClusterStatus::FindClockOffsetMicroseconds(NodeId node_id) const {
  const auto report = health_reports.find(node_id);
  if (report == health_reports.end() || !report->second.has_clock_offset_microseconds())
    return std::nullopt;
  return report->second.clock_offset_microseconds();
}

}  // namespace twinleaf::topology
