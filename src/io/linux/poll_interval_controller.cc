#include "io/linux/poll_interval_controller.h"

#include <algorithm>
#include <chrono>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowDuration = 100ms;
constexpr Duration kMaxInterval = 1ms;
// Limits the weight of a request on a connection that is rarely used.
constexpr Duration kMaxAllowedInterval = 4ms;
// A shorter interval collects too few events to pay for its timer.
constexpr Duration kMinInterval = 400us;

}  // namespace

void PollIntervalController::RecordRequest(Duration allowed_interval, int min_requests_per_second) {
  min_requests_per_second_ = min_requests_per_second;
  ++request_count_;
  allowed_interval_sum_ += std::min(allowed_interval, kMaxAllowedInterval);
}

void PollIntervalController::AdvanceTime(MonotonicTime now) {
  const Duration elapsed = now - window_start_time_;
  if (elapsed < kWindowDuration) return;
  const Duration allowed = allowed_interval_sum_ / std::max<int64_t>(request_count_, 1);
  const bool is_useful =
      allowed >= kMinInterval && request_count_ * 1s / elapsed >= min_requests_per_second_;
  interval_ = is_useful ? std::min(allowed, kMaxInterval) : Duration::zero();
  window_start_time_ = now;
  request_count_ = 0;
  allowed_interval_sum_ = {};
}

}  // namespace twinleaf::io
