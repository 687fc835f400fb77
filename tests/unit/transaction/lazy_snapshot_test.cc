#include <gtest/gtest.h>

#include "tests/unit/transaction/scripted_cluster.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

const test_support::ScriptOptions kLazy{.has_lazy_snapshot = true};

class LazySnapshotTest : public testing::Test {
 protected:
  // The first lazy read makes a leaf keep its history.
  void SetUp() override {
    ASSERT_EQ(Describe(writer.Run({Put(0, "a", "1"), Put(1, "b", "1")})), "");
    reader.Begin(access::Isolation::kRepeatableRead);
    ASSERT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b"), Get(2, "c")}, kLazy)), "a=1 b=1");
    ASSERT_EQ(Describe(reader.Commit()), "ok");
    cluster.simulator().RunFor(1s);
  }

  void BeginSnapshot() {
    reader.Begin(access::Isolation::kRepeatableRead);
    ASSERT_EQ(Describe(reader.Run({Get(0, "a")}, kLazy)), "a=1");
  }

  void AddToBothRows() { ASSERT_TRUE(writer.Run({Add(0, "a", 1), Add(1, "b", 1)}).ok()); }

  ScriptedCluster cluster;
  ScriptedClient reader{&cluster, 0};
  ScriptedClient writer{&cluster, 1};
};

TEST_F(LazySnapshotTest, TransactionWithOnePointReadSendsOneRequest) {
  const uint64_t sent_count = cluster.sent_count();
  BeginSnapshot();
  ASSERT_EQ(Describe(reader.Commit()), "ok");
  cluster.simulator().RunFor(1s);
  EXPECT_EQ(cluster.sent_count() - sent_count, 2);
}

TEST_F(LazySnapshotTest, IdlePartitionOfAShardThatIsReadNeedsNoSync) {
  BeginSnapshot();
  ASSERT_EQ(Describe(reader.Commit()), "ok");
  cluster.simulator().RunFor(600ms);
  ASSERT_EQ(cluster.GetPrimary(3), cluster.GetPrimary(0));
  cluster.SetLogPaused(3, true);
  reader.Begin(access::Isolation::kRepeatableRead);
  EXPECT_EQ(Describe(reader.Run({Get(3, "d")}, kLazy)), "");

  cluster.SetLogPaused(3, false);
  cluster.simulator().RunFor(10s);
  const uint64_t sync_count = cluster.sync_count();
  cluster.simulator().RunFor(1s);
  EXPECT_EQ(cluster.sync_count(), sync_count);
}

TEST_F(LazySnapshotTest, LeafThatIsReachedLateHidesLaterCommits) {
  BeginSnapshot();
  cluster.simulator().RunFor(500ms);
  for (int i = 0; i < 100; ++i) AddToBothRows();
  cluster.simulator().RunFor(2s);
  EXPECT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "a=1 b=1");
}

// The snapshot begins after a write to "b" that has a later timestamp.
class FastClockTest : public LazySnapshotTest {
 protected:
  void SetUp() override {
    LazySnapshotTest::SetUp();
    cluster.GetHost(ScriptedCluster::GetLeafId(1)).ShiftWallClock(1h);
    ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
    BeginSnapshot();
  }

  ScriptedClient unskewed_writer{&cluster, 0};
};

TEST_F(FastClockTest, SnapshotAdvancesToAnAcknowledgedWriteAndNoFurther) {
  cluster.simulator().RunFor(20ms);
  AddToBothRows();
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=2");
  EXPECT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "a=1 b=2");
}

TEST_F(FastClockTest, ChangeOfAnEarlierAnswerPreventsTheAdvance) {
  ASSERT_EQ(Describe(unskewed_writer.Run({Put(0, "a", "5")})), "");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
  reader.Begin(access::Isolation::kRepeatableRead);
  EXPECT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")}, kLazy)), "a=5 b=2");
}

TEST_F(FastClockTest, InsertionOfARowThatWasAbsentPreventsTheAdvance) {
  ASSERT_EQ(Describe(reader.Run({Get(2, "c")})), "");
  ASSERT_EQ(Describe(unskewed_writer.Run({Put(2, "c", "5")})), "");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
}

TEST_F(FastClockTest, OwnWritePreventsTheAdvance) {
  ASSERT_EQ(Describe(reader.Run({Put(2, "c", "5")})), "");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
}

// A count would be the same if another transaction had inserted a row in place of the undone one.
TEST_F(FastClockTest, UndoneWritePreventsTheAdvance) {
  ASSERT_EQ(Describe(reader.Commit()), "ok");
  reader.Begin(access::Isolation::kRepeatableRead);
  const uint64_t savepoint = reader.session().CreateSavepoint();
  ASSERT_EQ(Describe(reader.Run({Put(0, "c", "5")})), "");
  ASSERT_EQ(Describe(reader.Run({Get(0, "a")}, kLazy)), "a=1");
  ASSERT_EQ(reader.session().RollbackToSavepoint(savepoint), OkStatus());
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
}

TEST_F(FastClockTest, OldSnapshotDoesNotAdvance) {
  cluster.simulator().RunFor(1s);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
}

TEST_F(LazySnapshotTest, FirstReadAdvancesToAWriteOfAFastClock) {
  cluster.GetHost(ScriptedCluster::GetLeafId(1)).ShiftWallClock(1h);
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
  reader.Begin(access::Isolation::kRepeatableRead);
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")}, kLazy)), "b=2");
}

TEST_F(LazySnapshotTest, ExpiresOnlyInPartitionsThatHaveChanged) {
  BeginSnapshot();
  cluster.simulator().RunFor(2s);
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
  cluster.simulator().RunFor(10s);
  EXPECT_EQ(Describe(reader.Run({Get(0, "a")})), "a=1");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
}

TEST_F(LazySnapshotTest, CatalogChangeFailsOnlyReadsOfNewerTables) {
  BeginSnapshot();
  cluster.ChangeCatalog();
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=1");
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")}, {.table_version = 2})), "error 1213");
}

TEST_F(LazySnapshotTest, SurvivesAMove) {
  BeginSnapshot();
  cluster.simulator().RunFor(20ms);
  cluster.StartMove(1, 2);
  cluster.simulator().RunFor(20ms);
  AddToBothRows();
  EXPECT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "a=1 b=1");
}

TEST_F(LazySnapshotTest, WriteReportsOnlyTheKeysThatHaveChanged) {
  BeginSnapshot();
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
  ASSERT_EQ(Describe(reader.Run({Put(1, "other", "3")})), "");
  EXPECT_EQ(reader.session().GetWriteConflicts(), nullptr);
  ASSERT_EQ(Describe(reader.Run({Put(1, "b", "3")})), "");
  ASSERT_NE(reader.session().GetWriteConflicts(), nullptr);
  EXPECT_EQ(reader.session().GetWriteConflicts()->keys.size(), 1);
}

}  // namespace
}  // namespace twinleaf::transaction
