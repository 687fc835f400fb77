#ifndef TWINLEAF_CONSENSUS_ELECTION_H_
#define TWINLEAF_CONSENSUS_ELECTION_H_

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <set>

#include "base/identifiers.h"
#include "base/status.h"
#include "consensus/protocol.h"
#include "consensus/register.pb.h"
#include "io/environment.h"
#include "rpc/transport.h"

namespace twinleaf::consensus {

enum class ElectionMode {
  // Fails while a quorum still hears from another leader.
  kAutomatic,
  // Like kAutomatic, but asks each voter only once for its pre-vote. For the many candidates that
  // stand only if the preferred ones do not win.
  kFallback,
  // Deposes the current leader.
  kHandover,
  // Like kHandover, but without a quorum the candidate becomes the only voter, with the newest
  // value that it has seen. Committed values can be lost.
  kForced,
};

// The candidate role: one attempt to become the leader. The candidate need not be a voter.
//
// A quorum must answer three requests in turn: pre-vote, promise and confirmation. The last shows
// that all promises held at one moment. Without it, a voter could promise, restart with an old disk
// and be verified by the old leader before the other voters have promised.
class Election {
 public:
  // Receives the value that the leader must propose first, with the new term. It runs as a task of
  // its own and may destroy the election.
  using Callback = absl::AnyInvocable<void(StatusOr<Value>)>;

  // `committed` is the newest value that the node knows to be committed. Its voters are asked
  // first, and no older value is adopted. Only kForced reads its payload. Voters need not send
  // `known_payload`.
  Election(const io::Environment& environment, rpc::Transport* transport, ElectionMode mode,
           Value committed, std::string known_payload, Callback callback);

  void HandleVoteReply(NodeId voter_id, BootId boot_id, VoteReply reply);

 private:
  void StartPhase(VoteRequest::Phase phase);
  void AskVoters(const Value& value);
  void HandleTick();
  void HandlePhaseTimeout();
  void Finish(StatusOr<Value> result);

  io::Environment environment_;
  rpc::Transport* transport_;
  ElectionMode mode_;
  Value committed_;
  std::string known_payload_;
  Callback callback_;
  uint64_t id_;
  uint64_t term_ = 0;
  uint64_t highest_promised_term_ = 0;
  VoteRequest::Phase phase_ = VoteRequest::PRE_VOTE;
  int phase_tick_count_ = 0;
  bool is_finished_ = false;
  // The newest value among the replies, by index and then by term.
  Value newest_;
  std::set<NodeId> known_voter_ids_;
  std::set<NodeId> asked_voter_ids_;
  Votes votes_;
  std::map<NodeId, BootId> promise_boot_ids_;
  io::Timer timer_;
};

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_ELECTION_H_
