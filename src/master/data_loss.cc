#include "master/data_loss.h"

#include <fmt/core.h>

#include <utility>

#include "base/errors.h"

namespace twinleaf::master {
namespace {

using topology::ClusterState;
using topology::Copy;
using topology::Node;
using topology::Partition;

// Returns the copy that has most likely lost the fewest writes, or null.
const Copy* FindSurvivingCopy(const ClusterState& state, const Partition& partition) {
  const Copy* survivor = nullptr;
  for (const Copy& copy : partition.copies()) {
    if (MakeLeafLookup(state)(copy.node_id()).is_down) continue;
    // A copy without a boot id has never been in sync.
    const auto rank = [](const Copy& ranked) {
      return std::pair(ranked.in_sync(), ranked.boot_id() != 0);
    };
    if (survivor == nullptr || rank(copy) > rank(*survivor)) survivor = &copy;
  }
  return survivor;
}

// A primary without a replica needs no lease, so only the map keeps aggregators away from it.
Status CheckAggregatorsAreUp(const ClusterState& state, const Node& leaf) {
  for (const Node& node : state.nodes()) {
    if (node.role() != Node::AGGREGATOR || !node.is_down()) continue;
    return MakeError(
        errors::kInvalidArgument,
        "aggregator '{}' is down and might still use leaf '{}'; start it, or make sure "
        "that it is stopped and remove it",
        node.name(), leaf.name());
  }
  return OkStatus();
}

}  // namespace

Status AbandonCopies(MapEditor& editor, const Node& leaf) {
  ClusterState& state = editor.state();
  if (!leaf.is_down()) {
    return MakeError(errors::kInvalidArgument, "'{}' is running, so FORCE does not apply",
                     leaf.name());
  }
  int partition_count = 0;
  for (int id = 0; id < state.partitions_size(); ++id) {
    Partition& partition = *state.mutable_partitions(id);
    const Copy* copy = FindCopy(partition, leaf.id());
    const bool is_primary = partition.primary_node_id() == leaf.id();
    const bool is_awaited =
        copy != nullptr && copy->in_sync() && partition.refusal() != Partition::NO_REFUSAL;
    if (!is_primary && !is_awaited) continue;
    const Copy* survivor = FindSurvivingCopy(state, partition);
    if (survivor == nullptr) {
      return MakeError(errors::kInvalidArgument, "no running leaf has a copy of partition {}", id);
    }
    if (is_primary) TL_RETURN_IF_ERROR(CheckAggregatorsAreUp(state, leaf));
    AcceptDataLoss(survivor->node_id(), MakeLeafLookup(state), &partition);
    ++partition_count;
  }
  if (partition_count == 0) return OkStatus();
  editor.AddEvent("data_loss_accepted", leaf.name(), fmt::format("{} partitions", partition_count));
  return OkStatus();
}

// A primary that has refused serves again only with its replica's lease or in a new epoch, so no
// aggregator needs to be fenced from it.
Status ForceCopies(MapEditor& editor, const Node& leaf) {
  ClusterState& state = editor.state();
  int partition_count = 0;
  for (Partition& partition : *state.mutable_partitions()) {
    if (partition.refusal() != Partition::NO_REFUSAL &&
        AcceptDataLoss(leaf.id(), MakeLeafLookup(state), &partition)) {
      ++partition_count;
    }
  }
  if (partition_count == 0) {
    return MakeError(errors::kInvalidArgument,
                     "'{}' is down or has no copy of a partition that refuses service, so FORCE "
                     "does not apply",
                     leaf.name());
  }
  editor.AddEvent("data_loss_accepted", leaf.name(),
                  fmt::format("{} partitions continue from its copies", partition_count));
  return OkStatus();
}

}  // namespace twinleaf::master
