#include "transaction/participant/locks/lock_acquirer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "access/data_session.h"
#include "access/retry_reason.h"
#include "base/errors.h"
#include "base/overload_error.h"
#include "io/phase_timer.h"
#include "transaction/participant/locks/deadlock_detector.h"
#include "transaction/participant/spill/spilled_runs.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

using access::LockMode;
using access::LockWait;
using namespace std::chrono_literals;

// The memory of a lock beyond its keys. The table has two copies of the bounds of a range.
constexpr size_t kKeyLockOverhead = 96;
constexpr size_t kRangeLockOverhead = 192;
constexpr size_t kOverlappingClaimSize = 2 * sizeof(RangeMap::Claim);  // With spare capacity.
constexpr Duration kFirstProbeDelay = 4ms;
constexpr Duration kMaxProbeDelay = 128ms;
// The end of a transaction wakes all that wait for its ranges. Those beyond this number continue
// in later iterations of the loop.
constexpr size_t kMaxUnpacedWaiterCount = 32;
// Fewer than a branch spills, because a spilled range has no filter.
constexpr size_t kMaxFilteredRangeCount = 15;
// A burst of waiters that is served within this time is not an overload.
constexpr Duration kMaxQueueOverloadDuration = 1s;
// A decision that takes longer waits for a failover, and no client has been told of it.
constexpr Duration kCommitWaitTimeout = 500ms;

// Each delay of a transaction whose locks have waiters is also one of all those waiters.
void ExpediteTransaction(ShardState& shard, const Branch& branch) {
  if (const Peer* peer = shard.FindPeer(branch.peer_id))
    shard.transport->Expedite(peer->channel.endpoint());
}

Status MakeLockNotAvailableError() {
  return MakeError(
      errors::kLockNotAvailable,
      "Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.");
}

bool MayHaveEnded(const LockOwner* owner) {
  const auto& branch = static_cast<const Branch&>(*owner);
  return branch.is_decided() ||
         (branch.is_prepared() && branch.write_set->state() == WriteSet::State::kPrepared);
}

}  // namespace

Status MakeLockWaitTimeoutError() {
  return MakeError(errors::kLockWaitTimeout,
                   "Lock wait timeout exceeded; try restarting transaction");
}

Duration LockAcquirer::GetWaitTimeout() const {
  constexpr uint64_t kMaxMilliseconds = Duration::max() / 2ms;
  return std::chrono::milliseconds(std::min(options_.timeout_milliseconds, kMaxMilliseconds));
}

Status LockAcquirer::AcquireKey(std::string_view key, LockMode mode, LockWait wait) {
  const size_t held_count = branch_.held_locks.size();
  branch_.accepts_early_release = may_accept_early_release_;
  // With a short timeout, a waiter would never reach the head of a busy queue.
  const bool has_priority = wait == LockWait::kWait &&
                            (MayHoldLocks() || GetWaitTimeout() < access::kMinDeadlockCheckedWait);
  Status status =
      Acquire([&] { return MakeKeyRange(key); }, mode, wait,
              [&] {
                return AcquireEarlyReleasedLock(key, mode) ||
                       locks_.Acquire(branch_, key, mode, LockWait::kWait, has_priority);
              });
  if (branch_.held_locks.size() <= held_count) return status;
  const Lock& lock = *branch_.held_locks.back();
  if (lock.mode == LockMode::kExclusive && lock.holders.size() > 1) {
    branch_.commit_dependency = static_cast<const Branch*>(lock.holders[0])->write_set;
  }
  TL_RETURN_IF_ERROR(status);
  return shard_.branches.ChargeMemory(branch_, key.size() + kKeyLockOverhead);
}

Status LockAcquirer::AcquireRange(const KeyRange& range, LockMode mode, LockWait wait,
                                  std::optional<size_t>* held_index,
                                  const std::shared_ptr<access::RowFilter>& filter) {
  const size_t held_count = branch_.held_ranges.size();
  size_t claim_count = 0;
  TL_RETURN_IF_ERROR(Acquire(
      [&] { return range; }, mode, wait,
      [&] {
        const size_t previous_count = locks_.CountRangeClaims();
        const bool is_granted = locks_.AcquireRange(branch_, range, mode, held_index, filter);
        claim_count = std::max(locks_.CountRangeClaims(), previous_count) - previous_count;
        return is_granted;
      }));
  const bool is_new = branch_.held_ranges.size() != held_count;
  size_t size = is_new ? 2 * (range.begin.size() + range.end.size()) + kRangeLockOverhead : 0;
  if (is_new && filter != nullptr) size += filter->GetMemorySize();
  if (claim_count > 1) size += (claim_count - 1) * kOverlappingClaimSize;
  return size == 0 ? OkStatus() : shard_.branches.ChargeMemory(branch_, size);
}

Status LockAcquirer::WaitForFilters(std::string_view key, std::string_view value) {
  if (!branch_.has_spilled_locks && !branch_.HasWritten(key))
    branch_.unwritten_lock = locks_.FindLock(key);
  const absl::Cleanup end_wait = [this] { branch_.unwritten_lock = nullptr; };
  return Acquire([&] { return MakeKeyRange(key); }, LockMode::kExclusive, LockWait::kWait,
                 [&] { return locks_.CheckFilters(branch_, key, value); });
}

bool LockAcquirer::CanAddFilter() const {
  return branch_.held_ranges.size() < kMaxFilteredRangeCount;
}

StatusOr<bool> LockAcquirer::WaitForIncrement(std::string_view key) {
  const Lock* lock = locks_.FindLock(key);
  if (lock == nullptr) return false;
  // The latest holder is likely to end last.
  const auto holder =
      std::find_if(lock->holders.rbegin(), lock->holders.rend(), [&](const LockOwner* owner) {
        return static_cast<const Branch*>(owner)->escrow.HasIncrements(key);
      });
  if (holder == lock->holders.rend()) return false;
  if (!increment_wait_deadline_) increment_wait_deadline_ = GetTime() + GetWaitTimeout();
  LockTable::AwaitOwner(branch_, **holder);
  const Status status = WaitForLock(*increment_wait_deadline_);
  locks_.CancelWait(branch_);
  TL_RETURN_IF_ERROR(status);
  return true;
}

// The writer that has handed over a row also has the locks of the row's index entries.
bool LockAcquirer::AcquireEarlyReleasedLock(std::string_view key, LockMode mode) {
  if (branch_.commit_dependency == nullptr) return false;
  const Lock* lock = locks_.FindLock(key);
  if (lock == nullptr ||
      static_cast<const Branch*>(lock->holders[0])->write_set != branch_.commit_dependency) {
    return false;
  }
  branch_.accepts_early_release = true;
  const bool is_acquired = locks_.Acquire(branch_, key, mode, LockWait::kNoWait);
  branch_.accepts_early_release = false;
  return is_acquired;
}

StatusOr<LockOwner*> LockAcquirer::FindSpilledBlocker(const KeyRange& range, LockMode mode) {
  for (size_t i = 0; i < locks_.spilled_owners().size();) {
    auto* const owner = static_cast<Branch*>(locks_.spilled_owners()[i++]);
    if (owner == &branch_) continue;
    const std::shared_ptr<const SpilledRuns> runs = owner->spilled_runs;
    StatusOr<bool> has_conflict = false;
    shard_.store->RunNonBlockingRead(
        [&] { has_conflict = runs->HasConflictingLock(range, mode, spill::IoMode::kNonBlocking); });
    if (HasErrorCode(has_conflict.status(), errors::kCacheMiss)) {
      const uint64_t version = locks_.spill_version();
      io::RunOnWorker(*shard_.environment.workers, [&] {
        has_conflict = runs->HasConflictingLock(range, mode, spill::IoMode::kBlocking);
      });
      TL_RETURN_IF_ERROR(branch_.interruption);
      if (version != locks_.spill_version()) {
        i = 0;
        continue;
      }
    }
    if (!has_conflict.ok()) return branch_.partition->ReportReadError(has_conflict.status());
    if (*has_conflict) return owner;
  }
  return nullptr;
}

Status LockAcquirer::Acquire(absl::FunctionRef<KeyRange()> get_range, LockMode mode, LockWait wait,
                             absl::FunctionRef<bool()> try_acquire) {
  Status status;
  const auto make_attempt = [&] {
    if (locks_.spilled_owners().size() == (branch_.has_spilled_locks ? 1 : 0)) [[likely]] {
      return try_acquire();
    }
    const StatusOr<LockOwner*> blocker = FindSpilledBlocker(get_range(), mode);
    status = blocker.status();
    if (!blocker.ok()) return false;
    if (*blocker == nullptr) return try_acquire();
    // A blocked request would keep the blocker out of its range.
    locks_.CancelWait(branch_);
    LockTable::AwaitOwner(branch_, **blocker);
    return false;
  };
  if (!make_attempt()) {
    const MonotonicTime deadline = GetTime() + GetWaitTimeout();
    if (!options_.may_wait) status.Update(MakeLockNotAvailableError());
    while (status.ok()) {
      const bool has_long_queue = branch_.awaited_lock->is_owner_lock() &&
                                  branch_.awaited_lock->waiter_count > kMaxUnpacedWaiterCount;
      status = wait == LockWait::kWait ? WaitForLock(deadline) : WaitForCommittingHolder();
      if (status.ok() && has_long_queue) [[unlikely]] {
        io::YieldFiber(io::WorkClass::kTransaction);
        status = branch_.interruption;
      }
      if (status.ok() && make_attempt()) break;
    }
    locks_.CancelWait(branch_);
  }
  watched_history_ = nullptr;
  may_accept_early_release_ = false;
  return status;
}

Status LockAcquirer::WaitForCommittingHolder() {
  const auto may_have_ended = [&](const LockOwner* holder) {
    return holder == &branch_ || MayHaveEnded(holder);
  };
  if (!std::ranges::all_of(branch_.awaited_lock->holders, may_have_ended)) {
    return MakeLockNotAvailableError();
  }
  const MonotonicTime now = GetTime();
  if (!commit_wait_deadline_) commit_wait_deadline_ = now + kCommitWaitTimeout;
  branch_.has_short_lock_wait = true;
  // An ordinary waiter at the head of the queue would get the key, and keep it.
  const bool is_next = branch_.awaited_lock->is_owner_lock() ||
                       branch_.awaited_lock->waiters.front().has_short_lock_wait;
  const auto is_over = [&] {
    return branch_.awaited_lock == nullptr || !branch_.interruption.ok();
  };
  if (!is_next) return MakeLockNotAvailableError();
  const io::PhaseScope phase(Phase::kLockWait);
  if (now < *commit_wait_deadline_) {
    WaitUntil(shard_.environment.loop, branch_.event, *commit_wait_deadline_ - now, is_over);
  }
  // A large branch can need longer to apply an outcome that its client already knows.
  const auto is_decided = [&](const LockOwner* holder) {
    return holder == &branch_ || static_cast<const Branch*>(holder)->is_decided();
  };
  if (!is_over() && std::ranges::all_of(branch_.awaited_lock->holders, is_decided)) {
    WaitUntil(shard_.environment.loop, branch_.event, GetWaitTimeout(), is_over);
  }
  if (!is_over()) return MakeLockNotAvailableError();
  return branch_.interruption;
}

bool LockAcquirer::IsQueueOverloaded() const {
  Lock& lock = *branch_.awaited_lock;
  const size_t max_count = shard_.options.max_lock_waiter_count;
  if (lock.waiter_count <= max_count / 2) lock.overload_time.reset();
  if (lock.waiter_count <= max_count || lock.HasHolder(branch_)) return false;
  const MonotonicTime now = GetTime();
  if (!lock.overload_time) lock.overload_time = now;
  return now - *lock.overload_time > kMaxQueueOverloadDuration;
}

Status LockAcquirer::WaitForLock(MonotonicTime deadline) {
  if (IsQueueOverloaded()) {
    shard_.refusals.AddRefusals(RefusalCause::kLockQueue);
    return MakeOverloadError("more than {} transactions wait for a row of partition {}; try again",
                             shard_.options.max_lock_waiter_count, branch_.partition->id());
  }
  branch_.has_short_lock_wait = GetWaitTimeout() < access::kMinDeadlockCheckedWait;
  branch_.victim_rank = GetVictimRank(options_);
  branch_.first_revocable_call_number = options_.first_revocable_call_number;
  const bool can_be_in_cycle = !branch_.has_short_lock_wait && MayHoldLocks();
  if (can_be_in_cycle) BreakUpgradeDeadlock(shard_, branch_);
  const auto is_over = [&] {
    return branch_.awaited_lock == nullptr || !branch_.interruption.ok();
  };
  if (!is_over() && !branch_.awaited_lock->holders.empty()) {
    ExpediteTransaction(shard_, static_cast<const Branch&>(*branch_.awaited_lock->holders[0]));
  }
  const io::PhaseScope phase(Phase::kLockWait);
  for (Duration delay = kFirstProbeDelay; !is_over(); delay = std::min(2 * delay, kMaxProbeDelay)) {
    const Duration remaining = std::max(deadline - GetTime(), Duration::zero());
    const Duration timeout =
        can_be_in_cycle || watched_history_ != nullptr ? std::min(delay, remaining) : remaining;
    const uint64_t grant_count = branch_.awaited_lock->grant_count;
    if (WaitUntil(shard_.environment.loop, branch_.event, timeout, is_over)) break;
    if (timeout == remaining) return MakeLockWaitTimeoutError();
    if (watched_history_ != nullptr && watched_history_->AllowsSharing()) {
      return MakeRetryError(access::RetryReason::kRowSharingAllowed, "the row can now be shared");
    }
    if (can_be_in_cycle && branch_.awaited_lock->grant_count == grant_count) {
      StartDeadlockProbe(shard_, branch_);
    }
  }
  if (!branch_.held_locks.empty() && branch_.held_locks.back()->waiter_count > 0) {
    ExpediteTransaction(shard_, branch_);
  }
  return branch_.interruption;
}

}  // namespace twinleaf::transaction
