#ifndef TWINLEAF_CONSENSUS_ACCEPTOR_H_
#define TWINLEAF_CONSENSUS_ACCEPTOR_H_

#include <cstdint>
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
  void HandleReplicateRequest(NodeId leader_id, ReplicateRequest request);

  // A leader whose link has failed is no reason to refuse a pre-vote.
  void HandleLinkFailure(NodeId node_id);

  const Value& accepted() const { return state_.accepted(); }
  bool is_verified() const { return is_verified_; }

 private:
  bool IsFollowingOtherLeader(NodeId candidate_id, bool is_urgent) const;
  // Returns whether `election_id` is the lowest of the recent ones.
  bool PreferElection(uint64_t election_id);
  void RecordLeaderContact(NodeId leader_id);
  void SendReplicateReply(NodeId leader_id, uint64_t term, uint64_t round, bool is_rejected);

  io::Environment environment_;
  rpc::Transport* transport_;
  AcceptorState state_;
  StateFileWriter writer_;
  // The newest accepted value that this boot has written.
  uint64_t durable_term_ = 0;
  uint64_t durable_index_ = 0;
  bool is_verified_ = false;
  NodeId leader_id_ = 0;
  MonotonicTime leader_contact_time_;
  uint64_t preferred_election_id_ = 0;
  MonotonicTime preference_end_time_ = MonotonicTime::min();
  MonotonicTime backoff_end_time_ = MonotonicTime::min();
};

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_ACCEPTOR_H_
