// What FORCE does to transactions, and what it reports.

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "execution/table_codec.h"
#include "io/fiber.h"
#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using DiskImage = simulated_io::SimulatedDisk::Image;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class ForcedTransactionTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override { StartWithTable(4); }

  void StartWithTable(int leaf_count, uint64_t seed = 1) {
    StartWithLeaves(leaf_count, seed);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT, amount INT)");
    Execute("INSERT INTO t SELECT n, n, 0 FROM numbers");
    cluster_->RunFor(1s);
  }

  // Returns the lowest id from `min_id` on whose partition has the primary `leaf`.
  int FindId(const SimulatedNode& leaf, int min_id = 1) {
    const auto table =
        catalog::Catalog::Decode(GetState().catalog()).value()->FindTable("shop", "t");
    const execution::IndexCodec codec(*table, table->GetPrimaryIndex());
    const uint32_t partition_count = cluster_->GetMap().partition_count();
    int id = min_id;
    while (&cluster_->GetPrimary(codec.GetPartition(Row{Value::Int(id)}, partition_count)) !=
           &leaf) {
      ++id;
    }
    return id;
  }

  std::vector<SimulatedNode*> GetPair(SimulatedNode& leaf) {
    return {&leaf, cluster_->FindPartner(leaf)};
  }

  SimulatedNode& GetCoordinator() { return cluster_->GetAggregator(3); }

  // Adds 1 to a row on each of `leaves`, and returns when they are about to sync their prepares.
  std::unique_ptr<TestClient> StartCommit(const std::vector<SimulatedNode*>& leaves) {
    auto client = Connect(3);
    EXPECT_EQ(client->Query("BEGIN"), "OK");
    for (const SimulatedNode* leaf : leaves) {
      EXPECT_EQ(client->Query(fmt::format("UPDATE t SET amount = 1 WHERE id = {}", FindId(*leaf))),
                "OK 1");
    }
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetExtraLatency(5ms);
    client->SendQuery("COMMIT");
    cluster_->RunFor(3ms);
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetExtraLatency({});
    return client;
  }

  void RestartNode(SimulatedNode& node) {
    node.Kill();
    cluster_->StartNode(node);
  }

  // Makes every leaf delete the outcomes so far, and write several checkpoints.
  void WriteLaterTransactions() {
    Execute("CREATE TABLE filler (id INT PRIMARY KEY, body TEXT)");
    for (int round = 0; round < 8; ++round) {
      Execute(fmt::format("REPLACE INTO filler SELECT n, REPEAT({}, 1000) FROM numbers", round));
      cluster_->RunFor(1s);
    }
    Execute("DROP TABLE filler");
  }

  void RestartPairWithImage(const DiskImage& image) {
    for (SimulatedNode* leaf : {stale_leaf_, lost_leaf_}) leaf->Kill();
    stale_leaf_->disk().RestoreImage(image);
    cluster_->StartNode(*stale_leaf_);
    cluster_->RunFor(15s);
  }

  std::string GetForceStatement() {
    return fmt::format("ATTACH LEAF '{}' FORCE", stale_leaf_->name());
  }

  void ForceImage(const DiskImage& image) {
    RestartPairWithImage(image);
    Execute(GetForceStatement());
  }

  // Returns the tables that have a finding of `kind`.
  std::string ListFindings(std::string_view kind) {
    return Query(fmt::format(
        "SELECT table_name FROM information_schema.data_loss WHERE kind = '{}' ORDER BY 1", kind));
  }

  std::string CountFindings(std::string_view kind) {
    return Query(
        fmt::format("SELECT COUNT(*) FROM information_schema.data_loss WHERE kind = '{}'", kind));
  }

  // The image has prepare records that never reached the replica, which then became the primary.
  void ForceImageWithRefusedCommit(int later_failover_count) {
    StartWithTable(4);
    const int first_id = FindId(*stale_leaf_, 1000);
    std::string rows = fmt::format("({}, 0, 1)", first_id);
    for (int id = first_id, count = 0; count < 8; ++count) {
      id = FindId(*stale_leaf_, id + 1);
      rows += fmt::format(", ({}, 0, 1)", id);
    }
    Execute("BEGIN");
    Execute("INSERT INTO t VALUES " + rows);
    cluster_->fabric().SetBlocked(stale_leaf_->name(), lost_leaf_->name(), true);
    client_->SendQuery("COMMIT");
    cluster_->RunFor(50ms);
    stale_leaf_->LosePower();
    const DiskImage image = stale_leaf_->disk().CaptureImage();
    ASSERT_THAT(client_->ReadAnswer(), StartsWith("ERROR 1213"));
    cluster_->fabric().Heal();
    for (int count = 0; count <= later_failover_count; ++count) {
      StopFirstLeaf();
      cluster_->StartNode(*stale_leaf_);
      ExpectHealthy();
    }
    Execute("UPDATE t SET tag = 0");
    ForceImage(image);
  }

  void ExpectAbortedOrInDoubt() {
    const std::string sum = Query("SELECT SUM(amount) FROM t");
    // An expected failure:
    // journal/bugs/fixed/recovery/force-revives-refused-write-after-stale-images.md.
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sum, "0") << "a refused write exists", "refused write");
    EXPECT_TRUE(sum == "0" || ListFindings("in_doubt_transactions") == "t")
        << "SUM(amount) is " << sum << ", and no transaction is reported as in doubt";
  }
};

TEST_F(ForcedTransactionTest, CommitRecordInARetainedLogCommitsTheForcedBranch) {
  Execute("UPDATE t SET amount = 1");
  const DiskImage image = stale_leaf_->disk().CaptureImage();
  WriteLaterTransactions();
  for (SimulatedNode* leaf : GetPair(FindLeafOfOtherPair())) RestartNode(*leaf);
  ExpectHealthy();
  ForceImage(image);
  EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "100");
  EXPECT_EQ(Query("SELECT DISTINCT kind FROM information_schema.data_loss"), "lost_writes");
}

TEST_F(ForcedTransactionTest, BranchesStayFrozenIfTheForcedLeafRestartsBeforeTheirDecision) {
  // The other pair would answer at once that it has no outcome, because it has the anchor.
  lost_leaf_ = &FindLeafOfOtherPair();
  stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
  Execute("UPDATE t SET amount = 1");
  const DiskImage image = stale_leaf_->disk().CaptureImage();
  WriteLaterTransactions();
  RestartPairWithImage(image);
  cluster_->GetMaster().SetMapWithheld(true);
  client_->SendQuery(GetForceStatement());
  cluster_->RunFor(2s);
  RestartNode(*stale_leaf_);
  cluster_->RunFor(3s);
  ASSERT_EQ(CountEvents("data_loss_accepted"), 1);
  ASSERT_EQ(CountEvents("repair_warning"), 0);
  cluster_->GetMaster().SetMapWithheld(false);
  ASSERT_THAT(client_->ReadAnswer(), StartsWith("OK"));
  EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "100");
}

// Only the anchor knows the participants of so wide a transaction, and its branches are staged.
TEST_F(ForcedTransactionTest, WideStagedTransactionIsWholeOrAbsentOrReportedAsCut) {
  std::set<std::string> sums;
  for (Duration delay = 0ms; !sums.contains("1000"); delay += 4ms) {
    ASSERT_LT(delay, 400ms);
    StartSqlCluster({.aggregator_count = 5,
                     .partition_count = 72,
                     .shard_count = 2,
                     .engine = {.max_small_branch_size = 512,
                                .max_unstaged_size = 1024,
                                .staged_part_size = 4096},
                     .witness_log_limit = 0});
    lost_leaf_ = &cluster_->GetPrimary(0);
    stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT)");
    Execute(
        "INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r "
        "WHERE n < 1000) SELECT n, 0 FROM r");
    cluster_->RunFor(2s);
    client_->SendQuery("UPDATE t SET amount = 1");
    cluster_->RunFor(delay);
    const DiskImage image = stale_leaf_->disk().CaptureImage();
    ASSERT_EQ(client_->ReadAnswer(), "OK 1000");
    cluster_->RunFor(8s);
    Execute("CREATE REFERENCE TABLE marker SELECT 1 AS n");
    ForceImage(image);
    const std::string sum = *sums.insert(Query("SELECT SUM(amount) FROM t")).first;
    if (sum == "0" || sum == "1000") {
      // Each write of a reference table in the lost interval is listed.
      EXPECT_EQ(ListFindings("cut_transactions"), "marker");
    } else {
      EXPECT_EQ(Query("SELECT COUNT(*) FROM twinleaf_recovery.force_1 WHERE outcome = 'cut'"), sum);
    }
  }
  EXPECT_GT(sums.size(), 1);
}

TEST_F(ForcedTransactionTest, GapInTheLogsIsReportedWithTheRowsOfTheBranch) {
  for (SimulatedNode* leaf : GetPair(FindLeafOfOtherPair())) {
    leaf->options().replication.log_retention_size = 0;
    RestartNode(*leaf);
  }
  ExpectHealthy();
  Execute("UPDATE t SET amount = 1");
  const DiskImage image = stale_leaf_->disk().CaptureImage();
  WriteLaterTransactions();
  ForceImage(image);
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("of table 'shop.t' was in doubt"));
  EXPECT_EQ(ListFindings("in_doubt_transactions"), "t");
  EXPECT_EQ(ListFindings("log_gap"), "NULL");
  // An expected failure: journal/design/log-retention.md.
  const std::string sum = Query("SELECT SUM(amount) FROM t");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sum, "100") << "a commit is cut", "commit is cut");
  const std::vector<std::string> images = absl::StrSplit(
      Query(
          "SELECT row_image FROM twinleaf_recovery.force_1 WHERE outcome = 'in_doubt_rolled_back'"),
      ';');
  for (const std::string& row_image : images) Execute("REPLACE INTO t SET " + row_image);
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(amount) FROM t"), "100,100");
}

TEST_F(ForcedTransactionTest, DecisionWaitsForAParticipantThatIsDown) {
  Execute("CREATE TABLE u (id INT PRIMARY KEY)");
  Execute("UPDATE t SET amount = 1");
  const DiskImage image = stale_leaf_->disk().CaptureImage();
  WriteLaterTransactions();
  const std::vector<SimulatedNode*> other_pair = GetPair(FindLeafOfOtherPair());
  const int id = FindId(*stale_leaf_);
  for (SimulatedNode* leaf : other_pair) leaf->Kill();
  ForceImage(image);
  Execute(fmt::format("INSERT INTO u VALUES ({})", id));
  EXPECT_EQ(Query("SELECT DISTINCT is_complete FROM information_schema.data_loss"), "NO");
  RestartNode(*stale_leaf_);
  RestartNode(cluster_->GetMaster());
  cluster_->RunFor(5s);
  for (SimulatedNode* leaf : other_pair) cluster_->StartNode(*leaf);
  cluster_->RunFor(20s);
  EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "100");
  EXPECT_EQ(Query("SELECT DISTINCT is_complete FROM information_schema.data_loss"), "YES");
}

TEST_F(ForcedTransactionTest, WithdrawnCommitStaysAborted) {
  for (const bool loses_coordinator_disk : {false, true}) {
    StartWithTable(4);
    SimulatedNode& other_leaf = FindLeafOfOtherPair();
    const auto client = StartCommit({lost_leaf_, &other_leaf});
    cluster_->fabric().SetBlocked(other_leaf.name(), GetCoordinator().name(), true);
    cluster_->RunFor(50ms);
    const DiskImage image = stale_leaf_->disk().CaptureImage();
    for (SimulatedNode* leaf : GetPair(other_leaf)) leaf->Kill();
    ASSERT_THAT(client->ReadAnswer(), StartsWith("ERROR 1213"));
    cluster_->fabric().Heal();
    for (SimulatedNode* node : {&GetCoordinator(), stale_leaf_, lost_leaf_}) node->Kill();
    if (loses_coordinator_disk) GetCoordinator().disk().RestoreImage({});
    cluster_->StartNode(GetCoordinator());
    for (SimulatedNode* leaf : GetPair(other_leaf)) cluster_->StartNode(*leaf);
    ForceImage(image);
    EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "0");
    EXPECT_EQ(ListFindings("in_doubt_transactions"), "");
  }
}

TEST_F(ForcedTransactionTest, WithdrawnCommitIsAbortedOrReportedWithAStaleCoordinatorImage) {
  for (const bool blocks_witnesses : {false, true}) {
    StartWithTable(4);
    const DiskImage coordinator_image = GetCoordinator().disk().CaptureImage();
    SimulatedNode& other_leaf = FindLeafOfOtherPair();
    const auto client = StartCommit({lost_leaf_, &other_leaf});
    cluster_->fabric().SetBlocked(other_leaf.name(), GetCoordinator().name(), true);
    cluster_->RunFor(50ms);
    const DiskImage image = stale_leaf_->disk().CaptureImage();
    for (SimulatedNode* leaf : GetPair(other_leaf)) leaf->Kill();
    for (const SimulatedNode* aggregator : cluster_->aggregators()) {
      if (aggregator == &GetCoordinator()) continue;
      cluster_->fabric().SetBlocked(GetCoordinator().name(), aggregator->name(), blocks_witnesses);
    }
    ASSERT_THAT(client->ReadAnswer(), StartsWith("ERROR 1213"));
    for (SimulatedNode* node : {&GetCoordinator(), stale_leaf_, lost_leaf_}) node->LosePower();
    cluster_->RunFor(5s);
    cluster_->fabric().Heal();
    GetCoordinator().disk().RestoreImage(coordinator_image);
    cluster_->StartNode(GetCoordinator());
    for (SimulatedNode* leaf : GetPair(other_leaf)) cluster_->StartNode(*leaf);
    ForceImage(image);
    if (blocks_witnesses) {
      ExpectAbortedOrInDoubt();
    } else {
      EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "0");
    }
  }
}

TEST_F(ForcedTransactionTest, CommitThatASuccessorHasRefusedStaysAborted) {
  for (const int later_failover_count : {0, 2}) {
    ASSERT_NO_FATAL_FAILURE(ForceImageWithRefusedCommit(later_failover_count));
    EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "0") << later_failover_count;
    EXPECT_EQ(CountFindings("unverified_writes"), "0");
  }
}

TEST_F(ForcedTransactionTest, RefusedCommitIsReportedAfterManyFailovers) {
  ASSERT_NO_FATAL_FAILURE(ForceImageWithRefusedCommit(/*later_failover_count=*/10));
  ExpectAbortedOrInDoubt();
  EXPECT_EQ(CountFindings("unverified_writes"), "1");
}

TEST_F(ForcedTransactionTest, WithdrawalNeedsNoMasterAndNoOtherAggregator) {
  SimulatedNode& other_leaf = FindLeafOfOtherPair();
  const auto client = StartCommit({lost_leaf_, &other_leaf});
  for (SimulatedNode* leaf : GetPair(other_leaf)) leaf->Kill();
  for (SimulatedNode* aggregator : cluster_->aggregators()) {
    if (aggregator != &GetCoordinator()) aggregator->SetPaused(true);
  }
  const Duration start_time = cluster_->now();
  EXPECT_THAT(client->ReadAnswer(), StartsWith("ERROR 1213"));
  EXPECT_LT(cluster_->now() - start_time, 3s);
}

TEST_F(ForcedTransactionTest, PreparesAloneCommitAndAreInDoubtOnlyAfterTheCoordinatorsRestart) {
  for (const std::string_view fault : {"none", "restart", "lost disk"}) {
    StartWithTable(4);
    ASSERT_EQ(StartCommit({lost_leaf_, stale_leaf_})->ReadAnswer(), "OK");
    const DiskImage image = stale_leaf_->disk().CaptureImage();
    WriteLaterTransactions();
    if (fault != "none") {
      GetCoordinator().Kill();
      if (fault == "lost disk") GetCoordinator().disk().RestoreImage({});
      cluster_->StartNode(GetCoordinator());
    }
    ForceImage(image);
    EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "2");
    EXPECT_EQ(ListFindings("in_doubt_transactions"), fault == "none" ? "" : "t");
  }
}

// The forced pair has lost its prepare record, and the coordinator's commit has reached nobody.
TEST_F(ForcedTransactionTest, DelayedCommitDuringTheRecoverySplitsNoSurvivors) {
  std::set<std::string> sums;
  for (Duration delay = 0ms; delay <= 3s; delay += 200ms) {
    StartWithTable(6);
    SimulatedNode& first = FindLeafOfOtherPair();
    SimulatedNode& second = **std::ranges::find_if(cluster_->leaves(), [&](SimulatedNode* leaf) {
      return !std::set{stale_leaf_, lost_leaf_, &first, cluster_->FindPartner(first)}.contains(
          leaf);
    });
    const DiskImage image = stale_leaf_->disk().CaptureImage();
    Execute("UPDATE t SET tag = 0");
    cluster_->RunFor(1s);
    const auto client = StartCommit({lost_leaf_, &first, &second});
    for (const SimulatedNode* leaf : {lost_leaf_, &first, &second}) {
      cluster_->fabric().SetBlocked(GetCoordinator().name(), leaf->name(), true);
    }
    ASSERT_EQ(client->ReadAnswer(), "OK");
    RestartPairWithImage(image);
    stale_leaf_->disk().SetExtraLatency(400ms);
    client_->SendQuery(GetForceStatement());
    cluster_->RunFor(delay);
    cluster_->fabric().SetBlocked(GetCoordinator().name(), first.name(), false);
    ASSERT_THAT(client_->ReadAnswer(), StartsWith("OK"));
    sums.insert(Query("SELECT SUM(amount) FROM t"));
  }
  EXPECT_THAT(sums, ::testing::ElementsAre("0", "2"));
}

TEST_F(ForcedTransactionTest, EachTransactionIsWholeOrAbsentOrReportedAsCut) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    StartWithTable(6, seed);
    Execute("CREATE TABLE entries (id INT PRIMARY KEY, transfer INT)");
    std::map<int, std::string> answers;
    bool is_stopped = false;
    io::FiberGroup writers(cluster_->client_environment().loop);
    for (int index = 0; index < 5; ++index) {
      writers.Start([&, index] {
        for (const auto client = Connect(index); !is_stopped; io::SleepFiber(20ms)) {
          const auto transfer = static_cast<int>(answers.size());
          std::string& answer = answers[transfer];
          answer = client->Query(fmt::format(
              "INSERT INTO entries VALUES (3 * {0}, {0}), (3 * {0} + 1, {0}), (3 * {0} + 2, {0})",
              transfer));
        }
      });
    }
    cluster_->RunFor(500ms);
    const DiskImage image = stale_leaf_->disk().CaptureImage();
    const std::map<int, std::string> earlier_answers = answers;
    if (seed % 2 == 0) stale_leaf_->Kill();
    cluster_->RunFor(2s);
    is_stopped = true;
    if (seed % 2 == 0) {
      LoseSecondLeaf();
      Execute(fmt::format("REMOVE LEAF '{}' FORCE", lost_leaf_->name()));
    } else {
      ForceImage(image);
    }
    cluster_->RunFor(25s);

    const std::string partial_transfers =
        Query("SELECT transfer FROM entries GROUP BY transfer HAVING COUNT(*) < 3 ORDER BY 1");
    EXPECT_NE(partial_transfers, "");
    EXPECT_EQ(Query("SELECT DISTINCT CAST(SUBSTRING_INDEX(row_image, ' ', -1) AS SIGNED) "
                    "FROM twinleaf_recovery.force_1 WHERE outcome = 'cut' ORDER BY 1"),
              partial_transfers);
    for (const auto& [transfer, answer] : answers) {
      const auto count_rows = [&, id = transfer] {
        return Query(fmt::format("SELECT COUNT(*) FROM entries WHERE transfer = {}", id));
      };
      if (earlier_answers.contains(transfer) && earlier_answers.at(transfer) == "OK 3") {
        EXPECT_EQ(count_rows(), "3") << "seed " << seed << ", transfer " << transfer;
      } else if (answer.starts_with("ERROR 1213")) {
        EXPECT_EQ(count_rows(), "0") << "seed " << seed << ", transfer " << transfer;
      }
    }
  }
}

TEST_F(ForcedTransactionTest, WideTransactionIsCutOnlyIfAParticipantIsForced) {
  StartSqlCluster(
      {.aggregator_count = 5, .leaf_count = 4, .partition_count = 144, .witness_log_limit = 0});
  // The other pair has partition 0, which is the anchor of both transactions.
  SimulatedNode& anchor_leaf = cluster_->GetPrimary(0);
  const std::vector<SimulatedNode*> surviving_pair = GetPair(anchor_leaf);
  lost_leaf_ = *std::ranges::find_if(cluster_->leaves(), [&](SimulatedNode* leaf) {
    return std::ranges::count(surviving_pair, leaf) == 0;
  });
  stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("CREATE TABLE cut_rows LIKE t");
  std::vector<std::string> rows;
  for (const SimulatedNode* leaf : surviving_pair) {
    for (int id = 0, count = 0; count < 300; ++count) {
      id = FindId(*leaf, id + 1);
      rows.push_back(fmt::format("({})", id));
    }
  }
  const std::string values = absl::StrJoin(rows, ", ");
  StopFirstLeaf();
  Execute("INSERT INTO t VALUES " + values);
  Execute(fmt::format("INSERT INTO cut_rows VALUES {}, ({})", values, FindId(*lost_leaf_)));
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "600");
  EXPECT_EQ(ListFindings("cut_transactions"), "cut_rows");
  EXPECT_EQ(Query("SELECT table_name, COUNT(*) FROM twinleaf_recovery.force_1 GROUP BY 1"),
            "cut_rows,600");
}

TEST_F(ForcedTransactionTest, CutDeletionIsReportedWithItsKey) {
  const int id = FindId(FindLeafOfOtherPair());
  StopFirstLeaf();
  Execute(fmt::format("DELETE FROM t WHERE id IN ({}, {})", id, FindId(*lost_leaf_)));
  ForceStaleLeaf();
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("Table 'shop.t' keeps 1 row changes"));
  EXPECT_EQ(Query("SELECT outcome, table_name, operation, row_key FROM twinleaf_recovery.force_1"),
            fmt::format("cut,t,delete,`id` = {}", id));
  Execute("ALTER TABLE twinleaf_recovery.force_1 ADD INDEX (commit_time)");
  ExpectConsistentEntries();
  Execute("DROP DATABASE twinleaf_recovery");
}

TEST_F(ForcedTransactionTest, CutTransactionIsReportedAfterARewriteOfThePrimaryKey) {
  const int id = FindId(FindLeafOfOtherPair());
  StopFirstLeaf();
  Execute(fmt::format("DELETE FROM t WHERE id IN ({}, {})", id, FindId(*lost_leaf_)));
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (tag)");
  Execute("RENAME TABLE t TO u");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT table_name, row_key FROM twinleaf_recovery.force_1 "
                  "WHERE operation = 'delete'"),
            fmt::format("u,`id` = {}", id));
}

class UndoStatementTest : public ForcedTransactionTest {
 protected:
  void SetUp() override {
    ForcedTransactionTest::SetUp();
    Execute("SET GLOBAL log_bin = ON");
    Execute("CREATE TABLE orders (id INT PRIMARY KEY)");
    healthy_id_ = FindId(FindLeafOfOtherPair());
    forced_id_ = FindId(*lost_leaf_);
  }

  // Commits `statement` together with a write that FORCE loses.
  void CommitCutTransaction(const std::string& statement) {
    Execute("BEGIN");
    Execute(statement);
    Execute(fmt::format("REPLACE INTO orders VALUES ({})", forced_id_));
    Execute("COMMIT");
  }

  // Returns the number of statements.
  size_t RunUndoStatements() {
    EXPECT_THAT(Query("SELECT undo_statement FROM twinleaf_recovery.force_1 "
                      "WHERE undo_statement IS NOT NULL ORDER BY commit_time DESC"),
                ::testing::Not(StartsWith("ERROR")));
    const auto rows = client_->rows().value_or(std::vector<TestClient::TextRow>());
    for (const TestClient::TextRow& row : rows) EXPECT_EQ(Query(*row[0]), "OK 1") << *row[0];
    return rows.size();
  }

  int healthy_id_ = 0;
  int forced_id_ = 0;
};

TEST_F(UndoStatementTest, RowsFollowLaterSchemaChanges) {
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("UPDATE t SET amount = 5 WHERE id = {}", healthy_id_));
  Execute("ALTER TABLE t MODIFY tag DECIMAL(10, 2)");
  Execute("ALTER TABLE t ADD next_id INT NOT NULL DEFAULT (id + 1), ADD twice INT AS (2 * id)");
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, next_id), ADD SHARD KEY (id)");
  Execute("ALTER TABLE t RENAME COLUMN amount TO total");
  ForceStaleLeaf();
  EXPECT_THAT(Query("SELECT row_image FROM twinleaf_recovery.force_1"),
              HasSubstr(fmt::format("`tag` = {}.00, `total` = 5, `next_id` = {}", healthy_id_,
                                    healthy_id_ + 1)));
  EXPECT_EQ(RunUndoStatements(), 1);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t WHERE tag = id AND total = 0 AND next_id = id + 1"),
            "100");
}

TEST_F(UndoStatementTest, RowWithoutALaterRandomValueHasNoImage) {
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("UPDATE t SET amount = 5 WHERE id = {}", healthy_id_));
  Execute("SET GLOBAL log_bin = OFF");
  Execute("ALTER TABLE t ADD token CHAR(36) DEFAULT (UUID())");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(row_image), COUNT(undo_statement) "
                  "FROM twinleaf_recovery.force_1"),
            "1,0,0");
}

TEST_F(UndoStatementTest, CopiesOfAKeyChangeAreNotReversed) {
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("DELETE FROM t WHERE id = {}", healthy_id_));
  Execute("ALTER TABLE t ADD SHARD KEY (amount, tag)");
  // Those of these rows that are in a forced partition are lost.
  CommitCutTransaction("INSERT INTO t SELECT -n, n, 1 FROM numbers");
  ForceStaleLeaf();
  ASSERT_NE(Query("SELECT COUNT(*) FROM t WHERE id < 0"), "0");
  RunUndoStatements();
  EXPECT_EQ(Query("SELECT COUNT(*), MIN(id) FROM t"), "100,1");
}

TEST_F(UndoStatementTest, MovesThatTheRepairCompletesAreNotReversed) {
  const int other_id = FindId(FindLeafOfOtherPair(), healthy_id_ + 1);
  StopFirstLeaf();
  Execute("BEGIN");
  Execute(fmt::format("UPDATE t SET id = {} WHERE id = {}", FindId(*lost_leaf_, 200), healthy_id_));
  Execute(fmt::format("UPDATE t SET id = {} WHERE id = {}", FindId(FindLeafOfOtherPair(), 300),
                      forced_id_));
  Execute(fmt::format("UPDATE t SET amount = 5 WHERE id = {}", other_id));
  Execute("COMMIT");
  ForceStaleLeaf();
  EXPECT_EQ(RunUndoStatements(), 1);
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT tag), SUM(amount) FROM t"), "100,100,0");
}

TEST_F(UndoStatementTest, ChangeOfAReferenceTableIsListedOnce) {
  Execute("CREATE REFERENCE TABLE stock (id INT PRIMARY KEY, quantity INT, price INT)");
  Execute("INSERT INTO stock VALUES (1, 100, 7), (2, 100, 8)");
  StopFirstLeaf();
  CommitCutTransaction("UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
  Execute("ALTER TABLE stock MODIFY price DECIMAL(10, 2)");
  ForceStaleLeaf();
  EXPECT_EQ(ListFindings("cut_transactions"), "stock");
  EXPECT_EQ(Query("SELECT DISTINCT outcome FROM twinleaf_recovery.force_1"), "possibly_cut");
  EXPECT_EQ(RunUndoStatements(), 1);
  EXPECT_EQ(Query("SELECT * FROM stock ORDER BY id"), "1,100,7.00;2,100,8.00");
}

TEST_F(UndoStatementTest, ReversalOfAParentsKeyChangeKeepsItsChildren) {
  Execute(
      "CREATE TABLE parents (tenant INT, id INT, PRIMARY KEY (tenant, id), SHARD KEY (tenant))");
  Execute(
      "CREATE TABLE children (tenant INT, id INT, parent INT, PRIMARY KEY (tenant, id), "
      "SHARD KEY (tenant), FOREIGN KEY (tenant, parent) REFERENCES parents (tenant, id) "
      "ON UPDATE CASCADE ON DELETE CASCADE)");
  Execute(fmt::format("INSERT INTO parents VALUES ({}, 1)", healthy_id_));
  Execute(fmt::format("INSERT INTO children VALUES ({0}, 1, 1), ({0}, 2, 1)", healthy_id_));
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("UPDATE parents SET id = 2 WHERE tenant = {}", healthy_id_));
  ForceStaleLeaf();
  EXPECT_EQ(RunUndoStatements(), 4);
  EXPECT_EQ(Query("SELECT id FROM parents"), "1");
  EXPECT_EQ(Query("SELECT id, parent FROM children ORDER BY id"), "1,1;2,1");
}

TEST_F(UndoStatementTest, JsonDocumentsKeepTheTypesOfTheirScalars) {
  Execute("CREATE TABLE documents (id INT PRIMARY KEY, note INT, body JSON)");
  const int other_id = FindId(FindLeafOfOtherPair(), healthy_id_ + 1);
  for (const int id : {healthy_id_, other_id}) {
    Execute(fmt::format(
        "INSERT INTO documents VALUES ({}, 0, JSON_OBJECT('it''s', JSON_ARRAY(1.50, 'a', NULL, "
        "12345678901234567.89, CAST(7 AS DECIMAL), 2e0, DATE '2020-01-02', TIME '03:04:05', "
        "TIMESTAMP '2020-01-02 03:04:05'{})))",
        id, id == healthy_id_ ? ", x'00ff'" : ""));
  }
  const std::string query =
      "SELECT d.*, JSON_TYPE(JSON_EXTRACT(body, CONCAT('$.\"it''s\"[', n - 1, ']'))) "
      "FROM documents AS d JOIN numbers ON n <= 10 ORDER BY id, n";
  const std::string rows = Query(query);
  ASSERT_THAT(rows, HasSubstr("BLOB"));
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("UPDATE documents SET note = 1 WHERE id = {}", healthy_id_));
  CommitCutTransaction(fmt::format("DELETE FROM documents WHERE id = {}", other_id));
  ForceStaleLeaf();
  EXPECT_EQ(RunUndoStatements(), 2);
  EXPECT_EQ(Query(query), rows);
}

TEST_F(UndoStatementTest, AssignedJsonDocumentsKeepScalarsFromColumnsOfEveryType) {
  Execute("CREATE TABLE documents (id INT PRIMARY KEY, body JSON)");
  Execute(
      "CREATE TABLE scalars (a TIMESTAMP(3), b TIMESTAMP, c BIT(12), d BIT(64), e BINARY(3), "
      "f VARBINARY(3), g TINYBLOB, h BLOB, i MEDIUMBLOB, j LONGBLOB, k INT UNSIGNED, l BIGINT)");
  Execute(
      "INSERT INTO scalars VALUES ('2020-01-02 03:04:05.5', FROM_UNIXTIME(1), 261, ~0, x'ff', '', "
      "x'00ff', 'it''s', x'5c80', '', 7, 1 << 40)");
  const int other_id = FindId(FindLeafOfOtherPair(), healthy_id_ + 1);
  for (const int id : {healthy_id_, other_id}) {
    Execute(fmt::format(
        "INSERT INTO documents SELECT {}, JSON_ARRAY(a, b, c, d, e, f, g, h, i, j, k, l) "
        "FROM scalars",
        id));
  }
  const std::string query =
      "SELECT id, JSON_EXTRACT(body, CONCAT('$[', n - 1, ']')), "
      "JSON_TYPE(JSON_EXTRACT(body, CONCAT('$[', n - 1, ']'))) "
      "FROM documents JOIN numbers ON n <= 12 ORDER BY id, n";
  const std::string rows = Query(query);
  ASSERT_THAT(rows, HasSubstr("\"1970-01-01 00:00:01.000000\",TIMESTAMP"));
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("UPDATE documents SET body = '1' WHERE id = {}", healthy_id_));
  CommitCutTransaction(fmt::format("DELETE FROM documents WHERE id = {}", other_id));
  ForceStaleLeaf();
  EXPECT_EQ(RunUndoStatements(), 2);
  EXPECT_EQ(Query(query), rows);
}

TEST_F(UndoStatementTest, JsonTimestampOutsideTheUtcRangeKeepsItsValueAndType) {
  Execute("CREATE TABLE documents (id INT PRIMARY KEY, time TIMESTAMP, body JSON)");
  Execute("SET time_zone = '-05:00'");
  Execute(fmt::format("INSERT INTO documents VALUES ({}, FROM_UNIXTIME(1), CAST(time AS JSON))",
                      healthy_id_));
  Execute("SET time_zone = '+00:00'");
  ASSERT_EQ(Query("SELECT JSON_TYPE(body) FROM documents"), "TIMESTAMP");
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("DELETE FROM documents WHERE id = {}", healthy_id_));
  ForceStaleLeaf();
  EXPECT_EQ(RunUndoStatements(), 1);
  EXPECT_EQ(Query("SELECT body FROM documents"), "\"1969-12-31 19:00:01.000000\"");
  EXPECT_EQ(Query("SELECT JSON_TYPE(body) FROM documents"), "TIMESTAMP");
}

TEST_F(UndoStatementTest, JsonScalarOfAGeometryKeepsItsFieldType) {
  Execute("CREATE TABLE documents (id INT PRIMARY KEY, body JSON)");
  Execute(fmt::format("INSERT INTO documents VALUES ({}, TWINLEAF_JSON_SCALAR(255, x'00ff'))",
                      healthy_id_));
  StopFirstLeaf();
  CommitCutTransaction(fmt::format("DELETE FROM documents WHERE id = {}", healthy_id_));
  ForceStaleLeaf();
  EXPECT_EQ(RunUndoStatements(), 1);
  EXPECT_EQ(Query("SELECT body FROM documents"), "\"base64:type255:AP8=\"");
}

class ReferenceRepairTest : public ForcedTransactionTest {
 protected:
  void SetUp() override { StartWithTable(6); }
};

TEST_F(ReferenceRepairTest, NeedsNoParticularHealthyPair) {
  const std::vector<SimulatedNode*> first_pair = {lost_leaf_, stale_leaf_};
  lost_leaf_ = &FindLeafOfOtherPair();
  stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
  Execute("CREATE REFERENCE TABLE names (id INT PRIMARY KEY, name TEXT)");
  const int id = FindId(*lost_leaf_);
  StopFirstLeaf();
  Execute("INSERT INTO names VALUES (0, 'zero')");
  cluster_->RunFor(1s);
  for (SimulatedNode* leaf : first_pair) leaf->Kill();
  LoseSecondLeaf();
  SubmitForce();
  cluster_->RunFor(10s);
  EXPECT_EQ(
      Query(fmt::format("SELECT name FROM t JOIN names ON names.id = amount WHERE t.id = {}", id)),
      "zero");
}

// The pair of partition 0 has committed the write, and fails before the source of the repair hears
// so.
TEST_F(ReferenceRepairTest, WaitsForAWriteThatIsPreparedInItsSource) {
  for (const char* statement : {"INSERT INTO names VALUES (0, 'new')",
                                "UPDATE names SET name = 'new'", "DELETE FROM names"}) {
    SCOPED_TRACE(statement);
    StartWithTable(6);
    const std::vector<SimulatedNode*> first_pair = {lost_leaf_, stale_leaf_};
    lost_leaf_ = &FindLeafOfOtherPair();
    stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
    Execute("CREATE REFERENCE TABLE names (id INT PRIMARY KEY, name TEXT)");
    if (statement[0] != 'I') Execute("INSERT INTO names VALUES (0, 'old')");
    StopFirstLeaf();
    const auto client = Connect(3);
    ASSERT_EQ(client->Query("BEGIN"), "OK");
    ASSERT_EQ(client->Query(statement), "OK 1");
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetExtraLatency(5ms);
    client->SendQuery("COMMIT");
    cluster_->RunFor(3ms);
    for (SimulatedNode* leaf : cluster_->leaves()) {
      leaf->disk().SetExtraLatency({});
      if (std::ranges::count(first_pair, leaf) != 0) continue;
      cluster_->fabric().SetBlocked(GetCoordinator().name(), leaf->name(), true);
    }
    ASSERT_EQ(client->ReadAnswer(), "OK");
    cluster_->RunFor(100ms);
    for (SimulatedNode* leaf : first_pair) leaf->Kill();
    // A broken connection would still deliver a random part of its data, which has the decision.
    for (const SimulatedNode* leaf : cluster_->leaves()) {
      cluster_->fabric().StallConnections(GetCoordinator().name(), leaf->name());
    }
    RestartNode(GetCoordinator());
    cluster_->fabric().Heal();
    LoseSecondLeaf();
    SubmitForce();
    cluster_->RunFor(10s);
    EXPECT_THAT(GetState().repaired_table_ids(), ::testing::SizeIs(1));
    for (SimulatedNode* leaf : first_pair) cluster_->StartNode(*leaf);
    cluster_->RunFor(20s);
    EXPECT_EQ(Query("SELECT COUNT(*), MIN(name) FROM t JOIN names ON names.id = amount"),
              statement[0] == 'D' ? "0,NULL" : "100,new");
    ExpectConsistentEntries();
  }
}

TEST_F(ForcedTransactionTest, CutLoadIsReported) {
  Execute("CREATE TABLE loaded (id INT PRIMARY KEY, body TEXT)");
  std::string file;
  for (int id = 0; id < 20000; ++id) file += fmt::format("{}\t{}\n", id, std::string(1000, 'x'));
  client_->SetLocalFile(file);
  StopFirstLeaf();
  Execute("LOAD DATA LOCAL INFILE 'rows' INTO TABLE loaded");
  ForceStaleLeaf();
  EXPECT_EQ(ListFindings("cut_load"), "loaded");
}

TEST_F(ForcedTransactionTest, RowExistsOnceIfThePairIsLostAtAnyTimeAfterTheVoteForItsMove) {
  for (const bool leaves_forced_pair : {false, true}) {
    for (const Duration delay : {0ms, 3ms, 4ms, 6ms, 100ms}) {
      StartWithTable(4);
      StopFirstLeaf();
      SimulatedNode* source = &FindLeafOfOtherPair();
      SimulatedNode* target = lost_leaf_;
      if (leaves_forced_pair) std::swap(source, target);
      const auto client = Connect(3);
      client->Query("BEGIN");
      ASSERT_EQ(client->Query(fmt::format("UPDATE t SET id = {} WHERE id = {}",
                                          FindId(*target, 1000), FindId(*source))),
                "OK 1");
      client->SendQuery("COMMIT");
      cluster_->RunFor(delay + 1ms);
      RestartNode(GetCoordinator());
      LoseSecondLeaf();
      Execute(fmt::format("REMOVE LEAF '{}' FORCE", lost_leaf_->name()));
      EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT tag) FROM t"), "100,100");
    }
  }
}

TEST_F(ForcedTransactionTest, MovedRowsReturnAsTheirTransactionHasCommittedThem) {
  const std::vector<std::vector<std::string>> transactions = {
      {"UPDATE m SET tag = -tag"},
      {"DELETE FROM m WHERE b % 2 = 0"},
      {"UPDATE m SET b = b + 1000", "UPDATE m SET b = b + 1000, tag = 7"},
      {"UPDATE m SET a = a + 1000", "UPDATE m SET b = 0", "UPDATE m SET a = a - 1 ORDER BY a"},
      {"SAVEPOINT s", "UPDATE m SET a = a + 1000", "ROLLBACK TO s", "UPDATE m SET tag = 7"},
      {"DELETE FROM m WHERE a > 1050", "UPDATE m SET a = a + 50, b = b + 50"},
  };
  for (const bool uses_image : {false, true}) {
    for (const std::vector<std::string>& statements : transactions) {
      StartWithLeaves(4);
      Execute("CREATE TABLE m (a INT, b INT, tag INT, PRIMARY KEY (a, b), SHARD KEY (a))");
      Execute("INSERT INTO m SELECT n, n, n FROM numbers");
      cluster_->RunFor(1s);
      const DiskImage image = stale_leaf_->disk().CaptureImage();
      if (!uses_image) StopFirstLeaf();
      Execute("BEGIN");
      Execute("UPDATE m SET a = a + 1000, tag = -tag");
      for (const std::string& statement : statements) Execute(statement);
      Execute("COMMIT");
      Execute("CREATE REFERENCE TABLE committed_rows SELECT * FROM m");
      uses_image ? ForceImage(image) : ForceStaleLeaf();
      // A row that never left the forced pair can have its values from before the transaction.
      EXPECT_EQ(Query("SELECT * FROM m WHERE NOT (a = b AND b = tag) AND "
                      "(a, b, tag) NOT IN (SELECT * FROM committed_rows)"),
                "")
          << statements.back();
      EXPECT_EQ(
          Query("SELECT COUNT(*) BETWEEN (SELECT COUNT(*) FROM committed_rows) AND 100 FROM m"),
          "1")
          << statements.back();
    }
  }
}

TEST_F(ForcedTransactionTest, RowThatOneStatementMovesAndChangesReturnsWithItsLastValues) {
  StopFirstLeaf();
  Execute(
      "INSERT INTO t SELECT * FROM (SELECT n, 0 AS x, 0 AS y FROM numbers UNION ALL "
      "SELECT n + 1000, 0, 0 FROM numbers ORDER BY 1) AS s "
      "ON DUPLICATE KEY UPDATE id = tag + 1000, amount = amount + 1");
  ASSERT_EQ(Query("SELECT COUNT(*), SUM(amount = 2) FROM t"), "100,100");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(amount = 2) FROM t"), "100,100");
}

TEST_F(ForcedTransactionTest, ReportNamesEachTableAndTheIntervalDurably) {
  Execute("CREATE TABLE u (id INT PRIMARY KEY)");
  Execute("CREATE REFERENCE TABLE r (id INT PRIMARY KEY)");
  Execute("CREATE USER clerk IDENTIFIED BY 'secret'");
  Execute("GRANT SELECT ON shop.u TO clerk");
  cluster_->RunFor(20s);
  const std::string min_start_time = Query("SELECT UTC_TIMESTAMP(6) - INTERVAL 6 SECOND");
  StopFirstLeaf();
  const std::string write_time = Query("SELECT UTC_TIMESTAMP(6)");
  Execute(fmt::format("INSERT INTO u VALUES ({})", FindId(*lost_leaf_)));
  ForceStaleLeaf();
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("UTC to 'shop.t', 'shop.u'; see"));
  EXPECT_EQ(CountEvents("repair_warning"), 1);

  for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
  for (SimulatedNode& node : cluster_->nodes()) {
    if (&node != lost_leaf_) cluster_->StartNode(node);
  }
  cluster_->RunFor(10s);
  const std::string query = fmt::format(
      "SELECT force_id, kind, table_name, is_complete FROM information_schema.data_loss "
      "WHERE start_time BETWEEN '{0}' AND '{1}' AND end_time BETWEEN '{1}' AND UTC_TIMESTAMP(6)",
      min_start_time, write_time);
  EXPECT_EQ(Connect(0)->Query(query), "1,lost_writes,t,YES;1,lost_writes,u,YES");
  TestClient clerk(&cluster_->simulator(), cluster_->client_environment(),
                   GetCoordinator().GetMysqlAddress());
  ASSERT_EQ(clerk.LogIn("clerk", "secret"), "OK");
  EXPECT_EQ(clerk.Query(query), "1,lost_writes,u,YES");
  EXPECT_THAT(Connect(0)->Query("SHOW CLUSTER EVENTS"), HasSubstr("shop.t"));
  EXPECT_THAT(clerk.Query("SHOW CLUSTER EVENTS"), ::testing::Not(HasSubstr("shop.t")));
}

TEST_F(ForcedTransactionTest, TablesWhoseMovesHaveNoRecordsAreReported) {
  for (const std::string_view name : {"altered", "full_disk", "replaced"}) {
    Execute(fmt::format("CREATE TABLE {} (id INT PRIMARY KEY, tag INT NOT NULL UNIQUE)", name));
    Execute(fmt::format("INSERT INTO {} SELECT n, -n FROM numbers", name));
  }
  cluster_->RunFor(1s);
  const DiskImage image = stale_leaf_->disk().CaptureImage();
  Execute("UPDATE t SET id = id + 1000");
  Execute("ALTER TABLE altered DROP PRIMARY KEY, ADD PRIMARY KEY (tag)");
  Execute("REPLACE INTO replaced SELECT id + 1000, tag FROM replaced");
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(true);
  for (int round = 0; round < 3; ++round) {
    Execute("UPDATE t SET amount = amount + 1");
    cluster_->RunFor(1s);
  }
  Execute("UPDATE full_disk SET id = id + 1000");
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(false);
  ForceImage(image);
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("'shop.replaced' whose keys changed between"));
  EXPECT_EQ(ListFindings("moved_rows"), "altered;full_disk;replaced");
  // Expected failures: journal/bugs/fixed/recovery/force-loses-moved-rows.md.
  for (const std::string_view name : {"altered", "full_disk", "replaced"}) {
    const std::string count = Query(fmt::format("SELECT COUNT(DISTINCT tag) FROM {}", name));
    ASSERT_TRUE(client_->rows().has_value()) << count;
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count, "100") << "older rows are lost", "rows are lost");
  }
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT tag) FROM t"), "100,100");
}

TEST_F(ForcedTransactionTest, ForceContinuesFromTheLongerOfTwoDisks) {
  const DiskImage image = lost_leaf_->disk().CaptureImage();
  Execute("UPDATE t SET amount = 1");
  StopFirstLeaf();
  Execute("UPDATE t SET tag = 0");
  lost_leaf_->Kill();
  lost_leaf_->disk().RestoreImage(image);
  for (SimulatedNode* leaf : {lost_leaf_, stale_leaf_}) cluster_->StartNode(*leaf);
  cluster_->RunFor(15s);
  Execute(fmt::format("ATTACH LEAF '{}' FORCE", lost_leaf_->name()));
  EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "100");
  ExpectHealthy();
}

}  // namespace
}  // namespace twinleaf::aggregator
