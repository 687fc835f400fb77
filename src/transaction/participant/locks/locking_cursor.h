#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCKING_CURSOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCKING_CURSOR_H_

#include <memory>
#include <optional>
#include <string>

#include "access/program.h"
#include "base/cursor.h"
#include "transaction/participant/locks/lock_acquirer.h"

namespace twinleaf::transaction {

// A cursor over the latest state, which reads ahead.
class RewindableCursor : public Cursor {
 public:
  // Returns whether a commit may have changed the result of the last Next() since it was read.
  virtual bool IsStale() const = 0;
  // Undoes the last Next(), and discards what has been read ahead.
  virtual void Rewind() = 0;
};

// Implements PartitionAccess::ScanAndLock(). It finds the next entry without a lock, extends one
// range lock over it, and reads again if anything may have changed in between.
class LockingCursor final : public Cursor {
 public:
  // `entries` has the same `range` and `direction`. The pointers must outlive the cursor.
  LockingCursor(std::unique_ptr<RewindableCursor> entries, KeyRange range, ScanDirection direction,
                access::RangeLock lock, LockAcquirer* locks, access::PartitionAccess* partition)
      : entries_(std::move(entries)),
        unlocked_range_(std::move(range)),
        is_forward_(direction == ScanDirection::kForward),
        lock_(std::move(lock)),
        locks_(*locks),
        partition_(*partition) {
    if (!locks_.CanAddFilter()) lock_.filter = nullptr;
  }

  bool Next() override;

 private:
  // Returns whether `entries_` is at an entry.
  StatusOr<bool> LockNextEntry();
  // Locks the keys before the current entry of `entries_`, or those and the entry.
  Status LockGap() { return LockUpTo(/*is_above_entry=*/!is_forward_); }
  Status LockEntry();
  Status LockUpTo(bool is_above_entry);
  Status LockRange(const KeyRange& range);
  // A filtered range covers no key, so this locks that of the current entry if it matches.
  Status LockMatchingKey();

  std::unique_ptr<RewindableCursor> entries_;
  std::optional<KeyRange> unlocked_range_;  // Empty once all is locked.
  bool is_forward_;
  access::RangeLock lock_;
  LockAcquirer& locks_;
  access::PartitionAccess& partition_;  // Its key locks can spill.
  std::optional<size_t> held_index_;
  KeyRange step_range_;
  std::string last_locked_key_;
  bool has_extended_lock_ = false;  // Since the last call of `entries_->Next()`.
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_LOCKING_CURSOR_H_
