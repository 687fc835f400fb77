#include "consensus/replicated_register.h"

#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "consensus/state_file.h"

namespace twinleaf::consensus {

Status ReplicatedRegister::Initialize(io::Disk& disk, const std::string& path, NodeId node_id,
                                      std::string payload) {
  AcceptorState state;
  state.mutable_accepted()->set_index(1);
  state.mutable_accepted()->add_voter_ids(node_id);
  state.mutable_accepted()->set_payload(std::move(payload));
  return WriteStateFile(disk, path, state);
}

StatusOr<std::unique_ptr<ReplicatedRegister>> ReplicatedRegister::Open(
    const io::Environment& environment, rpc::Transport* transport, const std::string& path,
    Task leadership_changed) {
  // A lost file is the extreme case of an old disk, which a restarted voter is assumed to have.
  AcceptorState state;
  TL_RETURN_IF_ERROR(ReadRestorableStateFile(*environment.disk, path, state));
  return std::unique_ptr<ReplicatedRegister>(new ReplicatedRegister(
      environment, transport, path, std::move(state), std::move(leadership_changed)));
}

ReplicatedRegister::ReplicatedRegister(const io::Environment& environment,
                                       rpc::Transport* transport, const std::string& path,
                                       AcceptorState state, Task leadership_changed)
    : environment_(environment),
      transport_(transport),
      leadership_changed_(std::move(leadership_changed)),
      acceptor_(environment, transport, path, std::move(state)) {
  transport_->SetHandler(rpc::Service::kConsensus,
                         [this](const rpc::Message& message) { HandleMessage(message); });
  transport_->AddLinkFailureHandler(
      [this](rpc::Endpoint peer) { acceptor_.HandleLinkFailure(peer.node_id); });
}

void ReplicatedRegister::StartElection(ElectionMode mode, Value committed,
                                       StatusCallback callback) {
  TL_CHECK(!is_established_);
  StepDown();
  election_callback_ = std::move(callback);
  election_ = std::make_unique<Election>(
      environment_, transport_, mode, std::move(committed), acceptor_.accepted().payload(),
      [this](StatusOr<Value> adopted) { HandleElectionResult(std::move(adopted)); });
}

void ReplicatedRegister::StepDown() {
  election_.reset();
  // The observer's objects refer to the leader until it has been told.
  const std::unique_ptr<Leader> leader = std::move(leader_);
  if (std::exchange(is_established_, false)) leadership_changed_();
  if (election_callback_) {
    std::exchange(election_callback_, nullptr)(
        MakeError(errors::kNoMaster, "the election was overtaken by another one"));
  }
}

void ReplicatedRegister::HandleMessage(const rpc::Message& message) {
  RegisterMessage parsed;
  if (!rpc::ParseProtobuf(message, parsed)) return;
  const NodeId sender_id = message.sender.node_id;
  if (parsed.has_vote_request()) {
    acceptor_.HandleVoteRequest(sender_id, parsed.vote_request());
  } else if (parsed.has_replicate_request()) {
    acceptor_.HandleReplicateRequest(sender_id, std::move(*parsed.mutable_replicate_request()),
                                     leader_ && sender_id == transport_->GetLocalEndpoint().node_id
                                         ? leader_->proposal()
                                         : nullptr);
  } else if (parsed.has_vote_reply() && election_) {
    election_->HandleVoteReply(sender_id, message.sender_boot_id,
                               std::move(*parsed.mutable_vote_reply()));
  } else if (parsed.has_replicate_reply() && leader_) {
    leader_->HandleReplicateReply(sender_id, message.sender_boot_id, parsed.replicate_reply());
  }
}

void ReplicatedRegister::HandleElectionResult(StatusOr<Value> adopted) {
  election_.reset();
  if (!adopted.ok()) {
    std::exchange(election_callback_, nullptr)(adopted.status());
    return;
  }
  Task committed = [this] {
    is_established_ = true;
    leadership_changed_();
    std::exchange(election_callback_, nullptr)(OkStatus());
  };
  leader_ = std::make_unique<Leader>(environment_, transport_, *std::move(adopted),
                                     std::move(committed), [this] { StepDown(); });
}

}  // namespace twinleaf::consensus
