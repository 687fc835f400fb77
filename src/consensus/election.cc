#include "consensus/election.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "consensus/payload_codec.h"

namespace twinleaf::consensus {
namespace {

// The timeouts of the phases, in round periods. A promise waits for a disk.
constexpr int kPreVoteTickCount = 10;
constexpr int kPromiseTickCount = 30;
// A forced election skips this many indexes, so that it outranks whatever the lost voters hold.
constexpr uint64_t kForcedIndexGap = 1'000'000;

}  // namespace

Election::Election(const io::Environment& environment, rpc::Transport* transport, ElectionMode mode,
                   Value committed, std::string known_payload, Callback callback)
    : environment_(environment),
      transport_(transport),
      mode_(mode),
      committed_(std::move(committed)),
      known_payload_(std::move(known_payload)),
      callback_(std::move(callback)),
      id_((*environment.random)()),
      highest_promised_term_(committed_.term()),
      timer_(environment.loop) {
  known_voter_ids_.insert(transport_->GetLocalEndpoint().node_id);
  StartPhase(VoteRequest::PRE_VOTE);
  timer_.Start(kRoundPeriod, [this] { HandleTick(); });
}

void Election::HandleVoteReply(NodeId voter_id, BootId boot_id, VoteReply reply) {
  if (is_finished_ || reply.election_id() != id_ || reply.phase() != phase_) return;
  highest_promised_term_ = std::max(highest_promised_term_, reply.promised_term());
  if (!reply.is_granted()) {
    if (phase_ == VoteRequest::PRE_VOTE) return;
    Finish(MakeError(errors::kNoMaster, "another candidate has started a later term"));
    return;
  }
  if (phase_ == VoteRequest::CONFIRM) {
    const auto promise = promise_boot_ids_.find(voter_id);
    if (promise == promise_boot_ids_.end() || promise->second != boot_id) return;
  } else if (IsNewer(reply.accepted(), newest_)) {
    if (phase_ == VoteRequest::PROMISE) {
      std::optional<std::string> payload = DecodePayload(reply.payload(), known_payload_);
      if (!payload) return;
      reply.mutable_accepted()->set_payload(*std::move(payload));
    }
    newest_ = std::move(*reply.mutable_accepted());
    AskVoters(newest_);
  }
  if (phase_ == VoteRequest::PROMISE) promise_boot_ids_[voter_id] = boot_id;
  votes_[voter_id] = reply.is_verified();
  if (newest_.index() < committed_.index() || !IsQuorum(newest_, votes_)) return;

  if (phase_ == VoteRequest::CONFIRM) {
    newest_.set_term(term_);
    Finish(std::move(newest_));
  } else {
    StartPhase(phase_ == VoteRequest::PRE_VOTE ? VoteRequest::PROMISE : VoteRequest::CONFIRM);
  }
}

void Election::StartPhase(VoteRequest::Phase phase) {
  phase_ = phase;
  phase_tick_count_ = 0;
  if (phase == VoteRequest::PROMISE) {
    term_ = CreateNextTerm(highest_promised_term_, *environment_.random);
    newest_.Clear();
  }
  votes_.clear();
  asked_voter_ids_.clear();
  AskVoters(committed_);
}

void Election::AskVoters(const Value& value) {
  known_voter_ids_.merge(GetAllVoters(value));
  RegisterMessage message;
  VoteRequest& request = *message.mutable_vote_request();
  request.set_election_id(id_);
  request.set_phase(phase_);
  request.set_term(term_);
  if (phase_ == VoteRequest::PROMISE) request.set_payload_hash(HashPayload(known_payload_));
  request.set_is_handover(mode_ == ElectionMode::kHandover || mode_ == ElectionMode::kForced);
  for (const NodeId voter_id : known_voter_ids_) {
    // A voter that has not promised would refuse the confirmation and end the election.
    if (phase_ == VoteRequest::CONFIRM && !promise_boot_ids_.contains(voter_id)) continue;
    if (asked_voter_ids_.insert(voter_id).second) SendMessage(*transport_, voter_id, message);
  }
}

void Election::HandleTick() {
  timer_.Start(kRoundPeriod, [this] { HandleTick(); });
  const bool waits_for_disk = phase_ == VoteRequest::PROMISE && mode_ != ElectionMode::kForced;
  if (++phase_tick_count_ > (waits_for_disk ? kPromiseTickCount : kPreVoteTickCount)) {
    HandlePhaseTimeout();
  } else if (phase_ == VoteRequest::PRE_VOTE && mode_ != ElectionMode::kFallback) {
    // A voter that has refused may have lost its leader since.
    std::erase_if(asked_voter_ids_, [&](NodeId voter_id) { return !votes_.contains(voter_id); });
    AskVoters(committed_);
  }
}

void Election::HandlePhaseTimeout() {
  if (mode_ != ElectionMode::kForced) {
    const Value& value = newest_.index() < committed_.index() ? committed_ : newest_;
    const std::set<NodeId> voter_ids = GetAllVoters(value);
    Finish(MakeError(
        errors::kNoMaster,
        "no quorum: {} of {} voters agreed, and an election needs a majority of voters that have "
        "not restarted since the last master, or all of them",
        std::ranges::count_if(voter_ids, [&](NodeId id) { return votes_.contains(id); }),
        voter_ids.size()));
  } else if (phase_ == VoteRequest::PRE_VOTE) {
    StartPhase(VoteRequest::PROMISE);
  } else {
    Value value = newest_.index() < committed_.index() ? committed_ : newest_;
    value.set_index(value.index() + kForcedIndexGap);
    value.set_term(term_);
    value.clear_previous_voter_ids();
    value.clear_voter_ids();
    value.add_voter_ids(transport_->GetLocalEndpoint().node_id);
    Finish(std::move(value));
  }
}

void Election::Finish(StatusOr<Value> result) {
  is_finished_ = true;
  timer_.Start(Duration::zero(),
               [callback = std::move(callback_), result = std::move(result)]() mutable {
                 callback(std::move(result));
               });
}

}  // namespace twinleaf::consensus
