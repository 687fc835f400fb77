#include "consensus/leader.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "consensus/payload_codec.h"

namespace twinleaf::consensus {
namespace {

constexpr Duration kStepDownTimeout = 2 * kLeaderTimeout;

std::shared_ptr<const AcceptorState> MakeProposal(Value value) {
  auto proposal = std::make_shared<AcceptorState>();
  proposal->set_promised_term(value.term());
  *proposal->mutable_accepted() = std::move(value);
  return proposal;
}

}  // namespace

Leader::Leader(const io::Environment& environment, rpc::Transport* transport, Value adopted,
               Task committed, Task deposed)
    : environment_(environment),
      transport_(transport),
      proposal_(MakeProposal(std::move(adopted))),
      adopted_index_(value().index()),
      payload_delta_(EncodePayload(value().payload(), value().payload())),
      committed_(std::move(committed)),
      deposed_(std::move(deposed)),
      confirmed_time_(environment.clock->GetMonotonicTime()),
      timer_(environment.loop) {
  UpdateFollowers();
  StartRound();
}

void Leader::Propose(std::string payload, const std::set<NodeId>& voter_ids, Task committed) {
  TL_CHECK(!committed_, "index {} is not committed yet", value().index());
  committed_ = std::move(committed);
  payload_delta_ = EncodePayload(payload, value().payload());
  whole_payload_.reset();
  Value next = CopyWithoutPayload(value());
  next.set_index(next.index() + 1);
  next.set_payload(std::move(payload));
  next.clear_previous_voter_ids();
  if (!std::ranges::equal(voter_ids, next.voter_ids())) {
    next.mutable_previous_voter_ids()->Swap(next.mutable_voter_ids());
    next.mutable_voter_ids()->Add(voter_ids.begin(), voter_ids.end());
  }
  proposal_ = MakeProposal(std::move(next));
  UpdateFollowers();
  StartRound();
}

void Leader::ConfirmLeadership(Task callback) {
  next_round_callbacks_.push_back(std::move(callback));
  if (open_rounds_.empty()) StartRound();
}

void Leader::SetLearners(std::set<NodeId> learner_ids) {
  if (learner_ids == learner_ids_) return;
  learner_ids_ = std::move(learner_ids);
  UpdateFollowers();
}

bool Leader::IsReadyToVote(NodeId node_id) const {
  const auto follower = followers_.find(node_id);
  return follower != followers_.end() && follower->second.is_verified &&
         follower->second.answered_round + 2 >= confirmed_round_;
}

Duration Leader::GetQuorumAge() const {
  return environment_.clock->GetMonotonicTime() - confirmed_time_;
}

void Leader::HandleReplicateReply(NodeId node_id, BootId boot_id, const ReplicateReply& reply) {
  const auto entry = followers_.find(node_id);
  if (is_deposed_ || reply.term() != value().term() || entry == followers_.end()) return;
  if (reply.is_rejected()) {
    StepDown();
    return;
  }
  Follower& follower = entry->second;
  if (boot_id != follower.boot_id) {
    follower = {.boot_id = boot_id,
                .first_round = round_ + 1,
                .first_index = value().index(),
                .value_round = follower.value_round,
                .sent_index = follower.sent_index};
  }
  follower.answered_round = std::max(follower.answered_round, reply.round());
  follower.accepted_index = reply.accepted_index();
  follower.durable_index = reply.durable_index();
  follower.is_verified = reply.is_verified();
  if (follower.accepted_index != value().index() &&
      follower.answered_round >= follower.value_round && follower.value_round != round_) {
    SendRequest(node_id, follower);
  }
  CompleteRoundsAndProposal();
}

void Leader::UpdateFollowers() {
  std::set<NodeId> node_ids = GetAllVoters(value());
  node_ids.insert(learner_ids_.begin(), learner_ids_.end());
  std::erase_if(followers_, [&](const auto& entry) { return !node_ids.contains(entry.first); });
  for (const NodeId node_id : node_ids) followers_.try_emplace(node_id);
}

void Leader::HandleTick() {
  if (GetQuorumAge() > kStepDownTimeout) {
    StepDown();
  } else {
    StartRound();
  }
}

void Leader::StartRound() {
  if (is_deposed_) return;
  open_rounds_.push_back({.number = ++round_,
                          .start_time = environment_.clock->GetMonotonicTime(),
                          .callbacks = std::exchange(next_round_callbacks_, {})});
  for (auto& [node_id, follower] : followers_) SendRequest(node_id, follower);
  timer_.Start(kRoundPeriod, [this] { HandleTick(); });
}

void Leader::SendRequest(NodeId node_id, Follower& follower) {
  RegisterMessage message;
  ReplicateRequest& request = *message.mutable_replicate_request();
  request.set_term(value().term());
  request.set_round(round_);
  request.set_index(value().index());
  if (follower.accepted_index != value().index() &&
      follower.answered_round >= follower.value_round) {
    *request.mutable_value() = CopyWithoutPayload(value());
    *request.mutable_payload() = ChoosePayload(follower);
    follower.value_round = round_;
  }
  if (follower.boot_id != 0 && confirmed_round_ >= follower.first_round &&
      follower.durable_index >= follower.first_index) {
    request.set_verified_boot_id(follower.boot_id);
  }
  SendMessage(*transport_, node_id, message);
}

// A follower ignores a delta whose base it lacks, so each value is sent as one at most once.
const EncodedPayload& Leader::ChoosePayload(Follower& follower) {
  const uint64_t index = value().index();
  if (std::exchange(follower.sent_index, index) != index &&
      (index == adopted_index_ || follower.accepted_index + 1 == index)) {
    return payload_delta_;
  }
  if (!whole_payload_) whole_payload_ = EncodePayload(value().payload(), {});
  return *whole_payload_;
}

bool Leader::HasQuorum(absl::FunctionRef<bool(const Follower&)> agrees) const {
  Votes votes;
  for (const auto& [node_id, follower] : followers_) {
    if (agrees(follower)) votes[node_id] = follower.is_verified;
  }
  return IsQuorum(value(), votes);
}

void Leader::CompleteRoundsAndProposal() {
  while (!open_rounds_.empty() && HasQuorum([&](const Follower& follower) {
    return follower.answered_round >= open_rounds_.front().number;
  })) {
    Round round = std::move(open_rounds_.front());
    open_rounds_.pop_front();
    confirmed_round_ = round.number;
    confirmed_time_ = round.start_time;
    for (Task& callback : round.callbacks) callback();
  }
  if (committed_ && HasQuorum([&](const Follower& follower) {
        return follower.durable_index == value().index();
      })) {
    std::exchange(committed_, nullptr)();
  }
  if (open_rounds_.empty() && !next_round_callbacks_.empty()) StartRound();
}

void Leader::StepDown() {
  is_deposed_ = true;
  timer_.Start(Duration::zero(), std::move(deposed_));
}

}  // namespace twinleaf::consensus
