#include "transaction/participant/locks/locking_cursor.h"

namespace twinleaf::transaction {

bool LockingCursor::Next() {
  if (!status_.ok()) return false;
  const StatusOr<bool> has_entry = LockNextEntry();
  if (!has_entry.value_or(false)) {
    status_ = has_entry.status();
    return false;
  }
  key_ = entries_->key();
  value_ = entries_->value();
  return true;
}

// What was locked before it was read is current, so every second read makes progress.
StatusOr<bool> LockingCursor::LockNextEntry() {
  const auto is_current = [&] { return !has_extended_lock_ || !entries_->IsStale(); };
  for (;; entries_->Rewind()) {
    has_extended_lock_ = false;
    const bool has_entry = entries_->Next();
    TL_RETURN_IF_ERROR(entries_->status());
    if (unlocked_range_ && !has_entry) {
      TL_RETURN_IF_ERROR(LockRange(*unlocked_range_));
      unlocked_range_.reset();
    } else if (unlocked_range_ && unlocked_range_->Contains(entries_->key())) {
      // The row comes before its entry, as for its writers. The gap comes before both, so that two
      // scans queue there.
      if (lock_.lock_row) TL_RETURN_IF_ERROR(LockGap());
      if (is_current()) TL_RETURN_IF_ERROR(LockEntry());
    }
    if (lock_.filter && has_entry && is_current()) TL_RETURN_IF_ERROR(LockMatchingKey());
    if (is_current()) return has_entry;
  }
}

Status LockingCursor::LockEntry() {
  if (lock_.lock_row) TL_RETURN_IF_ERROR(lock_.lock_row(entries_->value()));
  return LockUpTo(/*is_above_entry=*/is_forward_);
}

Status LockingCursor::LockUpTo(bool is_above_entry) {
  step_range_ = *unlocked_range_;
  std::string& boundary = is_forward_ ? step_range_.end : step_range_.begin;
  boundary = entries_->key();
  if (is_above_entry) boundary.push_back('\0');
  (is_forward_ ? unlocked_range_->begin : unlocked_range_->end) = boundary;
  return LockRange(step_range_);
}

Status LockingCursor::LockRange(const KeyRange& range) {
  if (!range.Contains(range.begin)) return OkStatus();
  has_extended_lock_ = true;
  return locks_.AcquireRange(range, lock_.mode, lock_.wait, &held_index_, lock_.filter);
}

Status LockingCursor::LockMatchingKey() {
  if (entries_->key() == last_locked_key_ || !lock_.filter->MayMatch(entries_->value()))
    return OkStatus();
  last_locked_key_ = entries_->key();
  has_extended_lock_ = true;
  return partition_.Lock(last_locked_key_, lock_.mode, lock_.wait);
}

}  // namespace twinleaf::transaction
