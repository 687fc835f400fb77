#include "locking/cluster_lock.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace twinleaf::locking {
namespace {

using namespace std::chrono_literals;

// While the holder waits, the period of its requests doubles from the first value to the second.
constexpr Duration kMinPollPeriod = 1ms;
constexpr Duration kMaxPollPeriod = 50ms;
// A transaction that the waiting lock blocks may have row locks that a draining one needs. So each
// attempt ends after a time, which doubles in order to outlast slow transactions.
constexpr Duration kFirstAttemptDuration = 1s;
// An evaluation visits every partition, so the replies to one renewal share it.
constexpr Duration kRenewalEvaluationDelay = 20ms;
constexpr Duration kShortfallTimeout = 3s;
// Within this time, a master declares a failed leaf down.
constexpr Duration kFailureDetectionTimeout = 5s;

}  // namespace

ClusterLock::ClusterLock(LockService* service, ResourceSet resources, bool is_urgent, Task listener)
    : service_(service),
      id_((*service->environment_.random)()),
      resources_(std::move(resources)),
      listener_(std::move(listener)),
      round_period_(kMinPollPeriod),
      attempt_duration_(kFirstAttemptDuration),
      attempt_deadline_(service->GetTime() + kFirstAttemptDuration),
      confirmation_start_time_(service->GetTime()),
      round_timer_(service->environment_.loop),
      evaluation_timer_(service->environment_.loop) {
  service_->held_locks_[id_] = this;
  request_.set_id(id_);
  LockRequest& request = *request_.mutable_request();
  request.mutable_resources()->Add(resources_.encoded().begin(), resources_.encoded().end());
  const WallTime request_time = service_->environment_.clock->GetWallTime();
  request.set_priority(is_urgent ? kUrgentPriority : request_time.time_since_epoch().count());
  SendRound();
}

ClusterLock::~ClusterLock() {
  service_->held_locks_.erase(id_);
  SendReleases(/*includes_threads=*/true);
}

void ClusterLock::StartConfirmation() {
  if (failure_.ok()) evaluation_timer_.Cancel();
  is_confirmed_ = false;
  confirmation_start_time_ = service_->GetTime();
  round_period_ = kMinPollPeriod;
  SendRound();
}

Status ClusterLock::CheckValidity() {
  if (failure_.ok() && grant_time_ && service_->GetTime() >= expiry_time_) {
    Fail(MakeLostLockError("its aggregator was paused or could not reach the cluster"));
  }
  return failure_;
}

Status ClusterLock::CheckVerified() const {
  const std::set<std::string> names = unverified_leaves_.ListNodeNames();
  if (names.empty()) return OkStatus();
  return MakeError(errors::kInternal,
                   "The nodes '{}' were unreachable during the lock. If they ran in a network "
                   "partition without knowing the lock, they may have written the locked tables",
                   absl::StrJoin(names, "', '"));
}

void ClusterLock::HandleReply(const rpc::Message& message, const LockReply& reply) {
  const MonotonicTime now = service_->GetTime();
  const auto found = participants_.find(message.sender);
  if (found == participants_.end() || reply.attempt() != request_.request().attempt() ||
      reply.send_time() < 0 || DecodeTime(reply.send_time()) > now || !CheckValidity().ok()) {
    return;
  }
  Participant& participant = found->second;
  participant = {.is_leaf = participant.is_leaf, .reply = reply};
  ScheduleEvaluation();
  if (grant_time_ && participant.is_leaf &&
      coverage_.HasGap(message.sender, message.sender_boot_id, reply, now)) {
    if (coverage_.HasUncoveredWrite(message.sender, reply, *grant_time_, now)) {
      return Fail(MakeLostLockError(
          "an aggregator has written through a leaf while neither could be reached"));
    }
    participant.needs_write_report =
        !reply.has_write_report() || reply.state() != LockReply::ENFORCING;
    if (!participant.needs_write_report) {
      unverified_leaves_.AddReport(message.sender, GetReportStartTime(reply));
    }
  }
  if (reply.state() == LockReply::ENFORCING && !participant.needs_write_report) {
    coverage_.AddConfirmation(message.sender, message.sender_boot_id, reply, now);
  }
}

void ClusterLock::HandleLinkFailure(rpc::Endpoint endpoint) {
  const auto found = participants_.find(endpoint);
  if (found == participants_.end()) return;
  found->second.is_unreachable = true;
  ScheduleEvaluation();
}

void ClusterLock::SendRound() {
  // The time is read first, so that a request never has a later one than the validity check.
  const MonotonicTime now = service_->GetTime();
  if (!CheckValidity().ok()) return;
  UpdateParticipants();
  LockRequest& request = *request_.mutable_request();
  request.set_send_time(EncodeTime(now));
  request.set_is_granted(grant_time_.has_value());
  request.mutable_arbiter_ids()->Assign(coverage_.arbiter_ids().begin(),
                                        coverage_.arbiter_ids().end());
  request.clear_enforcing_thread_ids();
  if (includes_leaves_) {
    const std::vector<ThreadId> ids = coverage_.PublishEnforcingThreads(service_->GetMap(), now);
    request.mutable_enforcing_thread_ids()->Add(ids.begin(), ids.end());
  }
  for (auto& [endpoint, participant] : participants_) SendRequest(endpoint, participant, now);
  round_timer_.Start(is_confirmed_ ? kRenewalPeriod : round_period_, [this] { SendRound(); });
  round_period_ = std::min(2 * round_period_, kMaxPollPeriod);
}

void ClusterLock::UpdateParticipants() {
  const topology::ClusterMap& map = service_->GetMap();
  std::erase_if(participants_, [&](const auto& item) {
    const topology::Node* node = map.FindNode(item.first.node_id);
    return node == nullptr || item.first.shard >= node->shard_count();
  });
  for (const topology::Node& node : map.state().nodes()) {
    const bool is_leaf = node.role() == topology::Node::LEAF;
    if (is_leaf && !includes_leaves_) continue;
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      participants_.try_emplace({node.id(), static_cast<ShardIndex>(shard)},
                                Participant{.is_leaf = is_leaf, .is_unreachable = node.is_down()});
    }
  }
}

void ClusterLock::SendRequest(rpc::Endpoint endpoint, Participant& participant, MonotonicTime now) {
  rpc::Transport& transport = *service_->transport_;
  if (!participant.unanswered_time) {
    participant.unanswered_time = now;
  } else if (now - *participant.unanswered_time >= kLinkTimeout &&
             endpoint.node_id != transport.GetLocalEndpoint().node_id) {
    participant.unanswered_time.reset();
    participant.is_unreachable = true;
    return transport.CloseLink(endpoint);
  }
  LockRequest& request = *request_.mutable_request();
  request.set_needs_write_report(participant.needs_write_report);
  coverage_.FillLastReply(endpoint, request);
  transport.SendProtobuf(endpoint, rpc::Service::kTableLock, request_);
}

void ClusterLock::SendReleases(bool includes_threads) {
  for (const auto& [endpoint, participant] : participants_) {
    if (participant.is_leaf || includes_threads) service_->SendRelease(endpoint, id_);
  }
}

void ClusterLock::StartNextAttempt() {
  SendReleases(/*includes_threads=*/false);
  includes_leaves_ = false;
  std::erase_if(participants_, [](const auto& item) { return item.second.is_leaf; });
  for (auto& [endpoint, participant] : participants_) participant.reply.reset();
  coverage_.Clear();
  request_.mutable_request()->set_attempt(request_.request().attempt() + 1);
}

void ClusterLock::ScheduleEvaluation() {
  if (evaluation_timer_.is_pending()) return;
  evaluation_timer_.Start(is_confirmed_ ? kRenewalEvaluationDelay : Duration::zero(),
                          [this] { Evaluate(); });
}

void ClusterLock::Evaluate() {
  if (!CheckValidity().ok()) return;
  const MonotonicTime now = service_->GetTime();
  if (!grant_time_) return AdvanceAcquisition(now);
  const topology::ClusterMap& map = service_->GetMap();
  expiry_time_ = std::max(expiry_time_, coverage_.ComputeExpiryTime(map));
  unverified_leaves_.Update(map, coverage_, now);
  if (is_confirmed_ || AwaitsParticipant(now)) return;
  if (service_->control_->HasMaster() && unverified_leaves_.HasUnfencedLeaf(map, coverage_)) {
    if (now - confirmation_start_time_ < kFailureDetectionTimeout) return;
    return Fail(MakeLostLockError(
        "they have reached neither a running leaf nor an aggregator that may use it"));
  }
  is_confirmed_ = true;
  listener_();
}

void ClusterLock::AdvanceAcquisition(MonotonicTime now) {
  const auto has_state = [this](LockReply::State state) {
    return std::ranges::any_of(participants_, [state](const auto& item) {
      const Participant& participant = item.second;
      return !participant.is_unreachable && participant.reply &&
             participant.reply->state() == state;
    });
  };
  if (has_state(LockReply::BLOCKED)) {
    attempt_deadline_ = now + attempt_duration_;
    if (has_state(LockReply::ENFORCING)) return StartNextAttempt();
  }
  if (AwaitsParticipant(now)) {
    shortfall_time_.reset();
    if (now < attempt_deadline_ || !has_state(LockReply::DRAINING)) return;
    attempt_duration_ *= 2;
    attempt_deadline_ = now + attempt_duration_;
    return StartNextAttempt();
  }
  if (!std::exchange(includes_leaves_, true)) return SendRound();
  if (!AnnounceArbiters(now)) return;

  expiry_time_ = coverage_.ComputeExpiryTime(service_->GetMap());
  if (expiry_time_ >= now + kThreadListLifetime) {
    grant_time_ = now;
    is_confirmed_ = true;
    SendRound();
    return listener_();
  }
  shortfall_time_ = shortfall_time_.value_or(now);
  if (now - *shortfall_time_ < kShortfallTimeout) return;
  Fail(MakeError(errors::kRetryable,
                 "A table lock needs an answer from all aggregators or from half of the "
                 "partitions; try again"));
}

bool ClusterLock::AnnounceArbiters(MonotonicTime now) {
  std::set<NodeId> responsive_ids;
  for (const auto& [endpoint, participant] : participants_) {
    if (endpoint.shard == kArbiterShard && participant.IsResponsive(now)) {
      responsive_ids.insert(endpoint.node_id);
    }
  }
  std::vector<NodeId> arbiter_ids =
      ChooseArbiters(service_->GetMap(), service_->control_->GetNodeId(), responsive_ids);
  const MonotonicTime next_send_time = DecodeTime(request_.request().send_time() + 1);
  if (arbiter_ids != coverage_.arbiter_ids()) {
    coverage_.SetArbiters(std::move(arbiter_ids), next_send_time);
    SendRound();
  } else if (!coverage_.HasPublishedUninformedThread(confirmation_start_time_)) {
    return true;
  }
  confirmation_start_time_ = next_send_time;
  return false;
}

bool ClusterLock::AwaitsParticipant(MonotonicTime now) const {
  return std::ranges::any_of(participants_, [&](const auto& item) {
    const Participant& participant = item.second;
    if (!participant.IsResponsive(now)) return false;
    const std::optional<LockReply>& reply = participant.reply;
    return !reply || DecodeTime(reply->send_time()) < confirmation_start_time_ ||
           reply->map_version() > service_->GetMap().version() ||
           (participant.needs_write_report && !reply->has_write_report()) ||
           (!grant_time_ && reply->state() != LockReply::ENFORCING);
  });
}

void ClusterLock::Fail(Status reason) {
  failure_ = std::move(reason);
  round_timer_.Cancel();
  evaluation_timer_.Start(Duration::zero(), [this] { listener_(); });
}

}  // namespace twinleaf::locking
