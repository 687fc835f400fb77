#ifndef TWINLEAF_CONSENSUS_LEADER_H_
#define TWINLEAF_CONSENSUS_LEADER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/task.h"
#include "consensus/protocol.h"
#include "consensus/register.pb.h"
#include "io/environment.h"
#include "rpc/transport.h"

namespace twinleaf::consensus {

// The leader role of one term: commits one value at a time, and verifies restarted voters.
// Pending callbacks are dropped when it is destroyed.
class Leader {
 public:
  // Proposes `adopted`, the result of an election, and runs `committed` once it is committed.
  // `deposed` runs as a task of its own, and may destroy the leader, when a voter knows of a later
  // leader or no quorum has answered for a while.
  Leader(const io::Environment& environment, rpc::Transport* transport, Value adopted,
         Task committed, Task deposed);

  // Proposes the value with the next index. The previous one must be committed. If the leader is
  // deposed first, a later leader may still commit it.
  void Propose(std::string payload, const std::set<NodeId>& voter_ids, Task committed);

  // Runs `callback` once a quorum has shown that no later leader existed at the time of this call.
  void ConfirmLeadership(Task callback);

  // Replicates to `learner_ids` as well, so that they are verified before they become voters.
  void SetLearners(std::set<NodeId> learner_ids);

  // Returns whether `node_id` is verified and has answered a recent round.
  bool IsReadyToVote(NodeId node_id) const;

  // Returns the time since the start of the last round that a quorum has answered.
  Duration GetQuorumAge() const;

  void HandleReplicateReply(NodeId node_id, BootId boot_id, const ReplicateReply& reply);

  // The last proposal.
  const Value& value() const { return proposal_->accepted(); }
  // The state of a voter that has accepted value(). The leader's own voter shares it.
  const std::shared_ptr<const AcceptorState>& proposal() const { return proposal_; }

 private:
  struct Follower {
    BootId boot_id = 0;
    // The first round that began after `boot_id` was seen.
    uint64_t first_round = 0;
    // The last proposal at that time. No earlier boot can have accepted a later one.
    uint64_t first_index = 0;
    uint64_t answered_round = 0;
    // The round that last carried a value. No other is sent before its answer.
    uint64_t value_round = 0;
    uint64_t sent_index = 0;  // Of that value.
    uint64_t accepted_index = 0;
    uint64_t durable_index = 0;
    bool is_verified = false;
  };
  struct Round {
    uint64_t number = 0;
    MonotonicTime start_time;
    std::vector<Task> callbacks;
  };

  void UpdateFollowers();
  void HandleTick();
  void StartRound();
  void SendRequest(NodeId node_id, Follower& follower);
  const EncodedPayload& ChoosePayload(Follower& follower);
  bool HasQuorum(absl::FunctionRef<bool(const Follower&)> agrees) const;
  void CompleteRoundsAndProposal();
  void StepDown();

  io::Environment environment_;
  rpc::Transport* transport_;
  std::shared_ptr<const AcceptorState> proposal_;
  const uint64_t adopted_index_;
  // The payload of value(), encoded against the previous one, and on demand without a base.
  EncodedPayload payload_delta_;
  std::optional<EncodedPayload> whole_payload_;
  Task committed_;
  Task deposed_;
  bool is_deposed_ = false;
  std::set<NodeId> learner_ids_;
  std::map<NodeId, Follower> followers_;
  uint64_t round_ = 0;
  uint64_t confirmed_round_ = 0;
  MonotonicTime confirmed_time_;
  std::deque<Round> open_rounds_;
  std::vector<Task> next_round_callbacks_;
  io::Timer timer_;
};

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_LEADER_H_
