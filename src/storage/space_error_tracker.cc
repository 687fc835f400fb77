#include "storage/space_error_tracker.h"

#include <algorithm>
#include <chrono>

namespace twinleaf::storage {

void SpaceErrorTracker::RecordFailure(const Status& error, uint64_t input_size) {
  error_ = error;
  recovery_start_time_.reset();
  failed_input_size_ = std::max(failed_input_size_, input_size);
}

void SpaceErrorTracker::RecordSuccess(uint64_t input_size) {
  if (2 * input_size >= failed_input_size_) failed_input_size_ = 0;
}

Status SpaceErrorTracker::GetError(MonotonicTime now, absl::FunctionRef<uint64_t()> get_free_size) {
  constexpr Duration kRecoveryDuration = std::chrono::seconds(2);
  if (error_.ok() || get_free_size() < failed_input_size_ + headroom_size_) {
    recovery_start_time_.reset();
  } else if (!recovery_start_time_) {
    recovery_start_time_ = now;
  } else if (now - *recovery_start_time_ >= kRecoveryDuration) {
    error_ = OkStatus();
    failed_input_size_ = 0;
  }
  return error_;
}

}  // namespace twinleaf::storage
