#ifndef TWINLEAF_TOPOLOGY_CLUSTER_MAP_H_
#define TWINLEAF_TOPOLOGY_CLUSTER_MAP_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "rpc/transport.h"
#include "topology/cluster_map.pb.h"
#include "topology/partition_rules.h"
#include "topology/partition_table.h"

namespace twinleaf::topology {

// Returns the node `node_id` of `state`, or null.
const Node* FindNode(const ClusterState& state, NodeId node_id);
Node* FindMutableNode(ClusterState& state, NodeId node_id);

// Returns whether the node `node_id` has left the cluster.
bool WasRemoved(const ClusterState& state, NodeId node_id);

// Adds `node` to `state`, or replaces the node with its id.
void PutNode(ClusterState& state, Node node);

// Returns a number that rises whenever an operator accepts a loss of data.
uint64_t SumLossEpochs(const ClusterState& state);

// Returns a callable for the LeafLookup of partition_rules.h. It refers to `state`.
inline auto MakeLeafLookup(const ClusterState& state) {
  return [&state](NodeId node_id) {
    const Node* node = FindNode(state, node_id);
    return node == nullptr ? LeafState{} : LeafState{node->is_down(), node->boot_id()};
  };
}

// One committed version of the cluster's metadata. Immutable, so threads share it.
class ClusterMap {
 public:
  explicit ClusterMap(ClusterState state);
  ClusterMap(const ClusterMap&) = delete;
  ClusterMap& operator=(const ClusterMap&) = delete;
  ~ClusterMap();

  // Returns the version that follows `base`, or an error unless `delta` fits the version of `base`.
  // Every node does this for every version, so the two maps share their unchanged nodes, partitions
  // and events, and an unchanged catalog.
  static StatusOr<std::shared_ptr<const ClusterMap>> CreateFromDelta(
      const std::shared_ptr<const ClusterMap>& base, const MapDelta& delta);

  // Returns this version without its partitions, which partition_table() serializes faster.
  std::shared_ptr<const ClusterMap> OmitPartitions() const;

  // As SumLossEpochs(), in constant time.
  uint64_t loss_epoch_sum() const { return loss_epoch_sum_; }
  const PartitionTable& partition_table() const { return partitions_; }
  const ClusterState& state() const { return state_; }
  uint64_t version() const { return state_.version(); }
  uint32_t partition_count() const { return state_.partitions_size(); }
  const Partition& GetPartition(PartitionId id) const {
    return state_.partitions(static_cast<int>(id));
  }

  // Returns null if there is no such node.
  const Node* FindNode(NodeId node_id) const { return topology::FindNode(state_, node_id); }

  // Returns whether the map names the boot `boot_id` of `node_id`, and so is younger than that
  // boot.
  bool HasBoot(NodeId node_id, BootId boot_id) const {
    const Node* node = FindNode(node_id);
    return node != nullptr && node->boot_id() == boot_id;
  }

  // Returns nothing if the partition has not been placed.
  std::optional<rpc::Endpoint> FindPrimary(PartitionId id) const {
    const Partition& partition = GetPartition(id);
    for (const Copy& copy : partition.copies()) {
      if (copy.node_id() == partition.primary_node_id()) {
        return rpc::Endpoint{copy.node_id(), static_cast<ShardIndex>(copy.shard())};
      }
    }
    return std::nullopt;
  }

 private:
  template <typename Message>
  using SharedMessages = std::shared_ptr<const std::vector<std::shared_ptr<const Message>>>;

  // Returns the successor by `delta`, without any partitions.
  std::shared_ptr<ClusterMap> ApplyOtherChanges(const MapDelta& delta) const;

  uint64_t loss_epoch_sum_ = 0;
  // These own the messages to which the same fields of `state_` point.
  SharedMessages<Node> nodes_;
  PartitionTable partitions_;
  SharedMessages<ClusterEvent> events_;
  std::shared_ptr<const CatalogState> catalog_;
  // Not in an arena, whose cleanup of map fields crashes under ThreadSanitizer: their layout then
  // differs from the library's.
  ClusterState state_;
};

using ClusterMapPointer = std::shared_ptr<const ClusterMap>;

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_CLUSTER_MAP_H_
