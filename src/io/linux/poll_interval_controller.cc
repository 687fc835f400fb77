#include "io/linux/poll_interval_controller.h"

#include <algorithm>
#include <chrono>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowDuration = 100ms;
// Limits the weight of a request on a connection that is rarely used.
constexpr Duration kMaxAllowedInterval = 4ms;
// An interval pays for its timer if it collects this many requests, or if it is long.
constexpr double kMinRequestsPerInterval = 3.5;
constexpr Duration kLongInterval = 400us;
// The kernel can end a sleep 50 us late.
constexpr Duration kMinInterval = 150us;
// To collect this many requests, an interval may exceed the duration, and the delay of many clients
// may double. Clients are many if the last number of requests arrive within their delay.
constexpr double kPreferredRequestsPerInterval = 16;
constexpr Duration kUsualMaxInterval = 1ms;
constexpr double kManyClientsRequestCount = 5;

Duration GetCollectionTime(double request_count, int64_t requests_per_second) {
  return std::chrono::duration_cast<Duration>(request_count * 1s) / requests_per_second;
}

}  // namespace

void PollIntervalController::RecordRequest(Duration allowed_interval, int min_requests_per_second) {
  min_requests_per_second_ = min_requests_per_second;
  ++request_count_;
  allowed_interval_sum_ += std::min(allowed_interval, kMaxAllowedInterval);
}

void PollIntervalController::AdvanceTime(MonotonicTime now) {
  const Duration elapsed = now - window_start_time_;
  if (elapsed < kWindowDuration) return;

  allowance_ = {allowed_interval_sum_ / std::max<int64_t>(request_count_, 1)};
  interval_ = {};
  const int64_t rate = request_count_ * 1s / elapsed;
  if (rate > 0 && rate >= min_requests_per_second_) {
    Duration& delay = allowance_.delay;
    const Duration preferred = GetCollectionTime(kPreferredRequestsPerInterval, rate);
    if (delay >= GetCollectionTime(kManyClientsRequestCount, rate)) {
      delay = std::clamp(preferred, delay, 2 * delay);
    }
    allowance_.request_count = static_cast<int>(rate * delay / 1s);
    const Duration minimum =
        std::clamp(GetCollectionTime(kMinRequestsPerInterval, rate), kMinInterval, kLongInterval);
    const Duration maximum =
        std::min(std::max(preferred, kUsualMaxInterval),
                 GetCollectionTime(kMinRequestsPerInterval, min_requests_per_second_));
    if (delay >= minimum) interval_ = std::min(delay, maximum);
  }
  window_start_time_ = now;
  request_count_ = 0;
  allowed_interval_sum_ = {};
}

}  // namespace twinleaf::io
