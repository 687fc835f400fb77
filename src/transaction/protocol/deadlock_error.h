#ifndef TWINLEAF_TRANSACTION_PROTOCOL_DEADLOCK_ERROR_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_DEADLOCK_ERROR_H_

#include "access/retry_reason.h"
#include "base/errors.h"
#include "base/status.h"

namespace twinleaf::transaction {

// The error of a deadlock's victim. Other failures share its code, so compare the whole status.
inline Status MakeDeadlockError() {
  return MakeError(errors::kRetryable,
                   "Deadlock found when trying to get lock; try restarting transaction");
}

// The error of a victim whose statement runs again.
inline Status MakeDeadlockRestartError() {
  return MakeRetryError(access::RetryReason::kDeadlock,
                        "the statement was the victim of a deadlock");
}

// Returns whether `status` is one of the two.
inline bool IsDeadlockError(const Status& status) {
  return access::GetRetryReason(status) == access::RetryReason::kDeadlock ||
         (HasErrorCode(status, errors::kRetryable) && status == MakeDeadlockError());
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_DEADLOCK_ERROR_H_
