#include "io/cpu_scheduler.h"

#include <gtest/gtest.h>

#include <chrono>
#include <string>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

class SteppedClock final : public Clock {
 public:
  MonotonicTime GetMonotonicTime() const override { return now; }
  WallTime GetWallTime() const override { return {}; }

  MonotonicTime now{1s};
};

// Always has another unit, which takes `unit_cost`.
class EndlessQueue final : public WorkQueue {
 public:
  EndlessQueue(CpuScheduler* scheduler, WorkClass work_class, SteppedClock* clock,
               Duration unit_cost)
      : WorkQueue(scheduler, work_class), clock_(clock), unit_cost_(unit_cost) {
    SetReady(true);
  }

  int unit_count = 0;
  Duration total_cost{};

 private:
  void RunNextUnit() override {
    ++unit_count;
    clock_->now += unit_cost_;
  }
  void HandleUnitCost(Duration cost) override { total_cost += cost; }

  SteppedClock* clock_;
  Duration unit_cost_;
};

class CpuSchedulerTest : public testing::Test {
 protected:
  // Returns the turn's duration.
  Duration RunTurn(bool is_loop_idle) {
    const MonotonicTime start_time = clock_.now;
    scheduler_.RunTurn(is_loop_idle, [] { return true; });
    return clock_.now - start_time;
  }

  // Runs iterations whose event handlers take `handler_cost`. Returns the longest turn.
  Duration RunOneSecond(Duration handler_cost = 0us) {
    Duration max_duration{};
    for (const MonotonicTime end_time = clock_.now + 1s; clock_.now < end_time;) {
      clock_.now += handler_cost;
      max_duration = std::max(max_duration, RunTurn(handler_cost == 0us));
    }
    return max_duration;
  }

  EndlessQueue CreateQueue(WorkClass work_class, Duration unit_cost) {
    return {&scheduler_, work_class, &clock_, unit_cost};
  }

  static double GetShare(const EndlessQueue& queue) { return queue.total_cost / 1.0s; }

  SteppedClock clock_;
  int request_count_ = 0;
  CpuScheduler scheduler_{&clock_, [this] { ++request_count_; }};
};

TEST_F(CpuSchedulerTest, RunsTheMostUrgentClassFirst) {
  std::string trace;
  scheduler_.Submit(WorkClass::kBackground, [&] { trace += "background "; });
  scheduler_.Submit(WorkClass::kStatement, [&] { trace += "first "; });
  scheduler_.Submit(WorkClass::kStatement, [&] { trace += "second "; });
  scheduler_.Submit(WorkClass::kControl, [&] { trace += "control "; });
  EXPECT_EQ(request_count_, 1);
  RunTurn(/*is_loop_idle=*/true);
  EXPECT_EQ(trace, "control first second ");
  EXPECT_EQ(scheduler_.next_turn_time(), MonotonicTime::min());
  RunTurn(/*is_loop_idle=*/true);
  EXPECT_EQ(trace, "control first second background ");
  EXPECT_EQ(scheduler_.next_turn_time(), MonotonicTime::max());
}

TEST_F(CpuSchedulerTest, EachClassGetsItsLeastShareUnderOverload) {
  const EndlessQueue transactions = CreateQueue(WorkClass::kTransaction, 10us);
  const EndlessQueue statements = CreateQueue(WorkClass::kStatement, 5us);
  const EndlessQueue queries = CreateQueue(WorkClass::kLongQuery, 100us);
  const EndlessQueue copies = CreateQueue(WorkClass::kBackground, 300us);
  EXPECT_LE(RunOneSecond(), CpuScheduler::kTurnDuration + 300us);
  EXPECT_NEAR(GetShare(transactions), 0.6, 0.03);
  EXPECT_NEAR(GetShare(statements), 0.2, 0.02);
  EXPECT_NEAR(GetShare(queries), 0.1, 0.01);
  EXPECT_NEAR(GetShare(copies), 0.1, 0.01);
  EXPECT_EQ(scheduler_.GetUsedTime(WorkClass::kBackground), copies.total_cost);
}

TEST_F(CpuSchedulerTest, LongQueriesGetTheirLeastShareBesideEventHandlers) {
  const EndlessQueue queries = CreateQueue(WorkClass::kLongQuery, 100us);
  EXPECT_EQ(RunOneSecond(/*handler_cost=*/20us), 100us);
  EXPECT_NEAR(GetShare(queries), 0.1, 0.01);
}

TEST_F(CpuSchedulerTest, SpareTimeGoesToLongQueriesOneSliceAtATime) {
  const EndlessQueue queries = CreateQueue(WorkClass::kLongQuery, 100us);
  EXPECT_EQ(RunOneSecond(), 100us);
  EXPECT_NEAR(GetShare(queries), 1, 0.001);
}

TEST_F(CpuSchedulerTest, OversizedUnitsGainNoLargerShare) {
  const EndlessQueue statements = CreateQueue(WorkClass::kStatement, 10us);
  const EndlessQueue copies = CreateQueue(WorkClass::kBackground, 5ms);
  RunOneSecond();
  EXPECT_NEAR(GetShare(copies), 0.1, 0.01);
}

TEST_F(CpuSchedulerTest, QueuesOfOneClassGetEqualTime) {
  const EndlessQueue first = CreateQueue(WorkClass::kStatement, 10us);
  {
    const EndlessQueue second = CreateQueue(WorkClass::kStatement, 100us);
    RunTurn(/*is_loop_idle=*/false);
    EXPECT_EQ(second.unit_count, 5);
  }
  RunTurn(/*is_loop_idle=*/false);
  EXPECT_EQ(first.unit_count, 150);
}

TEST_F(CpuSchedulerTest, TurnEndsWithoutTheClockAdvancing) {
  const EndlessQueue statements = CreateQueue(WorkClass::kStatement, 0us);
  RunTurn(/*is_loop_idle=*/true);
  EXPECT_EQ(statements.unit_count, 1000);
}

TEST_F(CpuSchedulerTest, ThrottlePausesOnlyTheClassOfItsUnit) {
  scheduler_.set_throttle([](WorkClass, MonotonicTime, Duration cost) { return 4 * cost; });
  const EndlessQueue queries = CreateQueue(WorkClass::kLongQuery, 100us);
  RunTurn(/*is_loop_idle=*/true);
  const MonotonicTime resume_time = clock_.now + 400us;
  EXPECT_EQ(scheduler_.next_turn_time(), resume_time);
  bool has_run = false;
  scheduler_.Submit(WorkClass::kStatement, [&] { has_run = true; });
  EXPECT_EQ(scheduler_.next_turn_time(), MonotonicTime::min());
  RunTurn(/*is_loop_idle=*/true);
  RunTurn(/*is_loop_idle=*/true);
  EXPECT_TRUE(has_run);
  EXPECT_EQ(queries.unit_count, 1);
  clock_.now = resume_time;
  RunTurn(/*is_loop_idle=*/true);
  EXPECT_EQ(queries.unit_count, 2);
}

TEST_F(CpuSchedulerTest, SliceWaitsForTheNextTurn) {
  bool has_run = false;
  scheduler_.SubmitSlice(WorkClass::kControl, [&] { has_run = true; });
  RunTurn(/*is_loop_idle=*/true);
  EXPECT_FALSE(has_run);
  RunTurn(/*is_loop_idle=*/true);
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace twinleaf::io
