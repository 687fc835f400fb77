#include "transaction/clock/clock_protocol.h"

#include <algorithm>

namespace twinleaf::transaction {

std::optional<rpc::Endpoint> FindClockServer(const topology::ClusterMap& map) {
  // The nodes are sorted by id.
  const auto server = std::ranges::find_if(map.state().nodes(), [](const topology::Node& node) {
    return node.role() == topology::Node::AGGREGATOR && !node.is_down() && !node.is_stopping() &&
           !node.is_degraded();
  });
  if (server == map.state().nodes().end()) return std::nullopt;
  return rpc::Endpoint{server->id(), kClockShard};
}

std::vector<rpc::Endpoint> ListLeafShards(const topology::ClusterMap& map) {
  std::vector<rpc::Endpoint> shards;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.role() != topology::Node::LEAF || node.is_down()) continue;
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      shards.push_back({node.id(), static_cast<ShardIndex>(shard)});
    }
  }
  return shards;
}

}  // namespace twinleaf::transaction
