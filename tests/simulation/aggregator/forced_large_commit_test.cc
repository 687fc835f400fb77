// What FORCE does to transactions that are logged in parts, and what it reports.

#include <fmt/core.h>

#include <set>
#include <string>

#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using DiskImage = simulated_io::SimulatedDisk::Image;

// Each of the two pairs has one partition, and each statement on `t` spills in both.
class ForcedLargeCommitTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {}

  void StartWithTable(size_t part_size) {
    simulation::ClusterOptions options{.aggregator_count = 5,
                                       .partition_count = 2,
                                       .engine = {.max_unspilled_size = 4 * part_size,
                                                  .max_small_branch_size = 512,
                                                  .max_unstaged_size = part_size,
                                                  .staged_part_size = part_size},
                                       .witness_log_limit = 0};
    options.engine.outcome_retention = 2s;
    options.replication.log_retention_size = 64 << 20;
    StartSqlCluster(options);
    lost_leaf_ = &cluster_->GetPrimary(0);
    stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)");
    Execute(
        "INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r "
        "WHERE n < 1000) SELECT n, 'old' FROM r");
    cluster_->RunFor(2s);
  }

  std::string CountUpdatedRows() { return Query("SELECT COUNT(*) FROM t WHERE note <> 'old'"); }

  std::string CountReportedRows(std::string_view outcome) {
    return Query(
        fmt::format("SELECT COUNT(*), COUNT(DISTINCT row_key) FROM twinleaf_recovery.force_1 WHERE "
                    "outcome = '{}'",
                    outcome));
  }

  // The other pair forgets the outcomes so far, and their records.
  void ExpireOutcomes() {
    for (SimulatedNode* leaf :
         {&FindLeafOfOtherPair(), cluster_->FindPartner(FindLeafOfOtherPair())}) {
      leaf->options().replication.log_retention_size = 0;
      leaf->Kill();
      cluster_->StartNode(*leaf);
      ExpectHealthy();
    }
    Execute("CREATE TABLE filler (id INT PRIMARY KEY, body TEXT)");
    for (int round = 0; round < 8; ++round) {
      Execute(
          fmt::format("REPLACE INTO filler SELECT id, REPEAT({}, 1000) FROM t LIMIT 100", round));
      cluster_->RunFor(1s);
    }
    Execute("DROP TABLE filler");
  }

  void ForceImage(const DiskImage& image) {
    for (SimulatedNode* leaf : {stale_leaf_, lost_leaf_}) leaf->Kill();
    stale_leaf_->disk().RestoreImage(image);
    cluster_->StartNode(*stale_leaf_);
    cluster_->RunFor(15s);
    Execute(fmt::format("ATTACH LEAF '{}' FORCE", stale_leaf_->name()));
  }
};

// One message would have the values of only 16 MiB.
TEST_F(ForcedLargeCommitTest, CutCommitIsListedInFragmentsAndCanBeUndone) {
  StartWithTable(1 << 20);
  Execute("SET GLOBAL log_bin = ON");
  StopFirstLeaf();
  Execute("UPDATE t SET note = REPEAT('n', 34000)");
  ForceStaleLeaf();
  const std::string count = CountUpdatedRows();
  ASSERT_NE(count, "0");
  EXPECT_EQ(CountReportedRows("cut"), count + "," + count);
  Query("SELECT undo_statement FROM twinleaf_recovery.force_1");
  for (const auto& row : std::vector(client_->rows().value())) Execute(row[0].value_or("NULL"));
  EXPECT_EQ(CountUpdatedRows(), "0");
}

TEST_F(ForcedLargeCommitTest, CommitIsListedWhileTheSurvivorsStillApplyIt) {
  StartWithTable(4096);
  StopFirstLeaf();
  Execute("UPDATE t SET note = REPEAT('n', 2000)");
  cluster_->GetPrimary(1).disk().SetExtraLatency(30ms);
  LoseSecondLeaf();
  Execute(fmt::format("REMOVE LEAF '{}' FORCE", lost_leaf_->name()));
  const std::string count = CountUpdatedRows();
  ASSERT_NE(count, "0");
  EXPECT_EQ(CountReportedRows("cut"), count + "," + count);
}

TEST_F(ForcedLargeCommitTest, PartlyAppliedBranchOfAnImageIsCommitted) {
  StartWithTable(4096);
  stale_leaf_->disk().SetExtraLatency(5ms);
  Execute("UPDATE t SET note = REPEAT('n', 200)");
  cluster_->RunFor(100ms);
  const DiskImage image = stale_leaf_->disk().CaptureImage();
  stale_leaf_->disk().SetExtraLatency({});
  cluster_->RunFor(2s);
  ExpireOutcomes();
  ForceImage(image);
  EXPECT_EQ(CountUpdatedRows(), "1000");
}

TEST_F(ForcedLargeCommitTest, BranchInDoubtIsListedInFull) {
  // The first pair is prepared before the other one. A first run measures when the commit ends.
  const auto start_commit = [this] {
    StartWithTable(1 << 20);
    Execute("BEGIN");
    Execute("UPDATE t SET note = REPEAT('n', 18000)");
    cluster_->GetPrimary(1).disk().SetExtraLatency(20ms);
    client_->SendQuery("COMMIT");
    return cluster_->now();
  };
  const Duration start_time = start_commit();
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  const Duration commit_duration = cluster_->now() - start_time;
  start_commit();
  cluster_->RunFor(commit_duration - 20ms);
  const DiskImage image = stale_leaf_->disk().CaptureImage();
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  cluster_->GetPrimary(1).disk().SetExtraLatency({});
  cluster_->RunFor(2s);
  ExpireOutcomes();
  ForceImage(image);
  const int missing_count = 1000 - std::stoi(CountUpdatedRows());
  EXPECT_EQ(CountReportedRows("in_doubt_rolled_back"), fmt::format("{0},{0}", missing_count));
}

class LateReportTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override { StartWithLeaves(6); }
};

TEST_F(LateReportTest, WholeTransactionIsNotCutAfterTheForcedLogIsDeleted) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, round INT)");
  const auto insert_rows = [this](int round) {
    Execute(fmt::format("INSERT INTO t SELECT n + {0} * 100, {0} FROM numbers", round));
  };
  cluster_->RunFor(1s);
  insert_rows(0);
  cluster_->RunFor(20ms);
  insert_rows(1);
  cluster_->RunFor(20ms);
  stale_leaf_->Kill();
  cluster_->RunFor(5s);
  insert_rows(2);
  cluster_->RunFor(1s);
  LoseSecondLeaf();
  const std::vector other_pair = {&FindLeafOfOtherPair(),
                                  cluster_->FindPartner(FindLeafOfOtherPair())};
  for (SimulatedNode* leaf : other_pair) leaf->Kill();
  cluster_->RunFor(3s);
  Execute(fmt::format("REMOVE LEAF '{}' FORCE", lost_leaf_->name()));
  EXPECT_THAT(Query("SHOW WARNINGS"), testing::HasSubstr("DATA_LOSS is incomplete"));
  cluster_->RunFor(20s);
  for (SimulatedNode* leaf : other_pair) cluster_->StartNode(*leaf);
  cluster_->RunFor(20s);
  EXPECT_EQ(Query("SELECT round FROM t GROUP BY round HAVING COUNT(*) < 100"), "2");
  EXPECT_EQ(Query("SELECT DISTINCT RIGHT(row_image, 1) FROM twinleaf_recovery.force_1 WHERE "
                  "outcome = 'cut'"),
            "2");
}

// Like a leaf of release 0.4.0, one with a large `staged_part_size` sends no fragments.
TEST_F(LateReportTest, RepeatedScanWithoutFragmentsListsEachRowOnce) {
  simulation::ClusterOptions options{
      .aggregator_count = 5,
      .leaf_count = 6,
      .partition_count = 6,
      .engine = {.max_small_branch_size = 512, .max_unstaged_size = 4096, .staged_part_size = 4096},
      .witness_log_limit = 0};
  options.replication.log_retention_size = 64 << 20;
  StartSqlCluster(options);
  lost_leaf_ = &cluster_->GetPrimary(0);
  stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
  // Most partitions have writes of this table that the report omits.
  Execute("CREATE REFERENCE TABLE settings (id INT PRIMARY KEY)");
  Execute("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)");
  StopFirstLeaf();
  Execute("BEGIN");
  Execute("INSERT INTO settings VALUES (1), (2), (3)");
  Execute(
      "INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r "
      "WHERE n < 600) SELECT n, REPEAT('n', 20000) FROM r");
  Execute("COMMIT");
  cluster_->RunFor(5s);
  LoseSecondLeaf();
  const std::vector other_pair = {&FindLeafOfOtherPair(),
                                  cluster_->FindPartner(FindLeafOfOtherPair())};
  for (SimulatedNode* leaf : other_pair) leaf->Kill();
  cluster_->RunFor(3s);
  Execute(fmt::format("DETACH LEAF '{}' FORCE", lost_leaf_->name()));
  cluster_->RunFor(20s);
  for (SimulatedNode* leaf : cluster_->leaves()) {
    if (leaf == lost_leaf_) continue;
    leaf->options().engine.staged_part_size = 64 << 20;
    if (std::ranges::count(other_pair, leaf) != 0) continue;
    leaf->Kill();
    cluster_->StartNode(*leaf);
    cluster_->RunFor(5s);
  }
  for (SimulatedNode* leaf : other_pair) cluster_->StartNode(*leaf);
  cluster_->RunFor(20s);
  const std::string count = Query("SELECT COUNT(*) FROM t");
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT row_key) FROM twinleaf_recovery.force_1 WHERE "
                  "table_name = 't'"),
            count + "," + count);
}

}  // namespace
}  // namespace twinleaf::aggregator
