#include "io/linux/poll_interval_controller.h"

#include <algorithm>
#include <chrono>
#include <utility>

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
// Above the first utilization the delays grow, and below the second they shrink.
constexpr double kHighUtilization = 0.8;
constexpr double kLowUtilization = 0.7;
constexpr int kMinRequestsPerSecond = 3500;
constexpr int kMaxDelayLevel = 8;

Duration GetCollectionTime(double request_count, int64_t requests_per_second) {
  return std::chrono::duration_cast<Duration>(request_count * 1s) / requests_per_second;
}

}  // namespace

void PollIntervalController::RecordRequest(Duration allowed_interval, bool is_sender_saturated) {
  ++request_count_;
  saturated_sender_request_count_ += is_sender_saturated ? 1 : 0;
  allowed_interval_sum_ += std::min(allowed_interval, kMaxAllowedInterval);
}

void PollIntervalController::SuspendDelays(MonotonicTime end_time) {
  is_suspended_ = true;
  suspension_end_time_ = std::max(suspension_end_time_, end_time);
}

void PollIntervalController::AdvanceTime(MonotonicTime now, absl::FunctionRef<Load()> read_load) {
  is_suspended_ = now < suspension_end_time_;
  const Duration elapsed = now - window_start_time_;
  if (elapsed < kWindowDuration) return;

  allowance_ = {.client_delay = allowed_interval_sum_ / std::max<int64_t>(request_count_, 1)};
  interval_ = {};
  const int64_t rate = request_count_ * 1s / elapsed;
  if (rate >= GetMinRequestsPerSecond()) {
    AdjustDelayLevel(elapsed, read_load());
    ChooseDelays(rate);
  } else {
    delay_level_ = 0;
    window_start_busy_time_.reset();
  }
  window_start_time_ = now;
  request_count_ = 0;
  saturated_sender_request_count_ = 0;
  allowed_interval_sum_ = {};
}

int PollIntervalController::GetMinRequestsPerSecond() const {
  return AreSendersSaturated() ? kMinRequestsPerSecond / 2 : kMinRequestsPerSecond;
}

// The level rises faster than it falls, since a saturated thread costs more than a delay does.
void PollIntervalController::AdjustDelayLevel(Duration elapsed, const Load& load) {
  const std::optional<Duration> start_busy_time =
      std::exchange(window_start_busy_time_, load.busy_time);
  if (!start_busy_time) return;
  const double utilization =
      std::max(1.0 * (load.busy_time - *start_busy_time) / elapsed, load.core_utilization);
  // Replies that leave together also save the time of their receivers.
  if (utilization > kHighUtilization || AreSendersSaturated()) {
    delay_level_ += 2;
  } else if (utilization < kLowUtilization) {
    delay_level_ -= 1;
  }
  delay_level_ = std::clamp(delay_level_, 0, kMaxDelayLevel);
}

void PollIntervalController::ChooseDelays(int64_t requests_per_second) {
  const auto get_collection_time = [&](double request_count) {
    return GetCollectionTime(request_count, requests_per_second);
  };
  Duration& client_delay = allowance_.client_delay;
  const Duration preferred = get_collection_time(kPreferredRequestsPerInterval);
  if (client_delay >= get_collection_time(kManyClientsRequestCount)) {
    client_delay = std::clamp(preferred, client_delay, 2 * client_delay);
  }
  if (delay_level_ == 0) return;
  allowance_.is_saturated = delay_level_ == kMaxDelayLevel;
  allowance_.delay = client_delay * delay_level_ / kMaxDelayLevel;
  allowance_.request_count = static_cast<int>(requests_per_second * allowance_.delay / 1s);
  const Duration minimum =
      std::clamp(get_collection_time(kMinRequestsPerInterval), kMinInterval, kLongInterval);
  const Duration maximum =
      std::min(std::max(preferred, kUsualMaxInterval),
               GetCollectionTime(kMinRequestsPerInterval, GetMinRequestsPerSecond()));
  if (client_delay < minimum) return;
  interval_ =
      std::max(std::min(client_delay, maximum) * delay_level_ / kMaxDelayLevel, kMinInterval);
}

}  // namespace twinleaf::io
