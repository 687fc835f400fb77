#include "master/voter_selection.h"

#include <algorithm>
#include <tuple>

namespace twinleaf::master {
namespace {

using topology::ClusterState;
using topology::Node;

// Lower is better: unusable, voters in the same failure domain, partner is a voter, is a leaf.
using Cost = std::tuple<bool, int, bool, bool>;

class VoterRanking {
 public:
  VoterRanking(const ClusterState& state, const std::set<NodeId>& lost_ids)
      : state_(state), lost_ids_(lost_ids) {}

  // Returns the cost of `node_id` beside the other members of `voter_ids`.
  Cost GetCost(NodeId node_id, const std::set<NodeId>& voter_ids) const {
    const Node* node = FindNode(state_, node_id);
    if (node == nullptr || node->assignment() == Node::REMOVING || lost_ids_.contains(node_id)) {
      return {true, 0, false, false};
    }
    const auto shares_domain = [&](NodeId voter_id) {
      const Node* voter = FindNode(state_, voter_id);
      return voter != nullptr && voter != node && voter->failure_domain() == node->failure_domain();
    };
    return {false, std::ranges::count_if(voter_ids, shares_domain),
            voter_ids.contains(node->partner_id()), node->role() == Node::LEAF};
  }

  // Returns the best running node to add to `voter_ids`, or zero.
  NodeId FindCandidate(const std::set<NodeId>& voter_ids) const {
    NodeId best_id = 0;
    Cost best_cost = {true, 0, false, false};
    for (const Node& node : state_.nodes()) {
      if (node.is_down() || node.is_stopping() || voter_ids.contains(node.id())) continue;
      if (const Cost cost = GetCost(node.id(), voter_ids); cost < best_cost) {
        best_id = node.id();
        best_cost = cost;
      }
    }
    return best_id;
  }

  NodeId FindWorstVoter(const std::set<NodeId>& voter_ids) const {
    return std::ranges::max(voter_ids, {}, [&](NodeId id) { return GetCost(id, voter_ids); });
  }

 private:
  const ClusterState& state_;
  const std::set<NodeId>& lost_ids_;
};

}  // namespace

std::set<NodeId> ChooseVoters(const ClusterState& state, const std::set<NodeId>& voter_ids,
                              const std::set<NodeId>& lost_ids) {
  const VoterRanking ranking(state, lost_ids);
  const auto node_count = std::ranges::count_if(
      state.nodes(), [](const Node& node) { return node.assignment() != Node::REMOVING; });
  const auto usable_count = std::ranges::count_if(state.nodes(), [&](const Node& node) {
    return node.assignment() != Node::REMOVING && !lost_ids.contains(node.id());
  });
  // After restarts a quorum needs all voters, so a lost one goes even if no node can replace it.
  size_t target_count = usable_count >= 5 ? 5 : 3;
  if (usable_count < 3) target_count = node_count >= 3 ? 2 : 1;

  std::set<NodeId> next_ids = voter_ids;
  for (int step = 0; step < 2; ++step) {
    if (next_ids.size() > target_count) {
      next_ids.erase(ranking.FindWorstVoter(next_ids));
    } else if (next_ids.size() < target_count) {
      next_ids.insert(ranking.FindCandidate(next_ids));
    }
  }
  if (next_ids != voter_ids && !next_ids.contains(0)) return next_ids;

  // Unusable voters are replaced before the placement of the others is improved.
  for (const bool is_unusable : {true, false}) {
    for (const NodeId voter_id : voter_ids) {
      const Cost cost = ranking.GetCost(voter_id, voter_ids);
      if (std::get<0>(cost) != is_unusable) continue;
      next_ids = voter_ids;
      next_ids.erase(voter_id);
      const NodeId candidate_id = ranking.FindCandidate(next_ids);
      if (candidate_id != 0 && ranking.GetCost(candidate_id, next_ids) < cost) {
        next_ids.insert(candidate_id);
        return next_ids;
      }
    }
  }
  return voter_ids;
}

}  // namespace twinleaf::master
