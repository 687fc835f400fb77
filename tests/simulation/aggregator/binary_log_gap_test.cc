// The binary log while its writers exceed the retention options of the leaves.

#include <gtest/gtest-spi.h>

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class BinaryLogGapTest : public ClusterFixture {
 protected:
  void StartLog() {
    simulation::ClusterOptions options{
        .aggregator_count = 1, .leaf_count = 2, .partition_count = 1};
    options.replication.log_retention_size = 0;
    StartSqlCluster(options);
    Execute("SET GLOBAL log_bin = ON");
    Execute("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)");
    ASSERT_THAT(Query("SHOW BINARY LOG STATUS"), HasSubstr(".000001,"));
  }

  void InsertRows(int count) {
    for (int id = 0; id < count; ++id) {
      Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('a', 500000))", id));
    }
  }
};

TEST_F(BinaryLogGapTest, BurstOfWritesKeepsTheLog) {
  StartLog();
  InsertRows(48);
  EXPECT_THAT(Query("SHOW BINARY LOG STATUS"), HasSubstr(":1-49"));
}

// The indexer restarts at the last stored file.
TEST_F(BinaryLogGapTest, LeavesRetainTheRecordsOfAStoppedIndexer) {
  StartLog();
  InsertRows(8);
  cluster_->GetAggregator(0).Kill();
  cluster_->GetLeaf(0).Kill();
  cluster_->GetLeaf(1).Kill();
  cluster_->StartNode(cluster_->GetLeaf(0));
  cluster_->StartNode(cluster_->GetLeaf(1));
  cluster_->RunFor(60s);
  cluster_->StartNode(cluster_->GetAggregator(0));
  cluster_->RunFor(70s);
  client_ = Connect(0);
  EXPECT_THAT(Query("SHOW BINARY LOG STATUS"), HasSubstr(":1-9"));
}

// A reader gets the numbered rows by reading the logs again from the job's first step.
TEST_F(BinaryLogGapTest, NumberingThatWaitsInItsFirstStepKeepsTheLog) {
  StartLog();
  Execute("CREATE TABLE receipts (code INT PRIMARY KEY)");
  const std::unique_ptr<TestClient> blocker = Connect(0);
  ASSERT_EQ(blocker->Query("BEGIN"), "OK");
  ASSERT_EQ(blocker->Query("INSERT INTO receipts VALUES (7)"), "OK 1");
  const std::unique_ptr<TestClient> changer = Connect(0);
  changer->SendQuery("ALTER TABLE receipts ADD id INT AUTO_INCREMENT UNIQUE");
  InsertRows(8);
  cluster_->RunFor(90s);
  Execute("UPDATE t SET body = REPEAT('b', 500000)");
  cluster_->RunFor(90s);
  ASSERT_EQ(blocker->Query("COMMIT"), "OK");
  ASSERT_THAT(changer->ReadAnswer(), testing::StartsWith("OK"));
  cluster_->RunFor(5s);
  EXPECT_THAT(Query("SHOW BINARY LOG STATUS"), HasSubstr(":1-"));
}

// A reader gets the rows of a restore by reading the logs again from its start.
TEST_F(BinaryLogGapTest, RestoreAndOutageKeepTheLog) {
  StartLog();
  InsertRows(4);
  const std::string database = Query("SELECT DATABASE()");
  Execute(fmt::format("BACKUP DATABASE {} TO 'copy'", database));
  cluster_->RunFor(90s);
  Execute("RESTORE TABLE t AS restored FROM 'copy'");
  const std::string position = Query("SHOW BINARY LOG STATUS");
  Execute("UPDATE t SET body = REPEAT('b', 500000)");
  cluster_->GetAggregator(0).Kill();
  cluster_->RunFor(60s);
  cluster_->StartNode(cluster_->GetAggregator(0));
  cluster_->RunFor(70s);
  client_ = Connect(0);
  EXPECT_THAT(position, HasSubstr(":1-7"));
  EXPECT_THAT(Query("SHOW BINARY LOG STATUS"), HasSubstr(":1-8"));
}

// An expected failure: journal/bugs/open/binary-log-cannot-skip-a-gap.md.
TEST_F(BinaryLogGapTest, NewSnapshotGetsAPositionAfterAGap) {
  StartLog();
  InsertRows(8);
  cluster_->GetAggregator(0).Kill();
  for (const bool is_nearly_full : {true, false}) {
    for (simulation::SimulatedNode* leaf : cluster_->leaves())
      leaf->disk().SetNearlyFull(is_nearly_full);
    cluster_->RunFor(30s);
  }
  cluster_->StartNode(cluster_->GetAggregator(0));
  cluster_->RunFor(70s);
  client_ = Connect(0);
  const std::string answer = Query("SHOW BINARY LOG STATUS");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::Not(testing::StartsWith("ERROR"))), "1236");
}

}  // namespace
}  // namespace twinleaf::aggregator
