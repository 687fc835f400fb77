#include "topology/map_validation.h"

#include <algorithm>
#include <string_view>

#include "base/errors.h"
#include "topology/cluster_map.h"

namespace twinleaf::topology {
namespace {

// Far below the reserved indexes, such as kControlShard.
constexpr uint32_t kMaxShardCount = 4096;

Status ValidatePartition(const ClusterState& previous, const ClusterState& state, int id,
                         NodeId local_id) {
  const auto make_error = [id](std::string_view violation) {
    return MakeError(errors::kCorruption, "partition {} {}", id, violation);
  };
  const Partition& partition = state.partitions(id);
  const Partition& earlier =
      previous.partitions().empty() ? Partition::default_instance() : previous.partitions(id);
  if (partition.copies().empty()) {
    const bool is_unplaced = partition.epoch() == 0 && partition.primary_epoch() == 0 &&
                             partition.primary_node_id() == 0;
    return is_unplaced ? OkStatus() : make_error("has an epoch or a primary, but no copy");
  }
  for (const Copy& copy : partition.copies()) {
    if (FindCopy(partition, copy.node_id()) != &copy) return make_error("has a copy twice");
    if (copy.shard() >= kMaxShardCount) return make_error("has a copy on an invalid shard");
  }
  if (FindCopy(partition, partition.primary_node_id()) == nullptr ||
      FindNode(state, partition.primary_node_id()) == nullptr) {
    return make_error("has a primary that is unknown or has no copy");
  }
  if (partition.primary_epoch() == 0 || partition.primary_epoch() > partition.epoch()) {
    return make_error("has a primary epoch outside its epochs");
  }
  // Other nodes do not rely on this, and may see another history after all voters had stale disks.
  if (FindCopy(earlier, local_id) != nullptr && FindCopy(partition, local_id) != nullptr &&
      partition.primary_epoch() == earlier.primary_epoch() &&
      (partition.primary_node_id() != earlier.primary_node_id() ||
       (earlier.primary_node_id() == local_id && partition.epoch() < earlier.epoch()))) {
    return make_error("has another primary or a lower epoch within one primary epoch");
  }
  return OkStatus();
}

// A delta repeats the known terms unchanged, and can add later ones.
bool ContinuesTerms(const ClusterState& previous, const ClusterState& state) {
  return !state.term_starts().empty() &&
         std::ranges::all_of(state.term_starts(), [&](const TermStart& term) {
           const auto known = std::ranges::find(previous.term_starts(), term.id(), &TermStart::id);
           return known != previous.term_starts().end()
                      ? known->first_version() == term.first_version() &&
                            known->catalog_version() == term.catalog_version()
                      : term.first_version() > previous.version() &&
                            term.first_version() <= state.version();
         });
}

}  // namespace

Status ValidateNode(const Node& node) {
  if (node.id() == 0 || !Node::Role_IsValid(node.role()) ||
      !Node::Assignment_IsValid(node.assignment())) {
    return MakeError(errors::kCorruption, "node '{}' has an invalid id, role or assignment",
                     node.name());
  }
  if (node.shard_count() > kMaxShardCount) {
    return MakeError(errors::kCorruption, "node '{}' has {} threads, the limit is {}", node.name(),
                     node.shard_count(), kMaxShardCount);
  }
  return OkStatus();
}

Status ValidateMap(const ClusterState& previous, const ClusterState& state, NodeId local_id,
                   const MapDelta* delta) {
  const int partition_count = state.partitions_size();
  if (state.cluster_id() == 0) return MakeError(errors::kCorruption, "the cluster id is zero");
  if (partition_count == 0 ||
      (!previous.partitions().empty() && previous.partitions_size() != partition_count) ||
      (!state.home_leaf_ids().empty() && state.home_leaf_ids_size() != partition_count)) {
    return MakeError(errors::kCorruption,
                     "the map has {} partitions and {} home leaves, expected {}", partition_count,
                     state.home_leaf_ids_size(), previous.partitions_size());
  }
  if (delta != nullptr && (state.catalog().version() < previous.catalog().version() ||
                           !ContinuesTerms(previous, state))) {
    return MakeError(errors::kCorruption, "the delta does not continue the history of version {}",
                     previous.version());
  }
  NodeId previous_id = 0;
  for (const Node& node : state.nodes()) {
    TL_RETURN_IF_ERROR(ValidateNode(node));
    if (node.id() <= previous_id) return MakeError(errors::kCorruption, "the nodes are not sorted");
    previous_id = node.id();
  }
  if (delta == nullptr || !delta->deleted_node_ids().empty()) {
    for (int id = 0; id < partition_count; ++id) {
      TL_RETURN_IF_ERROR(ValidatePartition(previous, state, id, local_id));
    }
    return OkStatus();
  }
  for (const MapDelta::ChangedPartition& changed : delta->partitions()) {
    TL_RETURN_IF_ERROR(
        ValidatePartition(previous, state, static_cast<int>(changed.id()), local_id));
  }
  return OkStatus();
}

}  // namespace twinleaf::topology
