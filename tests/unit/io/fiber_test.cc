#include "io/fiber.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <array>
#include <string>

#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::io {
namespace {

using std::chrono::milliseconds;

class FiberTest : public testing::Test {
 protected:
  simulated_io::Simulator simulator{1};
  simulated_io::Process process{&simulator.GetHost("host")};
  Environment environment = process.CreateLoop("main", Runtime::Priority::kNormal);
};

TEST_F(FiberTest, ContinuesInTheOrderOfItsWorkClass) {
  FiberGroup group(environment.loop);
  std::array<FiberEvent, 3> events;
  std::string trace;
  const auto start_fiber = [&](size_t index, std::optional<WorkClass> work_class) {
    group.Start([&, index, work_class] {
      EXPECT_EQ(SetFiberWorkClass(work_class), std::nullopt);
      events[index].Wait();
      trace += std::to_string(index);
    });
  };
  // The second round reuses the fibers of the first.
  for (int round = 0; round < 2; ++round) {
    start_fiber(0, WorkClass::kBackground);
    start_fiber(1, WorkClass::kTransaction);
    start_fiber(2, std::nullopt);
    for (FiberEvent& event : events) event.Notify();
    simulator.RunFor(milliseconds(1));
  }
  EXPECT_EQ(trace, "210210");
}

TEST_F(FiberTest, ContinuesAfterEachKindOfWait) {
  FiberGroup group(environment.loop);
  FiberEvent event;
  std::string trace;
  group.Start([&] {
    trace += "start ";
    event.Wait();
    SleepFiber(milliseconds(5));
    RunOnWorker(*environment.workers, [&] { trace += "worker "; });
    YieldFiber();
    trace += "end";
  });
  event.Notify();
  simulator.RunFor(milliseconds(4));
  EXPECT_EQ(trace, "start ");
  simulator.RunFor(milliseconds(10));
  EXPECT_EQ(trace, "start worker end");
  EXPECT_EQ(group.size(), 0);
}

TEST_F(FiberTest, DestroyingTheGroupUnwindsWaitingFibers) {
  int unwound_count = 0;
  FiberEvent event;
  {
    FiberGroup group(environment.loop);
    for (const bool uses_event : {false, true}) {
      group.Start([&, uses_event] {
        const absl::Cleanup count = [&] { ++unwound_count; };
        uses_event ? event.Wait() : SleepFiber(milliseconds(1));
        ADD_FAILURE() << "a cancelled fiber continued";
      });
    }
  }
  event.Notify();
  simulator.RunFor(milliseconds(10));
  EXPECT_EQ(unwound_count, 2);
}

}  // namespace
}  // namespace twinleaf::io
