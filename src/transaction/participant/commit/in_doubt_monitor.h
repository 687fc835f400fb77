#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_IN_DOUBT_MONITOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_IN_DOUBT_MONITOR_H_

#include "transaction/participant/commit/branch_finalizer.h"
#include "transaction/participant/shard_state.h"
#include "transaction/resolver.h"

namespace twinleaf::transaction {

// Finds the outcome of the prepared branches whose coordinator sends no decision. The anchor
// collects the votes and decides; the other participants ask the anchor.
class InDoubtMonitor {
 public:
  // The arguments must outlive this object.
  InDoubtMonitor(ShardState* shard, Resolver* resolver, BranchFinalizer* finalizer)
      : shard_(shard), resolver_(resolver), finalizer_(finalizer) {}

  // Starts the timeout of a branch that has just been prepared.
  static void AwaitDecision(Branch& branch);
  // Ends that timeout with the next tick.
  static void ExpediteResolution(Branch& branch);

  // Aborts the open branches of `peer`, and soon resolves its prepared ones.
  void HandlePeerLost(const Peer& peer);

  // Returns whether further ticks are needed.
  bool Tick();

 private:
  // Asks all participants with `action`, which is kQuery and then kCountVote.
  void ResolveAsAnchor(const BranchPointer& branch, Resolve::Action action);
  void AskAnchor(const BranchPointer& branch);

  ShardState* shard_;
  Resolver* resolver_;
  BranchFinalizer* finalizer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_IN_DOUBT_MONITOR_H_
