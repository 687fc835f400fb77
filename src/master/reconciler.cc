#include "master/reconciler.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <vector>

#include "topology/partition_rules.h"

namespace twinleaf::master {
namespace {

using topology::ClusterState;
using topology::Copy;
using topology::Node;
using topology::Partition;

// A rebalance adds no copy while its source or its target takes part in this many rebuilds. A
// partition with a single copy is exempt.
constexpr int kMaxRebuildsPerLeaf = 4;

class Reconciler {
 public:
  Reconciler(ClusterState& state, std::span<const PartitionId> partition_ids,
             const std::set<NodeId>& fresh_leaf_ids, const std::set<NodeId>& cut_node_ids,
             const std::set<NodeId>& lost_node_ids)
      : state_(state),
        fresh_leaf_ids_(fresh_leaf_ids),
        cut_node_ids_(cut_node_ids),
        lost_node_ids_(lost_node_ids) {
    leaves_.reserve(state.nodes_size());
    for (const Node& node : state.nodes()) leaves_[node.id()].node = &node;
    bool has_unrepaired_partition = false;
    bool has_lost_partition = false;
    for (const PartitionId id : partition_ids) {
      const Partition& partition = state.partitions(static_cast<int>(id));
      for (const Copy& copy : partition.copies()) CountRebuild(partition, copy);
      has_unrepaired_partition |= partition.unrepaired_epoch() != 0;
      has_lost_partition |= CountAvailableCopies(partition, *this) == 0;
    }
    are_logs_needed_ = has_unrepaired_partition && !has_lost_partition;
  }

  // The LeafLookup of the partition rules.
  topology::LeafState operator()(NodeId node_id) const {
    const Node* node = FindLeaf(node_id);
    if (node == nullptr) return {};
    return {.is_down = node->is_down(), .boot_id = node->boot_id()};
  }

  // Returns whether it has planned a move.
  bool Reconcile(int id) {
    Partition& partition = *state_.mutable_partitions(id);
    const Node* home = FindLeaf(state_.home_leaf_ids(id));
    HandleLeafFailures(*this, &partition);
    if (cut_node_ids_.contains(partition.primary_node_id())) DropFailedReplicas(*this, &partition);
    if (home == nullptr) return false;
    if (partition.copies().empty()) {
      Place(*home, partition);
    } else if (IsServing(partition, *this) && partition.move_target_node_id() == 0) {
      AddMissingCopies(*home, partition);
      if (RequestMove(ChoosePrimary(*home, partition), *this, &partition)) return true;
      RemoveSurplusCopies(*home, partition);
    }
    return false;
  }

 private:
  struct Leaf {
    const Node* node = nullptr;
    // By shard, the copies that are not at home here [0] and those that are [1]. Both are balanced.
    // Empty until the first ChooseShard().
    std::array<std::vector<int>, 2> copy_counts;
    int rebuild_count = 0;
  };

  const Node* FindLeaf(NodeId node_id) const {
    const auto leaf = leaves_.find(node_id);
    return leaf == leaves_.end() ? nullptr : leaf->second.node;
  }

  void CountRebuild(const Partition& partition, const Copy& copy) {
    if (copy.in_sync()) return;
    const auto leaf = leaves_.find(copy.node_id());
    const auto primary = leaves_.find(partition.primary_node_id());
    if (leaf != leaves_.end() && primary != leaves_.end() && !leaf->second.node->is_down() &&
        !primary->second.node->is_down()) {
      ++leaf->second.rebuild_count;
      ++primary->second.rebuild_count;
    }
  }

  void CountCopiesByShard() {
    for (auto& [leaf_id, leaf] : leaves_) {
      for (auto& counts : leaf.copy_counts) counts.resize(std::max(leaf.node->shard_count(), 1U));
    }
    for (int id = 0; id < state_.home_leaf_ids_size(); ++id) {
      for (const Copy& copy : state_.partitions(id).copies()) {
        const auto leaf = leaves_.find(copy.node_id());
        if (leaf == leaves_.end()) continue;
        std::vector<int>& counts =
            leaf->second.copy_counts[copy.node_id() == state_.home_leaf_ids(id) ? 1 : 0];
        ++counts[copy.shard() % counts.size()];
      }
    }
  }

  // Counts the new copy on the returned shard.
  rpc::Endpoint ChooseShard(NodeId leaf_id, const Node& home) {
    std::vector<int>& counts = leaves_.at(leaf_id).copy_counts[leaf_id == home.id() ? 1 : 0];
    if (counts.empty()) CountCopiesByShard();
    const auto count = std::ranges::min_element(counts);
    ++*count;
    return {leaf_id, static_cast<ShardIndex>(count - counts.begin())};
  }

  bool HasAvailableCopy(const Partition& partition, NodeId leaf_id) const {
    const Copy* copy = FindCopy(partition, leaf_id);
    return copy != nullptr && IsCopyAvailable(*copy, *this);
  }

  bool IsActiveMember(NodeId leaf_id) const {
    const Node* leaf = FindLeaf(leaf_id);
    return leaf != nullptr && leaf->assignment() == Node::MEMBER && !leaf->is_down() &&
           !leaf->is_stopping();
  }

  void Place(const Node& home, Partition& partition) {
    std::vector<rpc::Endpoint> endpoints = {ChooseShard(home.id(), home)};
    if (home.partner_id() != 0) endpoints.push_back(ChooseShard(home.partner_id(), home));
    PlacePartition(endpoints, *this, &partition);
  }

  void AddMissingCopies(const Node& home, Partition& partition) {
    // Both copies of a move pass the limit together, so that the partition does not wait halfway.
    const bool is_source_busy =
        leaves_.at(partition.primary_node_id()).rebuild_count >= kMaxRebuildsPerLeaf;
    for (const NodeId leaf_id : {home.id(), home.partner_id()}) {
      if (!IsActiveMember(leaf_id) || FindCopy(partition, leaf_id) != nullptr) continue;
      const bool is_busy =
          is_source_busy || leaves_.at(leaf_id).rebuild_count >= kMaxRebuildsPerLeaf;
      if (is_busy && CountAvailableCopies(partition, *this) >= 2) continue;
      AddCopy(ChooseShard(leaf_id, home), &partition);
      CountRebuild(partition, *FindCopy(partition, leaf_id));
    }
  }

  NodeId ChoosePrimary(const Node& home, const Partition& partition) const {
    const auto can_lead = [&](NodeId leaf_id) {
      return IsActiveMember(leaf_id) && HasAvailableCopy(partition, leaf_id) &&
             !fresh_leaf_ids_.contains(leaf_id);
    };
    const NodeId primary_id = partition.primary_node_id();
    if (can_lead(home.id())) return home.id();
    // While the home leaf catches up, a move to its partner would only be followed by another.
    const Node& primary = *FindLeaf(primary_id);
    const bool can_wait = !primary.is_stopping() && primary.assignment() != Node::DETACHED;
    if (IsActiveMember(home.id()) && can_wait) return primary_id;
    if (can_lead(home.partner_id())) return home.partner_id();
    if (can_lead(primary_id)) return primary_id;
    for (const Copy& copy : partition.copies()) {
      if (can_lead(copy.node_id())) return copy.node_id();
    }
    return primary_id;
  }

  void RemoveSurplusCopies(const Node& home, Partition& partition) {
    const bool is_pair_complete =
        HasAvailableCopy(partition, home.id()) && HasAvailableCopy(partition, home.partner_id());
    // A target that is down counts too, because its rebuild starts when it returns.
    const auto awaits_copy = [&](NodeId leaf_id) {
      return FindLeaf(leaf_id) != nullptr && !HasAvailableCopy(partition, leaf_id);
    };
    // Until a rebuild has ended, the copy of a leaf that returns may be the only complete one.
    const bool awaits_rebuild = awaits_copy(home.id()) || awaits_copy(home.partner_id());
    for (int index = partition.copies_size() - 1; index >= 0; --index) {
      const Copy& copy = partition.copies(index);
      const NodeId leaf_id = copy.node_id();
      if (leaf_id == home.id() || leaf_id == home.partner_id()) continue;
      if (are_logs_needed_ && IsCopyAvailable(copy, *this)) continue;
      // A stale copy is kept while there is only one other, since it may catch up from the log.
      // And a primary that restarts before it has logged the drop needs that copy as evidence.
      const Node* leaf = FindLeaf(leaf_id);
      const bool is_gone =
          leaf == nullptr || (lost_node_ids_.contains(leaf_id) &&
                              leaf->assignment() == Node::REMOVING && !awaits_rebuild);
      if (is_pair_complete ||
          (!copy.in_sync() && (is_gone || CountAvailableCopies(partition, *this) >= 2))) {
        RemoveCopy(leaf_id, *this, &partition);
      }
    }
  }

  ClusterState& state_;
  const std::set<NodeId>& fresh_leaf_ids_;
  const std::set<NodeId>& cut_node_ids_;
  const std::set<NodeId>& lost_node_ids_;
  absl::flat_hash_map<NodeId, Leaf> leaves_;
  // The repair after FORCE reads retained logs, which a copy built from a snapshot lacks. False if
  // a lost pair can delay that repair without limit.
  bool are_logs_needed_ = false;
};

}  // namespace

bool NeedsReconciliation(const ClusterState& state, PartitionId id) {
  if (state.home_leaf_ids().empty()) return false;
  const Partition& partition = state.partitions(static_cast<int>(id));
  const Node* home = FindNode(state, state.home_leaf_ids(static_cast<int>(id)));
  if (home == nullptr || home->assignment() != Node::MEMBER || home->is_stopping() ||
      partition.primary_node_id() != home->id() || partition.candidate_node_id() != 0 ||
      partition.unrepaired_epoch() != 0 ||
      partition.copies_size() != (home->partner_id() == 0 ? 1 : 2)) {
    return true;
  }
  return !std::ranges::all_of(partition.copies(), [&](const Copy& copy) {
    return (copy.node_id() == home->id() || copy.node_id() == home->partner_id()) &&
           IsCopyAvailable(copy, MakeLeafLookup(state));
  });
}

ReconciliationResult ReconcilePartitions(ClusterState& state,
                                         std::span<const PartitionId> partition_ids,
                                         const std::set<NodeId>& fresh_leaf_ids,
                                         const std::set<NodeId>& cut_node_ids,
                                         const std::set<NodeId>& lost_node_ids) {
  ReconciliationResult result;
  if (partition_ids.empty() || state.home_leaf_ids().empty()) return result;
  Reconciler reconciler(state, partition_ids, fresh_leaf_ids, cut_node_ids, lost_node_ids);
  for (const PartitionId id : partition_ids) {
    const Partition& partition = state.partitions(static_cast<int>(id));
    const Epoch former_epoch = partition.epoch();
    // Every step but the planning of a move begins an epoch.
    const bool has_new_move = reconciler.Reconcile(static_cast<int>(id));
    if (has_new_move || partition.epoch() != former_epoch) result.changed_ids.push_back(id);
    result.has_new_move |= has_new_move;
  }
  return result;
}

}  // namespace twinleaf::master
