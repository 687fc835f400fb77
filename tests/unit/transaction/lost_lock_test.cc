#include <gtest/gtest.h>

#include "tests/unit/transaction/scripted_cluster.h"

// A transaction that has lost a lock gets no further answer, and does not commit.
namespace twinleaf::transaction {
namespace {

using PendingRecords = ScriptedCluster::PendingRecords;
using namespace std::chrono_literals;

const NodeId kHolderAggregator = ScriptedCluster::GetAggregatorId(0);
const test_support::Step kLockStep{test_support::Step::Kind::kGetForUpdate, 0, "lock"};

class LostLockTest : public testing::Test {
 protected:
  LostLockTest() {
    holder.Begin();
    EXPECT_EQ(Describe(holder.Run({kLockStep})), "");
  }

  ScriptedCluster cluster;
  ScriptedClient holder{&cluster, 0};
  ScriptedClient successor{&cluster, 1};
};

TEST_F(LostLockTest, ConfirmationLogsNothing) {
  const uint64_t sync_count = cluster.sync_count();
  EXPECT_EQ(Describe(holder.Commit()), "ok");
  EXPECT_EQ(Describe(successor.Wait(successor.Start({kLockStep}), 20ms)), "");
  EXPECT_EQ(cluster.sync_count(), sync_count);
}

TEST_F(LostLockTest, CommitFailsAfterAMove) {
  cluster.DeclareStopping(0);
  cluster.StartMove(0, 2);
  cluster.simulator().RunFor(63s);
  ASSERT_EQ(Describe(successor.Run({Put(0, "lock", "1")})), "");
  EXPECT_EQ(Describe(holder.Commit()), "error 1213");
}

TEST_F(LostLockTest, LockingReadElsewhereFailsAfterAMoveThatItsAggregatorHasMissed) {
  cluster.SetMapWithheld(kHolderAggregator, true);
  cluster.DeclareStopping(0);
  cluster.StartMove(0, 2);
  cluster.simulator().RunFor(63s);
  ASSERT_EQ(Describe(successor.Run({Put(0, "lock", "1"), Put(1, "a", "1")})), "");
  EXPECT_EQ(Describe(holder.Run({{test_support::Step::Kind::kGetShared, 1, "a"}})), "error 1213");
}

TEST_F(LostLockTest, PlainReadElsewhereFailsWhileTheReplacedPrimaryHasItsLease) {
  cluster.FailOverWithinLease(0, 2);
  ASSERT_EQ(Describe(successor.Run({Put(0, "lock", "1"), Put(1, "a", "1")})), "");
  EXPECT_EQ(Describe(holder.Run({Get(1, "a")})), "error 1213");
}

TEST_F(LostLockTest, StatementFailsIfALockIsLostDuringItsWait) {
  successor.Begin();
  ASSERT_EQ(Describe(successor.Run({Put(1, "a", "1")})), "");
  const auto read = holder.Start({{test_support::Step::Kind::kGetShared, 1, "a"}});
  cluster.simulator().RunFor(20ms);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  ASSERT_EQ(Describe(successor.Run({Put(0, "lock", "1")})), "");
  ASSERT_EQ(Describe(successor.Commit()), "ok");
  EXPECT_EQ(Describe(holder.Wait(read)), "error 1213");
}

TEST_F(LostLockTest, CommitSucceedsIfAMoveFollowsTheConfirmation) {
  cluster.StartMove(0, 2);
  cluster.HoldMessages(ScriptedCluster::GetLeafId(0), kHolderAggregator, MessageType::kReply);
  const auto commit = holder.StartCommit();
  cluster.simulator().RunFor(100ms);
  ASSERT_EQ(cluster.GetPrimary(0), 2);
  cluster.ReleaseMessages(ScriptedCluster::GetLeafId(0), kHolderAggregator);
  EXPECT_EQ(Describe(holder.Wait(commit)), "ok");
}

TEST_F(LostLockTest, CommitFailsAtAReplacedPrimaryThatStillHasTheBranch) {
  cluster.SetMapWithheld(kHolderAggregator, true);
  cluster.SetMapWithheld(ScriptedCluster::GetLeafId(0), true);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  ASSERT_EQ(Describe(successor.Run({Put(0, "lock", "1")})), "");
  EXPECT_EQ(Describe(holder.Commit()), "error 1213");
}

TEST_F(LostLockTest, CommitFailsAtAReplacedPrimaryThatStillHasItsLease) {
  cluster.FailOverWithinLease(0, 2);
  ASSERT_EQ(Describe(successor.Run({Put(0, "lock", "1")})), "");
  EXPECT_EQ(Describe(holder.Commit()), "error 1213");
}

TEST_F(LostLockTest, LockOutlastsAFailoverWhileAWriteElsewhereIsBeingPrepared) {
  ASSERT_EQ(Describe(holder.Run({Put(1, "a", "1")})), "");
  cluster.HoldMessages(kHolderAggregator, ScriptedCluster::GetLeafId(1), MessageType::kPrepare);
  const auto commit = holder.StartCommit();
  cluster.simulator().RunFor(20ms);
  cluster.FailOver(0, 2, PendingRecords::kKept);
  successor.Begin();
  ASSERT_EQ(Describe(successor.Run({kLockStep})), "");
  ASSERT_EQ(Describe(successor.Run({Get(1, "a")})), "");
  cluster.ReleaseMessages(kHolderAggregator, ScriptedCluster::GetLeafId(1));
  EXPECT_EQ(Describe(holder.Wait(commit)), "error 1213");
}

// `holder` has a user-level lock from the first map, which then passes to `successor`.
class FencingTokenTest : public testing::Test {
 protected:
  FencingTokenTest() {
    holder.session().SetFencingToken(1);
    EXPECT_EQ(Describe(holder.Run({Put(0, "a", "0"), Put(1, "b", "0")})), "");
  }

  void PassLock() { successor.session().SetFencingToken(cluster.DeclareDown(kHolderAggregator)); }

  ScriptedCluster cluster;
  ScriptedClient holder{&cluster, 0};
  ScriptedClient successor{&cluster, 1};
};

TEST_F(FencingTokenTest, NoKindOfCommitSucceedsWithASupersededToken) {
  holder.Begin();
  ASSERT_EQ(Describe(holder.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
  cluster.SetMapWithheld(kHolderAggregator, true);
  PassLock();
  EXPECT_EQ(Describe(holder.Commit()), "error 1213");
  EXPECT_EQ(Describe(holder.Run({Put(0, "a", "1")})), "error 1213");
  EXPECT_EQ(Describe(holder.Run({Put(0, "a", "1"), Put(1, "b", "1")}, {.is_insertion = true})),
            "error 1213");
  EXPECT_EQ(Describe(successor.Run({Get(0, "a"), Get(1, "b")})), "a=0 b=0");
  EXPECT_EQ(Describe(ScriptedClient(&cluster, 0).Run({Add(0, "a", 1)})), "a=1");
}

TEST_F(FencingTokenTest, LargeWriteKeepsItsTokenBesideAnotherHolder) {
  ScriptedClient other_holder(&cluster, 0);
  other_holder.session().SetFencingToken(1);
  cluster.SetMapWithheld(kHolderAggregator, true);
  PassLock();
  const auto write = holder.Start({Put(0, "a", std::string(size_t{5} << 20, 'x'))});
  other_holder.Run({Get(0, "b")}).IgnoreError();
  EXPECT_EQ(Describe(holder.Wait(write)), "error 1213");
}

TEST_F(FencingTokenTest, SuccessorSeesAWriteThatALeafWithAnOldMapAccepts) {
  cluster.SetMapWithheld(ScriptedCluster::GetLeafId(0), true);
  PassLock();
  const auto read = successor.Start({Scan(0), Scan(1)}, {.is_scan = true});
  cluster.simulator().RunFor(100ms);
  ASSERT_EQ(Describe(holder.Run({Put(0, "a", "1")})), "");
  cluster.SetMapWithheld(ScriptedCluster::GetLeafId(0), false);
  EXPECT_EQ(Describe(successor.Wait(read)), "a=1 b=0");
}

TEST_F(FencingTokenTest, SuccessorSeesAWriteWhoseRecordWasInFlight) {
  cluster.SetLogPaused(0, true);
  const auto write = holder.Start({Put(0, "a", "1")});
  cluster.simulator().RunFor(20ms);
  PassLock();
  const auto read = successor.Start({Get(0, "a")});
  cluster.simulator().RunFor(100ms);
  cluster.SetLogPaused(0, false);
  ASSERT_EQ(Describe(holder.Wait(write)), "");
  EXPECT_EQ(Describe(successor.Wait(read)), "a=1");
}

}  // namespace
}  // namespace twinleaf::transaction
