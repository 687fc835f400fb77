#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCK_ACQUIRER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCK_ACQUIRER_H_

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "access/program.h"
#include "base/errors.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

Status MakeLockWaitTimeoutError();

// Takes the locks of one call on one branch, and suspends the fiber while they conflict. It applies
// the lock wait timeout, starts deadlock probes, and charges the branch for the memory.
class LockAcquirer {
 public:
  // The arguments must outlive this object.
  LockAcquirer(ShardState& shard, Branch& branch, const LockOptions& options)
      : shard_(shard), branch_(branch), locks_(branch.partition->locks()), options_(options) {}

  // These return errors::kLockNotAvailable for a conflict under kNoWait. The branch must not have
  // been interrupted.
  Status AcquireKey(std::string_view key, access::LockMode mode, access::LockWait wait);
  // See LockTable::AcquireRange() for `held_index`.
  Status AcquireRange(const KeyRange& range, access::LockMode mode, access::LockWait wait,
                      std::optional<size_t>* held_index,
                      const std::shared_ptr<access::RowFilter>& filter);
  // Waits until no filtered range of another branch matches `value`. The branch must hold `key`.
  Status WaitForFilters(std::string_view key, std::string_view value);
  // Returns whether the branch's next range may have a filter. Each costs other writers a test.
  bool CanAddFilter() const;

  // Waits, as for a lock, until a branch with increments on `key` ends. Returns false if there is
  // none. The branch must not hold `key`. All these waits of a call share one timeout.
  StatusOr<bool> WaitForIncrement(std::string_view key);

  // These apply to the next lock only. The first lets a committing writer hand it over. With the
  // second, its wait ends with RetryReason::kRowSharingAllowed once `history` allows increments.
  void AcceptEarlyLockRelease() { may_accept_early_release_ = true; }
  void WatchHistory(const IncrementHistory* history) { watched_history_ = history; }

  Duration GetWaitTimeout() const;

 private:
  // Repeats `try_acquire`, a call of the lock table for the keys of `get_range`, until it succeeds.
  Status Acquire(absl::FunctionRef<KeyRange()> get_range, access::LockMode mode,
                 access::LockWait wait, absl::FunctionRef<bool()> try_acquire);

  // Returns a branch whose spilled locks conflict with the request, or null. It can suspend the
  // fiber, and the result is current when it returns.
  StatusOr<LockOwner*> FindSpilledBlocker(const KeyRange& range, access::LockMode mode);
  // Waits until the branch has no awaited lock.
  Status WaitForLock(MonotonicTime deadline);
  // The same under kNoWait. It waits only for a holder whose client may have seen it commit.
  Status WaitForCommittingHolder();
  // Returns whether the branch has got `key` from its previous writer.
  bool AcquireEarlyReleasedLock(std::string_view key, access::LockMode mode);
  // Returns whether the queue that the branch has just joined has been too long for a while.
  bool IsQueueOverloaded() const;
  bool MayHoldLocks() const { return options_.may_hold_locks || branch_.HoldsLocks(); }
  MonotonicTime GetTime() const { return shard_.environment.clock->GetMonotonicTime(); }

  ShardState& shard_;
  Branch& branch_;
  LockTable& locks_;
  const LockOptions& options_;
  const IncrementHistory* watched_history_ = nullptr;
  bool may_accept_early_release_ = false;
  // Shared by all kNoWait requests of the call.
  std::optional<MonotonicTime> commit_wait_deadline_;
  std::optional<MonotonicTime> increment_wait_deadline_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCK_ACQUIRER_H_
