#include "transaction/client/fan_out_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "base/errors.h"
#include "tests/simulated_io/simulator.h"
#include "transaction/client/request_batch.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;
using access::Program;

class FanOutSchedulerTest : public testing::Test {
 protected:
  struct FanOut {
    StatementWaiter waiter;
    std::optional<FanOutScheduler::Admission> admission;
    std::optional<Status> result;
  };

  void SetUp() override { SetMemoryBudget(size_t{64} << 20); }
  void TearDown() override {
    process_.Kill();
    SetMemoryBudget(kDefaultMemoryBudget);
  }

  FanOut& StartFanOut(const Program& program, size_t stream_count = 200) {
    FanOut& fan_out = fan_outs_.emplace_back();
    fan_out.admission.emplace(scheduler_, program, fan_out.waiter);
    fibers_.Start([&fan_out, stream_count] {
      fan_out.result = fan_out.admission->Wait(16 * stream_count, stream_count);
    });
    simulator_.RunFor(1ms);
    return fan_out;
  }

  simulated_io::Simulator simulator_{1};
  simulated_io::Process process_{&simulator_.GetHost("aggregator")};
  const io::Environment environment_ = process_.CreateLoop("sql", io::Runtime::Priority::kNormal);
  FanOutScheduler scheduler_{environment_};
  const Program scan_{Program::Kind::kScan, {}, "scan"};
  const Program other_scan_{Program::Kind::kScan, {}, "other"};
  const Program short_read_{Program::Kind::kShortRead, {}, "read"};
  std::deque<FanOut> fan_outs_;
  io::FiberGroup fibers_{environment_.loop};
};

TEST_F(FanOutSchedulerTest, BurstOfScansKeepsToItsShareAndDelaysNoShortRead) {
  const size_t reserved_size = GetReservedMemory();
  for (int i = 0; i < 600; ++i) StartFanOut(scan_);
  EXPECT_TRUE(fan_outs_.front().result.has_value());
  EXPECT_FALSE(fan_outs_.back().result.has_value());
  EXPECT_LT(GetReservedMemory(), GetMemoryBudget() / 2);
  EXPECT_TRUE(StartFanOut(short_read_).result.has_value());
  for (FanOut& fan_out : fan_outs_) {
    ASSERT_EQ(fan_out.result, OkStatus());
    fan_out.admission.reset();
    simulator_.RunFor(1ms);
  }
  EXPECT_EQ(GetReservedMemory(), reserved_size);
}

TEST_F(FanOutSchedulerTest, AdmitsShortResultsFirstAndSkipsInterruptedStatements) {
  FanOut& oversized = StartFanOut(scan_, 10'000);
  ASSERT_EQ(oversized.result, OkStatus());
  const FanOut& long_scan = StartFanOut(scan_, 1000);
  FanOut& interrupted = StartFanOut(other_scan_, 1000);
  const FanOut& short_scan = StartFanOut(other_scan_, 1000);
  interrupted.waiter.interruption = MakeError(errors::kInterrupted, "interrupted");
  interrupted.waiter.event.Notify();
  simulator_.RunFor(1ms);
  EXPECT_EQ(interrupted.result, interrupted.waiter.interruption);
  interrupted.admission.reset();

  scan_.has_long_output = true;
  oversized.admission.reset();
  simulator_.RunFor(1ms);
  EXPECT_EQ(short_scan.result, OkStatus());
  EXPECT_FALSE(long_scan.result.has_value());
}

}  // namespace
}  // namespace twinleaf::transaction
