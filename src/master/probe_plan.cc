#include "master/probe_plan.h"

#include <algorithm>

namespace twinleaf::master {
namespace {

constexpr size_t kMaxObserverCount = 4;
// A failure needs this many confirmations.
constexpr size_t kMinObserverCount = 2;

// Extends `observer_ids` to `count` with members of `candidate_ids`. Starting behind `target_id`
// spreads the probes of many targets over many observers.
void AddFollowingIds(const std::set<NodeId>& candidate_ids, NodeId target_id, size_t count,
                     std::vector<NodeId>& observer_ids) {
  auto candidate = candidate_ids.upper_bound(target_id);
  for (size_t i = 0; i < candidate_ids.size() && observer_ids.size() < count; ++i, ++candidate) {
    if (candidate == candidate_ids.end()) candidate = candidate_ids.begin();
    if (std::ranges::count(observer_ids, *candidate) == 0) observer_ids.push_back(*candidate);
  }
}

}  // namespace

void ProbePlan::AddObserver(const topology::Node& node) {
  available_ids_.insert(node.id());
  if (node.role() == topology::Node::LEAF) available_leaf_ids_.insert(node.id());
}

bool ProbePlan::AssignObservers(const topology::Node& node, NodeId partner_id) {
  std::vector<NodeId> observer_ids;
  if (requests_[master_id_].size() < kMaxTargetCount) observer_ids.push_back(master_id_);
  if (partner_id != 0) {
    observer_ids.push_back(partner_id);
  } else if (node.role() == topology::Node::LEAF) {
    // Only a leaf can tell a dead leaf from one that is cut off from all aggregators.
    AddFollowingIds(available_leaf_ids_, node.id(), observer_ids.size() + 1, observer_ids);
  }
  AddFollowingIds(available_ids_, node.id(), kMaxObserverCount, observer_ids);
  if (has_reached_limit_ && observer_ids.size() < kMinObserverCount) {
    if (partner_id != 0) requests_[partner_id].push_back(node.id());
    return false;
  }
  for (const NodeId observer_id : observer_ids) {
    std::vector<NodeId>& target_ids = requests_[observer_id];
    target_ids.push_back(node.id());
    if (target_ids.size() < kMaxTargetCount) continue;
    has_reached_limit_ = true;
    available_ids_.erase(observer_id);
    available_leaf_ids_.erase(observer_id);
  }
  return true;
}

}  // namespace twinleaf::master
