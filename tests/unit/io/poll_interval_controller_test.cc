#include "io/linux/poll_interval_controller.h"

#include <gtest/gtest.h>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr int kMinRequestsPerSecond = 3500;

class PollIntervalControllerTest : public testing::Test {
 protected:
  // Returns the interval after one second of requests.
  Duration RunLoad(int requests_per_second, Duration allowed_interval,
                   int min_requests_per_second = kMinRequestsPerSecond) {
    for (int i = 0; i < requests_per_second; ++i) {
      controller_.RecordRequest(allowed_interval, min_requests_per_second);
      controller_.AdvanceTime(now_ += Duration(1s) / requests_per_second);
    }
    return controller_.interval();
  }

  PollIntervalController controller_;
  MonotonicTime now_;
};

TEST_F(PollIntervalControllerTest, LightLoadIsNotDelayed) { EXPECT_EQ(RunLoad(3000, 1s), 0us); }

TEST_F(PollIntervalControllerTest, IntervalFollowsTheRequestsUpToItsLimit) {
  EXPECT_EQ(RunLoad(8000, 500us), 500us);
  EXPECT_EQ(RunLoad(20'000, 1s), 1ms);
  EXPECT_EQ(RunLoad(20'000, 150us), 0us);
}

TEST_F(PollIntervalControllerTest, ShortIntervalNeedsSeveralRequests) {
  EXPECT_EQ(RunLoad(10'000, 250us), 0us);
  EXPECT_EQ(RunLoad(18'000, 250us), 250us);
  EXPECT_EQ(controller_.allowance().request_count, 4);
  EXPECT_EQ(RunLoad(40'000, 100us), 0us);
}

TEST_F(PollIntervalControllerTest, ManyClientsAllowUpToTwiceTheDelay) {
  EXPECT_EQ(RunLoad(25'000, 250us), 500us);
  EXPECT_EQ(RunLoad(20'000, 500us), 800us);
  EXPECT_EQ(RunLoad(40'000, 500us), 500us);
}

TEST_F(PollIntervalControllerTest, LongIntervalIsOnlyForFewRequests) {
  EXPECT_EQ(RunLoad(5000, 1s, 1750), 2ms);
  EXPECT_EQ(RunLoad(20'000, 1s, 1750), 1ms);
}

TEST_F(PollIntervalControllerTest, LightLoadHoldsBackNoRequest) {
  RunLoad(3000, 2ms);
  EXPECT_EQ(controller_.allowance().delay, 2ms);
  EXPECT_EQ(controller_.allowance().request_count, 0);
}

TEST_F(PollIntervalControllerTest, IntervalEndsWithTheLoad) {
  EXPECT_EQ(RunLoad(6000, 1ms), 1ms);
  controller_.AdvanceTime(now_ + 1s);
  EXPECT_EQ(controller_.interval(), 0us);
}

TEST_F(PollIntervalControllerTest, RarelyUsedConnectionDoesNotDelayASequentialClient) {
  for (int i = 0; i < 20'000; ++i) {
    controller_.RecordRequest(i % 100 == 0 ? 1h : 10us, kMinRequestsPerSecond);
    controller_.AdvanceTime(now_ += 100us);
    ASSERT_EQ(controller_.interval(), 0us);
  }
}

}  // namespace
}  // namespace twinleaf::io
