#include "membership/status_collector.h"

#include <chrono>
#include <utility>

#include "membership/messages.h"

namespace twinleaf::membership {
namespace {

constexpr Duration kQueryTimeout = std::chrono::milliseconds(500);
constexpr Duration kMaxMonitoringPeriod = std::chrono::seconds(90);

}  // namespace

StatusCollector::StatusCollector(const io::Environment& environment, rpc::Transport* transport,
                                 MapDistributor* distributor)
    : clock_(environment.clock),
      transport_(transport),
      distributor_(distributor),
      query_id_((*environment.random)()),
      timer_(environment.loop) {}

void StatusCollector::Query(Callback callback) {
  next_callbacks_.push_back(std::move(callback));
  if (!timer_.is_pending()) StartQuery();
}

bool StatusCollector::HasQueriedRecently() const {
  return query_time_ > clock_->GetMonotonicTime() - kMaxMonitoringPeriod;
}

void StatusCollector::HandleReply(NodeId node_id, StatusReply reply) {
  silent_ids_.erase(node_id);
  if (reply.query_id() != query_id_ || !timer_.is_pending()) return;
  distributor_->FetchVersion(node_id, reply.status().map_version());
  reports_.push_back(std::move(*reply.mutable_status()));
  const topology::Node* node = distributor_->map()->FindNode(node_id);
  if (node != nullptr && node->role() == topology::Node::LEAF) awaited_down_leaf_ids_.clear();
  StopWaitingFor(node_id);
}

void StatusCollector::HandleLinkFailure(NodeId node_id) { StopWaitingFor(node_id); }

void StatusCollector::StartQuery() {
  callbacks_ = std::exchange(next_callbacks_, {});
  query_time_ = clock_->GetMonotonicTime();
  MembershipMessage message;
  message.set_status_query_id(++query_id_);
  for (const topology::Node& node : distributor_->map()->state().nodes()) {
    SendMessage(*transport_, node.id(), message);
    // The map has a running leaf as down if it is degraded or detached.
    const bool is_detached =
        node.assignment() == topology::Node::DETACHED && !silent_ids_.contains(node.id());
    if (!node.is_down() || node.is_degraded() || is_detached) {
      awaited_ids_.insert(node.id());
    } else if (node.role() == topology::Node::LEAF) {
      awaited_down_leaf_ids_.insert(node.id());
    }
  }
  timer_.Start(IsQueryComplete() ? Duration::zero() : kQueryTimeout, [this] { FinishQuery(); });
}

void StatusCollector::StopWaitingFor(NodeId node_id) {
  awaited_ids_.erase(node_id);
  awaited_down_leaf_ids_.erase(node_id);
  if (timer_.is_pending() && IsQueryComplete()) FinishQuery();
}

bool StatusCollector::IsQueryComplete() const {
  return awaited_ids_.empty() && awaited_down_leaf_ids_.empty();
}

void StatusCollector::FinishQuery() {
  timer_.Cancel();
  silent_ids_.merge(awaited_ids_);
  awaited_ids_.clear();
  awaited_down_leaf_ids_.clear();
  const auto status =
      topology::ClusterStatus::Create(distributor_->map(), std::exchange(reports_, {}));
  for (Callback& callback : std::exchange(callbacks_, {})) callback(status);
  if (!next_callbacks_.empty() && !timer_.is_pending()) StartQuery();
}

}  // namespace twinleaf::membership
