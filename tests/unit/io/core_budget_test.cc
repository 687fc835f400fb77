#include "io/core_budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <vector>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

// Two request threads and `loop_count` low-priority loops that always have work, on 16 cores.
class CoreBudgetTest : public testing::Test {
 protected:
  static constexpr int kCoreCount = 16;
  static constexpr Duration kUnitCost = 100us;

  CoreBudgetTest() { budget_.set_request_thread_count(2); }

  // Returns the cores that the loops use in the second of two seconds.
  double MeasureCoreCount(WorkClass work_class, int loop_count, double other_core_count,
                          int requests_per_second) {
    std::vector<MonotonicTime> resume_times(loop_count, now_);
    int64_t unit_count = 0;
    for (Duration time{}; time < 2s; time += kUnitCost) {
      if (time == 1s) unit_count = 0;
      if (time % 100ms == 0ms) budget_.CountShortRequests(requests_per_second / 10);
      const MonotonicTime start_time = std::exchange(now_, now_ + kUnitCost);
      double idle_count = kCoreCount - other_core_count;
      for (MonotonicTime& resume_time : resume_times) {
        if (resume_time > start_time) continue;
        resume_time = now_ + budget_.ChargeTime(work_class, now_, kUnitCost);
        times_.process_time += kUnitCost;
        ++unit_count;
        --idle_count;
      }
      times_.idle_time += std::chrono::round<Duration>(std::max(idle_count, 0.0) * kUnitCost);
    }
    return unit_count * kUnitCost / 1.0s;
  }

  MonotonicTime now_;
  CoreBudget::CoreTimes times_;
  CoreBudget budget_{kCoreCount, [this] { return times_; }};
};

TEST_F(CoreBudgetTest, HasNoLimitWithoutShortRequests) {
  EXPECT_NEAR(MeasureCoreCount(WorkClass::kLongQuery, 16, 0, 0), 16, 0.01);
}

TEST_F(CoreBudgetTest, EachClassKeepsItsLeastShareWithoutIdleCores) {
  EXPECT_NEAR(MeasureCoreCount(WorkClass::kLongQuery, 8, 16, 100'000), 0.4, 0.01);
  EXPECT_NEAR(MeasureCoreCount(WorkClass::kBackground, 8, 16, 100'000), 0.4, 0.01);
}

TEST_F(CoreBudgetTest, IdleCoresBeyondTheReserveGoToLongQueries) {
  EXPECT_NEAR(MeasureCoreCount(WorkClass::kLongQuery, 16, 4, 10'000), 10.6, 0.5);
  EXPECT_NEAR(MeasureCoreCount(WorkClass::kLongQuery, 16, 15, 10'000), 0.4, 0.01);
}

TEST_F(CoreBudgetTest, OneClassDoesNotQueueBehindTheOther) {
  MeasureCoreCount(WorkClass::kLongQuery, 8, 16, 100'000);
  EXPECT_GT(budget_.ChargeTime(WorkClass::kLongQuery, now_, kUnitCost), 1ms);
  EXPECT_EQ(budget_.ChargeTime(WorkClass::kBackground, now_, kUnitCost), 0us);
}

}  // namespace
}  // namespace twinleaf::io
