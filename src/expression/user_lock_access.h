#ifndef TWINLEAF_EXPRESSION_USER_LOCK_ACCESS_H_
#define TWINLEAF_EXPRESSION_USER_LOCK_ACCESS_H_

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace twinleaf::expression {

// One session's view of the locks of GET_LOCK(). A session can acquire a lock several times, and
// holds it until it has released it as often. A call that would report a lock as held by this
// session fails if it may have passed to another.
class UserLockAccess {
 public:
  virtual ~UserLockAccess() = default;

  // Returns false if another session still holds the lock after `timeout`.
  virtual StatusOr<bool> Acquire(const std::string& name, Duration timeout) = 0;
  // Returns false unless this session holds the lock.
  virtual StatusOr<bool> Release(const std::string& name) = 0;
  // Returns the number of acquisitions that were released.
  virtual StatusOr<uint64_t> ReleaseAll() = 0;
  // Returns the connection id of the session that holds the lock.
  virtual StatusOr<std::optional<uint32_t>> FindOwner(const std::string& name) = 0;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_USER_LOCK_ACCESS_H_
