#include "membership/clock_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

namespace twinleaf::membership {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSampleCount = 16;
// A skew begins above this offset, and ends below half of it.
constexpr Duration kMaxOffset = 5ms;

}  // namespace

void ClockMonitor::AddSample(WallTime master_time, WallTime arrival_time, Duration round_trip) {
  if (samples_.size() == kSampleCount) samples_.pop_front();
  samples_.push_back({arrival_time - round_trip / 2 - master_time, round_trip / 2});
  const Sample& sample = GetBestSample();
  const Duration min_distance = std::chrono::abs(sample.offset) - sample.max_error;
  if (!is_skewed_ && min_distance > kMaxOffset) {
    is_skewed_ = true;
    spdlog::warn(
        "clock skew: the wall clock is {:.1f} ms {} the master's; reads can show commits that are "
        "closer in time out of order",
        std::chrono::abs(sample.offset) / 1.0ms, sample.offset > 0ms ? "ahead of" : "behind");
  } else if (is_skewed_ && min_distance < kMaxOffset / 2) {
    is_skewed_ = false;
    spdlog::info("clock skew ended: the wall clock agrees with the master's");
  }
}

std::optional<Duration> ClockMonitor::GetOffset() const {
  if (samples_.empty()) return std::nullopt;
  return GetBestSample().offset;
}

const ClockMonitor::Sample& ClockMonitor::GetBestSample() const {
  return *std::ranges::min_element(samples_, {}, &Sample::max_error);
}

}  // namespace twinleaf::membership
