#include <numeric>
#include <string>
#include <vector>

#include "base/check.h"
#include "master/reconciler.h"
#include "tests/fuzz/targets.h"
#include "topology/map_delta.h"
#include "topology/map_validation.h"
#include "topology/placement.h"

namespace twinleaf::fuzz {
namespace {

using topology::ClusterState;

constexpr int kLeafCount = 4;

void ReconcileAllPartitions(ClusterState& state) {
  std::vector<PartitionId> ids(state.partitions_size());
  std::iota(ids.begin(), ids.end(), 0);
  master::ReconcilePartitions(state, ids, {}, {}, {});
}

// Returns a map with two pairs, and one partition on each leaf.
ClusterState MakeBaseState() {
  ClusterState state;
  state.set_cluster_id(1);
  state.set_version(1);
  state.add_term_starts()->set_first_version(1);
  for (NodeId id = 1; id <= kLeafCount; ++id) {
    topology::Node& leaf = *state.add_nodes();
    leaf.set_id(id);
    leaf.set_role(topology::Node::LEAF);
    leaf.set_shard_count(1);
    leaf.set_partner_id(id % 2 == 0 ? id - 1 : id + 1);
    state.add_partitions();
    state.add_home_leaf_ids(id);
  }
  ReconcileAllPartitions(state);
  return state;
}

}  // namespace

void FuzzClusterMap(std::string_view input) {
  static const auto base = std::make_shared<const topology::ClusterMap>(MakeBaseState());
  topology::MapDelta delta;
  if (!delta.ParseFromArray(input.data(), static_cast<int>(input.size()))) return;
  const auto map = topology::ClusterMap::CreateFromDelta(base, delta);
  if (!map.ok() || !ValidateMap(base->state(), (*map)->state(), 1, &delta).ok()) return;
  ClusterState state = (*map)->state();
  TL_CHECK(ValidateMap(base->state(), state, 1).ok());
  PlanRebalance(state);
  CountUnsettledPartitions(state);
  ReconcileAllPartitions(state);
}

std::vector<std::string> MakeClusterMapSeeds() {
  const ClusterState base = MakeBaseState();
  ClusterState state = base;
  state.set_version(2);
  state.mutable_nodes(0)->set_is_down(true);
  state.set_home_leaf_ids(1, 3);
  for (topology::Partition& partition : *state.mutable_partitions()) {
    partition.set_is_primary_started(true);
  }
  ReconcileAllPartitions(state);
  return {ComputeDelta(base, state).SerializeAsString()};
}

}  // namespace twinleaf::fuzz
