#include "aggregator/session/user_lock_undo_log.h"

#include <utility>

#include "base/errors.h"

namespace twinleaf::aggregator {

StatusOr<bool> UserLockUndoLog::Acquire(const std::string& name, Duration timeout) {
  TL_ASSIGN_OR_RETURN(const bool is_acquired, locks_->Acquire(name, timeout));
  if (is_acquired) ++acquisition_counts_[name];
  return is_acquired;
}

StatusOr<bool> UserLockUndoLog::Release(const std::string& name) {
  TL_ASSIGN_OR_RETURN(const bool is_released, locks_->Release(name));
  const auto entry = acquisition_counts_.find(name);
  if (entry == acquisition_counts_.end()) {
    has_released_earlier_lock_ |= is_released;
  } else if (--entry->second == 0) {
    acquisition_counts_.erase(entry);
  }
  return is_released;
}

StatusOr<uint64_t> UserLockUndoLog::ReleaseAll() {
  uint64_t recorded_count = 0;
  for (const auto& [name, count] : std::exchange(acquisition_counts_, {})) recorded_count += count;
  TL_ASSIGN_OR_RETURN(const uint64_t released_count, locks_->ReleaseAll());
  has_released_earlier_lock_ |= released_count > recorded_count;
  return released_count;
}

void UserLockUndoLog::Clear() {
  acquisition_counts_.clear();
  has_released_earlier_lock_ = false;
}

Status UserLockUndoLog::Undo() {
  Status status;
  for (const auto& [name, count] : std::exchange(acquisition_counts_, {})) {
    for (uint64_t i = 0; i < count; ++i) status.Update(locks_->Release(name).status());
  }
  if (!std::exchange(has_released_earlier_lock_, false)) return status;
  return MakeError(errors::kRetryable,
                   "A concurrent change interrupted the statement after it had released a "
                   "user-level lock; try restarting transaction");
}

}  // namespace twinleaf::aggregator
