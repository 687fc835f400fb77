#ifndef TWINLEAF_CONSENSUS_ACCEPTOR_H_
#define TWINLEAF_CONSENSUS_ACCEPTOR_H_

#include <cstdint>
#include <memory>
#include <string>

#include "base/identifiers.h"
#include "consensus/register.pb.h"
#include "consensus/state_file.h"
#include "io/environment.h"
#include "rpc/transport.h"

namespace twinleaf::consensus {

// The voter role. Every node runs it; its votes count only where a value names it as a voter.
class Acceptor {
 public:
  // `state` is what the file at `path` held at boot.
  Acceptor(const io::Environment& environment, rpc::Transport* transport, std::string path,
           AcceptorState state);

  void HandleVoteRequest(NodeId candidate_id, const VoteRequest& request);
  // `local_proposal` is Leader::proposal() if this node leads, and otherwise null. If it has the
  // value of `request`, it is shared, which saves a copy of the payload.
  void HandleReplicateRequest(NodeId leader_id, ReplicateRequest request,
                              std::shared_ptr<const AcceptorState> local_proposal);

  // A leader whose link has failed is no reason to refuse a pre-vote.
  void HandleLinkFailure(NodeId node_id);

  const Value& accepted() const { return state_->accepted(); }
  bool is_verified() const { return is_verified_; }

 private:
  // Returns null if the payload of `request` needs another base than the accepted one.
  std::shared_ptr<const AcceptorState> DecodeState(ReplicateRequest& request) const;
  bool IsFollowingOtherLeader(NodeId candidate_id) const;
  void RecordLeaderContact(NodeId leader_id);
  void SendReplicateReply(NodeId leader_id, uint64_t term, uint64_t round, bool is_rejected);

  io::Environment environment_;
  rpc::Transport* transport_;
  // A change replaces it, so that the writer needs no copy of the payload.
  std::shared_ptr<const AcceptorState> state_;
  StateFileWriter writer_;
  // The newest accepted value that this boot has written.
  uint64_t durable_term_ = 0;
  uint64_t durable_index_ = 0;
  bool is_verified_ = false;
  int unwritten_promise_count_ = 0;
  NodeId leader_id_ = 0;
  MonotonicTime leader_contact_time_;
};

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_ACCEPTOR_H_
