#include "io/core_budget.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace twinleaf::io {
namespace {

// /proc/stat counts in steps of 10 ms.
constexpr Duration kBudgetWindowDuration = std::chrono::milliseconds(100);
// These two are for each thread that serves short requests.
constexpr double kLeastCoreShare = 0.2;
constexpr double kMinShortRequestsPerSecond = 80;
// A loop that resumes late, as after any timer, may make up for this much.
constexpr Duration kMaxBudgetCredit = std::chrono::microseconds(500);
constexpr double kMaxBudgetGain = 0.5;
constexpr double kReserveFactor = 0.7;

}  // namespace

Duration CoreBudget::ChargeTime(WorkClass work_class, MonotonicTime now, Duration cost) {
  const std::lock_guard lock(mutex_);
  window_cost_ += cost;
  if (now - window_start_time_ >= kBudgetWindowDuration) StartWindow(now);
  if (!has_limit_) return {};
  const double core_count = std::max(kLeastCoreShare * request_thread_count_, spare_core_count_);
  MonotonicTime& resume_time = resume_times_[static_cast<size_t>(work_class)];
  resume_time = std::max(resume_time, now - std::max(cost, kMaxBudgetCredit)) +
                std::chrono::round<Duration>(cost / core_count);
  return std::max(resume_time - now, Duration::zero());
}

void CoreBudget::StartWindow(MonotonicTime now) {
  const std::chrono::duration<double> window = now - std::exchange(window_start_time_, now);
  const CoreTimes times = read_core_times_();
  const CoreTimes start_times = std::exchange(window_start_core_times_, times);
  has_limit_ = static_cast<double>(request_count_.exchange(0)) >=
               kMinShortRequestsPerSecond * request_thread_count_ * window.count();

  const double used_count = std::exchange(window_cost_, {}) / window;
  const double idle_count =
      std::min((times.idle_time - start_times.idle_time) / window,
               core_count_ - (times.process_time - start_times.process_time) / window);
  // The number of other threads that want a core varies by about the root of its mean.
  const double other_count = std::max(core_count_ - idle_count - used_count, 0.0);
  const double surplus = idle_count - std::max(kReserveFactor * std::sqrt(other_count), 1.0);
  // The nodes of one machine see the same surplus, so each takes a part of it at a time.
  const double gain = surplus < 0
                          ? kMaxBudgetGain
                          : std::min(2 * request_thread_count_ / core_count_, kMaxBudgetGain);
  spare_core_count_ = std::max(
      std::min(spare_core_count_ + gain * surplus, used_count + std::max(surplus, 0.0)), 0.0);
}

}  // namespace twinleaf::io
