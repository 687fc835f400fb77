#ifndef TWINLEAF_ACCESS_RETRY_REASON_H_
#define TWINLEAF_ACCESS_RETRY_REASON_H_

#include <cstdint>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/status.h"

namespace twinleaf::access {

// Why an attempt of a statement has ended without any effect, and should be repeated. It is carried
// by a Status, so it passes through programs and replies like an error. No client sees one.
enum class RetryReason : uint16_t {
  // CompiledStatement::Execute() runs the same plan again.
  kDeadlock = 60100,              // The statement's locks were released to end a deadlock.
  kSnapshotConflict = 60003,      // Its reads may not be of one consistent state.
  kPartitionUnavailable = 60101,  // It can read the same rows in another partition.
  kGeneratedValueExists = 60011,  // The message is that of error 1062 for an AUTO_INCREMENT value.

  // aggregator::Session::RunWithCurrentMetadata() plans the statement again.
  kStaleSchema = errors::kStaleSchema.number,  // After it has fetched the newest catalog.
  kTableIsBusy = 60082,  // After a delay, because a load or a cutover is in progress.

  // A leaf runs the program again, with increments instead of an exclusive lock.
  kRowSharingAllowed = 60029,
};

template <typename... Arguments>
Status MakeRetryError(RetryReason reason, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
  return MakeError({static_cast<uint16_t>(reason), "HY000"}, format,
                   std::forward<Arguments>(arguments)...);
}

// Returns nothing if `status` is OK or an ordinary error.
inline std::optional<RetryReason> GetRetryReason(const Status& status) {
  if (status.ok()) return std::nullopt;
  switch (const auto reason = static_cast<RetryReason>(GetErrorCode(status).number)) {
    case RetryReason::kDeadlock:
    case RetryReason::kSnapshotConflict:
    case RetryReason::kPartitionUnavailable:
    case RetryReason::kGeneratedValueExists:
    case RetryReason::kStaleSchema:
    case RetryReason::kTableIsBusy:
    case RetryReason::kRowSharingAllowed:
      return reason;
  }
  return std::nullopt;
}

// Returns whether `status` asks to run the same plan again.
inline bool NeedsRestart(const Status& status) {
  const std::optional<RetryReason> reason = GetRetryReason(status);
  return reason == RetryReason::kDeadlock || reason == RetryReason::kSnapshotConflict ||
         reason == RetryReason::kPartitionUnavailable ||
         reason == RetryReason::kGeneratedValueExists;
}

// Returns whether `status` asks to plan the statement again.
inline bool NeedsNewPlan(const Status& status) {
  const std::optional<RetryReason> reason = GetRetryReason(status);
  return reason == RetryReason::kStaleSchema || reason == RetryReason::kTableIsBusy;
}

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_RETRY_REASON_H_
