#include "locking/unverified_leaves.h"

#include <algorithm>
#include <optional>

namespace twinleaf::locking {

void UnverifiedLeaves::Update(const topology::ClusterMap& map, const LockCoverage& coverage,
                              MonotonicTime now) {
  std::set<std::string> aggregator_names;
  bool has_uninformed_aggregator = false;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.role() != topology::Node::AGGREGATOR) continue;
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      const rpc::Endpoint thread{node.id(), static_cast<ShardIndex>(shard)};
      if (coverage.HasLease(thread, now)) continue;
      aggregator_names.insert(node.name());
      has_uninformed_aggregator |= !coverage.RetainsLock(thread, node.boot_id());
    }
  }
  if (aggregator_names.empty()) return;
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    const std::optional<rpc::Endpoint> primary = map.FindPrimary(id);
    if (!primary || coverage.HasLease(*primary, now)) continue;
    Gap& gap = gaps_.try_emplace(*primary, Gap{.start_time = now}).first->second;
    if (const topology::Node* leaf = map.FindNode(primary->node_id)) {
      gap.node_names.insert(leaf->name());
    }
    gap.node_names.insert(aggregator_names.begin(), aggregator_names.end());
    gap.has_uninformed_aggregator |= has_uninformed_aggregator;
  }
}

void UnverifiedLeaves::AddReport(rpc::Endpoint leaf, MonotonicTime report_start_time) {
  const auto gap = gaps_.find(leaf);
  if (gap != gaps_.end() && report_start_time <= gap->second.start_time) gaps_.erase(gap);
}

bool UnverifiedLeaves::HasUnfencedLeaf(const topology::ClusterMap& map,
                                       const LockCoverage& coverage) const {
  return std::ranges::any_of(gaps_, [&](const auto& item) {
    const auto& [endpoint, gap] = item;
    const topology::Node* leaf = map.FindNode(endpoint.node_id);
    return gap.has_uninformed_aggregator && leaf != nullptr && !leaf->is_down() &&
           !coverage.RetainsLock(endpoint, leaf->boot_id());
  });
}

std::set<std::string> UnverifiedLeaves::ListNodeNames() const {
  std::set<std::string> names;
  for (const auto& [leaf, gap] : gaps_) names.insert(gap.node_names.begin(), gap.node_names.end());
  return names;
}

}  // namespace twinleaf::locking
