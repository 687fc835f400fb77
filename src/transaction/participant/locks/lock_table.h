#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCK_TABLE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCK_TABLE_H_

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/program.h"
#include "base/time.h"
#include "io/fiber.h"
#include "transaction/participant/locks/range_map.h"

namespace twinleaf::transaction {

struct Lock;

struct LockedRange {
  KeyRange keys;
  access::LockMode mode = access::LockMode::kShared;
  std::shared_ptr<access::RowFilter> filter;  // See access::RangeLock.
};

// A request that has met a range lock, or a request for a range that has met any lock.
struct BlockedRequest : LockedRange {
  uint64_t sequence_number = 0;
};

// The sizes of a LockOwner's lists at some time.
struct LockSavepoint {
  size_t key_count = 0;
  size_t range_count = 0;
  size_t upgrade_count = 0;
};

// Holds locks of one LockTable and waits for at most one.
struct LockOwner
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  bool HoldsLocks() const {
    return has_spilled_locks || !held_locks.empty() || !held_ranges.empty();
  }
  LockSavepoint CreateLockSavepoint() const {
    return {held_locks.size(), held_ranges.size(), upgraded_locks.size()};
  }

  absl::InlinedVector<Lock*, 2> held_locks;
  std::vector<LockedRange> held_ranges;
  size_t spilled_range_count = 0;  // The index of a range includes those that have left the list.
  bool has_spilled_locks = false;
  std::vector<Lock*> upgraded_locks;  // Those of `held_locks` that it first held as kShared.
  std::unique_ptr<BlockedRequest> blocked_request;
  // What a blocked request waits for if this owner is in its way. It is never granted: its waiters
  // try again when the owner releases a lock or withdraws a request. Created on demand.
  std::unique_ptr<Lock> owner_lock;
  Lock* awaited_lock = nullptr;
  access::LockMode awaited_mode = access::LockMode::kShared;
  // A lock whose key it has not written, and cannot write before it has passed all filters.
  const Lock* unwritten_lock = nullptr;
  // Its wait ends soon by itself, so deadlock probes stop here.
  bool has_short_lock_wait = false;
  // A deadlock aborts the youngest of its waiters with the highest rank.
  uint8_t victim_rank = 0;
  uint64_t first_revocable_call_number = 0;  // From the LockOptions of its wait.
  // It waits ahead of the owners without priority.
  bool has_priority = false;
  // An exclusive lock whose only holder offers a handover is also granted to one that accepts it.
  bool offers_early_release = false;
  bool accepts_early_release = false;
  // Notified when `awaited_lock` becomes null.
  io::FiberEvent event;
};

struct Lock {
  bool HasHolder(const LockOwner& owner) const;
  // Returns whether `owner` holds it in `required_mode` or exclusively.
  bool IsHeldBy(const LockOwner& owner, access::LockMode required_mode) const;
  bool is_owner_lock() const { return !holders.empty() && holders[0]->owner_lock.get() == this; }

  std::string key;
  access::LockMode mode = access::LockMode::kShared;
  absl::InlinedVector<LockOwner*, 1> holders;
  boost::intrusive::list<LockOwner, boost::intrusive::constant_time_size<false>> waiters;
  size_t waiter_count = 0;
  // Since when the queue has been too long, or nearly so.
  std::optional<MonotonicTime> overload_time;
  // Counts the grants to waiters. A queue that advances is not part of a deadlock.
  uint64_t grant_count = 0;
  // How often the first waiter without priority has been passed.
  uint32_t bypass_count = 0;
};

// Returns whether `holder` would still block `waiter` after LockTable::RollBackLocks() to
// `savepoint`. `holder` must be a holder of `waiter.awaited_lock`.
bool BlocksAtSavepoint(const LockOwner& holder, const LockSavepoint& savepoint,
                       const LockOwner& waiter);

// The key locks and range locks of one partition. A range lock is equivalent to a lock of every key
// in the range, whether or not it exists. See journal/design/range-locks.md.
//
// In the queue of a key, a holder that needs the lock in another mode is served first, and
// gets it exclusively. Then come the waiters with priority, and then the others, each in order of
// arrival. In one queue, the locks that a waiter holds would be blocked for that queue's whole
// length, and throughput would collapse. See journal/design/lock-scheduling.md.
//
// A conflict that involves a range has no queue. Instead, a blocked request keeps out later ones,
// except those of the owners that it waits for.
//
// A range lock with a filter conflicts with all other ranges, and waits for the keys in it. Once
// granted, it covers no key. Its owner locks the keys that match, and writers call CheckFilters().
class LockTable {
 public:
  // Returns whether `owner` has the lock. If not, and `wait` is kWait, it has become a waiter,
  // and must repeat the call once it has no awaited lock, or call CancelWait(). `has_priority` is
  // for a transaction that may hold other locks.
  bool Acquire(LockOwner& owner, std::string_view key, access::LockMode mode, access::LockWait wait,
               bool has_priority = false);

  // Like Acquire() with kWait. `owner` must have no increments. `*held_index` is the index of a
  // held range that `range` adjoins, and is set if the owner gets a new one.
  bool AcquireRange(LockOwner& owner, const KeyRange& range, access::LockMode mode,
                    std::optional<size_t>* held_index,
                    const std::shared_ptr<access::RowFilter>& filter = nullptr);

  // Returns another owner whose filtered range includes `key`, or null.
  LockOwner* FindFilteringOwner(const LockOwner& owner, std::string_view key) const;
  // Returns whether `owner`, which holds `key`, may give it `value`. If not, it has become a waiter
  // as after Acquire().
  bool CheckFilters(LockOwner& owner, std::string_view key, std::string_view value);
  bool has_filtered_ranges() const { return !filtered_ranges_.empty(); }

  // The memory of range locks grows with this count, which is quadratic if they overlap.
  size_t CountRangeClaims() const {
    return held_ranges_.claim_count() + filtered_ranges_.claim_count();
  }

  // Gives `owner` a range lock that is known not to conflict.
  void GrantRange(LockOwner& owner, const KeyRange& range, access::LockMode mode);

  // Gives a recovered `owner` the lock of `key`. A filter is not recovered, so the range of another
  // such owner can include the key.
  void RestoreKey(LockOwner& owner, std::string_view key, access::LockMode mode);

  // Returns whether `owner` has a range lock without a filter that includes `key`.
  bool HasRangeLock(LockOwner& owner, std::string_view key) const;

  // Makes `owner` wait for the owner lock of `blocker`, without keeping anybody out.
  static void AwaitOwner(LockOwner& owner, LockOwner& blocker);

  // Does nothing if `owner` is not waiting.
  void CancelWait(LockOwner& owner);

  // Also cancels a wait.
  void ReleaseAll(LockOwner& owner);

  // Sets `owner.offers_early_release`, and serves the waiters that accept it.
  void OfferEarlyLockRelease(LockOwner& owner);

  // Releases `owner.held_locks[held_index]`. The owner must not have written its key.
  void ReleaseKey(LockOwner& owner, size_t held_index);

  // Gives `owner` exactly the locks that it had at `savepoint`. It must not be waiting, and must
  // have undone its later writes.
  void RollBackLocks(LockOwner& owner, const LockSavepoint& savepoint);

  // Removes the key locks of `owner` that have no waiter, and with `includes_ranges` its ranges.
  // The owner keeps them on disk, and is among spilled_owners() until ReleaseAll().
  void RemoveSpilledLocks(LockOwner& owner, bool includes_ranges);

  // The table does not know these owners' conflicts, so a request must check them first.
  const std::vector<LockOwner*>& spilled_owners() const { return spilled_owners_; }
  // Changes whenever such a check becomes outdated.
  uint64_t spill_version() const { return spill_version_; }

  // Returns null if nobody holds `key`.
  Lock* FindLock(std::string_view key) const;

  // Changes whenever a commit may have changed an unlocked key.
  uint64_t release_count() const { return release_count_; }

  // The latest commit record whose transaction freed, as it was appended, a lock on something that
  // it had not written. The next holder finds no pending version there that would make it wait.
  Lsn early_release_lsn() const { return early_release_lsn_; }
  void set_early_release_lsn(Lsn lsn) { early_release_lsn_ = lsn; }

 private:
  using Locks = absl::btree_map<std::string_view, std::unique_ptr<Lock>>;

  // Acquire() without regard to ranges. `entry` is the lower bound of `key`.
  bool AcquireUnrangedKey(LockOwner& owner, Locks::iterator entry, std::string_view key,
                          access::LockMode mode, access::LockWait wait, bool has_priority);
  RangeMap& GetClaims(const LockedRange& range) {
    return range.filter ? filtered_ranges_ : held_ranges_;
  }

  // These return an owner that a request must wait for, or null.
  LockOwner* FindRangeBlocker(LockOwner& owner, const KeyRange& range, access::LockMode mode) const;
  // Also upgrades the keys that only `owner` holds, so that no waiter can join it there.
  LockOwner* FindKeyBlocker(const LockOwner& owner, const KeyRange& range, access::LockMode mode,
                            bool is_filtered);
  // Returns whether the blocked request of `waiter` cannot be granted before `owner` ends.
  bool BlocksRequest(const LockOwner& owner, const LockOwner& waiter) const;
  void BlockRequest(LockOwner& owner, const KeyRange& range, access::LockMode mode,
                    LockOwner& blocker);
  void WithdrawRequest(LockOwner& owner);

  void Release(Lock& lock, const LockOwner& owner);

  // Grants `lock` to the waiters that can have it, and deletes it if it is unused.
  void AdvanceQueue(Lock& lock);

  // A key points into its Lock.
  Locks locks_;
  RangeMap held_ranges_;
  RangeMap filtered_ranges_;
  RangeMap blocked_ranges_;
  std::vector<LockOwner*> spilled_owners_;
  uint64_t spill_version_ = 0;
  uint64_t blocked_request_count_ = 0;
  uint64_t release_count_ = 0;
  Lsn early_release_lsn_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCK_TABLE_H_
