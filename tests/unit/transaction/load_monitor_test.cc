#include "transaction/engine/load_monitor.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPeerCount = 10;

// Runs periods in which `offered_count` requests compete, and returns the last queueing delay.
Duration RunPeriods(LoadMonitor& monitor, int period_count, size_t offered_count,
                    Duration service_time) {
  Duration delay{};
  for (int i = 0; i < period_count; ++i) {
    const size_t limit = monitor.request_limit() * kPeerCount;
    const size_t count = limit == 0 ? offered_count : std::min(offered_count, limit);
    delay = service_time * count;
    monitor.AddIteration(count, delay);
    monitor.UpdateLimit(kPeerCount, delay);
  }
  return delay;
}

TEST(LoadMonitorTest, BurstSetsNoLimit) {
  LoadMonitor monitor;
  RunPeriods(monitor, 2, 10000, 20us);
  RunPeriods(monitor, 1, 100, 20us);
  RunPeriods(monitor, 2, 10000, 20us);
  EXPECT_EQ(monitor.request_limit(), 0);
}

TEST(LoadMonitorTest, OverloadIsLimitedToShortQueueUntilItEnds) {
  LoadMonitor monitor;
  RunPeriods(monitor, 10, 10000, 20us);
  for (int i = 0; i < 100; ++i) {
    const Duration delay = RunPeriods(monitor, 1, 10000, 20us);
    EXPECT_GT(delay, 8ms);
    EXPECT_LT(delay, 14ms);
  }
  RunPeriods(monitor, 60, 100, 20us);
  EXPECT_EQ(monitor.request_limit(), 0);
}

TEST(LoadMonitorTest, OneLongIterationPerSecondDoesNotKeepLimit) {
  LoadMonitor monitor;
  RunPeriods(monitor, 10, 10000, 20us);
  for (int second = 0; second < 5; ++second) {
    RunPeriods(monitor, 19, 20, 20us);
    RunPeriods(monitor, 1, 20, 1ms);
  }
  EXPECT_EQ(monitor.request_limit(), 0);
}

TEST(LoadMonitorTest, MostlyIdleShardEndsLimitDespiteLongIterations) {
  LoadMonitor monitor;
  RunPeriods(monitor, 10, 10000, 20us);
  for (int i = 0; i < 10; ++i) {
    monitor.AddIteration(20, 15ms);
    monitor.UpdateLimit(kPeerCount, 50ms);
  }
  EXPECT_EQ(monitor.request_limit(), 0);
}

TEST(LoadMonitorTest, FewLargeRequestsAreAllAdmitted) {
  LoadMonitor monitor;
  EXPECT_EQ(RunPeriods(monitor, 100, 64, 5ms), 64 * 5ms);
}

}  // namespace
}  // namespace twinleaf::transaction
