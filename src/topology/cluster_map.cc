#include "topology/cluster_map.h"

#include <algorithm>
#include <utility>

namespace twinleaf::topology {

const Node* FindNode(const ClusterState& state, NodeId node_id) {
  const auto node = std::ranges::lower_bound(state.nodes(), node_id, {}, &Node::id);
  return node != state.nodes().end() && node->id() == node_id ? &*node : nullptr;
}

Node* FindMutableNode(ClusterState& state, NodeId node_id) {
  return const_cast<Node*>(FindNode(state, node_id));
}

void PutNode(ClusterState& state, Node node) {
  if (Node* existing = FindMutableNode(state, node.id())) {
    *existing = std::move(node);
    return;
  }
  auto& nodes = *state.mutable_nodes();
  nodes.Add(std::move(node));
  for (int i = nodes.size() - 1; i > 0 && nodes[i].id() < nodes[i - 1].id(); --i) {
    nodes.SwapElements(i, i - 1);
  }
}

bool WasRemoved(const ClusterState& state, NodeId node_id) {
  return std::ranges::count(state.removed_nodes(), node_id, &Node::id) != 0 ||
         std::ranges::count(state.forgotten_node_ids(), node_id) != 0;
}

uint64_t SumLossEpochs(const ClusterState& state) {
  uint64_t sum = 0;
  for (const Partition& partition : state.partitions()) sum += partition.loss_epoch();
  return sum;
}

}  // namespace twinleaf::topology
