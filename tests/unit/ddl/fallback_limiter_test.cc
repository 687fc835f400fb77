#include "ddl/jobs/fallback_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "ddl/parallel.h"
#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

TEST(FallbackLimiterTest, RunsEightBatchesAtATimeInOrder) {
  constexpr size_t kBatchCount = 40;
  test_support::SteppedDatabase database(1);
  const io::Environment environment = database.data().environment();
  FallbackLimiter limiter(environment.clock);
  int running_count = 0;
  int max_running_count = 0;
  std::vector<size_t> started_indexes;
  const auto run_batch = [&](size_t index) {
    return limiter.RunBatch([&] {
      started_indexes.push_back(index);
      max_running_count = std::max(max_running_count, ++running_count);
      io::SleepFiber(1ms * (1 + index % 3));
      --running_count;
      return OkStatus();
    });
  };
  EXPECT_EQ(database.data().RunOnFiber([&] {
    return RunInParallel(environment.loop, kBatchCount, kBatchCount, run_batch);
  }),
            OkStatus());
  EXPECT_EQ(max_running_count, 8);
  EXPECT_EQ(started_indexes.size(), kBatchCount);
  EXPECT_TRUE(std::ranges::is_sorted(started_indexes));
  EXPECT_GE(limiter.wait_time(), 32ms);
}

}  // namespace
}  // namespace twinleaf::ddl
