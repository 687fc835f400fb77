#include "io/linux/background_affinity.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <thread>
#include <vector>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

class BackgroundAffinityControllerTest : public testing::Test {
 protected:
  BackgroundAffinityControllerTest() { controller_.ShouldRestrict(loop_times_, now_); }

  // Returns the decision after a second in which `loop_count` loops had these times.
  bool RunSecond(size_t loop_count, Duration running, Duration queued) {
    for (size_t i = 0; i < loop_count; ++i) {
      loop_times_[i].running += running;
      loop_times_[i].queued += queued;
    }
    return controller_.ShouldRestrict(loop_times_, now_ += 1s);
  }

  BackgroundAffinityController controller_{/*core_count=*/8};
  std::vector<ThreadTimes> loop_times_ = std::vector<ThreadTimes>(6);
  MonotonicTime now_;
};

TEST_F(BackgroundAffinityControllerTest, RestrictsOnlyForSeveralBusyLoopsThatWaitForCores) {
  EXPECT_FALSE(RunSecond(4, 900ms, 10ms));
  EXPECT_FALSE(RunSecond(1, 500ms, 500ms));
  EXPECT_FALSE(RunSecond(4, 100ms, 500ms));
  EXPECT_TRUE(RunSecond(4, 600ms, 100ms));
}

TEST_F(BackgroundAffinityControllerTest, RestrictionOutlastsTheWaitsButNotTheLoad) {
  EXPECT_TRUE(RunSecond(4, 600ms, 100ms));
  for (int i = 0; i < 9; ++i) EXPECT_TRUE(RunSecond(4, 600ms, 0ms));
  EXPECT_FALSE(RunSecond(4, 600ms, 0ms));
  EXPECT_TRUE(RunSecond(4, 600ms, 100ms));
  EXPECT_FALSE(RunSecond(4, 10ms, 0ms));
}

int CountAllowedCores(pid_t thread_id) {
  cpu_set_t cores{};
  sched_getaffinity(thread_id, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

TEST(BackgroundAffinityTest, RestrictsAndRestoresOnlyLowPriorityThreads) {
  constexpr int kMaxNiceness = 19;
  if (getpriority(PRIO_PROCESS, getpid()) == kMaxNiceness)
    GTEST_SKIP() << "no lower priority exists";
  const int core_count = CountAllowedCores(getpid());
  std::thread([&] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, gettid(), kMaxNiceness), 0);
    SetBackgroundAffinity(/*is_restricted=*/true);
    EXPECT_EQ(CountAllowedCores(gettid()), (core_count + 7) / 8);
    EXPECT_EQ(CountAllowedCores(getpid()), core_count);
    SetBackgroundAffinity(/*is_restricted=*/false);
    EXPECT_EQ(CountAllowedCores(gettid()), core_count);
  }).join();
}

}  // namespace
}  // namespace twinleaf::io
