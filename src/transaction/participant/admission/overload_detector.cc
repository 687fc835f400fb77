#include "transaction/participant/admission/overload_detector.h"

#include <algorithm>
#include <chrono>

#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// An overload starts once the queue has stayed above this delay for this many periods, unless it
// has shrunk by a twentieth meanwhile.
constexpr Duration kStandingQueueDelay = 30ms;
constexpr int kStandingPeriodCount = CountTicks(200ms);
constexpr size_t kShrinkageDivisor = 20;
// It ends after this many periods without two consecutive ones in which the queue has reached half
// of its allowance. So single long iterations cannot prolong it.
constexpr int kRecoveryPeriodCount = CountTicks(500ms);
constexpr int kConfirmingPeriodCount = 2;

// The delays that the windows aim at.
constexpr Duration kBurstDelay = 200ms;
constexpr Duration kOverloadedDelay = 15ms;
// The least sizes that they aim at. Both are above kAlwaysAdmittedCount, so that the windows of
// that many clients do not stay full, and so that full windows make a queue that counts as
// standing.
constexpr size_t kMinBurstCount = OverloadDetector::kAlwaysAdmittedCount * 2;
constexpr size_t kMinOverloadedCount = OverloadDetector::kAlwaysAdmittedCount * 5 / 4;

// Links that have been idle exceed their part of the allowance. The shard refuses their calls from
// these delays on.
constexpr Duration kMaxBurstDelay = 400ms;
constexpr Duration kMaxOverloadedDelay = 100ms;
constexpr Duration kMaxTotalDelay = 800ms;
constexpr size_t kMinRefusingCount = 4 * OverloadDetector::kAlwaysAdmittedCount;

constexpr double kMaxSlowdown = 16;

}  // namespace

void OverloadDetector::AddCall(const Backlog& backlog, Duration cost) {
  min_backlog_ = {std::min(min_backlog_.count, backlog.count),
                  std::min(min_backlog_.cost, backlog.cost)};
  max_backlog_ = {std::max(max_backlog_.count, backlog.count),
                  std::max(max_backlog_.cost, backlog.cost)};
  served_cost_ += cost;
}

void OverloadDetector::EndPeriod(const Backlog& backlog, Duration duration) {
  AddCall(backlog, Duration::zero());
  if (min_backlog_.count > 1) {
    // A single pause of the process must not raise it much.
    const double slowdown = std::chrono::duration<double>(duration) / std::max(served_cost_, 1ns);
    slowdown_ = std::clamp(slowdown, 1.0, std::min(slowdown_ * 1.5, kMaxSlowdown));
  } else {
    slowdown_ = std::max(slowdown_ / 1.5, 1.0);
  }
  is_overloaded_ ? DetectEnd() : DetectStart();
  min_backlog_ = max_backlog_ = backlog;
  served_cost_ = {};
}

void OverloadDetector::DetectStart() {
  if (min_backlog_.count <= kAlwaysAdmittedCount ||
      EstimateDelay(min_backlog_) <= kStandingQueueDelay) {
    long_period_count_ = 0;
    return;
  }
  if (long_period_count_++ == 0) first_count_ = min_backlog_.count;
  if (long_period_count_ < kStandingPeriodCount) return;
  is_overloaded_ = min_backlog_.count >= first_count_ - first_count_ / kShrinkageDivisor;
  long_period_count_ = 0;
  short_period_count_ = 0;
}

void OverloadDetector::DetectEnd() {
  const bool is_long = max_backlog_.count >= kAlwaysAdmittedCount / 2 &&
                       EstimateDelay(max_backlog_) >= kOverloadedDelay / 2;
  long_period_count_ = is_long ? long_period_count_ + 1 : 0;
  short_period_count_ = long_period_count_ >= kConfirmingPeriodCount ? 0 : short_period_count_ + 1;
  if (short_period_count_ < kRecoveryPeriodCount) return;
  is_overloaded_ = false;
  long_period_count_ = 0;
}

Backlog OverloadDetector::GetAllowance() const {
  const Duration delay = is_overloaded_ ? kOverloadedDelay : kBurstDelay;
  return {is_overloaded_ ? kMinOverloadedCount : kMinBurstCount,
          std::chrono::duration_cast<Duration>(delay / slowdown_)};
}

bool OverloadDetector::AcceptsLongFlows(const Backlog& backlog) const {
  return backlog.count < kMinRefusingCount ||
         EstimateDelay(backlog) < (is_overloaded_ ? kMaxOverloadedDelay : kMaxBurstDelay);
}

bool OverloadDetector::AcceptsAnyFlow(const Backlog& backlog) const {
  return backlog.count < 2 * kMinRefusingCount || EstimateDelay(backlog) < kMaxTotalDelay;
}

Duration OverloadDetector::EstimateDelay(const Backlog& backlog) const {
  return std::chrono::duration_cast<Duration>(backlog.cost * slowdown_);
}

}  // namespace twinleaf::transaction
