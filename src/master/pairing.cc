#include "master/pairing.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <vector>

namespace twinleaf::master {
namespace {

using topology::ClusterState;
using topology::Node;

bool IsActiveMember(const Node& leaf) {
  return leaf.assignment() == Node::MEMBER && !leaf.is_down() && !leaf.is_stopping();
}

bool IsHome(const ClusterState& state, const Node& leaf) {
  return std::ranges::find(state.home_leaf_ids(), leaf.id()) != state.home_leaf_ids().end();
}

// Returns whether `leaf` is an unpaired member that neither has nor awaits partitions.
bool IsIdleMember(const ClusterState& state, const Node& leaf) {
  return leaf.role() == Node::LEAF && leaf.assignment() == Node::MEMBER && leaf.partner_id() == 0 &&
         !leaf.awaits_partitions() && !IsHome(state, leaf);
}

bool IsActivePairOutsideDomain(const ClusterState& state, const Node& leaf,
                               const std::string& domain) {
  const Node* partner = FindNode(state, leaf.partner_id());
  return partner != nullptr && IsActiveMember(leaf) && IsActiveMember(*partner) &&
         leaf.failure_domain() != domain && partner->failure_domain() != domain;
}

std::vector<Node*> GetActiveMembers(MapEditor& editor) {
  std::vector<Node*> members;
  for (const Node* leaf : GetLeavesByName(editor.state())) {
    if (IsActiveMember(*leaf)) members.push_back(editor.FindNode(leaf->id()));
  }
  return members;
}

// Takes each leaf from the failure domain with the most unpaired leaves, which leaves the fewest
// pairs within one domain.
void PairUnpairedMembers(MapEditor& editor, std::vector<Node*> leaves) {
  std::erase_if(leaves, [](const Node* leaf) { return leaf->partner_id() != 0; });
  std::map<std::string, int> domain_sizes;
  for (const Node* leaf : leaves) ++domain_sizes[leaf->failure_domain()];
  const auto take_leaf = [&](const Node* first) {
    const auto position = std::ranges::max_element(leaves, {}, [&](const Node* leaf) {
      const bool is_apart = first != nullptr && leaf->failure_domain() != first->failure_domain();
      return std::pair(is_apart, domain_sizes[leaf->failure_domain()]);
    });
    Node* leaf = *position;
    leaves.erase(position);
    --domain_sizes[leaf->failure_domain()];
    return leaf;
  };
  while (leaves.size() >= 2) {
    Node* first = take_leaf(nullptr);
    editor.PairLeaves(*first, *take_leaf(first));
  }
}

// Splits the pairs that were formed within one failure domain before another was available.
void SeparatePartners(MapEditor& editor, const std::vector<Node*>& members) {
  const auto is_in_first_domain = [&](const Node* leaf) {
    return leaf->failure_domain() == members.front()->failure_domain();
  };
  if (std::ranges::all_of(members, is_in_first_domain)) return;
  for (Node* leaf : members) {
    Node* partner = editor.FindNode(leaf->partner_id());
    const std::string& domain = leaf->failure_domain();
    if (partner == nullptr || !IsActiveMember(*partner) || partner->failure_domain() != domain) {
      continue;
    }
    for (Node* other : members) {
      Node* other_partner = editor.FindNode(other->partner_id());
      if (other->failure_domain() == domain) continue;
      if (other_partner == nullptr) {
        editor.ReplaceLeaf(*partner, *other);
        break;
      }
      if (!IsActivePairOutsideDomain(editor.state(), *other, domain)) continue;
      editor.PairLeaves(*leaf, *other);
      editor.PairLeaves(*partner, *other_partner);
      editor.AddEvent("pair_separated", leaf->name(),
                      fmt::format("{} is in the same failure domain", partner->name()));
      break;
    }
  }
}

int CountInSyncCopies(const ClusterState& state, const Node& leaf) {
  return std::ranges::count_if(state.partitions(), [&](const topology::Partition& partition) {
    const topology::Copy* copy = FindCopy(partition, leaf.id());
    return copy != nullptr && copy->in_sync();
  });
}

// A leaf that a spare of its partner's failure domain has replaced separates such a pair when it
// returns. It replaces the leaf with fewer copies, which becomes the spare.
void ReinstateReplacedLeaves(MapEditor& editor, std::vector<Node*>& members) {
  const ClusterState& state = editor.state();
  for (Node* returned : members) {
    if (!IsIdleMember(state, *returned)) continue;
    for (Node* leaf : members) {
      const Node* partner = editor.FindNode(leaf->partner_id());
      if (partner == nullptr || !IsActiveMember(*partner) ||
          partner->failure_domain() != leaf->failure_domain() ||
          returned->failure_domain() == leaf->failure_domain() ||
          CountInSyncCopies(state, *leaf) > CountInSyncCopies(state, *partner)) {
        continue;
      }
      editor.ReplaceLeaf(*leaf, *returned);
      leaf->set_assignment(Node::SPARE);
      break;
    }
  }
  std::erase_if(members, [](const Node* leaf) { return leaf->assignment() == Node::SPARE; });
}

bool HasPairInOneDomain(const ClusterState& state) {
  return std::ranges::any_of(state.nodes(), [&](const Node& leaf) {
    const Node* partner = FindNode(state, leaf.partner_id());
    return partner != nullptr && partner->failure_domain() == leaf.failure_domain();
  });
}

// As members, they would return to form an empty pair with the leaves that were displaced.
void ConvertReplacedLeavesToSpares(ClusterState& state) {
  for (Node& leaf : *state.mutable_nodes()) {
    if (leaf.is_down() && IsIdleMember(state, leaf)) leaf.set_assignment(Node::SPARE);
  }
}

}  // namespace

void ArrangePairs(MapEditor& editor, bool are_joins_paused) {
  ClusterState& state = editor.state();
  std::vector<Node*> members = GetActiveMembers(editor);
  const bool is_first_placement = state.home_leaf_ids().empty();
  const size_t initial_count = state.settings().initial_leaf_count();
  if (is_first_placement && members.size() < (initial_count == 0 ? 2 : initial_count)) return;
  if (!are_joins_paused && (!is_first_placement || initial_count == 0)) return;

  const bool had_pair_in_one_domain = HasPairInOneDomain(state);
  ReinstateReplacedLeaves(editor, members);
  PairUnpairedMembers(editor, members);
  SeparatePartners(editor, members);
  if (had_pair_in_one_domain && !HasPairInOneDomain(state)) ConvertReplacedLeavesToSpares(state);
  const auto is_new = [](const Node* leaf) {
    return leaf->awaits_partitions() && leaf->partner_id() != 0;
  };
  if (is_first_placement && members.size() == 1) {
    state.mutable_home_leaf_ids()->Resize(state.partitions_size(), members.front()->id());
  } else if (is_first_placement || std::ranges::any_of(members, is_new)) {
    Rebalance(editor);
  } else {
    editor.ApplyMoves(PlanEvacuation(state));
  }
}

bool ReplaceWithSpare(MapEditor& editor, Node& leaf) {
  const Node* partner = editor.FindNode(leaf.partner_id());
  if (partner == nullptr || partner->is_down()) return false;
  const Node* best = nullptr;
  for (const Node* spare : GetLeavesByName(editor.state())) {
    const bool is_idle = spare->assignment() == Node::SPARE ||
                         (spare->assignment() == Node::MEMBER && spare->partner_id() == 0 &&
                          !IsHome(editor.state(), *spare));
    if (!is_idle || spare->is_down() || spare->is_stopping()) continue;
    if (best == nullptr || (best->failure_domain() == partner->failure_domain() &&
                            spare->failure_domain() != partner->failure_domain())) {
      best = spare;
    }
  }
  if (best == nullptr) return false;
  const std::string& domain = partner->failure_domain();
  const bool stays_in_one_domain =
      best->failure_domain() == domain && leaf.failure_domain() != domain &&
      std::ranges::none_of(editor.state().nodes(), [&](const Node& other) {
        return IsActivePairOutsideDomain(editor.state(), other, domain);
      });
  editor.ReplaceLeaf(leaf, *editor.FindNode(best->id()));
  if (stays_in_one_domain) {
    leaf.clear_awaits_partitions();  // See ReinstateReplacedLeaves().
  } else {
    leaf.set_assignment(Node::SPARE);
  }
  return true;
}

NodeId FindActingPartner(const ClusterState& state, CopyIndex& copies, const Node& node) {
  if (node.partner_id() != 0 || node.role() != Node::LEAF || node.assignment() == Node::SPARE ||
      node.assignment() == Node::WITNESS) {
    return node.partner_id();
  }
  std::map<NodeId, int> shared_counts;
  for (const topology::Partition& partition : copies.GetPartitions(node.id())) {
    for (const topology::Copy& copy : partition.copies()) {
      if (copy.node_id() != node.id() && IsCopyAvailable(copy, topology::MakeLeafLookup(state))) {
        ++shared_counts[copy.node_id()];
      }
    }
  }
  if (shared_counts.empty()) return 0;
  return std::ranges::max_element(shared_counts, {}, &std::map<NodeId, int>::value_type::second)
      ->first;
}

void Rebalance(MapEditor& editor) {
  const std::vector<topology::PartitionMove> moves = PlanRebalance(editor.state());
  editor.ApplyMoves(moves);
  for (Node& leaf : *editor.state().mutable_nodes()) {
    const Node* partner = editor.FindNode(leaf.partner_id());
    if (partner != nullptr && !leaf.is_down() && !partner->is_down()) {
      leaf.clear_awaits_partitions();
    }
  }
  if (!moves.empty()) {
    editor.AddEvent("rebalance_started", "", fmt::format("{} partitions move", moves.size()));
  }
}

}  // namespace twinleaf::master
