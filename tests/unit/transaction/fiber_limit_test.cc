#include <gtest/gtest.h>

#include <deque>

#include "tests/simulated_io/fiber_exhaustion.h"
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

TEST(FiberLimitTest, CommitAtTheLimitOfTheProcessIsRolledBack) {
  ScriptedCluster cluster(1);
  ScriptedClient client(&cluster, 0);
  client.Begin();
  ASSERT_EQ(Describe(client.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  const auto commit = client.StartCommit();
  {
    const simulated_io::FiberExhaustion exhaustion;
    EXPECT_EQ(Describe(client.Wait(commit)), "error 1213");
  }
  EXPECT_EQ(Describe(client.Run({Get(0, "a"), Get(1, "b")})),
            Describe(client.Run({Get(0, "absent"), Get(1, "absent")})));
  EXPECT_EQ(Describe(client.Run({Put(0, "a", "2"), Put(1, "b", "2")})), "");
}

}  // namespace
}  // namespace twinleaf::transaction
