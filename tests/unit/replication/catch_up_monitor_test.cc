#include "replication/catch_up/catch_up_monitor.h"

#include <gtest/gtest.h>

namespace twinleaf::replication {
namespace {

TEST(CatchUpMonitorTest, ReportsAReplayThatOnlyKeepsPaceUntilItIsFasterOrEnds) {
  constexpr size_t kMebibyte = size_t{1} << 20;
  CatchUpMonitor monitor;
  const auto run_ticks = [&](size_t appended_size, size_t sent_size) {
    for (int i = 0; i < 20; ++i) {
      monitor.CountAppendedRecord(appended_size);
      if (sent_size != 0) monitor.CountSentRecord(sent_size);
      monitor.HandleTick();
    }
    return monitor.IsTooSlow();
  };
  EXPECT_FALSE(run_ticks(kMebibyte, 2 * kMebibyte));
  EXPECT_TRUE(run_ticks(kMebibyte, kMebibyte));
  EXPECT_FALSE(run_ticks(0, kMebibyte));
  EXPECT_TRUE(run_ticks(kMebibyte, kMebibyte));
  EXPECT_FALSE(run_ticks(kMebibyte, 0));
}

}  // namespace
}  // namespace twinleaf::replication
