#include <gtest/gtest.h>

#include <deque>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

TEST(FiberLimitTest, AppliesToTransactionsThatHoldLocks) {
  ScriptedCluster cluster(1, {.max_fiber_count = 8});
  ScriptedClient holder(&cluster, 0);
  holder.Begin();
  ASSERT_EQ(Describe(holder.Run({Put(0, "row", "1")})), "");
  std::deque<ScriptedClient> waiters;
  for (int i = 0; i < 6; ++i) {
    waiters.emplace_back(&cluster, 1).Begin();
    ASSERT_EQ(Describe(waiters.back().Run({Put(0, std::to_string(i), "1")})), "");
  }
  for (int i = 0; i < 5; ++i) waiters[i].Start({Put(0, "row", "2")});
  cluster.simulator().RunFor(std::chrono::milliseconds(10));
  const auto excess = waiters[5].Start({Put(0, "row", "2")});
  EXPECT_EQ(Describe(waiters[5].Wait(excess, std::chrono::milliseconds(100))), "error 1213");
  EXPECT_EQ(Describe(holder.Commit()), "ok");
}

}  // namespace
}  // namespace twinleaf::transaction
