#ifndef TWINLEAF_TRANSACTION_PROTOCOL_LOCK_PROMISE_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_LOCK_PROMISE_H_

#include <chrono>

#include "base/time.h"

// From cluster_version::kPeakLoad on, a successful reply to Write or ValidateLocks promises that no
// other transaction or schema change uses the branch's locks for a short time, even if the branch
// is lost. Its coordinator need not validate them meanwhile. See journal/design/lock-promises.md.
namespace twinleaf::transaction {

// The coordinator counts from the time of its request.
inline constexpr Duration kLockPromiseDuration = std::chrono::milliseconds(25);
// A primary counts from the loss of a branch, or from the start of its term. The longer time covers
// clock rates that differ by up to 10%.
inline constexpr Duration kLockReuseDelay = kLockPromiseDuration * 11 / 10;

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_LOCK_PROMISE_H_
