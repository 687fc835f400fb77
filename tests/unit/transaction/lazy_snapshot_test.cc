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

TEST_F(LazySnapshotTest, LeafThatIsReachedLateHidesLaterCommits) {
  BeginSnapshot();
  cluster.simulator().RunFor(500ms);
  for (int i = 0; i < 100; ++i) AddToBothRows();
  cluster.simulator().RunFor(2s);
  EXPECT_EQ(Describe(reader.Run({Get(0, "a"), Get(1, "b")})), "a=1 b=1");
}

TEST_F(LazySnapshotTest, AcknowledgedWriteOfAFastClockIsNeverHidden) {
  cluster.GetHost(ScriptedCluster::GetLeafId(1)).ShiftWallClock(1h);
  ASSERT_EQ(Describe(writer.Run({Put(1, "b", "2")})), "");
  BeginSnapshot();
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "error 1213");
  BeginSnapshot();
  EXPECT_EQ(Describe(reader.Run({Get(1, "b")})), "b=2");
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
