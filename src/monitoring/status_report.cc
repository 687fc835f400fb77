#include "monitoring/status_report.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "topology/cluster_event.h"
#include "topology/failure_domains.h"

namespace twinleaf::monitoring {
namespace {

using nlohmann::json;

constexpr int kMaxEventCount = 30;

json DescribeLeaf(const LeafSummary& leaf) {
  return {
      {"name", leaf.node->name()},
      {"assignment",
       absl::AsciiStrToLower(topology::Node::Assignment_Name(leaf.node->assignment()))},
      {"is_reachable", leaf.is_reachable},
      {"is_degraded", leaf.node->is_degraded()},
      {"copy_count", leaf.copy_count},
      {"in_sync_count", leaf.in_sync_count},
      {"primary_count", leaf.primary_count},
      {"unavailable_count", leaf.unavailable_count},
      {"single_copy_count", leaf.single_copy_count},
      {"rebuild_fraction", leaf.copy_count == 0 ? 1 : leaf.completed_copy_count / leaf.copy_count},
      {"request_count", leaf.load.request_count()},
      {"request_microseconds", leaf.GetOwnMicroseconds()},
      {"replication_microseconds", leaf.GetPhaseMicroseconds(Phase::kReplication)},
      {"shed_request_count", leaf.load.shed_request_count()}};
}

// A leaf without a partner is a group of one.
json DescribePairs(const std::map<NodeId, LeafSummary>& leaves) {
  json pairs = json::array();
  for (const auto& [id, leaf] : leaves) {
    const auto partner = leaves.find(leaf.node->partner_id());
    if (partner == leaves.end()) {
      pairs.push_back(json::array({DescribeLeaf(leaf)}));
    } else if (id < partner->first) {
      pairs.push_back(json::array({DescribeLeaf(leaf), DescribeLeaf(partner->second)}));
    }
  }
  return pairs;
}

json DescribeAggregators(const topology::ClusterStatus& status) {
  json aggregators = json::array();
  for (const topology::Node& node : status.map->state().nodes()) {
    if (node.role() != topology::Node::AGGREGATOR) continue;
    aggregators.push_back({{"name", node.name()},
                           {"is_reachable", status.map_versions.contains(node.id())},
                           {"is_degraded", node.is_degraded()},
                           {"is_master", node.id() == status.master_id}});
  }
  return aggregators;
}

json ListCriticalDomains(const topology::ClusterStatus& status) {
  json names = json::array();
  for (const auto& [name, domain] : topology::AnalyzeFailureDomains(status)) {
    if (!domain.outage_cause.empty()) names.push_back(name);
  }
  return names;
}

// Each element is the name of the partition's primary and that copy's request count.
json DescribePartitions(const topology::ClusterStatus& status,
                        const std::map<NodeId, LeafSummary>& leaves) {
  json partitions = json::array();
  for (PartitionId id = 0; id < status.partitions.size(); ++id) {
    const NodeId primary_id = status.map->GetPartition(id).primary_node_id();
    const auto copy = status.partitions[id].copies.find(primary_id);
    partitions.push_back(
        copy == status.partitions[id].copies.end() || !leaves.contains(primary_id)
            ? json::array({"", 0})
            : json::array({leaves.at(primary_id).node->name(), copy->second.request_count()}));
  }
  return partitions;
}

json DescribeEvents(const topology::ClusterState& state) {
  json events = json::array();
  for (int i = state.events_size() - 1; i >= 0 && events.size() < kMaxEventCount; --i) {
    const topology::ClusterEvent& event = state.events(i);
    events.push_back({{"time_microseconds", event.time_microseconds()},
                      {"kind", event.kind()},
                      {"node", event.node_name()},
                      {"detail", topology::GetPublicDetail(event)}});
  }
  return events;
}

void AddCopy(const topology::Copy& copy, const topology::PartitionStatus& partition,
             LeafSummary& leaf) {
  ++leaf.copy_count;
  const auto report = partition.copies.find(copy.node_id());
  if (copy.in_sync()) {
    ++leaf.in_sync_count;
    ++leaf.completed_copy_count;
  } else if (report != partition.copies.end() && report->second.total_bytes() > 0) {
    const topology::CopyStatus& progress = report->second;
    leaf.copied_bytes += progress.copied_bytes();
    leaf.total_bytes += progress.total_bytes();
    leaf.completed_copy_count +=
        std::min(1.0, static_cast<double>(progress.copied_bytes()) / progress.total_bytes());
  }
}

}  // namespace

std::map<NodeId, LeafSummary> SummarizeLeaves(const topology::ClusterStatus& status) {
  std::map<NodeId, LeafSummary> leaves;
  for (const topology::Node& node : status.map->state().nodes()) {
    if (node.role() != topology::Node::LEAF) continue;
    LeafSummary& leaf = leaves[node.id()];
    leaf.node = &node;
    leaf.is_reachable = status.map_versions.contains(node.id());
    if (status.loads.contains(node.id())) leaf.load = status.loads.at(node.id());
  }
  for (PartitionId id = 0; id < status.partitions.size(); ++id) {
    const topology::PartitionStatus& partition = status.partitions[id];
    const topology::Partition& placement = status.map->GetPartition(id);
    for (const topology::Copy& copy : placement.copies()) {
      const auto leaf = leaves.find(copy.node_id());
      if (leaf == leaves.end()) continue;
      AddCopy(copy, partition, leaf->second);
      if (copy.node_id() != placement.primary_node_id()) continue;
      ++leaf->second.primary_count;
      leaf->second.unavailable_count += !partition.is_serving;
      leaf->second.single_copy_count += partition.is_serving && partition.live_copy_count < 2;
    }
  }
  return leaves;
}

json BuildStatusReport(const topology::ClusterStatus& status, MonotonicTime sample_time) {
  const std::map<NodeId, LeafSummary> leaves = SummarizeLeaves(status);
  return {{"sample_seconds", std::chrono::duration<double>(sample_time.time_since_epoch()).count()},
          {"map_version", status.map->version()},
          {"unavailable_partition_count", status.CountUnavailablePartitions()},
          {"single_copy_partition_count", status.CountSingleCopyPartitions()},
          {"aggregators", DescribeAggregators(status)},
          {"critical_failure_domains", ListCriticalDomains(status)},
          {"pairs", DescribePairs(leaves)},
          {"partitions", DescribePartitions(status, leaves)},
          {"events", DescribeEvents(status.map->state())}};
}

}  // namespace twinleaf::monitoring
