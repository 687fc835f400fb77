#ifndef TWINLEAF_TRANSACTION_COORDINATOR_OPEN_TRANSACTION_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_OPEN_TRANSACTION_H_

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "access/data_session.h"
#include "transaction/coordinator/commit_round.h"
#include "transaction/coordinator/request_batch.h"
#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {

// A coordinator's record of where a transaction has branches. Destruction rolls it back, unless
// Commit() has handed it to the participants.
class OpenTransaction {
 public:
  // How much of a branch a former primary has. See CopyForwardedWrites().
  struct CopyPosition {
    uint64_t next_index = 0;   // See FetchWrites.
    uint64_t call_number = 0;  // The last call whose writes the copy can have.
  };

  explicit OpenTransaction(Router* router)
      : router_(router), start_timestamp_(router->clock().CreateTimestamp()) {}
  OpenTransaction(const OpenTransaction&) = delete;
  OpenTransaction& operator=(const OpenTransaction&) = delete;
  ~OpenTransaction();

  // Notes that call `call_number` is being sent on `link`.
  void AddCall(Link* link, uint64_t call_number);

  // Notes the branches that the reply of `request` lists.
  void AddBranches(const Request& request);

  // Notes that `request`, which was sent at `send_time` or later, has confirmed those branches.
  void AddLockPromises(const Request& request, MonotonicTime send_time);

  // Returns the link of the branch on `partition`, or null.
  Link* FindBranchLink(PartitionId partition) const;

  // Returns errors::kRetryable if a link has failed since the transaction first used it.
  Status CheckLinks() const;
  // Asks the primaries of the branches whose promises have expired, except that on `confirmed`. OK
  // means that nothing has used the transaction's locks until this call; any other result is
  // errors::kRetryable.
  Status CheckLocks(std::optional<PartitionId> confirmed, StatementWaiter* waiter);

  // Returns the lowest partition with a branch. There must be one.
  PartitionId GetAnchor() const { return branch_links_.begin()->first; }

  // See Rollback.
  void UndoCalls(uint64_t first_call_number, bool releases_locks = false);

  // Returns once each leaf shard has rolled back, or is suspected.
  void RollbackAndWait(StatementWaiter* waiter);

  // Returns OK, errors::kRetryable if nothing was applied, or errors::kOutcomeUnknown. OK means
  // that the transaction has kept all its locks until this call. Call it once.
  Status Commit(StatementWaiter* waiter);

  // Ends a commit whose requests `round` has sent. See CommitRound::DecideOutcome().
  Status FinishCommit(CommitRound& round, Timestamp clock);

  Timestamp start_timestamp() const { return start_timestamp_; }
  uint64_t GetLastCallNumber() const;
  bool has_branches() const { return !branch_links_.empty(); }

  uint64_t last_dependent_call_number = 0;  // See CommitRequest.
  std::unique_ptr<access::CommitHook> commit_hook;
  // The programs with Effect::kLockOnly that have succeeded.
  std::vector<access::Program::Id> lock_program_ids;
  // The partitions in which it has increments.
  PartitionList increment_partitions;
  // The partitions in which it has got a lock from a transaction that was still committing.
  PartitionList early_release_partitions;
  // UndoCalls() removes those whose copies it outdates.
  absl::btree_map<PartitionId, CopyPosition> copy_positions;

 private:
  struct UsedLink {
    Link* link = nullptr;
    uint64_t generation = 0;
    uint64_t last_call_number = 0;
  };

  void ExpediteIfContended() const;
  Status CheckPrimaries() const;
  // Returns errors::kRetryable if only an aggregator may coordinate the commit.
  Status CheckCoordinatorLocation() const;
  void SendRollbacks();
  // Returns errors::kRetryable unless all shards have staged their large branches.
  Status StageBranches(StatementWaiter* waiter) const;
  // Sends ValidateLocks to the participants of `round`, and waits for the replies.
  Status RunLockValidation(CommitRound& round, bool ends_branches) const;
  void AddParticipants(CommitRound& round) const;

  Router* router_;
  const Timestamp start_timestamp_;
  absl::InlinedVector<UsedLink, 4> links_;
  absl::btree_map<PartitionId, Link*> branch_links_;
  // See protocol/lock_promise.h.
  absl::btree_map<PartitionId, MonotonicTime> promise_end_times_;
  bool has_writes_ = false;
  bool needs_staging_ = false;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_OPEN_TRANSACTION_H_
