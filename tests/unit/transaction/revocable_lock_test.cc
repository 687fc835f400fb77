#include <gtest/gtest.h>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "tests/unit/transaction/scripted_cluster.h"

// A statement with StatementOptions::locks_all_copies that loses a deadlock.
namespace twinleaf::transaction {
namespace {

using enum test_support::Step::Kind;
using namespace std::chrono_literals;

TEST(RevocableLockTest, VictimKeepsExactlyTheLocksAndWritesOfItsEarlierStatements) {
  ScriptedCluster cluster;
  ScriptedClient victim(&cluster, 0);
  ScriptedClient reader(&cluster, 1);
  victim.Begin();
  ASSERT_EQ(Describe(victim.Run(
                {Put(0, "written", "1"), {kGetShared, 0, "shared"}, {kScanShared, 0, "range1"}})),
            "");
  reader.Begin();
  ASSERT_EQ(Describe(reader.Run({{kGetShared, 1, "row"}})), "");
  const auto statement =
      victim.Start({Put(0, "written", "2"),
                    Put(0, "shared", "2"),
                    Put(0, "range1a", "2"),
                    {kScanShared, 0, "range"},
                    Put(0, "row", "2"),
                    Put(1, "row", "2")},
                   {.statement = {.restarts_after_deadlock = true, .locks_all_copies = true}});
  cluster.simulator().RunFor(20ms);
  ASSERT_EQ(Describe(reader.Run({{kGetShared, 0, "row"}})), "");
  EXPECT_TRUE(access::GetRetryReason(victim.Wait(statement).status()) ==
              access::RetryReason::kDeadlock);
  ASSERT_EQ(Describe(reader.Commit()), "ok");

  const auto try_step = [&](const test_support::Step& step) {
    return Describe(reader.Run({step}, {.statement = {.lock_wait_timeout = 1s}}));
  };
  EXPECT_EQ(try_step({kGetShared, 0, "written"}), "error 1205");
  for (const char* key : {"shared", "range1a", "range1b"}) {
    EXPECT_EQ(try_step({kGetShared, 0, key}), "") << key;
    EXPECT_EQ(try_step({kGetForUpdate, 0, key}), "error 1205") << key;
  }
  EXPECT_EQ(try_step({kGetForUpdate, 0, "range2"}), "");
  EXPECT_EQ(Describe(victim.Commit()), "ok");
  EXPECT_EQ(Describe(reader.Run({Scan(0), Scan(1)})), "written=1");
}

}  // namespace
}  // namespace twinleaf::transaction
