#include "aggregator/connection/command_queue.h"

#include <gtest/gtest.h>

#include <chrono>

#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

TEST(HashStatementShapeTest, IgnoresLiteralsOnly) {
  const uint32_t hash = HashStatementShape("SELECT a FROM t1 WHERE b IN (1) AND c = 'x'");
  EXPECT_EQ(HashStatementShape(R"(SELECT a FROM t1 WHERE b IN (0xAB, 2e5) AND c = 'y\' z')"), hash);
  EXPECT_NE(HashStatementShape("SELECT a FROM t2 WHERE b IN (1) AND c = 'x'"), hash);
}

// A command takes 40 µs, and its refusal 10 µs.
class CommandQueueTest : public testing::Test {
 protected:
  struct Totals {
    int success_count = 0;
    int refusal_count = 0;
    Duration max_delay{};
  };

  void TearDown() override { process.Kill(); }

  // With `repeats`, each answer is followed by the next command.
  void PushCommands(int count, io::FlowId flow, bool repeats, Totals* totals) {
    for (int i = 0; i < count; ++i) {
      queue.Push(flow, [=, this, push_time = simulator.now()](bool is_refused) {
        totals->max_delay = std::max(totals->max_delay, simulator.now() - push_time);
        ++(is_refused ? totals->refusal_count : totals->success_count);
        simulator.AddThreadTime(is_refused ? 10us : 40us);
        if (repeats) PushCommands(1, flow, repeats, totals);
      });
    }
  }

  simulated_io::Simulator simulator{1};
  simulated_io::Process process{&simulator.GetHost("aggregator")};
  io::Environment environment = process.CreateLoop("sql", io::Runtime::Priority::kNormal);
  CommandQueue queue{environment.loop, environment.clock};
  Totals flood;
};

TEST_F(CommandQueueTest, BurstIsNotRefused) {
  PushCommands(25'000, {}, /*repeats=*/false, &flood);
  simulator.RunFor(2s);
  EXPECT_EQ(flood.success_count, 25'000);
}

TEST_F(CommandQueueTest, SmallClosedLoopIsNotRefused) {
  PushCommands(CommandQueue::kAlwaysAdmittedCount, {}, /*repeats=*/true, &flood);
  simulator.RunFor(2s);
  EXPECT_EQ(flood.refusal_count, 0);
}

TEST_F(CommandQueueTest, FloodIsRefusedWithoutLosingGoodputOrDelayingOtherFlows) {
  PushCommands(12'000, {1, 1}, /*repeats=*/true, &flood);
  simulator.RunFor(1s);
  flood = {};
  Totals others;
  PushCommands(1, {1, 2}, /*repeats=*/false, &others);
  PushCommands(1, {2, 1}, /*repeats=*/false, &others);
  simulator.RunFor(1s);
  EXPECT_GT(flood.refusal_count, 10'000);
  EXPECT_GT(flood.success_count, 20'000);
  EXPECT_EQ(others.success_count, 2);
  EXPECT_LT(others.max_delay, 2ms);
}

TEST_F(CommandQueueTest, UniqueShapesShareOneFlow) {
  Totals frequent;
  PushCommands(20, {1, 1}, /*repeats=*/false, &frequent);
  simulator.RunFor(10ms);
  for (uint32_t shape = 2; shape < 10'000; ++shape)
    PushCommands(1, {1, shape}, /*repeats=*/false, &flood);
  PushCommands(20, {1, 1}, /*repeats=*/false, &frequent);
  simulator.RunFor(1s);
  EXPECT_EQ(frequent.success_count, 40);
  EXPECT_LT(frequent.max_delay, 5ms);
}

}  // namespace
}  // namespace twinleaf::aggregator
