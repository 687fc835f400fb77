#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_EXECUTOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_EXECUTOR_H_

#include <deque>
#include <span>
#include <string_view>
#include <utility>

#include "io/fiber.h"
#include "transaction/participant/commit/branch_finalizer.h"
#include "transaction/participant/commit/staged_commit.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Executes the requests of the first phase of a commit, each on a fiber. It never refuses one for a
// lack of fibers: the request then waits for the end of an earlier one.
class CommitExecutor {
 public:
  // The arguments must outlive this object.
  CommitExecutor(ShardState* shard, StagedCommitter* staged_committer, BranchFinalizer* finalizer);

  void HandleValidateLocks(Peer& peer, const ValidateLocks& request);
  void HandleStageWrites(Peer& peer, const StageWrites& request);
  void HandleCommitOnePhase(Peer& peer, const CommitOnePhase& request);
  void HandlePrepare(Peer& peer, const Prepare& request);

  // WriteAndCommit and WriteAndPrepare call the next three on their own fibers.

  // Stages the writes of `branch`, which is kPreparePending. On an error the branch is aborted.
  Status StageBranch(const BranchPointer& branch);
  // Logs the commit of a transaction that has no other branch, with `output` for a coordinator
  // that asks later, and returns the record's LSN. The locks are free at once, unless it is staged.
  Lsn CommitBranch(Branch& branch, std::string_view output);
  // Executes `request` and answers it through `operation`. `allows_early_release` is for a
  // transaction that only a failure can still abort.
  void PrepareBranches(const Operation& operation, const Prepare& request,
                       bool allows_early_release);

 private:
  using BranchList = BranchTable::BranchList;

  // Runs `execute(operation, request)` on a fiber of `fibers`, with a copy of `request`.
  template <typename Request, typename Function>
  void StartRequest(io::FiberGroup& fibers, Peer& peer, const Request& request, Function execute);
  // The same, once few enough branches are being logged.
  template <typename Request, typename Function>
  void StartPacedRequest(Peer& peer, const Request& request, Function execute);
  void WaitForBranchCapacity(size_t branch_count);
  void ReleaseBranchCapacity(size_t branch_count);

  void ExecuteValidateLocks(const Operation& operation, const ValidateLocks& request);
  void ExecuteStageWrites(const Operation& operation, const StageWrites& request);
  void ExecuteCommitOnePhase(const Operation& operation, const CommitOnePhase& request);

  // Adds the open branches of `transaction` on `partitions` to `branches` as kPreparePending, waits
  // for their commit dependencies, and stages the large ones. The caller must pass each of
  // `branches` to CheckClaimedBranch(), also after an error.
  Status ClaimBranches(TransactionId transaction, std::span<const PartitionId> partitions,
                       BranchList& branches);
  // Returns whether `branch` may be logged now. If not, `status` has the reason, and the branch is
  // open again or aborted.
  bool CheckClaimedBranch(const Operation& operation, const BranchPointer& branch, Status& status);

  ShardState* shard_;
  StagedCommitter* staged_committer_;
  BranchFinalizer* finalizer_;
  // The branches of the running paced requests, and the waiting ones with their branch counts.
  size_t paced_branch_count_ = 0;
  std::deque<std::pair<io::FiberEvent*, size_t>> waiting_requests_;
  io::FiberGroup fibers_;
  io::FiberGroup paced_fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_EXECUTOR_H_
