// What the tables hold after the commands with FORCE.

#include <fmt/core.h>

#include <random>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "ddl/jobs/job.h"
#include "execution/maintenance/backup_scan.h"
#include "execution/maintenance/bulk_load.h"
#include "execution/recovery/move_record.h"
#include "execution/recovery/repair_access.h"
#include "io/fiber.h"
#include "tests/simulation/aggregator/forced_recovery_fixture.h"
#include "tests/simulation/aggregator/server_fixture.h"
#include "tests/simulation/harness/stored_entries.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST_F(ForcedRecoveryTest, GlobalIndexesAgreeWithTheRows) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, email VARCHAR(20), UNIQUE KEY (email))");
  Execute("INSERT INTO t SELECT n, CONCAT('old', n) FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET email = CONCAT('new', id) WHERE id <= 60");
  Execute("DELETE FROM t WHERE id > 80");
  Execute("INSERT INTO t SELECT n + 100, CONCAT('added', n) FROM numbers");
  ForceStaleLeaf();
  ExpectConsistentEntries();
  Execute("INSERT IGNORE INTO t SELECT n + 200, CONCAT('added', n) FROM numbers");
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT email) FROM t WHERE id > 100"), "100,100");
}

TEST_F(ForcedRecoveryTest, SessionWithATemporaryTableIsClosed) {
  const auto owner = Connect(0);
  ASSERT_EQ(owner->Query("CREATE TEMPORARY TABLE t (id INT PRIMARY KEY)"), "OK");
  StopFirstLeaf();
  ASSERT_EQ(owner->Query("INSERT INTO t SELECT n FROM numbers"), "OK 100");
  ForceStaleLeaf();
  EXPECT_THAT(owner->ReadAnswer(), HasSubstr("lost its temporary tables"));
}

TEST_F(ForcedRecoveryTest, NewTemporaryTableHasNoRevivedRows) {
  Execute("CREATE TEMPORARY TABLE t (id INT PRIMARY KEY) SELECT n AS id FROM numbers");
  StopFirstLeaf();
  Execute("DROP TEMPORARY TABLE t");
  cluster_->RunFor(11s);  // Its storage id becomes reusable.
  ForceStaleLeaf();
  Execute("CREATE TEMPORARY TABLE u (id INT PRIMARY KEY)");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM u"), "0");
}

TEST_F(ForcedRecoveryTest, ReferenceTableKeepsTheWritesThatAnotherPairHas) {
  Execute("CREATE REFERENCE TABLE rates (id INT PRIMARY KEY, percent INT, KEY (percent))");
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  Execute("INSERT INTO rates VALUES (1, 10), (2, 20)");
  StopFirstLeaf();
  Execute("REPLACE INTO rates VALUES (2, 21), (3, 30)");
  Execute("DELETE FROM rates WHERE id = 1");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT percent, COUNT(*) FROM t, rates GROUP BY 1 ORDER BY 1"), "21,100;30,100");
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, EmptyDiskDoesNotEraseAReferenceTableFromAnotherForcedPair) {
  SimulatedNode& other = FindLeafOfOtherPair();
  // This gives its partitions the later epochs.
  for (const char* action : {"DETACH", "ATTACH"}) {
    Execute(fmt::format("{} LEAF '{}'", action, other.name()));
  }
  const auto empty_image = other.disk().CaptureImage();
  Execute("CREATE REFERENCE TABLE rates (id INT PRIMARY KEY)");
  Execute("INSERT INTO rates SELECT n FROM numbers");
  StopFirstLeaf();
  for (SimulatedNode* leaf : {&other, cluster_->FindPartner(other)}) leaf->Kill();
  other.disk().RestoreImage(empty_image);
  cluster_->StartNode(other);
  LoseSecondLeaf();
  cluster_->RunFor(15s);
  SubmitForce();
  Execute(fmt::format("ATTACH LEAF '{}' FORCE", other.name()));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM rates"), "100");
}

TEST_F(ForcedRecoveryTest, RowThatMovedToAnotherPartitionExistsOnce) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tenant INT, KEY (tenant), SHARD KEY (tenant))");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET tenant = tenant + 1000");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(tenant) - COUNT(DISTINCT tenant % 1000) FROM t"), "0");
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, OlderRowsSurviveUpdatesOfTheirShardKey) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  for (int i = 0; i < 3; ++i) Execute("UPDATE t SET id = id + 1 ORDER BY id DESC");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT tag), SUM(id = tag + 3) FROM t"), "100,100,100");

  Execute("DROP DATABASE twinleaf_recovery");
  AdvanceWallClocks(30h);
  EXPECT_EQ(CountStoredEntries(), 100);
}

TEST_F(ForcedRecoveryTest, KeyChangeRecordsSurviveALongOutage) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  Execute("UPDATE t SET id = id + 1000");
  AdvanceWallClocks(30h);
  StopFirstLeaf();
  Execute("UPDATE t SET id = id - 1000");
  AdvanceWallClocks(100h);
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id = tag) FROM t"), "100,100");
}

TEST_F(ForcedRecoveryTest, MovedRowsSurviveAnOldDiskWithinTheRetentionAndAreReportedAfterIt) {
  for (const Duration age : {23h, 31h}) {
    StartWithLeaves(4);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT)");
    Execute("INSERT INTO t SELECT n, n FROM numbers");
    cluster_->RunFor(1s);
    const auto image = stale_leaf_->disk().CaptureImage();
    Execute("UPDATE t SET id = id + 1000");
    AdvanceWallClocks(age);
    for (SimulatedNode* leaf : {stale_leaf_, lost_leaf_}) leaf->Kill();
    stale_leaf_->disk().RestoreImage(image);
    cluster_->StartNode(*stale_leaf_);
    cluster_->RunFor(15s);
    Execute(fmt::format("ATTACH LEAF '{}' FORCE", stale_leaf_->name()));
    const std::string counts = Query("SELECT COUNT(*), COUNT(DISTINCT tag) FROM t");
    EXPECT_EQ(counts == "100,100", age < 24h) << counts;
    EXPECT_EQ(
        Query("SELECT table_name FROM information_schema.data_loss WHERE kind = 'moved_rows'"),
        age < 24h ? "" : "t");
  }
}

TEST_F(ForcedRecoveryTest, MovesThatTheForcedCopyHasAreNotRepeated) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT)");
  Execute("INSERT INTO t SELECT n, 0 FROM numbers");
  // The first move expires, but the second still names the original keys.
  for (int i = 0; i < 2; ++i) {
    Execute("UPDATE t SET id = id + 1000");
    AdvanceWallClocks(18h);
  }
  Execute("DELETE FROM t WHERE id > 2050");
  Execute("UPDATE t SET tag = id");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(id = tag) FROM t"), "150,150");
}

TEST_F(ForcedRecoveryTest, KeyChangeOfAHealthyClusterStoresNoKeyChangeRecords) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  Execute("ALTER TABLE t MODIFY id DECIMAL(9)");
  Execute(
      "ALTER TABLE t ADD code CHAR(36) DEFAULT (UUID()), DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
  EXPECT_EQ(CountStoredEntries(), 100);
}

TEST_F(ForcedRecoveryTest, FormerRowsOfADroppedTableAreDeleted) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  StopFirstLeaf();
  Execute("ALTER TABLE t MODIFY id DECIMAL(9)");
  for (int i = 0; i < 110; ++i) {
    Execute(i % 2 == 0 ? "DROP TABLE t" : "CREATE TABLE t (id INT PRIMARY KEY)");
    cluster_->RunFor(30ms);
  }
  cluster_->StartNode(*stale_leaf_);
  ExpectHealthy();
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, ReplaceKeepsNoRowVersionsInAHealthyCluster) {
  Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name INT UNIQUE, body TEXT)");
  for (int i = 0; i < 20; ++i) Execute("REPLACE INTO t VALUES (NULL, 1, REPEAT('x', 5000))");
  size_t row_count = 0;
  const auto count_rows = [&](access::DataClient& client) -> Status {
    for (PartitionId id = 0; id < client.GetPartitionCount(); ++id) {
      TL_ASSIGN_OR_RETURN(const auto entries, simulation::ReadStoredEntries(client, id));
      for (const auto& [key, value] : entries) row_count += value.size() / 5000;
    }
    return OkStatus();
  };
  EXPECT_EQ(cluster_->RunClient(cluster_->GetAggregator(4), count_rows), OkStatus());
  EXPECT_EQ(row_count, 1);
}

TEST_F(ForcedRecoveryTest, NearlyFullDisksGetKeyChangeRecordsOnlyInAnOutage) {
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(true);
  cluster_->RunFor(2s);
  Execute("CREATE TABLE t (a INT, b INT, PRIMARY KEY (a, b), SHARD KEY (a))");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  cluster_->RunFor(1s);
  Execute("UPDATE t SET b = b + 1000");
  Execute("UPDATE t SET a = a + 1000");
  EXPECT_EQ(CountStoredEntries(), 100);
  StopFirstLeaf();
  Execute("UPDATE t SET b = b + 1000");
  Execute("UPDATE t SET a = a + 1000");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(a = b) FROM t"), "100,100");
}

TEST_F(ForcedRecoveryTest, DroppedTableLeavesNoKeyChangeRecords) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  Execute("UPDATE t SET id = id + 1000");
  Execute("DROP TABLE t");
  EXPECT_EQ(CountStoredEntries(), 0);
}

TEST_F(ForcedRecoveryTest, ForcedCopyKeepsNoChangeLogAndNoRuns) {
  Execute("CREATE TABLE dropped (id INT PRIMARY KEY)");
  Execute("CREATE TABLE t LIKE dropped");
  const catalog::CatalogPointer catalog = catalog::Catalog::Decode(GetState().catalog()).value();
  const catalog::TablePointer table = catalog->FindTable("shop", "t");
  const uint32_t id = catalog->FindTable("shop", "dropped")->GetPrimaryIndex().id;
  Execute("DROP TABLE dropped");
  const auto start_backup_and_load = [&](access::DataClient& client) -> Status {
    TL_RETURN_IF_ERROR(client.StartChangeLog(
        {id, 1},
        {execution::MakeKeyPrefix(id), {execution::MakeKeyPrefix(table->GetPrimaryIndex().id)}}));
    return execution::StoreLoadMarker(client, *table, 0, id, access::LoadStage::kBuild);
  };
  ASSERT_EQ(cluster_->RunClient(cluster_->GetAggregator(4), start_backup_and_load), OkStatus());
  StopFirstLeaf();
  ASSERT_EQ(cluster_->RunClient(cluster_->GetAggregator(4),
                                [&](access::DataClient& client) {
                                  return execution::EndBackupChangeLog(client, id);
                                }),
            OkStatus());
  ForceStaleLeaf();
  Execute("INSERT INTO t SELECT n FROM numbers");
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, OlderRowsSurviveInsertsWithTheirFormerKey) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT NOT NULL)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  bool is_stopped = false;
  int code = 100;
  io::FiberGroup writers(cluster_->client_environment().loop);
  for (int index = 0; index < 10; ++index) {
    writers.Start([&, index] {
      for (const auto client = Connect(index % 5); !is_stopped;) {
        ++code;
        client->Query(fmt::format("INSERT INTO t VALUES ({}, {})", 1 + code % 100, code));
      }
    });
  }
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
  is_stopped = true;
  ASSERT_TRUE(cluster_->WaitUntil([&] { return writers.size() == 0; }));
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*) > 100, SUM(id = code) FROM t"), "1,100");
}

TEST_F(ForcedRecoveryTest, OlderRowsSurviveAReplaceWithAnotherShardKey) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tenant INT, SHARD KEY (tenant))");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("REPLACE INTO t SELECT n, n + 1000 FROM numbers");
  ForceStaleLeaf();
  EXPECT_THAT(ListRepairWarnings(), ::testing::IsEmpty());
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(tenant = id + 1000) FROM t"), "100,100");
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, MoveRecordsDoNotLowerTheLimitsOfATransaction) {
  simulation::ClusterOptions options{.aggregator_count = 5};
  options.engine.max_branch_key_count = 320;
  options.engine.max_branch_size = 80'000;
  options.witness_log_limit = 0;
  StartSqlCluster(options);
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute(
      "INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < "
      "1000) SELECT n FROM r");
  Execute("UPDATE t SET id = id + 1000");
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(2s);
  Execute("UPDATE t SET id = id + 1000");
}

TEST_F(ForcedRecoveryTest, OlderRowsSurviveMoreRewritesThanTheCatalogUsuallyKeeps) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL)");
  Execute("CREATE TABLE other LIKE t");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("ALTER TABLE t MODIFY amount DECIMAL(9) NOT NULL");
  for (int i = 0; i < 110; ++i) {
    Execute(fmt::format("ALTER TABLE other MODIFY amount {}", i % 2 == 0 ? "DOUBLE" : "INT"));
  }
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT SUM(amount = id) FROM t"), "100");
  cluster_->RunFor(20s);
  Execute("CREATE DATABASE last");
  EXPECT_EQ(Query("SELECT COUNT(*) < 105 FROM information_schema.SCHEMA_JOBS"), "1");
}

TEST_F(ForcedRecoveryTest, OlderRowsSurviveAWrittenColumnThatBecomesTheKey) {
  const std::vector<std::vector<std::string>> sequences = {
      {"ALTER TABLE t ADD code INT", "UPDATE t SET code = id + 500"},
      {"ALTER TABLE t ADD code INT AUTO_INCREMENT UNIQUE"},
      {"ALTER TABLE t ADD code CHAR(36) DEFAULT (UUID())"}};
  for (const int leaf_count : {2, 4}) {
    for (const std::vector<std::string>& statements : sequences) {
      SCOPED_TRACE(fmt::format("{} on {} leaves", statements[0], leaf_count));
      StartWithLeaves(leaf_count);
      Execute("CREATE TABLE t (id INT PRIMARY KEY)");
      Execute("INSERT INTO t SELECT n FROM numbers");
      StopFirstLeaf();
      for (const std::string& statement : statements) Execute(statement);
      Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
      ForceStaleLeaf();
      // Only another pair could know the updated values.
      const bool repeats_key = leaf_count == 2 && statements.size() == 2;
      EXPECT_EQ(Query("SHOW WARNINGS").find("t_displaced") != std::string::npos, repeats_key);
      EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), repeats_key ? "1" : "100");
      EXPECT_EQ(Query(fmt::format("SELECT COUNT(*), COUNT(DISTINCT id) FROM ({}) AS u",
                                  SelectWithConflictingRows("id"))),
                "100,100");
      ExpectConsistentEntries();
    }
  }
}

TEST_F(ForcedRecoveryTest, RowWhosePrimaryKeyWasReusedIsDisplaced) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tenant INT, SHARD KEY (tenant))");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("DELETE FROM t");
  Execute("INSERT INTO t SELECT n, n + 1000 FROM numbers");
  ForceStaleLeaf();
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("are now in 'shop.t_displaced_"));
  const std::string exception_table = Query("SHOW TABLES LIKE 't_displaced%'");
  EXPECT_EQ(
      Query(fmt::format("SELECT DISTINCT t.tenant - s.tenant FROM {} AS s LEFT JOIN t USING (id)",
                        exception_table)),
      "1000");
  Execute("DROP TABLE " + exception_table);
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, ViolatedConstraintsAreReported) {
  Execute("CREATE TABLE parent (id INT PRIMARY KEY)");
  Execute(
      "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, CONSTRAINT owner FOREIGN KEY "
      "(parent_id) REFERENCES parent (id))");
  Execute(
      "CREATE TABLE t (id INT PRIMARY KEY CHECK (id > 0), amount INT, next_id INT REFERENCES t "
      "(id))");
  Execute("INSERT INTO parent SELECT n + 1000 FROM numbers");
  Execute("INSERT INTO child SELECT n, IF(n < 90, n + 1000, NULL) FROM numbers");
  Execute("INSERT INTO t SELECT n, -1, n FROM numbers");
  StopFirstLeaf();
  Execute("DELETE FROM child");
  Execute("DELETE FROM parent");
  Execute("UPDATE t SET amount = 1");
  Execute("ALTER TABLE t ADD CONSTRAINT positive CHECK (amount > 0)");
  ForceStaleLeaf();
  const std::vector<std::string> warnings = ListRepairWarnings();
  EXPECT_EQ(Query("SELECT @@warning_count"), std::to_string(CountEvents("repair_warning")));
  EXPECT_THAT(
      warnings,
      ::testing::ElementsAre(
          Query("SELECT COUNT(*) FROM child WHERE parent_id NOT IN (SELECT id FROM parent)") +
              " rows violate foreign key 'owner' of table 'shop.child'",
          Query("SELECT COUNT(*) FROM t WHERE amount < 0") +
              " rows violate check 'positive' of table 'shop.t'"));
  EXPECT_EQ(CountEvents("constraints_validated"), 1);
}

TEST_F(ForcedRecoveryTest, KeyThatExceedsItsNarrowedColumnIsReported) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n + 1000 FROM numbers");
  StopFirstLeaf();
  Execute("DELETE FROM t");
  Execute("ALTER TABLE t MODIFY id TINYINT");
  ForceStaleLeaf();
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("'shop.t' have keys that exceed"));
  const std::string id = Query("SELECT MAX(id) FROM t");
  EXPECT_EQ(Query("SELECT id FROM t WHERE id = " + id), id);
  Execute("ALTER TABLE t MODIFY id INT");
  EXPECT_EQ(Query("SELECT id FROM t WHERE id = " + id), id);
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, OnlyTheMasterOpensATable) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE)");
  StopFirstLeaf();
  SimulatedNode& other = FindLeafOfOtherPair();
  for (SimulatedNode* leaf : {&other, cluster_->FindPartner(other)}) leaf->Kill();
  LoseSecondLeaf();
  SubmitForce();
  topology::MapChange change;
  change.mutable_repair()->set_loss_epoch_sum(SumLossEpochs(GetState()));
  change.mutable_repair()->set_is_complete(true);
  EXPECT_THAT(GetMessage(cluster_->SubmitChange(cluster_->GetAggregator(4), change)),
              HasSubstr("another master"));
  EXPECT_EQ(CountEvents("tables_repaired"), 0);
}

TEST_F(ForcedRecoveryTest, OlderRowsSurviveLaterSchemaChanges) {
  const std::vector<std::vector<std::string>> sequences = {
      {"MODIFY amount DECIMAL(12, 2) NOT NULL"},
      {"ADD KEY (amount)", "ADD UNIQUE KEY (amount)"},
      {"DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)"},
      {"MODIFY id VARCHAR(10)"},
      {"ADD copy INT NOT NULL DEFAULT (amount)", "ALTER copy DROP DEFAULT", "DROP amount",
       "RENAME COLUMN copy TO amount"},
      {"ADD serial INT NOT NULL AUTO_INCREMENT UNIQUE"},
      {"ADD serial INT AUTO_INCREMENT UNIQUE", "MODIFY serial BIGINT UNSIGNED AUTO_INCREMENT"},
      {"MODIFY amount VARCHAR(10) NOT NULL", "DROP PRIMARY KEY, ADD PRIMARY KEY (amount)",
       "ADD other INT DEFAULT 5", "MODIFY amount DOUBLE NOT NULL", "ADD KEY (other)"}};
  for (const int leaf_count : {2, 4}) {
    StartWithLeaves(leaf_count);
    for (size_t i = 0; i < 2 * sequences.size(); ++i) {
      Execute(fmt::format("CREATE {} TABLE t{} (id INT PRIMARY KEY, amount INT NOT NULL)",
                          i % 2 == 0 ? "" : "REFERENCE", i));
      Execute(fmt::format("INSERT INTO t{} SELECT n, n FROM numbers", i));
    }
    StopFirstLeaf();
    for (size_t i = 0; i < 2 * sequences.size(); ++i) {
      for (const std::string& change : sequences[i / 2]) {
        Execute(fmt::format("ALTER TABLE t{} {}", i, change));
      }
    }
    // More jobs than the catalog retains.
    for (int i = 0; i < 210; ++i) Execute(fmt::format("CREATE DATABASE d{}", i));
    ForceStaleLeaf();
    for (size_t i = 0; i < 2 * sequences.size(); ++i) {
      EXPECT_EQ(Query(fmt::format("SELECT COUNT(*), SUM(amount = id) FROM t{}", i)), "100,100")
          << "table " << i << ", " << leaf_count << " leaves";
      Execute(fmt::format("DELETE FROM t{} WHERE id = 1", i));
    }
    ExpectConsistentEntries();
  }
}

TEST_F(ForcedRecoveryTest, OlderRowsSurviveAKeyThatIsConvertedAndThenReplaced) {
  StartWithLeaves(2);
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT NOT NULL)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
  Execute("ALTER TABLE t MODIFY code DECIMAL(9) NOT NULL");
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id)");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(code = id) FROM t"), "100,100");
}

TEST_F(ForcedRecoveryTest, FormerRowsOfAKeyChangeDoNotReturnOnceTheCopyHasCaughtUp) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)");
  Execute("DELETE FROM t WHERE id > 10");
  cluster_->StartNode(*stale_leaf_);
  ExpectHealthy();
  ExpectConsistentEntries();
  StopFirstLeaf();
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "10");
}

TEST_F(ForcedRecoveryTest, FormerRowsDoNotReturnToAPairThatOnlyMissedTheirDeletion) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)");
  Execute("DELETE FROM t WHERE id > 10");
  SimulatedNode& returning_leaf = *stale_leaf_;
  stale_leaf_ = &FindLeafOfOtherPair();
  lost_leaf_ = cluster_->FindPartner(*stale_leaf_);
  StopFirstLeaf();
  cluster_->StartNode(returning_leaf);
  cluster_->RunFor(5s);
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "10");
}

TEST_F(ForcedRecoveryTest, KeyChangeIsRepeatedOnlyOnAnOldDiskFromBeforeIt) {
  for (const bool is_before_change : {true, false}) {
    StartWithLeaves(2);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL)");
    Execute("INSERT INTO t SELECT n, n FROM numbers");
    StopFirstLeaf();
    auto image = lost_leaf_->disk().CaptureImage();
    Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)");
    Execute("DELETE FROM t WHERE id > 50");
    cluster_->RunFor(1s);
    if (!is_before_change) image = lost_leaf_->disk().CaptureImage();
    Execute("DELETE FROM t");
    lost_leaf_->Kill();
    lost_leaf_->disk().RestoreImage(image);
    cluster_->StartNode(*lost_leaf_);
    cluster_->RunFor(15s);
    Execute(fmt::format("ATTACH LEAF '{}' FORCE", lost_leaf_->name()));
    EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), is_before_change ? "100" : "50");
  }
}

class KeyChangeForceTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {}

  void TearDown() override {
    writer_.reset();
    changer_.reset();
    ForcedRecoveryTest::TearDown();
  }

  void CreateTable(uint64_t witness_log_limit) {
    StartWithLeaves(4, /*seed=*/1, witness_log_limit);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL)");
    Execute("INSERT INTO t SELECT n, n FROM numbers");
  }

  // Keeps 10 rows. The job of `changer_` waits for the transaction of `writer_`.
  void DeleteRowsInLastStep() {
    const auto is_in_penultimate_step = [&] {
      const ddl::JobMap jobs = ddl::DecodeJobs(GetState().catalog()).value();
      const ddl::Job& job = jobs.rbegin()->second;
      return job.has_rewrite() && job.steps_size() == 2;
    };
    writer_ = Connect(0);
    changer_ = Connect(1);
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetExtraLatency(20ms);
    changer_->SendQuery("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)");
    for (int i = 0; i < 10'000 && !is_in_penultimate_step(); ++i) cluster_->RunFor(1ms);
    ASSERT_TRUE(is_in_penultimate_step());
    cluster_->RunFor(2ms);
    // The last fence, which deletes the former rows, waits for this transaction.
    ASSERT_EQ(writer_->Query("BEGIN"), "OK");
    ASSERT_EQ(writer_->Query("INSERT INTO t SELECT -n, 0 FROM numbers"), "OK 100");
    cluster_->RunFor(500ms);
    for (int id = 11; id <= 100; ++id) {
      Execute(fmt::format("DELETE FROM t WHERE id = {0} AND amount = {0}", id));
    }
    // The last step has begun, and has not ended.
    const ddl::JobMap jobs = ddl::DecodeJobs(GetState().catalog()).value();
    ASSERT_EQ(jobs.rbegin()->second.steps_size(), 1);
  }

  // The stale leaf gets all records from the witnesses.
  void ForceBeforeTakeover() {
    lost_leaf_->Kill();
    cluster_->StartNode(*stale_leaf_);
    cluster_->RunFor(300ms);
    Execute(fmt::format("REMOVE LEAF '{}' FORCE", lost_leaf_->name()));
    ASSERT_NE(GetState().partitions(0).loss_epoch(), 0);
  }

  std::unique_ptr<TestClient> writer_;
  std::unique_ptr<TestClient> changer_;
};

TEST_F(KeyChangeForceTest, RowsDeletedInTheLastStepDoNotReturn) {
  CreateTable(/*witness_log_limit=*/0);
  DeleteRowsInLastStep();
  StopFirstLeaf();
  ASSERT_NE(Query("SHOW SCHEMA JOBS WHERE state = 'running'"), "");
  ASSERT_EQ(writer_->Query("ROLLBACK"), "OK");
  EXPECT_EQ(changer_->ReadAnswer(), "OK");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "10");
}

TEST_F(KeyChangeForceTest, RowsDeletedInTheLastStepDoNotReturnFromCompleteLogs) {
  CreateTable(replication::kDefaultWitnessLogLimit);
  StopFirstLeaf();
  DeleteRowsInLastStep();
  ASSERT_NE(Query("SHOW SCHEMA JOBS WHERE state = 'running'"), "");
  writer_.reset();
  ForceBeforeTakeover();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "10");
}

TEST_F(KeyChangeForceTest, RowsWithUpdatedKeysExistOnceAfterCompleteLogs) {
  CreateTable(replication::kDefaultWitnessLogLimit);
  StopFirstLeaf();
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)");
  Execute("UPDATE t SET amount = amount + 1");
  ForceBeforeTakeover();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "100");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t WHERE amount = id + 1"), "100");
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, SecondForceDoesNotRepeatAKeyChangeOnAnOpenedTable) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT NOT NULL)");
  Execute("INSERT INTO t SELECT n, n + 100 FROM numbers");
  // Their repair takes long enough for the master to open the first table meanwhile.
  for (int i = 0; i < 160; ++i) Execute(fmt::format("CREATE TABLE slow{} (n INT)", i));
  const TableId id =
      catalog::Catalog::Decode(GetState().catalog()).value()->FindTable("shop", "t")->id;
  StopFirstLeaf();
  SimulatedNode& other = FindLeafOfOtherPair();
  SimulatedNode& other_partner = *cluster_->FindPartner(other);
  other.Kill();
  cluster_->RunFor(2s);
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
  LoseSecondLeaf();
  stale_leaf_->disk().SetExtraLatency(100ms);
  SubmitForce();
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return std::ranges::count(GetState().repaired_table_ids(), id) != 0; }));
  stale_leaf_->disk().SetExtraLatency(0ms);

  stale_leaf_ = &other;
  lost_leaf_ = &other_partner;
  LoseSecondLeaf();
  ASSERT_EQ(CountEvents("tables_repaired"), 0);
  int row_count = 100;
  for (int code = 101; code <= 200; ++code) {
    if (Query(fmt::format("DELETE FROM t WHERE code = {}", code)) == "OK 1") --row_count;
  }
  ASSERT_LT(row_count, 100);
  SubmitForce();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("tables_repaired") == 1; }));
  cluster_->RunFor(1s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), std::to_string(row_count));
}

TEST_F(ForcedRecoveryTest, CopyThatWasDroppedDuringARepairIsRepairedAgain) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, tag INT)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET id = id + 1000");
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, tag)");
  // The repair waits for this pair.
  SimulatedNode& other = FindLeafOfOtherPair();
  for (SimulatedNode* leaf : {&other, cluster_->FindPartner(other)}) leaf->Kill();
  LoseSecondLeaf();
  Execute(fmt::format("DETACH LEAF '{}' FORCE", lost_leaf_->name()));
  cluster_->StartNode(*lost_leaf_);
  Execute(fmt::format("ATTACH LEAF '{}'", lost_leaf_->name()));
  ASSERT_TRUE(FindCopy(GetState().partitions(0), lost_leaf_->id())->in_sync());
  ASSERT_EQ(CountEvents("tables_repaired"), 0);
  std::swap(stale_leaf_, lost_leaf_);
  StopFirstLeaf();
  for (SimulatedNode* leaf : {&other, cluster_->FindPartner(other)}) cluster_->StartNode(*leaf);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("tables_repaired") == 1; }));
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT tag) FROM t"), "100,100");
}

TEST_F(ForcedRecoveryTest, RowsThatWereUpdatedDuringAKeyChangeRemain) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL, counter INT)");
  Execute("INSERT INTO t SELECT n, n, 0 FROM numbers");
  StopFirstLeaf();
  bool is_stopped = false;
  io::FiberGroup writers(cluster_->client_environment().loop);
  for (int id = 1; id <= 30; ++id) {
    writers.Start([&, id] {
      const std::unique_ptr<TestClient> client = Connect(id % 5);
      while (!is_stopped) {
        EXPECT_THAT(client->Query(fmt::format(
                        "UPDATE t SET counter = counter + 1 WHERE id = {0} AND amount = {0}", id)),
                    testing::AnyOf("OK 1", IsError(1213)));
      }
    });
  }
  cluster_->RunFor(50ms);
  Execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)");
  is_stopped = true;
  ASSERT_TRUE(cluster_->WaitUntil([&] { return writers.size() == 0; }));
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "100");
}

TEST_F(ForcedRecoveryTest, NumberingIsNotRepeatedForAColumnThatHasLostItsSequence) {
  for (const char* table : {"nullable", "dropped"}) {
    Execute(fmt::format("CREATE TABLE {} (id TINYINT PRIMARY KEY)", table));
    Execute(fmt::format("ALTER TABLE {} ADD ticket INT AUTO_INCREMENT UNIQUE", table));
  }
  Execute("ALTER TABLE nullable MODIFY ticket INT NULL");
  Execute("ALTER TABLE dropped DROP ticket, MODIFY id TINYINT AUTO_INCREMENT");
  Execute("INSERT INTO nullable (id) SELECT n FROM numbers");
  Execute("INSERT INTO dropped SELECT n FROM numbers");
  StopFirstLeaf();
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(ticket + 0) FROM nullable"), "0");
  Execute("INSERT INTO dropped VALUES (NULL)");
}

TEST_F(ForcedRecoveryTest, OlderRowsGetNumbersAlthoughTheSequenceIsDroppedAgain) {
  for (const int leaf_count : {2, 4}) {
    StartWithLeaves(leaf_count);
    Execute("CREATE TABLE t (tenant INT, id INT PRIMARY KEY, SHARD KEY (tenant))");
    Execute("INSERT INTO t SELECT n % 5, IF(n = 1, 0, n + 1000) FROM numbers");
    StopFirstLeaf();
    for (const char* change :
         {"MODIFY id INT AUTO_INCREMENT", "MODIFY id BIGINT", "ADD code INT AUTO_INCREMENT UNIQUE",
          "MODIFY code DECIMAL(9)", "DROP PRIMARY KEY",
          "MODIFY tenant DECIMAL(9), ADD PRIMARY KEY (tenant, id)"}) {
      Execute(fmt::format("ALTER TABLE t {}", change));
    }
    ForceStaleLeaf();
    EXPECT_THAT(ListRepairWarnings(), ::testing::IsEmpty());
    EXPECT_EQ(Query("SELECT COUNT(*), COUNT(DISTINCT code), SUM(id BETWEEN 1002 AND 1100) FROM t"),
              "100,100,99");
    ExpectConsistentEntries();
  }
}

TEST_F(ForcedRecoveryTest, NumbersWithoutASequenceExceedThoseOfOtherPartitions) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  StopFirstLeaf();
  Execute("ALTER TABLE t ADD code INT AUTO_INCREMENT UNIQUE");
  Execute("ALTER TABLE t MODIFY code DECIMAL(9) NOT NULL");
  Execute("UPDATE t SET code = code + 1 ORDER BY code DESC");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(DISTINCT code) FROM t"), "100");
}

TEST_F(ForcedRecoveryTest, NumbersWithoutASequenceExceedUnconvertedValues) {
  StartWithLeaves(2);
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT, KEY (code))");
  Execute("INSERT INTO t SELECT n, IF(n <= 50, n, NULL) FROM numbers");
  StopFirstLeaf();
  Execute("ALTER TABLE t MODIFY code INT AUTO_INCREMENT");
  Execute("ALTER TABLE t MODIFY code BIGINT");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(DISTINCT code) FROM t"), "100");
}

TEST_F(ForcedRecoveryTest, SmallTablesOfManyPartitionsOpenQuickly) {
  StartSqlCluster({.aggregator_count = 5, .partition_count = 512, .witness_log_limit = 0});
  lost_leaf_ = &cluster_->GetPrimary(0);
  stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
  for (int i = 0; i < 20; ++i) {
    Execute(fmt::format("CREATE TABLE t{} (id INT AUTO_INCREMENT PRIMARY KEY, a INT UNIQUE)", i));
    Execute(fmt::format("INSERT INTO t{} VALUES (NULL, 1)", i));
  }
  StopFirstLeaf();
  LoseSecondLeaf();
  SubmitForce();
  EXPECT_TRUE(cluster_->WaitUntil([&] { return CountEvents("tables_repaired") == 1; }, 1s));
}

TEST_F(ForcedRecoveryTest, DefaultThatFailsOnAnOlderValueGivesNull) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, stock INT UNSIGNED)");
  Execute("INSERT INTO t SELECT n, 0 FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET stock = 5");
  Execute("ALTER TABLE t ADD rest BIGINT DEFAULT (stock - 1)");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT DISTINCT stock, rest FROM t ORDER BY stock"), "0,NULL;5,4");
}

TEST_F(ForcedRecoveryTest, OnlyTablesThatNeedALostPairStayClosed) {
  Execute("CREATE TABLE indexed (id INT PRIMARY KEY, code INT UNIQUE)");
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  StopFirstLeaf();
  SimulatedNode& other = FindLeafOfOtherPair();
  for (SimulatedNode* leaf : {&other, cluster_->FindPartner(other)}) leaf->Kill();
  LoseSecondLeaf();
  SubmitForce();
  cluster_->RunFor(10s);
  const auto count_open_keys = [&](std::string_view table) {
    int count = 0;
    for (int id = 0; id < 20; ++id) {
      if (Query(fmt::format("SELECT COUNT(*) FROM {} WHERE id = {}", table, id)) == "0") ++count;
    }
    return count;
  };
  EXPECT_GT(count_open_keys("t"), 0);
  EXPECT_EQ(count_open_keys("indexed"), 0);
  for (SimulatedNode* leaf : {&other, cluster_->FindPartner(other)}) cluster_->StartNode(*leaf);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return count_open_keys("indexed") == 20; }));
}

TEST_F(ForcedRecoveryTest, AttachCoversThePartitionsThatRefuseServiceLater) {
  Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
  for (SimulatedNode& node : cluster_->nodes()) {
    if (&node != lost_leaf_) cluster_->StartNode(node);
  }
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("service_refused") != 0; }));
  client_ = Connect(4);
  Execute(fmt::format("ATTACH LEAF '{}' FORCE", stale_leaf_->name()));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "100");
}

TEST_F(ForcedRecoveryTest, AttachCoversLaterRefusalsIfThePartnerReturnsWithAnEmptyDisk) {
  Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
  lost_leaf_->disk().RestoreImage({});
  for (SimulatedNode& node : cluster_->nodes()) cluster_->StartNode(node);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("service_refused") != 0; }));
  client_ = Connect(4);
  Execute(fmt::format("ATTACH LEAF '{}' FORCE", stale_leaf_->name()));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "100");
}

TEST_F(ForcedRecoveryTest, JobOfAnEarlierReleaseIsRepeated) {
  StartWithLeaves(2);
  Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("BEGIN");
  Execute("DELETE FROM t");
  const std::unique_ptr<TestClient> changer = Connect(2);
  changer->SendQuery("ALTER TABLE t MODIFY id BIGINT UNSIGNED, MODIFY amount DECIMAL(9)");
  cluster_->RunFor(1s);
  // Earlier releases stored no rewrite.
  ddl::Job job = ddl::DecodeJobs(GetState().catalog()).value().rbegin()->second;
  job.clear_rewrite();
  job.set_format_version(2);
  topology::MapChange change;
  change.mutable_catalog()->set_expected_version(GetState().catalog().version());
  (*change.mutable_catalog()->mutable_puts())[fmt::format("job/{}", job.id())] =
      job.SerializeAsString();
  ASSERT_EQ(cluster_->SubmitChange(cluster_->GetAggregator(4), change), OkStatus());
  ASSERT_EQ(cluster_->BecomeMaster(cluster_->GetAggregator(1)), OkStatus());
  cluster_->GetAggregator(0).Kill();
  cluster_->StartNode(cluster_->GetAggregator(0));
  Execute("ROLLBACK");
  ASSERT_EQ(changer->ReadAnswer(), "OK");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(amount = id) FROM t"), "100,100");
}

TEST_F(ForcedRecoveryTest, GeneratedShardKeyNeedsCurrentCopies) {
  Execute("CREATE TABLE t (amount INT)");
  Execute("INSERT INTO t SELECT n FROM numbers");
  StopFirstLeaf();
  const std::string change = "ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY";
  EXPECT_THAT(Query(change), IsError(1213));
  cluster_->StartNode(*stale_leaf_);
  ExpectHealthy();
  Execute(change);
}

TEST_F(ForcedRecoveryTest, ValueWhoseCorrectionIsLostFitsItsColumn) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c VARCHAR(9), d VARCHAR(9))");
  Execute("INSERT INTO t SELECT n, NULL, 1000, 'too long', 'text' FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET a = 1, b = 1, c = 'new', d = '1'");
  Execute(
      "ALTER TABLE t MODIFY a INT NOT NULL, MODIFY b TINYINT, MODIFY c VARCHAR(3), MODIFY d INT");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT DISTINCT a, b, c, d FROM t ORDER BY a"), "0,127,too,0;1,1,new,1");
}

TEST_F(ForcedRecoveryTest, GeneratedValuesFollowAnInputThatIsFittedToItsColumn) {
  Execute(
      "CREATE TABLE t (id INT PRIMARY KEY, a INT, c VARCHAR(9), total INT AS (a + 10), KEY "
      "((UPPER(c))))");
  Execute("INSERT INTO t (id, c) SELECT n, 'too long' FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET a = 1, c = 'new'");
  Execute("ALTER TABLE t ADD third DECIMAL(9, 6) AS ((a + 1) / 3)");
  Execute("ALTER TABLE t MODIFY a INT NOT NULL, MODIFY c VARCHAR(3)");
  ForceStaleLeaf();
  EXPECT_EQ(Query("SELECT DISTINCT a, total, third FROM t ORDER BY a"),
            "0,10,0.333333;1,11,0.666667");
  EXPECT_EQ(Query("SELECT DISTINCT a FROM t WHERE UPPER(c) = 'TOO'"), "0");
}

TEST_F(ForcedRecoveryTest, TableWithRepeatedUniqueValuesRefusesWritesUntilTheKeyIsDropped) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT, UNIQUE KEY by_code (code))");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET code = NULL");
  Execute("UPDATE t SET code = 101 - id");
  ForceStaleLeaf();
  EXPECT_THAT(Query("INSERT INTO t VALUES (0, 0)"), HasSubstr("'by_code'. Drop that key"));
  Execute("BACKUP DATABASE shop TO 'copy'");
  Execute("RESTORE DATABASE copied FROM 'copy'");
  EXPECT_EQ(Query("SELECT * FROM copied.t ORDER BY id"), Query("SELECT * FROM t ORDER BY id"));
  EXPECT_THAT(Query("INSERT INTO copied.t VALUES (0, 0)"), HasSubstr("'by_code'. Drop that key"));
  Execute("DROP DATABASE copied");
  Execute("CREATE TABLE similar LIKE t");
  Execute("INSERT INTO similar VALUES (0, 0)");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM numbers JOIN t ON code = n"), "100");
  Execute("ALTER TABLE t DROP KEY by_code");
  Execute("UPDATE t SET code = id");
  Execute("ALTER TABLE t ADD UNIQUE KEY by_code (code)");
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, RemedyForRepeatedUniqueValuesCoversAReferencedKey) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT, UNIQUE KEY by_code (code))");
  Execute("CREATE TABLE child (code INT, CONSTRAINT link FOREIGN KEY (code) REFERENCES t (code))");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET code = NULL");
  Execute("UPDATE t SET code = 101 - id");
  ForceStaleLeaf();
  EXPECT_THAT(Query("DELETE FROM t"), HasSubstr("after any foreign key that needs it"));
  Execute("ALTER TABLE child DROP FOREIGN KEY link");
  Execute("ALTER TABLE t DROP KEY by_code");
  Execute("UPDATE t SET code = id");
  Execute("ALTER TABLE t ADD UNIQUE KEY by_code (code)");
  Execute("ALTER TABLE child ADD FOREIGN KEY (code) REFERENCES t (code)");
}

TEST_F(ForcedRecoveryTest, GeneratedValuesDoNotRepeat) {
  for (const int leaf_count : {2, 4}) {
    StartWithLeaves(leaf_count);
    Execute("CREATE TABLE hidden_key (n INT)");
    Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT)");
    StopFirstLeaf();
    Execute("INSERT INTO hidden_key SELECT n FROM numbers");
    for (int i = 0; i < 100; ++i) Execute("INSERT INTO t (n) VALUES (1)");
    const std::string highest_id = Query("SELECT MAX(id) FROM t");
    ForceStaleLeaf();
    for (int aggregator_index = 0; aggregator_index < 5; ++aggregator_index) {
      const std::unique_ptr<TestClient> client = Connect(aggregator_index);
      for (int i = 0; i < 100; ++i) {
        ASSERT_EQ(client->Query("INSERT INTO hidden_key VALUES (2)"), "OK 1");
        ASSERT_EQ(client->Query("INSERT INTO t (n) VALUES (2)"), "OK 1");
      }
    }
    // Only another pair knows how far the lost rows went.
    if (leaf_count == 2) continue;
    EXPECT_EQ(Query("SELECT COUNT(*) FROM t WHERE n = 2 AND id <= " + highest_id), "0");
  }
}

TEST_F(ForcedRecoveryTest, PartitionsStayClosedUntilANewMasterHasEndedTheRepair) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT, UNIQUE KEY (code))");
  Execute("CREATE REFERENCE TABLE rates (id INT PRIMARY KEY)");
  Execute("INSERT INTO t SELECT n, n FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE t SET code = code + 1000");
  Execute("INSERT INTO rates VALUES (7)");
  LoseSecondLeaf();
  SubmitForce();
  cluster_->GetMaster().SetPaused(true);
  EXPECT_THAT(Query("SELECT COUNT(*) FROM t"), HasSubstr("being repaired"));
  for (int i = 0; i < 20; ++i) EXPECT_EQ(Query("SELECT id FROM rates"), "7");
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("tables_repaired") == 1; }));
  Execute("UPDATE t SET code = -id");
  cluster_->GetAggregator(0).SetPaused(false);
  ExpectConsistentEntries();
}

TEST_F(ForcedRecoveryTest, DeposedMasterRevertsNoWriteWhenItResumesItsRepair) {
  for (int step = 0; step < 24; ++step) {
    SCOPED_TRACE(step);
    StartWithLeaves(2);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT)");
    Execute("INSERT INTO t SELECT n, 0 FROM numbers");
    StopFirstLeaf();
    Execute("ALTER TABLE t MODIFY amount DECIMAL(9)");
    LoseSecondLeaf();
    SimulatedNode& master = cluster_->GetMaster();
    cluster_->fabric().SetLatency(3ms, 3ms);
    SubmitForce();
    cluster_->RunFor(3ms * step);
    master.SetMapWithheld(true);
    master.SetPaused(true);
    ASSERT_TRUE(cluster_->WaitUntil([&] { return Query("UPDATE t SET amount = 1") == "OK 100"; }));
    master.SetPaused(false);
    cluster_->RunFor(2s);
    EXPECT_EQ(Query("SELECT SUM(amount) FROM t"), "100");
  }
}

TEST_F(ForcedRecoveryTest, SchemaChangeMayBeAtAnyStepWhenTheLeafIsLost) {
  for (int step = 0; step < 12; ++step) {
    SCOPED_TRACE(step);
    StartWithLeaves(4);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT NOT NULL, UNIQUE KEY (amount))");
    Execute("INSERT INTO t SELECT n, n FROM numbers");
    StopFirstLeaf();
    client_->SendQuery("ALTER TABLE t MODIFY id VARCHAR(10)");
    cluster_->RunFor(12ms * step);
    LoseSecondLeaf();
    SubmitForce();
    EXPECT_THAT(client_->ReadAnswer(), testing::AnyOf("OK", IsError(1213)));
    ExpectConsistentEntries();
    EXPECT_EQ(Query("SELECT COUNT(*), SUM(amount = id) FROM t"), "100,100");
  }
}

TEST_F(ForcedRecoveryTest, LargeLoadMayBeCommittingWhenTheLeafIsLost) {
  std::string file;
  for (int id = 1; id <= 320; ++id) file += fmt::format("{0}\t{0}\t{1:x>60000}\n", id, "");
  for (int step = 0; step < 10; ++step) {
    SCOPED_TRACE(step);
    StartWithLeaves(4);
    Execute("CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE, payload MEDIUMTEXT)");
    StopFirstLeaf();
    client_->SetLocalFile(file);
    io::FiberGroup loader(cluster_->client_environment().loop);
    std::string answer;
    loader.Start([&] { answer = Query("LOAD DATA LOCAL INFILE 'rows' INTO TABLE t"); });
    while (catalog::Catalog::Decode(GetState().catalog()).value()->table_locks().empty()) {
      ASSERT_EQ(answer, "");
      cluster_->RunFor(1ms);
    }
    cluster_->RunFor(4ms * step);
    LoseSecondLeaf();
    SubmitForce();
    ASSERT_TRUE(cluster_->WaitUntil([&] { return loader.size() == 0; }));
    ExpectConsistentEntries();
    EXPECT_THAT(answer, IsError(Query("SELECT COUNT(*) FROM t") == "0" ? 1213 : 1180));
  }
}

TEST_F(ForcedRecoveryTest, EntriesAgreeAlthoughClientsWriteThroughout) {
  const std::vector<std::string> statements = {"INSERT INTO t VALUES ({0}, {1}, {2}, {1})",
                                               "UPDATE t SET code = {2} WHERE id = {0}",
                                               "UPDATE t SET tenant = {1} WHERE id = {0}",
                                               "UPDATE t SET kind = {0} WHERE tenant = {1}",
                                               "DELETE FROM t WHERE id = {0}",
                                               "REPLACE INTO rates VALUES ({1}, {2})"};
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    StartWithLeaves(4 + seed % 2 * 2);
    Execute(
        "CREATE TABLE t (id INT PRIMARY KEY, tenant INT, code INT UNIQUE, kind INT, SHARD KEY "
        "(tenant), KEY (kind), KEY (kind, tenant) GLOBAL)");
    Execute("CREATE REFERENCE TABLE rates (id INT PRIMARY KEY, code INT UNIQUE)");
    std::mt19937 random(seed);
    int next_code = 0;
    bool is_stopped = false;
    io::FiberGroup writers(cluster_->client_environment().loop);
    for (int index = 0; index < 5; ++index) {
      writers.Start([&, index] {
        const std::unique_ptr<TestClient> client = Connect(index);
        while (!is_stopped) {
          const std::string& statement = statements[random() % statements.size()];
          const uint32_t id = random() % 100;
          const std::string answer =
              client->Query(fmt::format(fmt::runtime(statement), id, random() % 20, ++next_code));
          EXPECT_THAT(answer, testing::AnyOf(testing::StartsWith("OK"), IsError(1062),
                                             IsError(1180), IsError(1213)));
          io::SleepFiber(10ms);
        }
      });
    }
    StopFirstLeaf();
    if (seed % 3 != 0)
      Execute(seed % 3 == 1 ? "ALTER TABLE t MODIFY kind DOUBLE"
                            : "ALTER TABLE t MODIFY id DECIMAL(9, 1)");
    ForceStaleLeaf();
    cluster_->RunFor(500ms);
    is_stopped = true;
    ASSERT_TRUE(cluster_->WaitUntil([&] { return writers.size() == 0; }));
    ExpectConsistentEntries();
  }
}

TEST_F(ForcedRecoveryTest, TableOfAForcedMasterHasNoRowsOfALostTable) {
  Execute("CREATE TABLE probe (id INT PRIMARY KEY)");
  SimulatedNode& survivor = cluster_->GetAggregator(4);
  cluster_->RunFor(2s);
  survivor.Kill();
  cluster_->RunFor(5s);
  client_ = Connect(0);
  Execute("CREATE TABLE salaries (id INT PRIMARY KEY)");
  Execute("INSERT INTO salaries SELECT n FROM numbers");
  for (SimulatedNode& node : cluster_->nodes()) node.LosePower();

  cluster_->StartNode(survivor);
  client_ = Connect(4);
  EXPECT_THAT(Query("AGGREGATOR SET AS MASTER FORCE"), HasSubstr("start the leaves first"));
  ASSERT_EQ(cluster_->BecomeMaster(survivor, /*force=*/true), OkStatus());
  Execute("CREATE TABLE refunds (id INT PRIMARY KEY)");
  for (SimulatedNode* leaf : cluster_->leaves()) cluster_->StartNode(*leaf);
  cluster_->RunFor(10s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM refunds"), "0");
}

TEST_F(ForcedRecoveryTest, ImageFromTheIndexBuildOfAKeyChangeIsReported) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, code INT)");
  Execute("INSERT INTO t SELECT a.n * 100 + b.n, a.n FROM numbers a, numbers b");
  // The latency makes the build last for several polls.
  cluster_->fabric().SetLatency(10ms, 11ms);
  const auto observer = Connect(0);
  client_->SendQuery("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (code, id)");
  while (observer->Query("SHOW SCHEMA JOBS").find("build index") == std::string::npos) {
    ASSERT_LT(cluster_->now(), 60s);
  }
  cluster_->RunFor(150ms);
  const auto image = stale_leaf_->disk().CaptureImage();
  cluster_->fabric().SetLatency(50us, 200us);
  ASSERT_THAT(client_->ReadAnswer(), testing::StartsWith("OK"));
  StopFirstLeaf();
  stale_leaf_->disk().RestoreImage(image);
  ForceStaleLeaf();
  EXPECT_THAT(ListRepairWarnings(), testing::Contains(testing::HasSubstr("lacks the rows")));
  EXPECT_EQ(Query("SELECT COUNT(*) < 10000 FROM t"), "1");
}

}  // namespace
}  // namespace twinleaf::aggregator
