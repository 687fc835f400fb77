#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_FINALIZER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_FINALIZER_H_

#include <deque>

#include "io/fiber.h"
#include "transaction/participant/commit/staged_commit.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Carries out the outcomes of a shard's branches: makes the writes visible or drops them, logs the
// final record, and releases the locks. Large branches end in later time slices.
class BranchFinalizer {
 public:
  // Both arguments must outlive this object.
  BranchFinalizer(ShardState* shard, StagedCommitter* staged_committer)
      : shard_(shard), staged_committer_(staged_committer), fibers_(shard->environment.loop) {}

  // These three do nothing if `branch` is decided or frozen. A commit `timestamp` below the prepare
  // timestamp can only come from a malformed message, and is ignored too.
  void CommitPrepared(const BranchPointer& branch, Timestamp timestamp);
  void AbortBranch(const BranchPointer& branch);
  // For an abort that a leaf reports. It takes effect once a record shows that the partition has no
  // later primary.
  void AbortBranchAsPrimary(const BranchPointer& branch);

  // Ends `branch` after AppendCommitRecord(): at once, or if it is staged, once that record is
  // committed and the writes are applied.
  void EndOnePhaseCommit(Branch& branch);

  void HandleRollback(const Peer& peer, const Rollback& request);

 private:
  // Reads the values that the increments of a recovered branch apply to. Returns false on an error.
  bool LoadIncrementedValues(const Branch& branch);
  // Logs the outcome that has been set and ends the branch: at once if it is small, else later.
  void ScheduleEnd(const BranchPointer& branch);
  void QueueEnd(const BranchPointer& branch);
  void EndQueuedBranches();
  // For a committed branch that is staged, on the current fiber.
  void ApplyAndEnd(Branch& branch);
  void LogOutcomeAndEnd(Branch& branch);
  // Returns whether this time slice has room for the rollback of a transaction of `size`.
  bool AdmitRollback(size_t size);

  ShardState* shard_;
  StagedCommitter* staged_committer_;
  std::deque<BranchPointer> ending_branches_;
  size_t rollback_slice_size_ = 0;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_FINALIZER_H_
