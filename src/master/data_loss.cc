#include "master/data_loss.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "base/errors.h"

namespace twinleaf::master {
namespace {

using topology::ClusterState;
using topology::Copy;
using topology::Node;
using topology::NodeChange;
using topology::Partition;

// A copy without a boot id has never been in sync, so it is empty or partial.
bool WasComplete(const Copy& copy) { return copy.boot_id() != 0; }

// A higher rank has lost fewer writes.
std::tuple<bool, bool, Epoch> RankCopy(const Copy& copy) {
  return {copy.in_sync(), WasComplete(copy), copy.in_sync() ? 0 : copy.drop_epoch()};
}

bool IsDownDuringRemoval(const Node& leaf) {
  return leaf.is_down() && leaf.assignment() == Node::REMOVING;
}

// Returns whether `leaf` is down, and a leaf with an empty disk has taken its name. If both are
// down during their removal, the map does not show which is the successor. Neither is lost then,
// unless the command names one, and so both.
bool IsDiskReplaced(const ClusterState& state, const Node& leaf,
                    const std::set<NodeId>& abandoned_ids) {
  return IsDownDuringRemoval(leaf) && std::ranges::any_of(state.nodes(), [&](const Node& other) {
           return other.id() != leaf.id() && other.name() == leaf.name() &&
                  (!IsDownDuringRemoval(other) || abandoned_ids.contains(other.id()));
         });
}

// Returns the leaf, running or able to return, whose copy has lost the fewest writes, or null.
const Node* FindSurvivingLeaf(const ClusterState& state, const Partition& partition,
                              const std::set<NodeId>& abandoned_ids) {
  const auto rank = [&](const Node& leaf) {
    return std::pair(RankCopy(*FindCopy(partition, leaf.id())), !leaf.is_down());
  };
  const Node* survivor = nullptr;
  for (const Copy& copy : partition.copies()) {
    const Node* leaf = FindNode(state, copy.node_id());
    if (leaf == nullptr || abandoned_ids.contains(leaf->id()) ||
        IsDiskReplaced(state, *leaf, abandoned_ids)) {
      continue;
    }
    if (survivor == nullptr || rank(*leaf) > rank(*survivor)) survivor = leaf;
  }
  return survivor;
}

// The map does not show that a disk is a stale image, or how far a copy has caught up. So this
// returns the running leaf whose copy of partition `id` has a longer log than that of `chosen`, if
// there is one, and otherwise `chosen`.
const Node* PreferLongestLog(const ClusterState& state, PartitionId id, const Node* chosen,
                             const NodeChange& change) {
  std::map<NodeId, LogPosition> ends;
  for (const NodeChange::LogEnd& end : change.log_ends()) {
    if (end.partition_id() == id) ends[end.node_id()] = {end.epoch(), end.lsn()};
  }
  if (!ends.contains(chosen->id())) return chosen;
  const Partition& partition = state.partitions(static_cast<int>(id));
  const Node* longest = chosen;
  for (const Copy& copy : partition.copies()) {
    const Node* leaf = FindNode(state, copy.node_id());
    if (leaf != nullptr && !leaf->is_down() && ends[leaf->id()] > ends[longest->id()])
      longest = leaf;
  }
  return longest;
}

// If the log archive has partition `id`, adds a copy for it on the running member that has the
// fewest, and returns that leaf. Like a stale image of an in-sync copy, it can lack any late write.
const Node* AddArchivedCopy(ClusterState& state, PartitionId id, const NodeChange& change) {
  const auto is_archived = [id](const NodeChange::LogEnd& end) {
    return end.partition_id() == id && end.node_id() == 0;
  };
  if (std::ranges::none_of(change.log_ends(), is_archived)) return nullptr;
  std::map<NodeId, uint32_t> copy_counts;
  for (const Partition& partition : state.partitions()) {
    for (const Copy& copy : partition.copies()) ++copy_counts[copy.node_id()];
  }
  const Node* target = nullptr;
  for (const Node& node : state.nodes()) {
    if (node.role() == Node::LEAF && node.assignment() == Node::MEMBER && !node.is_down() &&
        (target == nullptr || copy_counts[node.id()] < copy_counts[target->id()])) {
      target = &node;
    }
  }
  if (target == nullptr) return nullptr;
  Partition& partition = *state.mutable_partitions(static_cast<int>(id));
  const auto shard = static_cast<ShardIndex>(copy_counts[target->id()] % target->shard_count());
  if (!AddCopy({target->id(), shard}, &partition)) return nullptr;
  partition.mutable_copies()->rbegin()->set_in_sync(true);
  return target;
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

Status AbandonCopies(MapEditor& editor, const NodeChange& change, const Node& leaf,
                     const std::set<NodeId>& abandoned_ids) {
  ClusterState& state = editor.state();
  if (!leaf.is_down()) {
    return MakeError(errors::kInvalidArgument, "'{}' is running, so FORCE does not apply",
                     leaf.name());
  }
  int partition_count = 0;
  for (int id = 0; id < state.partitions_size(); ++id) {
    Partition& partition = *state.mutable_partitions(id);
    const Copy* copy = FindCopy(partition, leaf.id());
    const bool loses_primary =
        copy != nullptr && abandoned_ids.contains(partition.primary_node_id());
    const bool is_awaited =
        copy != nullptr && copy->in_sync() && partition.refusal() != Partition::NO_REFUSAL;
    if (!loses_primary && !is_awaited) {
      // ForceCopies() prefers this stale copy to an emptied one for as long as the map lists it.
      if (change.action() == NodeChange::REMOVE && partition.refusal() == Partition::EMPTY_COPY) {
        RemoveCopy(leaf.id(), MakeLeafLookup(state), &partition);
      }
      continue;
    }
    const Node* survivor = FindSurvivingLeaf(state, partition, abandoned_ids);
    if (survivor == nullptr) survivor = AddArchivedCopy(state, id, change);
    if (survivor == nullptr) {
      return MakeError(errors::kInvalidArgument,
                       "no running leaf has a copy of partition {}, and no running member can "
                       "restore it from a log archive",
                       id);
    }
    if (survivor->is_down()) {
      return MakeError(
          errors::kInvalidArgument,
          "no running leaf has the most recent remaining copy of partition {}; start or "
          "attach leaf '{}', or name it too if its disk is lost",
          id, survivor->name());
    }
    if (loses_primary) TL_RETURN_IF_ERROR(CheckAggregatorsAreUp(state, leaf));
    AcceptDataLoss(PreferLongestLog(state, id, survivor, change)->id(), MakeLeafLookup(state),
                   &partition);
    ++partition_count;
  }
  if (partition_count == 0) return OkStatus();
  state.clear_repaired_table_ids();
  editor.AddEvent("data_loss_accepted", leaf.name(), fmt::format("{} partitions", partition_count));
  return OkStatus();
}

// A primary that has refused serves again only with its replica's lease or in a new epoch, so no
// aggregator needs to be fenced from it.
Status ForceCopies(MapEditor& editor, const NodeChange& change, const Node& leaf) {
  ClusterState& state = editor.state();
  int partition_count = 0;
  const Node* awaited_leaf = nullptr;
  for (int id = 0; id < state.partitions_size(); ++id) {
    Partition& partition = *state.mutable_partitions(id);
    const Copy* copy = FindCopy(partition, leaf.id());
    if (copy == nullptr || leaf.is_down() || partition.refusal() == Partition::NO_REFUSAL) continue;
    // A map from old disks does not know what a diverged copy holds.
    if (!WasComplete(*copy) && partition.refusal() != Partition::DIVERGED_COPY &&
        WasComplete(*FindCopy(partition, FindSurvivingLeaf(state, partition, {})->id()))) {
      continue;
    }
    const Node* survivor = &leaf;
    if (partition.refusal() == Partition::EMPTY_COPY && partition.primary_node_id() == leaf.id()) {
      const Node* other = FindSurvivingLeaf(state, partition, {leaf.id()});
      if (other != nullptr && WasComplete(*FindCopy(partition, other->id()))) survivor = other;
    }
    // Neither of two diverged logs is a prefix of the other, so the operator chooses.
    if (partition.refusal() != Partition::DIVERGED_COPY) {
      survivor = PreferLongestLog(state, id, survivor, change);
    }
    if (survivor->is_down()) awaited_leaf = survivor;
    if (AcceptDataLoss(survivor->id(), MakeLeafLookup(state), &partition)) ++partition_count;
  }
  if (partition_count == 0 && awaited_leaf != nullptr) {
    return MakeError(errors::kInvalidArgument,
                     "the copies on '{0}' are empty, and leaf '{1}' has complete ones; start it, "
                     "or run REMOVE LEAF '{1}' FORCE first if its disk is lost",
                     leaf.name(), awaited_leaf->name());
  }
  if (partition_count == 0) {
    return MakeError(
        errors::kInvalidArgument,
        "'{}' is down or has no complete copy of a partition that refuses service, so FORCE "
        "does not apply",
        leaf.name());
  }
  state.clear_repaired_table_ids();
  editor.AddEvent("data_loss_accepted", leaf.name(),
                  fmt::format("{} partitions continue from its copies", partition_count));
  return OkStatus();
}

Status RecordRepairProgress(MapEditor& editor, const topology::RepairProgress& progress) {
  if (SumLossEpochs(editor.state()) != progress.loss_epoch_sum()) {
    return MakeError(errors::kVersionConflict, "another FORCE command has run during the repair");
  }
  for (const std::string& warning : progress.warnings()) {
    editor.AddEvent("repair_warning", "", warning);
  }
  if (progress.is_validated() && editor.state().needs_validation()) {
    editor.state().clear_needs_validation();
    editor.AddEvent("constraints_validated", "");
  }
  *editor.state().mutable_repaired_table_ids() = progress.table_ids();
  if (!progress.is_complete()) return OkStatus();
  editor.state().clear_repaired_table_ids();
  int partition_count = 0;
  for (Partition& partition : *editor.state().mutable_partitions()) {
    if (EndRepair(&partition)) ++partition_count;
  }
  if (partition_count == 0) return OkStatus();
  editor.state().set_needs_validation(true);
  editor.AddEvent("tables_repaired", "", fmt::format("{} partitions serve again", partition_count));
  return OkStatus();
}

}  // namespace twinleaf::master
