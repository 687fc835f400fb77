#include "io/linux/busy_poll_controller.h"

#include <gtest/gtest.h>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

class BusyPollControllerTest : public testing::Test {
 protected:
  BusyPollControllerTest() { RecordWaits(50us); }

  void RecordWaits(Duration duration) {
    for (int i = 0; i < 20; ++i) controller_.RecordWait(duration);
  }
  bool IsPolling(Duration allowed_delay, Duration elapsed = {}) const {
    return controller_.ChoosePollDuration(allowed_delay, start_time_ + elapsed) > 0us;
  }

  BusyPollController controller_;
  MonotonicTime start_time_;
};

TEST_F(BusyPollControllerTest, PollsOnlyForSequentialClients) {
  EXPECT_TRUE(IsPolling(10us));
  EXPECT_FALSE(IsPolling(250us));
  EXPECT_FALSE(IsPolling(0us));
}

TEST_F(BusyPollControllerTest, StopsOnceMostWaitsAreLong) {
  controller_.RecordWait(5ms);
  EXPECT_TRUE(IsPolling(10us));
  RecordWaits(5ms);
  EXPECT_FALSE(IsPolling(10us));
}

TEST_F(BusyPollControllerTest, PausesAfterAnotherThreadHasKeptTheCore) {
  controller_.RecordYield(start_time_, start_time_ + 30us);
  EXPECT_TRUE(IsPolling(10us, 30us));
  controller_.RecordYield(start_time_, start_time_ + 3ms);
  EXPECT_FALSE(IsPolling(10us, 100ms));
  EXPECT_TRUE(IsPolling(10us, 1s));
}

}  // namespace
}  // namespace twinleaf::io
