#include "topology/placement.h"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>

namespace twinleaf::topology {
namespace {

// Two partners that are up, with the partitions that are at home on each.
struct Pair {
  size_t GetSize() const { return homes[0].size() + homes[1].size(); }
  size_t GetFullerSide() const { return homes[1].size() > homes[0].size() ? 1 : 0; }
  void Add(PartitionId id) { homes[homes[1].size() < homes[0].size() ? 1 : 0].push_back(id); }

  PartitionId Take() {
    std::vector<PartitionId>& side = homes[GetFullerSide()];
    const PartitionId id = side.back();
    side.pop_back();
    return id;
  }

  std::array<NodeId, 2> leaf_ids;
  std::array<std::vector<PartitionId>, 2> homes;
};

NodeId GetHomeLeafId(const ClusterState& state, PartitionId id) {
  return state.home_leaf_ids().empty() ? 0 : state.home_leaf_ids(static_cast<int>(id));
}

// Returns the pairs that can receive partitions, after giving them those without a paired home.
std::vector<Pair> DistributeUnpairedPartitions(const ClusterState& state) {
  std::vector<Pair> pairs;
  std::map<NodeId, std::pair<size_t, size_t>> positions;
  for (const Node* leaf : GetLeavesByName(state)) {
    const Node* partner = FindNode(state, leaf->partner_id());
    if (partner == nullptr || leaf->is_down() || partner->is_down()) continue;
    if (!positions.try_emplace(leaf->id(), pairs.size(), 0).second) continue;
    positions.try_emplace(partner->id(), pairs.size(), 1);
    pairs.push_back({.leaf_ids = {leaf->id(), partner->id()}});
  }
  if (pairs.empty()) return pairs;

  std::vector<PartitionId> unpaired_ids;
  for (PartitionId id = 0; id < static_cast<PartitionId>(state.partitions_size()); ++id) {
    const Node* home = FindNode(state, GetHomeLeafId(state, id));
    if (home == nullptr || home->partner_id() == 0) {
      unpaired_ids.push_back(id);
    } else if (const auto position = positions.find(home->id()); position != positions.end()) {
      pairs[position->second.first].homes[position->second.second].push_back(id);
    }
  }
  for (const PartitionId id : unpaired_ids) {
    std::ranges::min_element(pairs, {}, &Pair::GetSize)->Add(id);
  }
  return pairs;
}

std::vector<PartitionMove> ListMoves(const ClusterState& state, const std::vector<Pair>& pairs) {
  std::vector<PartitionMove> moves;
  for (const Pair& pair : pairs) {
    for (size_t side = 0; side < 2; ++side) {
      for (const PartitionId id : pair.homes[side]) {
        const NodeId source_id = GetHomeLeafId(state, id);
        if (source_id != pair.leaf_ids[side]) moves.push_back({id, source_id, pair.leaf_ids[side]});
      }
    }
  }
  std::ranges::sort(moves, {}, &PartitionMove::partition);
  return moves;
}

bool HasTargetPlacement(const ClusterState& state, const Partition& partition, const Node* home) {
  const auto get_leaf = MakeLeafLookup(state);
  if (home == nullptr || !IsServing(partition, get_leaf)) return false;
  const Node* partner = FindNode(state, home->partner_id());
  for (const Copy& copy : partition.copies()) {
    if (copy.node_id() != home->id() && copy.node_id() != home->partner_id()) return false;
  }
  for (const Node* leaf : {home, partner}) {
    if (leaf == nullptr || leaf->is_down()) continue;
    const Copy* copy = FindCopy(partition, leaf->id());
    if (leaf->assignment() == Node::DETACHED || copy == nullptr ||
        !IsCopyAvailable(*copy, get_leaf)) {
      return false;
    }
  }
  return home->is_down() || partition.primary_node_id() == home->id();
}

}  // namespace

std::vector<const Node*> GetLeavesByName(const ClusterState& state) {
  std::vector<const Node*> leaves;
  for (const Node& node : state.nodes()) {
    if (node.role() == Node::LEAF) leaves.push_back(&node);
  }
  std::ranges::stable_sort(leaves, {}, [](const Node* leaf) {
    return std::tuple<size_t, const std::string&>(leaf->name().size(), leaf->name());
  });
  return leaves;
}

std::vector<PartitionMove> PlanRebalance(const ClusterState& state) {
  std::vector<Pair> pairs = DistributeUnpairedPartitions(state);
  while (!pairs.empty()) {
    const auto [smallest, largest] = std::ranges::minmax_element(pairs, {}, &Pair::GetSize);
    if (largest->GetSize() <= smallest->GetSize() + 1) break;
    smallest->Add(largest->Take());
  }
  for (Pair& pair : pairs) {
    while (pair.homes[pair.GetFullerSide()].size() > (pair.GetSize() + 1) / 2) {
      pair.Add(pair.Take());
    }
  }
  return ListMoves(state, pairs);
}

std::vector<PartitionMove> PlanEvacuation(const ClusterState& state) {
  return ListMoves(state, DistributeUnpairedPartitions(state));
}

uint32_t CountMisplacedPartitions(const ClusterState& state) {
  uint32_t count = 0;
  for (int id = 0; id < state.partitions_size(); ++id) {
    if (!HasTargetPlacement(state, state.partitions(id), FindNode(state, GetHomeLeafId(state, id))))
      ++count;
  }
  return count;
}

}  // namespace twinleaf::topology
