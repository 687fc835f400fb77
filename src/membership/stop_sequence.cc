#include "membership/stop_sequence.h"

#include <algorithm>
#include <utility>

namespace twinleaf::membership {
namespace {

using topology::Node;

// In heartbeat periods. The first leaves time for a partner that is still catching up.
constexpr int kTimeoutTickCount = 600;
constexpr int kPartnerRestartTickCount = 100;
constexpr int kMasterlessTickCount = 20;

// Returns whether another leaf, which may have to catch up first, can take a primary of `leaf`.
// With `expects_restart`, that includes a leaf that has stopped gracefully, or is one of
// `earlier_stopping_ids`.
bool HasMovablePrimary(const topology::ClusterState& state, const Node& leaf, bool expects_restart,
                       const std::set<NodeId>& earlier_stopping_ids) {
  const auto can_take_over = [&](const topology::Copy& copy) {
    const Node* other = FindNode(state, copy.node_id());
    if (other == nullptr || other->assignment() != Node::MEMBER) return false;
    if (!other->is_stopping()) return !other->is_down();
    return expects_restart && (other->is_down() || earlier_stopping_ids.contains(other->id()));
  };
  return std::ranges::any_of(state.partitions(), [&](const topology::Partition& partition) {
    const bool is_needed = partition.primary_node_id() == leaf.id() ||
                           (FindCopy(partition, leaf.id()) && !partition.is_primary_started());
    return is_needed && std::ranges::any_of(partition.copies(), can_take_over);
  });
}

}  // namespace

void StopSequence::Start(Task callback) {
  callbacks_.push_back(std::move(callback));
  for (const Node& node : distributor_->map()->state().nodes()) {
    if (node.is_stopping() && node.id() != node_id_) earlier_stopping_ids_.insert(node.id());
  }
  host_->Resign();
}

void StopSequence::HandleTick() {
  if (callbacks_.empty()) return;
  ++tick_count_;
  masterless_tick_count_ = link_->HasMaster() ? 0 : masterless_tick_count_ + 1;
  if (IsFinished()) {
    for (Task& callback : std::exchange(callbacks_, {})) callback();
    return;
  }
  if (is_request_pending_ || distributor_->map()->FindNode(node_id_)->is_stopping()) return;
  is_request_pending_ = true;
  topology::MapChange change;
  change.mutable_node()->set_action(topology::NodeChange::STOP);
  link_->SendRequest(std::move(change), [this](const Status&) { is_request_pending_ = false; });
}

bool StopSequence::IsFinished() const {
  const topology::ClusterState& state = distributor_->map()->state();
  const Node* node = FindNode(state, node_id_);
  if (node == nullptr || node->is_down() || tick_count_ > kTimeoutTickCount ||
      masterless_tick_count_ > kMasterlessTickCount) {
    return true;
  }
  if (!node->is_stopping()) return false;
  if (node->role() == Node::LEAF) {
    return !HasMovablePrimary(state, *node, tick_count_ <= kPartnerRestartTickCount,
                              earlier_stopping_ids_);
  }
  return state.master_id() != node_id_ || (host_->IsMaster() && !host_->CanHandOver());
}

}  // namespace twinleaf::membership
