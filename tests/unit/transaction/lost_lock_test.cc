#include <gtest/gtest.h>

#include "tests/unit/transaction/scripted_cluster.h"
#include "transaction/protocol/lock_promise.h"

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

TEST_F(LostLockTest, PromisedLocksNeedNoValidation) {
  const NodeId leaf_id = ScriptedCluster::GetLeafId(0);
  ASSERT_EQ(Describe(holder.Run({Put(1, "a", "1"), kLockStep})), "");
  ASSERT_EQ(Describe(holder.Run({kLockStep})), "");
  cluster.HoldMessages(kHolderAggregator, leaf_id, MessageType::kValidateLocks);
  EXPECT_EQ(Describe(holder.Wait(holder.Start({Put(1, "b", "1")}), 10ms)), "");
  EXPECT_FALSE(cluster.HasHeldMessages(kHolderAggregator, leaf_id));

  cluster.simulator().RunFor(kLockPromiseDuration);
  const auto write = holder.Start({Put(1, "c", "1")});
  cluster.simulator().RunFor(5ms);
  EXPECT_FALSE(write->has_value());
  cluster.ReleaseMessages(kHolderAggregator, leaf_id);
  EXPECT_EQ(Describe(holder.Wait(write)), "");

  // The validation has renewed the promise.
  cluster.HoldMessages(kHolderAggregator, leaf_id, MessageType::kValidateLocks);
  EXPECT_EQ(Describe(holder.Wait(holder.Start({Put(1, "d", "1")}), 10ms)), "");
}

enum class LockLoss { kLinkFailure, kFailover };

// Takes the lock from a holder that does not learn of it. Returns what the holder reads in another
// partition as soon as a successor has used the lock and written there.
std::string ReadAfterLockLoss(uint64_t seed, LockLoss loss, bool keeps_lock_promises) {
  EngineOptions options;
  options.safeguards.keeps_lock_promises = keeps_lock_promises;
  ScriptedCluster cluster(seed, options);
  ScriptedClient holder(&cluster, 0);
  ScriptedClient successor(&cluster, 1);
  const NodeId leaf_id = ScriptedCluster::GetLeafId(0);
  for (ScriptedClient* client : {&holder, &successor}) {
    EXPECT_EQ(Describe(client->Run({Get(0, "a"), Get(1, "a"), Get(2, "a")})), "");
  }
  cluster.simulator().RunFor(100ms);
  // The promise lasts as long as it can.
  cluster.GetHost(kHolderAggregator).SetClockRate(0.92);
  holder.Begin();
  EXPECT_EQ(Describe(holder.Run({kLockStep})), "");
  if (loss == LockLoss::kLinkFailure) {
    // The leaf treats this message as it does the end of a link.
    std::string reset;
    ByteWriter writer(&reset);
    EncodeMessage(Reset{}, writer);
    cluster.SendPayload(kHolderAggregator, leaf_id, rpc::Service::kRequest, reset);
  } else {
    // Otherwise the successor would wait for its clock to pass the predecessor's ceiling.
    cluster.GetHost(ScriptedCluster::GetLeafId(2)).ShiftWallClock(5s);
    cluster.SetMapWithheld(kHolderAggregator, true);
    cluster.FailOver(0, 2, PendingRecords::kKept);
  }
  successor.Begin();
  EXPECT_EQ(Describe(successor.Run({kLockStep})), "");
  EXPECT_EQ(Describe(successor.Commit()), "ok");
  EXPECT_EQ(Describe(successor.Run({Put(1, "a", "1")})), "");
  return Describe(holder.Run({Get(1, "a")}));
}

TEST(LockPromiseTest, LostLockIsNotUsedWhileItsHolderReliesOnThePromise) {
  for (const LockLoss loss : {LockLoss::kLinkFailure, LockLoss::kFailover}) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      EXPECT_EQ(ReadAfterLockLoss(seed, loss, /*keeps_lock_promises=*/true), "error 1213");
    }
  }
  EXPECT_EQ(ReadAfterLockLoss(1, LockLoss::kLinkFailure, /*keeps_lock_promises=*/false), "a=1");
  EXPECT_EQ(ReadAfterLockLoss(1, LockLoss::kFailover, /*keeps_lock_promises=*/false), "a=1");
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
