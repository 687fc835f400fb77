#include "membership/version_poller.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "membership/messages.h"

namespace twinleaf::membership {
namespace {

constexpr Duration kTickPeriod = std::chrono::milliseconds(50);
constexpr int kReplyTimeoutTickCount = 10;
constexpr int kFetchTimeoutTickCount = 40;

}  // namespace

VersionPoller::VersionPoller(const io::Environment& environment, rpc::Transport* transport,
                             MapDistributor* distributor)
    : transport_(transport),
      distributor_(distributor),
      query_id_((*environment.random)()),
      tick_timer_(environment.loop) {}

void VersionPoller::FetchNewestMap(Callback callback) {
  next_callbacks_.push_back(std::move(callback));
  if (callbacks_.empty()) StartPoll();
}

void VersionPoller::HandleQuery(NodeId node_id, uint64_t query_id,
                                const consensus::Acceptor& acceptor) {
  MembershipMessage message;
  message.mutable_version_reply()->set_query_id(query_id);
  message.mutable_version_reply()->set_map_version(distributor_->map()->version());
  *message.mutable_version_reply()->mutable_accepted() =
      consensus::CopyWithoutPayload(acceptor.accepted());
  message.mutable_version_reply()->set_is_verified(acceptor.is_verified());
  // The requester may rely on a majority keeping the catalog of the reported version.
  distributor_->SaveCatalog([this, node_id, message = std::move(message)] {
    SendMessage(*transport_, node_id, message);
  });
}

void VersionPoller::HandleReply(NodeId node_id, const VersionReply& reply) {
  silent_ids_.erase(node_id);
  if (reply.map_version() > newest_version_) {
    newest_version_ = reply.map_version();
    newest_node_id_ = node_id;
  }
  if (reply.query_id() == query_id_) {
    awaited_ids_.erase(node_id);
    reported_versions_[node_id] = reply.map_version();
    votes_[node_id] = reply.is_verified();
    if (consensus::IsNewer(reply.accepted(), newest_value_)) newest_value_ = reply.accepted();
  }
  AdvancePoll();
}

void VersionPoller::HandleLinkFailure(NodeId node_id) {
  if (awaited_ids_.erase(node_id) != 0) AdvancePoll();
}

void VersionPoller::HandleMapChange() { AdvancePoll(); }

void VersionPoller::StartPoll() {
  callbacks_ = std::exchange(next_callbacks_, {});
  has_polled_ = true;
  newest_version_ = 0;
  reported_versions_.clear();
  votes_.clear();
  newest_value_.Clear();
  tick_count_ = 0;
  tick_timer_.StartPeriodic(kTickPeriod, [this] { HandleTick(); });
  MembershipMessage message;
  message.set_version_query_id(++query_id_);
  const topology::ClusterState& state = distributor_->map()->state();
  for (const topology::Node& node : state.nodes()) {
    if (node.role() != topology::Node::AGGREGATOR &&
        std::ranges::count(state.voter_ids(), node.id()) == 0) {
      continue;
    }
    SendMessage(*transport_, node.id(), message);
    // The caller has just waited for the master in vain.
    if (node.id() != state.master_id() && !silent_ids_.contains(node.id())) {
      awaited_ids_.insert(node.id());
    }
  }
  AdvancePoll();
}

void VersionPoller::HandleTick() {
  if (++tick_count_ == kReplyTimeoutTickCount) silent_ids_.merge(std::exchange(awaited_ids_, {}));
  tick_count_ < kFetchTimeoutTickCount ? AdvancePoll() : FinishPoll();
}

void VersionPoller::AdvancePoll() {
  if (callbacks_.empty()) return;
  if (distributor_->map()->version() < newest_version_) {
    distributor_->FetchVersion(newest_node_id_, newest_version_);
  } else if (awaited_ids_.empty()) {
    FinishPoll();
  }
}

uint64_t VersionPoller::GetMajorityVersion() const {
  const topology::ClusterState& state = distributor_->map()->state();
  if (state.version() < newest_version_ || state.voter_ids().empty()) return 0;
  std::vector<uint64_t> versions;
  for (const NodeId voter_id : state.voter_ids()) {
    const auto entry = reported_versions_.find(voter_id);
    versions.push_back(entry == reported_versions_.end() ? 0 : entry->second);
  }
  std::ranges::sort(versions);
  return versions[(versions.size() - 1) / 2];
}

void VersionPoller::FinishPoll() {
  tick_timer_.Cancel();
  const Result result{GetMajorityVersion(),
                      newest_value_.index() == distributor_->map()->version() &&
                          consensus::IsReadQuorum(newest_value_, votes_)};
  for (Callback& callback : std::exchange(callbacks_, {})) callback(result);
  if (!next_callbacks_.empty() && callbacks_.empty()) StartPoll();
}

}  // namespace twinleaf::membership
