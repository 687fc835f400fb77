#include "locking/expiry_arbiter.h"

#include <algorithm>
#include <chrono>
#include <string_view>
#include <utility>

namespace twinleaf::locking {
namespace {

// Every participant opens a link to each arbiter when a holder fails.
constexpr size_t kMaxArbiterCount = 9;
// The leases of a failed holder expire within one kRenewalPeriod, during which this period applies.
constexpr Duration kInitialPollPeriod = std::chrono::milliseconds(25);

}  // namespace

ExpiryArbiter::ExpiryArbiter(const io::Environment& environment, rpc::Transport* transport,
                             const topology::ControlClient* control, const LockRegistry* registry,
                             ExpiryHandler handle_expiry)
    : clock_(environment.clock),
      transport_(transport),
      control_(control),
      registry_(registry),
      handle_expiry_(std::move(handle_expiry)),
      poll_timer_(environment.loop) {}

void ExpiryArbiter::HandleRenewal(LockId id, rpc::Endpoint holder, LockReply& reply) {
  const auto vote = vote_times_.find(id);
  const MonotonicTime vote_time = vote == vote_times_.end() ? start_time_ : vote->second;
  reply.set_has_voted_for_expiry(GetTime() < vote_time + kVoteDuration);
  polls_[id] = {.holder = holder};
  if (!poll_timer_.is_pending()) poll_timer_.Start(kLeaseDuration, [this] { PollArbiters(); });
}

void ExpiryArbiter::HandleMessage(rpc::Endpoint sender, const LockMessage& message) {
  if (message.has_expiry_query()) HandleQuery(sender, message.id(), message.expiry_query());
  if (message.has_expiry_vote()) HandleVote(sender, message.id(), message.expiry_vote());
}

void ExpiryArbiter::HandleQuery(rpc::Endpoint sender, LockId id, const ExpiryQuery& query) {
  const MonotonicTime now = GetTime();
  const LockRegistry::Entry* lock = registry_->FindEntry(id);
  const bool is_expired =
      now >= (lock == nullptr ? start_time_ + kLeaseDuration : lock->expiry_time);
  std::erase_if(vote_times_,
                [now](const auto& item) { return now >= item.second + kVoteDuration; });
  if (is_expired) vote_times_[id] = now;
  LockMessage message;
  message.set_id(id);
  message.mutable_expiry_vote()->set_send_time(query.send_time());
  message.mutable_expiry_vote()->set_is_expired(is_expired);
  transport_->SendProtobuf(sender, rpc::Service::kTableLock, message);
}

void ExpiryArbiter::HandleVote(rpc::Endpoint sender, LockId id, const ExpiryVote& vote) {
  const MonotonicTime now = GetTime();
  const LockRegistry::Entry* lock = registry_->FindEntry(id);
  const auto found = polls_.find(id);
  if (found == polls_.end() || lock == nullptr || now < lock->expiry_time) return;
  Poll& poll = found->second;
  poll.unanswered_times.erase(sender);
  if (!vote.is_expired() || vote.send_time() < 0 || DecodeTime(vote.send_time()) > now) return;
  poll.vote_deadlines[sender.node_id] = DecodeTime(vote.send_time()) + kPollerVoteDuration;
  const auto& arbiter_ids = lock->request.arbiter_ids();
  const auto vote_count = std::ranges::count_if(arbiter_ids, [&](NodeId arbiter_id) {
    const auto deadline = poll.vote_deadlines.find(arbiter_id);
    return deadline != poll.vote_deadlines.end() && now < deadline->second;
  });
  if (vote_count > arbiter_ids.size() / 2) handle_expiry_(id);
}

void ExpiryArbiter::PollArbiters() {
  const MonotonicTime now = GetTime();
  std::erase_if(polls_,
                [this](const auto& item) { return registry_->FindEntry(item.first) == nullptr; });
  Duration delay = kLeaseDuration;
  for (auto& [id, poll] : polls_) {
    const LockRegistry::Entry& lock = *registry_->FindEntry(id);
    if (now < lock.expiry_time) {
      delay = std::min(delay, lock.expiry_time - now);
      continue;
    }
    if (lock.HasEnded(now) || WasRemoved(control_->GetMap()->state(), poll.holder.node_id)) {
      handle_expiry_(id);
      continue;
    }
    for (const NodeId arbiter_id : lock.request.arbiter_ids()) {
      SendQuery({arbiter_id, kArbiterShard}, id, poll);
    }
    // The holder's vote does not count, but shows that the link works.
    SendQuery(poll.holder, id, poll);
    SendReleaseQuery(*transport_, poll.holder, id);
    const bool is_recent = now - lock.expiry_time < kRenewalPeriod;
    delay = std::min(delay, is_recent ? kInitialPollPeriod : kRenewalPeriod);
  }
  if (!polls_.empty()) poll_timer_.Start(delay, [this] { PollArbiters(); });
}

void ExpiryArbiter::SendQuery(rpc::Endpoint receiver, LockId id, Poll& poll) {
  const MonotonicTime now = GetTime();
  const auto unanswered = poll.unanswered_times.try_emplace(receiver, now).first;
  if (now - unanswered->second >= kLinkTimeout &&
      receiver.node_id != transport_->GetLocalEndpoint().node_id) {
    poll.unanswered_times.erase(unanswered);
    return transport_->CloseLink(receiver);
  }
  LockMessage message;
  message.set_id(id);
  message.mutable_expiry_query()->set_send_time(EncodeTime(now));
  transport_->SendProtobuf(receiver, rpc::Service::kTableLock, message);
}

void SendReleaseQuery(rpc::Transport& transport, rpc::Endpoint holder, LockId id) {
  LockMessage message;
  message.set_id(id);
  message.mutable_query_of_release();
  transport.SendProtobuf(holder, rpc::Service::kTableLock, message);
}

std::vector<NodeId> ChooseArbiters(const topology::ClusterMap& map, NodeId holder_id,
                                   const std::set<NodeId>& candidate_ids) {
  // The holder counts for its domain, so that the others can end the lock if that domain fails.
  std::map<std::string_view, int> domain_sizes;
  if (const topology::Node* holder = map.FindNode(holder_id)) {
    domain_sizes[holder->failure_domain()] = 1;
  }
  std::vector<std::pair<int, NodeId>> ranked_ids;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.id() == holder_id || !candidate_ids.contains(node.id())) continue;
    ranked_ids.emplace_back(domain_sizes[node.failure_domain()]++, node.id());
  }
  std::ranges::sort(ranked_ids);
  std::vector<NodeId> arbiter_ids(std::min(ranked_ids.size(), kMaxArbiterCount));
  for (size_t i = 0; i < arbiter_ids.size(); ++i) arbiter_ids[i] = ranked_ids[i].second;
  std::ranges::sort(arbiter_ids);
  return arbiter_ids;
}

}  // namespace twinleaf::locking
