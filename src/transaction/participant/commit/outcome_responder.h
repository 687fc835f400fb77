#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_OUTCOME_RESPONDER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_OUTCOME_RESPONDER_H_

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "transaction/participant/commit/branch_finalizer.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Answers the Resolve messages of coordinators and of other leaf shards: it accepts their
// decisions, and reports what a partition knows about a transaction. Every answer describes
// committed records.
class OutcomeResponder {
 public:
  // Both arguments must outlive this object.
  OutcomeResponder(ShardState* shard, BranchFinalizer* finalizer)
      : shard_(shard), finalizer_(finalizer) {}

  // `peer` is null if `sender` is another leaf shard.
  void HandleResolve(rpc::Endpoint sender, Peer* peer, const Resolve& request);
  void HandleOutcomeRelease(const Peer& peer, const OutcomeRelease& request);

  // Returns the answer to a query, without sending it. `partition` must be writable and have its
  // lease.
  ResolveReply AnswerQuery(Partition& partition, const Resolve& request);

  // Returns whether this shard may have answered that `id` will never be applied.
  bool IsRefused(TransactionId id) const;

  // Sends the replies whose records have committed. Returns whether further ticks are needed.
  bool Tick();

 private:
  struct Requester {
    bool is_leaf() const { return peer_id == 0; }

    rpc::Endpoint endpoint;
    PeerId peer_id = 0;
  };

  // A reply that is sent once record `lsn` is committed.
  struct PendingReply {
    Requester requester;
    std::shared_ptr<Partition> partition;
    Lsn lsn = 0;
    ResolveReply reply;
    Timestamp start_timestamp = 0;  // Of a decided transaction.
  };

  void HandleDecision(Requester requester, const std::shared_ptr<Partition>& partition,
                      const Resolve& request);
  void HandleQuery(Requester requester, const std::shared_ptr<Partition>& partition,
                   const Resolve& request);
  void SendReply(Requester requester, ResolveReply reply);
  void SendPendingReply(const PendingReply& pending);

  ShardState* shard_;
  BranchFinalizer* finalizer_;
  std::vector<PendingReply> pending_replies_;
  // By coordinator, the highest start timestamp of an unknown transaction that was asked about.
  absl::flat_hash_map<uint64_t, Timestamp> refusal_timestamps_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_OUTCOME_RESPONDER_H_
