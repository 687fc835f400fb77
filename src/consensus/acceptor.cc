#include "consensus/acceptor.h"

#include <utility>

#include "consensus/payload_codec.h"
#include "consensus/protocol.h"

namespace twinleaf::consensus {

Acceptor::Acceptor(const io::Environment& environment, rpc::Transport* transport, std::string path,
                   AcceptorState state)
    : environment_(environment),
      transport_(transport),
      state_(std::make_shared<AcceptorState>(std::move(state))),
      writer_(environment, std::move(path),
              [this] { return StateFileWriter::MakeSerializer(state_); }),
      durable_term_(state_->accepted().term()),
      durable_index_(state_->accepted().index()) {}

void Acceptor::HandleVoteRequest(NodeId candidate_id, const VoteRequest& request) {
  RegisterMessage message;
  VoteReply& reply = *message.mutable_vote_reply();
  reply.set_election_id(request.election_id());
  reply.set_phase(request.phase());
  reply.set_is_verified(is_verified_);
  reply.set_promised_term(state_->promised_term());
  *reply.mutable_accepted() = CopyWithoutPayload(accepted());

  if (request.phase() == VoteRequest::PRE_VOTE) {
    reply.set_is_granted(request.is_handover() || !IsFollowingOtherLeader(candidate_id));
  } else if (request.phase() == VoteRequest::CONFIRM) {
    reply.set_is_granted(request.term() == state_->promised_term());
  } else if (request.term() >= state_->promised_term()) {
    auto next = std::make_shared<AcceptorState>(*state_);
    next->set_promised_term(request.term());
    state_ = std::move(next);
    RecordLeaderContact(candidate_id);
    reply.set_is_granted(true);
    const std::string_view payload = accepted().payload();
    *reply.mutable_payload() =
        EncodePayload(payload, HashPayload(payload) == request.payload_hash() ? payload : "");
    ++unwritten_promise_count_;
    writer_.Write([this, candidate_id, message = std::move(message)] {
      --unwritten_promise_count_;
      if (leader_id_ == candidate_id) RecordLeaderContact(candidate_id);
      SendMessage(*transport_, candidate_id, message);
    });
    return;
  }
  SendMessage(*transport_, candidate_id, message);
}

void Acceptor::HandleReplicateRequest(NodeId leader_id, ReplicateRequest request,
                                      std::shared_ptr<const AcceptorState> local_proposal) {
  const uint64_t term = request.term();
  const uint64_t round = request.round();
  // The accepted index proves that the one before it is committed. A leader below that one has
  // been deposed, or runs on an old disk, or belongs to the voters from before a forced election.
  const bool is_behind = term != accepted().term() && request.index() + 1 < accepted().index();
  if (term < state_->promised_term() || is_behind) {
    SendReplicateReply(leader_id, term, round, true);
    return;
  }
  RecordLeaderContact(leader_id);
  std::shared_ptr<const AcceptorState> next;
  if (request.has_value() && (term != accepted().term() || request.index() > accepted().index())) {
    // A term has one leader, which proposes one value for each index.
    const bool is_local = local_proposal != nullptr && local_proposal->accepted().term() == term &&
                          local_proposal->accepted().index() == request.index();
    next = is_local ? std::move(local_proposal) : DecodeState(request);
  }
  if (next != nullptr) {
    state_ = std::move(next);
    writer_.Write([this, leader_id, term, round, index = accepted().index()] {
      durable_term_ = term;
      durable_index_ = index;
      SendReplicateReply(leader_id, term, round, false);
    });
  }
  if (request.verified_boot_id() == transport_->GetBootId()) is_verified_ = true;
  // This reply does not wait for the disk, so a slow disk does not depose the leader.
  SendReplicateReply(leader_id, term, round, false);
}

void Acceptor::HandleLinkFailure(NodeId node_id) {
  if (node_id == leader_id_) leader_id_ = 0;
}

std::shared_ptr<const AcceptorState> Acceptor::DecodeState(ReplicateRequest& request) const {
  std::optional<std::string> payload = DecodePayload(request.payload(), accepted().payload());
  if (!payload) return nullptr;
  auto state = std::make_shared<AcceptorState>();
  state->set_promised_term(request.term());
  *state->mutable_accepted() = std::move(*request.mutable_value());
  state->mutable_accepted()->set_payload(*std::move(payload));
  return state;
}

// A candidate that waits for this voter's disk is not late, and its successor would wait as long.
bool Acceptor::IsFollowingOtherLeader(NodeId candidate_id) const {
  return leader_id_ != 0 && leader_id_ != candidate_id &&
         (unwritten_promise_count_ > 0 ||
          environment_.clock->GetMonotonicTime() - leader_contact_time_ < kLeaderTimeout);
}

void Acceptor::RecordLeaderContact(NodeId leader_id) {
  leader_id_ = leader_id;
  leader_contact_time_ = environment_.clock->GetMonotonicTime();
}

void Acceptor::SendReplicateReply(NodeId leader_id, uint64_t term, uint64_t round,
                                  bool is_rejected) {
  RegisterMessage message;
  ReplicateReply& reply = *message.mutable_replicate_reply();
  reply.set_term(term);
  reply.set_round(round);
  reply.set_is_rejected(is_rejected || term < state_->promised_term());
  reply.set_is_verified(is_verified_);
  if (accepted().term() == term) reply.set_accepted_index(accepted().index());
  if (durable_term_ == term) reply.set_durable_index(durable_index_);
  SendMessage(*transport_, leader_id, message);
}

}  // namespace twinleaf::consensus
