#include "io/linux/poll_interval_controller.h"

#include <gtest/gtest.h>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

class PollIntervalControllerTest : public testing::Test {
 protected:
  // Returns the interval after one second of requests.
  Duration RunLoad(int requests_per_second, Duration allowed_interval,
                   bool is_sender_saturated = false) {
    for (int i = 0; i < requests_per_second; ++i) {
      controller_.RecordRequest(allowed_interval, is_sender_saturated);
      AdvanceTime(Duration(1s) / requests_per_second);
    }
    return controller_.GetInterval();
  }

  void AdvanceTime(Duration elapsed) {
    const double saved_share = saving_per_millisecond_ * (controller_.GetInterval() / 1.0ms);
    busy_time_ += std::chrono::round<Duration>(elapsed * (utilization_ - saved_share));
    controller_.AdvanceTime(now_ += elapsed, [this] {
      return PollIntervalController::Load{busy_time_, core_utilization_};
    });
  }

  double utilization_ = 1;             // Without an interval.
  double saving_per_millisecond_ = 0;  // The utilization that an interval saves.
  double core_utilization_ = 0;
  Duration busy_time_{};
  PollIntervalController controller_;
  MonotonicTime now_;
};

TEST_F(PollIntervalControllerTest, LightLoadIsNotDelayed) { EXPECT_EQ(RunLoad(3000, 1s), 0us); }

TEST_F(PollIntervalControllerTest, ThreadWithIdleTimeDelaysNothing) {
  utilization_ = 0.5;
  EXPECT_EQ(RunLoad(20'000, 1ms), 0us);
  EXPECT_EQ(controller_.GetAllowance().request_count, 0);
  EXPECT_EQ(controller_.GetAllowance().client_delay, 1ms);

  utilization_ = 1;
  EXPECT_EQ(RunLoad(20'000, 1ms), 1ms);
  utilization_ = 0.5;
  EXPECT_EQ(RunLoad(20'000, 1ms), 0us);
}

TEST_F(PollIntervalControllerTest, SaturatedCoresStartTheIntervalOfAThreadWithIdleTime) {
  utilization_ = 0.3;
  core_utilization_ = 0.95;
  EXPECT_EQ(RunLoad(20'000, 1ms), 1ms);
}

TEST_F(PollIntervalControllerTest, SaturatedSendersStartTheIntervalOfAThreadWithIdleTime) {
  utilization_ = 0.3;
  EXPECT_EQ(RunLoad(20'000, 1ms, /*is_sender_saturated=*/true), 1ms);
  EXPECT_TRUE(controller_.GetAllowance().is_saturated);
  EXPECT_EQ(RunLoad(20'000, 1ms), 0us);
}

TEST_F(PollIntervalControllerTest, IntervalIsOnlyAsLongAsTheUtilizationNeeds) {
  utilization_ = 0.9;
  saving_per_millisecond_ = 0.3;
  const Duration interval = RunLoad(20'000, 1ms);
  EXPECT_GT(interval, 0us);
  EXPECT_LT(interval, 1ms);
  EXPECT_EQ(RunLoad(20'000, 1ms), interval);
}

TEST_F(PollIntervalControllerTest, SuspensionRemovesAllDelaysUntilItsEnd) {
  EXPECT_EQ(RunLoad(20'000, 1ms), 1ms);
  controller_.SuspendDelays(now_ + 20ms);
  EXPECT_EQ(controller_.GetInterval(), 0us);
  AdvanceTime(19ms);
  EXPECT_EQ(controller_.GetInterval(), 0us);
  EXPECT_EQ(controller_.GetAllowance().request_count, 0);
  AdvanceTime(1ms);
  EXPECT_EQ(controller_.GetInterval(), 1ms);
  EXPECT_GT(controller_.GetAllowance().request_count, 0);
}

TEST_F(PollIntervalControllerTest, IntervalFollowsTheRequestsUpToItsLimit) {
  EXPECT_EQ(RunLoad(8000, 500us), 500us);
  EXPECT_EQ(RunLoad(20'000, 1s), 1ms);
  EXPECT_EQ(RunLoad(20'000, 150us), 0us);
}

TEST_F(PollIntervalControllerTest, ShortIntervalNeedsSeveralRequests) {
  EXPECT_EQ(RunLoad(10'000, 250us), 0us);
  EXPECT_EQ(RunLoad(18'000, 250us), 250us);
  EXPECT_EQ(controller_.GetAllowance().request_count, 4);
  EXPECT_EQ(RunLoad(40'000, 100us), 0us);
}

TEST_F(PollIntervalControllerTest, ManyClientsAllowUpToTwiceTheDelay) {
  EXPECT_EQ(RunLoad(25'000, 250us), 500us);
  EXPECT_EQ(RunLoad(20'000, 500us), 800us);
  EXPECT_EQ(RunLoad(40'000, 500us), 500us);
}

TEST_F(PollIntervalControllerTest, LongIntervalIsOnlyForFewRequests) {
  EXPECT_EQ(RunLoad(5000, 1s, /*is_sender_saturated=*/true), 2ms);
  EXPECT_EQ(RunLoad(20'000, 1s, /*is_sender_saturated=*/true), 1ms);
}

TEST_F(PollIntervalControllerTest, LightLoadHoldsBackNoRequest) {
  RunLoad(3000, 2ms);
  EXPECT_EQ(controller_.GetAllowance().client_delay, 2ms);
  EXPECT_EQ(controller_.GetAllowance().request_count, 0);
}

TEST_F(PollIntervalControllerTest, IntervalEndsWithTheLoad) {
  EXPECT_EQ(RunLoad(6000, 1ms), 1ms);
  AdvanceTime(1s);
  EXPECT_EQ(controller_.GetInterval(), 0us);
}

TEST_F(PollIntervalControllerTest, RarelyUsedConnectionDoesNotDelayASequentialClient) {
  for (int i = 0; i < 20'000; ++i) {
    controller_.RecordRequest(i % 100 == 0 ? 1h : 10us, false);
    AdvanceTime(100us);
    ASSERT_EQ(controller_.GetInterval(), 0us);
  }
}

}  // namespace
}  // namespace twinleaf::io
