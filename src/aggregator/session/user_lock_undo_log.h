#ifndef TWINLEAF_AGGREGATOR_SESSION_USER_LOCK_UNDO_LOG_H_
#define TWINLEAF_AGGREGATOR_SESSION_USER_LOCK_UNDO_LOG_H_

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "expression/user_lock_access.h"

namespace twinleaf::aggregator {

// Forwards to the user-level locks of a session, and records what it has changed.
class UserLockUndoLog final : public expression::UserLockAccess {
 public:
  explicit UserLockUndoLog(expression::UserLockAccess* locks) : locks_(locks) {}

  StatusOr<bool> Acquire(const std::string& name, Duration timeout) override;
  StatusOr<bool> Release(const std::string& name) override;
  StatusOr<uint64_t> ReleaseAll() override;
  StatusOr<std::optional<uint32_t>> FindOwner(const std::string& name) override {
    return locks_->FindOwner(name);
  }

  void Clear();
  // Releases the acquisitions since Clear(). Fails with errors::kRetryable if an earlier one has
  // been released, because another session may have had that lock since.
  Status Undo();

 private:
  expression::UserLockAccess* locks_;
  std::map<std::string, uint64_t> acquisition_counts_;
  bool has_released_earlier_lock_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_USER_LOCK_UNDO_LOG_H_
