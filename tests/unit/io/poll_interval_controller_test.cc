#include "io/linux/poll_interval_controller.h"

#include <gtest/gtest.h>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr int kMinRequestsPerSecond = 3500;

class PollIntervalControllerTest : public testing::Test {
 protected:
  // Returns the interval after one second of requests.
  Duration RunLoad(int requests_per_second, Duration allowed_interval) {
    for (int i = 0; i < requests_per_second; ++i) {
      controller_.RecordRequest(allowed_interval, kMinRequestsPerSecond);
      controller_.AdvanceTime(now_ += Duration(1s) / requests_per_second);
    }
    return controller_.interval();
  }

  PollIntervalController controller_;
  MonotonicTime now_;
};

TEST_F(PollIntervalControllerTest, LightLoadIsNotDelayed) { EXPECT_EQ(RunLoad(3000, 1s), 0us); }

TEST_F(PollIntervalControllerTest, IntervalFollowsTheRequestsUpToItsLimit) {
  EXPECT_EQ(RunLoad(20'000, 500us), 500us);
  EXPECT_EQ(RunLoad(20'000, 1s), 1ms);
  EXPECT_EQ(RunLoad(20'000, 150us), 0us);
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
