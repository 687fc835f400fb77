#include <gtest/gtest.h>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// The first client is committing a = 10 + 5 and b = 1. Its prepare for b is held back.
class EarlyLockReleaseTest : public testing::Test {
 protected:
  explicit EarlyLockReleaseTest(const EngineOptions& options = {}) : cluster_(1, options) {
    EXPECT_EQ(Describe(second_.Run({Put(0, "a", "10"), Get(1, "b")})), "");
    first_.Begin();
    EXPECT_EQ(Describe(first_.Run({Add(0, "a", 5), Put(1, "b", "1")})), "a=15");
    cluster_.HoldMessages(first_aggregator_, late_leaf_, MessageType::kPrepare);
    first_commit_ = first_.StartCommit();
    cluster_.simulator().RunFor(2ms);
    second_.Begin();
  }

  Future<ScriptedClient::Rows> StartChange(const test_support::Step& step) {
    return second_.Start({step}, {.is_row_change = true});
  }
  void CommitFirst() {
    cluster_.ReleaseMessages(first_aggregator_, late_leaf_);
    EXPECT_EQ(Describe(first_.Wait(first_commit_)), "ok");
  }
  void AbortFirst() {
    cluster_.BreakLink(first_aggregator_, late_leaf_);
    cluster_.simulator().RunFor(10ms);
    cluster_.ReleaseMessages(first_aggregator_, late_leaf_);
    EXPECT_EQ(Describe(first_.Wait(first_commit_)), "error 1213");
  }
  // Returns the second client's commit status and the final row.
  std::string BuildOnAbortedWrite() {
    EXPECT_EQ(Describe(second_.Wait(StartChange(Increment(0, "a", 1)), 5ms)), "");
    const auto commit = second_.StartCommit();
    AbortFirst();
    const std::string status = Describe(second_.Wait(commit));
    return status + " " + Describe(second_.Run({Get(0, "a")}));
  }

  const NodeId first_aggregator_ = ScriptedCluster::GetAggregatorId(0);
  const NodeId late_leaf_ = ScriptedCluster::GetLeafId(1);
  ScriptedCluster cluster_;
  ScriptedClient first_{&cluster_, 0};
  ScriptedClient second_{&cluster_, 1};
  Future<Status> first_commit_;
};

TEST_F(EarlyLockReleaseTest, IndependentResultComesAtOnceAndCommitWaits) {
  EXPECT_EQ(Describe(second_.Wait(StartChange(Increment(0, "a", 1)), 5ms)), "");
  const auto commit = second_.StartCommit();
  EXPECT_EQ(Describe(second_.Wait(commit, 100ms)), "unfinished");
  CommitFirst();
  EXPECT_EQ(Describe(second_.Wait(commit)), "ok");
  EXPECT_EQ(Describe(second_.Run({Get(0, "a")})), "a=16");
}

TEST_F(EarlyLockReleaseTest, OutputThatRevealsPreviousWriterWaitsForIt) {
  const auto change = StartChange(Add(0, "a", 1));
  EXPECT_EQ(Describe(second_.Wait(change, 100ms)), "unfinished");
  AbortFirst();
  EXPECT_EQ(Describe(second_.Wait(change)), "a=11");
  EXPECT_EQ(Describe(second_.Commit()), "ok");
}

TEST_F(EarlyLockReleaseTest, ErrorThatDependsOnPreviousWriterWaitsForIt) {
  const auto change = StartChange(Increment(0, "a", -12));
  EXPECT_EQ(Describe(second_.Wait(change, 100ms)), "unfinished");
  CommitFirst();
  EXPECT_EQ(Describe(second_.Wait(change)), "");
}

TEST_F(EarlyLockReleaseTest, LaterReadSeesEveryWriteOfPreviousWriter) {
  EXPECT_EQ(Describe(second_.Wait(StartChange(Increment(0, "a", 1)), 5ms)), "");
  const auto read = second_.Start({Get(1, "b")});
  EXPECT_EQ(Describe(second_.Wait(read, 100ms)), "unfinished");
  CommitFirst();
  EXPECT_EQ(Describe(second_.Wait(read)), "b=1");
}

TEST_F(EarlyLockReleaseTest, AbortOfPreviousWriterDoesNotAffectItsSuccessor) {
  EXPECT_EQ(BuildOnAbortedWrite(), "ok a=11");
}

TEST_F(EarlyLockReleaseTest, AbortOfPreviousWriterDoesNotRestoreAnUndoneChange) {
  const uint64_t savepoint = second_.session().CreateSavepoint();
  EXPECT_EQ(Describe(second_.Wait(StartChange(Increment(0, "a", 1)), 5ms)), "");
  ASSERT_TRUE(second_.session().RollbackToSavepoint(savepoint).ok());
  AbortFirst();
  EXPECT_EQ(Describe(second_.Run({Add(0, "a", 2)})), "a=12");
  EXPECT_EQ(Describe(second_.Commit()), "ok");
}

class EarlyLockReleaseWithOnePrepareSlotTest : public EarlyLockReleaseTest {
 protected:
  EarlyLockReleaseWithOnePrepareSlotTest() : EarlyLockReleaseTest({.max_fiber_count = 3}) {}
};

TEST_F(EarlyLockReleaseWithOnePrepareSlotTest, CommitThatWaitsForItsPreviousWriterDelaysNoOther) {
  ASSERT_EQ(Describe(second_.Wait(StartChange(Increment(0, "a", 1)), 5ms)), "");
  const auto commit = second_.StartCommit();
  ScriptedClient other(&cluster_, 1);
  other.Begin();
  ASSERT_EQ(Describe(other.Run({Put(0, "c", "1")})), "");
  EXPECT_EQ(Describe(other.Wait(other.StartCommit(), 100ms)), "ok");
  CommitFirst();
  EXPECT_EQ(Describe(second_.Wait(commit)), "ok");
}

class UncheckedEarlyLockReleaseTest : public EarlyLockReleaseTest {
 protected:
  UncheckedEarlyLockReleaseTest()
      : EarlyLockReleaseTest({.safeguards = {.checks_commit_dependency = false}}) {}
};

TEST_F(UncheckedEarlyLockReleaseTest, AbortedWriteSurvives) {
  EXPECT_EQ(BuildOnAbortedWrite(), "ok a=16");
}

// The before image counts for the size of the branch, but not for its memory.
TEST(EarlyLockReleaseMemoryTest, SavepointAfterAbortOfPreviousWriterReleasesOnlyChargedMemory) {
  const NodeId first_aggregator = ScriptedCluster::GetAggregatorId(0);
  const NodeId late_leaf = ScriptedCluster::GetLeafId(1);
  ScriptedCluster cluster;
  cluster.EnableBinaryLog();
  ScriptedClient first(&cluster, 0);
  ScriptedClient second(&cluster, 1);
  ScriptedClient third(&cluster, 1);
  const std::string value(24'000, 'v');
  ASSERT_EQ(Describe(second.Run({Put(0, "a", value), Get(1, "b")})), "");
  third.Begin();
  ASSERT_EQ(Describe(third.Run({Put(0, "c", value + value)})), "");
  first.Begin();
  ASSERT_EQ(Describe(first.Run({Put(0, "a", value + "1"), Put(1, "b", "1")})), "");
  cluster.HoldMessages(first_aggregator, late_leaf, MessageType::kPrepare);
  const auto first_commit = first.StartCommit();
  cluster.simulator().RunFor(2ms);

  second.Begin();
  const uint64_t savepoint = second.session().CreateSavepoint();
  const auto change = second.Start({Put(0, "a", value + "2")}, {.is_row_change = true});
  ASSERT_EQ(Describe(second.Wait(change, 5ms)), "");
  cluster.BreakLink(first_aggregator, late_leaf);
  cluster.simulator().RunFor(10ms);
  cluster.ReleaseMessages(first_aggregator, late_leaf);
  ASSERT_EQ(Describe(first.Wait(first_commit)), "error 1213");
  ASSERT_EQ(Describe(second.Run({Put(0, "d", "1")})), "");
  ASSERT_TRUE(second.session().RollbackToSavepoint(savepoint).ok());
  EXPECT_EQ(Describe(second.Commit()), "ok");
  EXPECT_EQ(Describe(third.Commit()), "ok");
  EXPECT_EQ(Describe(third.Run({Scan(0)})), "a=" + value + " c=" + value + value);
}

}  // namespace
}  // namespace twinleaf::transaction
