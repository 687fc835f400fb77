#include "topology/witness_selection.h"

#include <xxhash.h>

#include <algorithm>

namespace twinleaf::topology {

std::vector<NodeId> ChooseWitnesses(const ClusterState& state, NodeId leaf_id,
                                    absl::FunctionRef<bool(NodeId)> is_excluded) {
  const Node* leaf = FindNode(state, leaf_id);
  if (leaf == nullptr) return {};
  const NodeId pair_key = std::max(leaf_id, leaf->partner_id());
  const Node* own_partner = FindNode(state, leaf->partner_id());
  const bool is_solo = own_partner == nullptr || own_partner->is_down();
  const auto is_in_domain_of_pair = [leaf, own_partner](const Node& node) {
    return node.failure_domain() == leaf->failure_domain() ||
           (own_partner != nullptr && node.failure_domain() == own_partner->failure_domain());
  };

  // Lower is better, and earlier fields weigh more.
  struct Cost {
    auto operator<=>(const Cost&) const = default;

    // A takeover needs all witnesses, so none should fail together with a solo leaf.
    bool is_in_domain_of_solo_leaf = false;
    int same_domain_count = 0;  // Among the pair and the chosen witnesses.
    // Witnesses that fail together with most voters cannot be replaced.
    bool is_voter = false;
    bool is_partner_chosen = false;
    bool is_partner_down = false;  // Such a leaf has the load of two.
    bool is_aggregator = false;    // Only leaves need a fast disk otherwise.
    uint64_t rendezvous_hash = 0;
  };
  struct Candidate {
    Cost cost;
    const Node* node = nullptr;
  };
  std::vector<Candidate> candidates;
  for (const Node& node : state.nodes()) {
    const NodeId id = node.id();
    if (id == leaf_id || id == leaf->partner_id() || node.is_down() || node.is_stopping() ||
        node.assignment() == Node::REMOVING || is_excluded(id)) {
      continue;
    }
    const Node* partner = FindNode(state, node.partner_id());
    const Cost cost{
        .is_in_domain_of_solo_leaf = is_solo && node.failure_domain() == leaf->failure_domain(),
        .same_domain_count = is_in_domain_of_pair(node) ? 1 : 0,
        .is_voter = std::ranges::count(state.voter_ids(), id) != 0,
        .is_partner_down = partner != nullptr && partner->is_down(),
        .is_aggregator = node.role() == Node::AGGREGATOR,
        .rendezvous_hash = XXH3_64bits_withSeed(&id, sizeof(id), pair_key)};
    candidates.push_back({cost, &node});
  }

  // After the loss of a whole failure domain, the few other nodes would witness all solo leaves.
  const auto solo_count = std::ranges::count_if(
      candidates, [](const Candidate& candidate) { return candidate.cost.is_partner_down; });
  if (2 * solo_count > std::ssize(candidates)) {
    for (Candidate& candidate : candidates) candidate.cost.is_partner_down = false;
  }

  std::vector<NodeId> witness_ids;
  while (witness_ids.size() < kWitnessCount && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, &Candidate::cost);
    const Node& witness = *best->node;
    witness_ids.push_back(witness.id());
    candidates.erase(best);
    for (auto& [cost, node] : candidates) {
      if (node->failure_domain() == witness.failure_domain()) ++cost.same_domain_count;
      cost.is_partner_chosen |= node->id() == witness.partner_id();
    }
  }
  std::ranges::sort(witness_ids);
  return witness_ids;
}

std::vector<NodeId> ListRecordHolders(const Partition& partition) {
  std::vector<NodeId> ids(partition.former_witness_ids().begin(),
                          partition.former_witness_ids().end());
  ids.insert(ids.end(), partition.witness_ids().begin(), partition.witness_ids().end());
  return ids;
}

}  // namespace twinleaf::topology
