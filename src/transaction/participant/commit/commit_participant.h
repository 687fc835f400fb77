#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_PARTICIPANT_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_PARTICIPANT_H_

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "io/fiber.h"
#include "transaction/participant/commit/outcome_sweeper.h"
#include "transaction/participant/commit/staged_commit.h"
#include "transaction/participant/shard_state.h"
#include "transaction/resolver.h"

namespace twinleaf::transaction {

// A shard's part of two-phase commit: it logs prepares and outcomes, answers questions about them,
// and decides prepared transactions whose coordinator is gone. See docs/guide/transactions.md.
class CommitParticipant {
 public:
  explicit CommitParticipant(ShardState* shard);

  // Stages the writes of `branch`, which is kPreparePending, on the current fiber. On an error the
  // branch
  // is aborted.
  Status StageBranch(const BranchPointer& branch);

  // Logs the commit of a transaction that has no other branch, with `output` for a coordinator
  // that asks later, and ends the branch. Its locks are free at once. Returns the record's LSN.
  // A staged branch ends only once its writes are applied.
  Lsn CommitOnePhase(Branch& branch, std::string_view output);

  // Returns whether this shard may have answered that `id` will never be applied.
  bool IsRefused(TransactionId id) const;

  // Restores the prepared branches of a partition that has just started, with their locks.
  // Returns false if their rows cannot be read, and the partition must not serve.
  bool RecoverBranches(const std::shared_ptr<Partition>& partition);

  // Never refuses `request` for a lack of fibers: it then waits for the end of an earlier one.
  void HandlePrepare(Peer& peer, const Prepare& request);
  // Executes `request` on the current fiber, and answers it through `operation`.
  // `allows_early_release` is for a transaction that only a failure can still abort.
  void PrepareBranches(const Operation& operation, TransactionId transaction,
                       const Prepare& request, bool allows_early_release);
  void HandleRollback(const Peer& peer, const Rollback& request);
  void HandleOutcomeRelease(const Peer& peer, const OutcomeRelease& request);

  // `peer` is null if `sender` is another leaf shard.
  void HandleResolve(rpc::Endpoint sender, Peer* peer, const Resolve& request);

  // Ends the open branches of `peer`, and soon resolves its prepared ones.
  void HandlePeerLost(const Peer& peer);

  // Returns whether further ticks are needed.
  bool Tick();

  void AbortBranch(const BranchPointer& branch);

  Resolver& resolver() { return resolver_; }

 private:
  // An answer to a decision, which is sent once the decision's record is committed.
  struct Acknowledgement {
    rpc::Endpoint receiver;
    PeerId peer_id = 0;
    std::shared_ptr<Partition> partition;
    Lsn lsn = 0;
    ResolveReply reply;
    Timestamp start_timestamp = 0;  // Of a decided transaction.
  };

  std::shared_ptr<WriteSet> CreateWriteSet(const Branch& branch, WriteSet::State state,
                                           Timestamp timestamp) const;
  // Appends the record that commits `write_set`, which belongs to `branch`.
  Lsn AppendCommit(const Branch& branch, const std::shared_ptr<WriteSet>& write_set,
                   std::string metadata, Partition::Urgency urgency);
  // Reads the values that the increments of a recovered branch apply to. Returns false on an error.
  bool LoadIncrementedValues(const Branch& branch);
  // With `is_paced`, it first waits until few enough branches are being prepared.
  void ExecutePrepare(const Operation& operation, TransactionId transaction, const Prepare& request,
                      bool is_paced);
  // Answers a Prepare with `is_read_only`, on the current fiber.
  void ConfirmLocks(const Operation& operation, TransactionId transaction, const Prepare& request);
  // `metadata` has the outcome.
  Lsn CommitStagedOnePhase(Branch& branch, Timestamp timestamp, std::string metadata);
  // With the state kPending, `metadata` makes the record commit the branch.
  Lsn PrepareBranch(Branch& branch, const Prepare& request, Timestamp timestamp,
                    WriteSet::State state = WriteSet::State::kPreparing, std::string metadata = {});
  void CommitPrepared(const BranchPointer& branch, Timestamp timestamp);
  // For an abort that a leaf reports. It takes effect once a record shows that the partition has no
  // later primary.
  void AbortBranchAsPrimary(const BranchPointer& branch);

  // Logs the outcome that has been set and ends the branch: at once if it is small, else in turn.
  void ScheduleEnd(const BranchPointer& branch);
  void QueueEnd(const BranchPointer& branch);
  // Returns whether this turn has room for the rollback of a transaction of `size`.
  bool AdmitRollback(size_t size);
  void EndQueuedBranches();
  // For a committed branch that is staged, on the current fiber.
  void ApplyAndEnd(Branch& branch);
  void LogOutcomeAndEnd(Branch& branch);

  ResolveReply AnswerQuery(Partition& partition, const Resolve& request);
  void SendAcknowledgements();
  void SendToLeaf(rpc::Endpoint receiver, const auto& message);
  // Sends an answer that describes committed records, once an old disk could not contradict it.
  void ReportToLeaf(rpc::Endpoint receiver, ResolveReply reply);

  // Asks all participants with `action`, which is kQuery and then kCountVote.
  void ResolveAsAnchor(const BranchPointer& branch, Resolve::Action action);
  void AskAnchor(const BranchPointer& branch);

  ShardState* shard_;
  Resolver resolver_;
  StagedCommitter staged_{shard_};
  std::vector<Acknowledgement> acknowledgements_;
  // By coordinator, the highest start timestamp of an unknown transaction that was asked about.
  absl::flat_hash_map<uint64_t, Timestamp> refusal_timestamps_;
  std::deque<BranchPointer> ending_branches_;
  size_t rollback_slice_size_ = 0;
  // The branches of the running Prepare requests, and the waiting requests with their branch
  // counts.
  size_t preparing_branch_count_ = 0;
  std::deque<std::pair<io::FiberEvent*, size_t>> waiting_prepares_;
  OutcomeSweeper sweeper_;
  io::FiberGroup fibers_;
  io::FiberGroup prepare_fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_PARTICIPANT_H_
