#include "transaction/participant/admission/load_monitor.h"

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
    monitor.AddRefusals(offered_count - count);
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

TEST(LoadMonitorTest, LongIterationsWithFewRequestsSetNoLimit) {
  LoadMonitor monitor;
  for (int i = 0; i < 100; ++i) {
    monitor.AddIteration(150, 50ms);
    monitor.UpdateLimit(/*peer_count=*/120, 50ms);
  }
  EXPECT_EQ(monitor.request_limit(), 0);
}

TEST(LoadMonitorTest, LimitCoversRequestsOnTheNetwork) {
  constexpr Duration kServiceTime = 20us;
  constexpr size_t kNetworkRequestCount = 50ms / kServiceTime;
  LoadMonitor monitor;
  RunPeriods(monitor, 10, 10000, kServiceTime);
  for (int i = 0; i < 100; ++i) {
    const size_t limit = monitor.request_limit() * kPeerCount;
    ASSERT_GT(limit, i < 20 ? 0 : kNetworkRequestCount);
    const size_t count = limit - std::min(limit - 1, kNetworkRequestCount);
    monitor.AddIteration(count, count * kServiceTime);
    monitor.AddRefusals(count);
    monitor.UpdateLimit(kPeerCount, count * kServiceTime);
  }
}

TEST(LoadMonitorTest, LoadThatStartsNoLimitDoesNotKeepOne) {
  LoadMonitor monitor;
  RunPeriods(monitor, 10, 10000, 20us);
  // A busy host stretches each iteration to 20 ms, and a limit refuses a tenth of the statements.
  for (int i = 0; i < 100; ++i) {
    monitor.AddIteration(400, 20ms);
    if (monitor.request_limit() != 0) monitor.AddRefusals(40);
    monitor.UpdateLimit(kPeerCount, 20ms);
  }
  EXPECT_EQ(monitor.request_limit(), 0);
}

TEST(LoadMonitorTest, FewLargeRequestsAreAllAdmitted) {
  LoadMonitor monitor;
  EXPECT_EQ(RunPeriods(monitor, 100, 64, 5ms), 64 * 5ms);
}

}  // namespace
}  // namespace twinleaf::transaction
