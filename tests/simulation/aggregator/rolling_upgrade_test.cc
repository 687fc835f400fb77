// Clusters whose nodes run two releases. The later release is this build with one more version.

#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <array>
#include <string>

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/harness/randomized_run.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedCluster;
using simulation::SimulatedNode;
using testing::HasSubstr;

ClusterVersion GetOldVersion() { return GetCurrentRelease().versions.max; }
ClusterVersion GetNewVersion() { return GetOldVersion() + 1; }
Release GetNextRelease() { return {"next", {GetOldVersion(), GetNewVersion()}}; }

Status RestartWithRelease(SimulatedCluster& cluster, SimulatedNode& node, const Release& release) {
  node.RequestStop();
  cluster.WaitUntil([&] { return !node.is_running(); });
  node.options().agent.release = release;
  TL_RETURN_IF_ERROR(node.Start());
  return cluster.WaitUntilHealthy();
}

Status RollOutRelease(SimulatedCluster& cluster, const Release& release) {
  for (SimulatedNode& node : cluster.nodes()) {
    TL_RETURN_IF_ERROR(RestartWithRelease(cluster, node, release));
  }
  return OkStatus();
}

Status FinalizeUpgrade(SimulatedCluster& cluster) {
  topology::MapChange change;
  change.mutable_finalize_upgrade();
  return cluster.SubmitChange(cluster.GetMaster(), change);
}

class RollingUpgradeTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.leaf_count = 2});
    Execute("CREATE TABLE t (id INT PRIMARY KEY)");
    Execute("INSERT INTO t VALUES (1), (2), (3)");
  }

  void InstallRelease(const Release& release) {
    ASSERT_EQ(RollOutRelease(*cluster_, release), OkStatus());
    client_ = Connect(2);
  }

  void ExpectVersions(const Release& release, ClusterVersion active_version) {
    for (const char* table : {"leaves", "aggregators"}) {
      EXPECT_EQ(Query(fmt::format("SELECT DISTINCT release_version, cluster_version, "
                                  "max_cluster_version FROM information_schema.{}",
                                  table)),
                fmt::format("{},{},{}", release.name, active_version, release.versions.max));
    }
    EXPECT_EQ(Query("SELECT SUM(id) FROM t"), "6");
  }

  // Returns the error with which `node` fails to start, or terminates.
  std::string StartIncompatibleNode(SimulatedNode& node, const Release& release) {
    cluster_->SetTerminationAllowed(true);
    node.options().agent.release = release;
    Status status = node.Start();
    if (status.ok()) {
      cluster_->simulator().RunUntil([&] { return node.has_exited(); }, 10s);
      status = node.GetExitReason();
      node.Kill();
    }
    cluster_->SetTerminationAllowed(false);
    return std::string(GetMessage(status));
  }
};

class UnfinalizedClusterTest : public ClusterFixture {
 protected:
  // Keeps the stored values of the table `t`, as MODIFY of release 0.4.0 could.
  void ReplaceGeneration(uint32_t position, const std::string& expression,
                         const std::string& table_name = "t") {
    const auto catalog = *catalog::Catalog::Decode(GetState().catalog());
    catalog::Table table = *catalog->FindTable("shop", table_name);
    table.columns[position].default_expression = expression;
    ++table.version;
    catalog::CatalogEditor editor(*catalog);
    editor.PutTable(table);
    topology::MapChange change;
    *change.mutable_catalog() = editor.change();
    ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
    cluster_->RunFor(5s);
  }

  std::string ListUpgradeJobStates() {
    return Query(
        "SELECT GROUP_CONCAT(state ORDER BY job_id) FROM information_schema.schema_jobs WHERE "
        "operation = 'UPGRADE GENERATED VALUES'");
  }
};

TEST_F(UnfinalizedClusterTest, ATruncationDuringTheLossOfAPairLeavesOtherPartitionsUsable) {
  StartSqlCluster({.cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  SimulatedNode& partner = *cluster_->FindPartner(cluster_->GetLeaf(0));
  partner.Kill();
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(5s);
  const auto count_writable_keys = [&] {
    int key_count = 0;
    for (int id = 0; id < 20; ++id) {
      key_count += Query(fmt::format("REPLACE INTO t VALUES ({})", id)).starts_with("OK");
    }
    return key_count;
  };
  const int expected_count = count_writable_keys();
  ASSERT_GT(expected_count, 0);
  const auto administrator = Connect(0);
  administrator->SendQuery("TRUNCATE t");
  cluster_->RunFor(1s);
  EXPECT_EQ(count_writable_keys(), expected_count);
  ASSERT_EQ(partner.Start(), OkStatus());
  ASSERT_EQ(cluster_->GetLeaf(0).Start(), OkStatus());
  EXPECT_EQ(administrator->ReadAnswer(), "OK");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "0");
}

TEST_F(UnfinalizedClusterTest, AReplannedStatementDoesNotWaitForItsOwnLocks) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE)");
  Execute("INSERT INTO t VALUES (1, 'a'), (2, 'b')");
  const auto administrator = Connect(0);
  const auto waiter = Connect(1);
  Execute("BEGIN");
  ASSERT_EQ(Query("SELECT id FROM t WHERE id = 1 FOR UPDATE"), "1");
  ASSERT_EQ(waiter->Query("SET innodb_lock_wait_timeout = 5"), "OK");
  ASSERT_EQ(waiter->Query("BEGIN"), "OK");
  waiter->SendQuery("UPDATE t SET email = 'c' WHERE id = 1");
  cluster_->RunFor(200ms);
  administrator->SendQuery("TRUNCATE t");
  cluster_->RunFor(200ms);
  Execute("COMMIT");
  ASSERT_THAT(waiter->ReadAnswer(), testing::StartsWith("ERROR 1213"));
  EXPECT_EQ(administrator->ReadAnswer(), "OK");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "0");
}

TEST_F(UnfinalizedClusterTest, FinalizationComputesGeneratedValuesAgainExceptLocalTimes) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute(
      "CREATE TABLE t (id INT PRIMARY KEY, a INT, time TIMESTAMP, wrong INT AS (a + 1), derived "
      "INT AS (wrong * 10), day_count INT AS (a), day DATE AS (DATE(time) + INTERVAL day_count "
      "DAY), local DATETIME AS (time), KEY (wrong))");
  Execute("CREATE MATERIALIZED VIEW v AS SELECT SUM(wrong) AS total FROM t");
  Execute("SET time_zone = '+09:00'");
  Execute("INSERT INTO t (id, a, time) VALUES (1, 1, '2020-01-02 01:00:00')");
  ReplaceGeneration(3, "((`a` + 2))");
  ASSERT_EQ(Query("SELECT wrong FROM t"), "2");

  Execute("FINALIZE UPGRADE");
  Execute("CREATE TABLE copy LIKE t");
  Execute("CREATE TABLE added (a INT)");
  Execute("ALTER TABLE added ADD b INT AS (a)");
  Execute("CREATE TABLE created (a INT, b INT AS (a))");
  cluster_->RunFor(20s);
  EXPECT_EQ(Query("SELECT derived, day, local FROM t FORCE INDEX (wrong) WHERE wrong = 3"),
            "30,2020-01-03,2020-01-02 01:00:00");
  EXPECT_EQ(Query("SELECT total FROM v"), "3");
  EXPECT_EQ(Query("SELECT table_name, state FROM information_schema.schema_jobs WHERE operation = "
                  "'UPGRADE GENERATED VALUES'"),
            "t,succeeded");
}

TEST_F(UnfinalizedClusterTest, FinalizationKeepsGeneratedValuesWithTheDateOfTheirWrite) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute(
      "CREATE TABLE t (clock TIME, due DATETIME, started DATETIME AS (clock) STORED, y YEAR AS "
      "(clock) STORED, delay INT AS (TIMESTAMPDIFF(MINUTE, due, clock)) STORED, is_early BOOL AS "
      "(due > clock) STORED, part INT AS (HOUR(clock)))");
  Execute("SET timestamp = 1000000000");
  Execute("INSERT INTO t (clock, due) VALUES ('10:05:00', '2001-09-10 10:00:00')");
  Execute("SET timestamp = DEFAULT");
  const std::string values = Query("SELECT started, y, delay, is_early FROM t");
  ReplaceGeneration(6, "(minute(`clock`))");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(20s);
  EXPECT_EQ(Query("SELECT started, y, delay, is_early, part FROM t"), values + ",5");
  EXPECT_THAT(values, testing::StartsWith("2001-09-09 10:05:00,"));
}

TEST_F(UnfinalizedClusterTest, ExpressionsThatTheOldReleaseRejectsNeedFinalization) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, note TEXT, name VARCHAR(1000))");
  Execute(
      "ALTER TABLE t ADD KEY ((MD5(LEFT(note, 5)))), ADD KEY ((CAST(LEFT(note, 5) AS CHAR(5))))");
  constexpr std::array kStatements = {"ALTER TABLE t ADD KEY ((LEFT(note, 5)))",
                                      "CREATE INDEX part ON t ((LOWER(SUBSTRING(name, 2, 5))))",
                                      "ALTER TABLE t ADD CHECK (FROM_UNIXTIME(id) IS NOT NULL)",
                                      "CREATE TABLE u (a INT, b DATETIME AS (FROM_UNIXTIME(a)))"};
  for (const std::string_view statement : kStatements)
    EXPECT_THAT(Query(statement), testing::HasSubstr("before FINALIZE UPGRADE")) << statement;
  Execute("FINALIZE UPGRADE");
  for (const std::string_view statement : kStatements) Execute(statement);
}

TEST_F(UnfinalizedClusterTest, FinalizationOnlyChecksCorrectGeneratedKeys) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (a INT, code CHAR(32) AS (MD5(a)) STORED PRIMARY KEY, b INT AS (a))");
  Execute("INSERT INTO t (a) VALUES (1)");
  ReplaceGeneration(2, "((`a` + 1))");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(20s);
  EXPECT_EQ(Query("SELECT b FROM t"), "2");
  EXPECT_EQ(ListUpgradeJobStates(), "succeeded");
}

TEST_F(UnfinalizedClusterTest, FinalizationKeepsGeneratedKeysThatWouldCollide) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (a INT, code INT AS (a) STORED PRIMARY KEY, b INT AS (a))");
  Execute("INSERT INTO t (a) VALUES (1), (-1)");
  ReplaceGeneration(1, "(abs(`a`))");
  ReplaceGeneration(2, "((`a` + 1))");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(30s);
  EXPECT_EQ(Query("SELECT GROUP_CONCAT(code, ':', b ORDER BY a) FROM t"), "-1:0,1:2");
  EXPECT_EQ(ListUpgradeJobStates(), "failed,failed,succeeded");
}

TEST_F(UnfinalizedClusterTest, FinalizationCorrectsOtherColumnsIfAConstraintWouldBeViolated) {
  for (const char* constraint : {"UNIQUE KEY (code)", "CHECK (code = a)"}) {
    SCOPED_TRACE(constraint);
    StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
    Execute(fmt::format("CREATE TABLE t (a INT, code INT AS (a) STORED, b INT AS (a), KEY (b), {})",
                        constraint));
    Execute("INSERT INTO t (a) VALUES (1), (-1)");
    ReplaceGeneration(1, "(abs(`a`))");
    ReplaceGeneration(2, "((`a` + 1))");
    Execute("FINALIZE UPGRADE");
    cluster_->RunFor(30s);
    EXPECT_EQ(Query("SELECT GROUP_CONCAT(code, ':', b ORDER BY a) FROM t"), "-1:0,1:2");
    EXPECT_EQ(ListUpgradeJobStates(), "failed,succeeded");
  }
}

TEST_F(UnfinalizedClusterTest, FinalizationMovesRowsWithAWrongGeneratedShardKey) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (a INT, b INT AS (a), code INT AS (b) STORED, SHARD KEY (code))");
  Execute("CREATE MATERIALIZED VIEW v AS SELECT SUM(code) AS total FROM t");
  Execute("INSERT INTO t (a) VALUES (1), (2), (2), (3), (NULL)");
  ReplaceGeneration(1, "((`a` + 1))");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(30s);
  EXPECT_EQ(ListUpgradeJobStates(), "failed,succeeded");
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(a) FROM t WHERE code = 3"), "2,4");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "5");
  EXPECT_EQ(Query("SELECT total FROM v"), "12");
}

// The correct key of each row is the wrong key of the next one. Until the job has replaced the key,
// that is a true duplicate.
TEST_F(UnfinalizedClusterTest, FinalizationComputesGeneratedKeysAgainDuringUpdates) {
  constexpr int kRowCount = 40;
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute(
      "CREATE TABLE t (a INT UNIQUE, code INT AS (a) STORED PRIMARY KEY, update_count INT DEFAULT "
      "0, KEY (update_count))");
  for (int a = 0; a < kRowCount; ++a) Execute(fmt::format("INSERT INTO t (a) VALUES ({})", a));
  ReplaceGeneration(1, "((`a` + 1))");
  const auto writer = Connect(1);
  Execute("FINALIZE UPGRADE");
  int update_count = 0;
  for (int round = 0; round < 5000 && ListUpgradeJobStates() != "failed,succeeded"; ++round) {
    const std::string answer = writer->Query(fmt::format(
        "UPDATE t SET update_count = update_count + 1 WHERE a = {}", round % kRowCount));
    ASSERT_THAT(answer, testing::AnyOf(testing::StartsWith("OK"), testing::StartsWith("ERROR 1213"),
                                       testing::StartsWith("ERROR 1062")));
    update_count += answer.starts_with("OK");
    ASSERT_EQ(Query("SELECT COUNT(DISTINCT a), COUNT(*), SUM(update_count) FROM t"),
              fmt::format("{0},{0},{1}", kRowCount, update_count));
  }
  EXPECT_EQ(ListUpgradeJobStates(), "failed,succeeded");
  EXPECT_GT(update_count, 0);
  for (int a = 0; a < kRowCount; ++a)
    EXPECT_EQ(Query(fmt::format("SELECT a FROM t WHERE code = {}", a + 1)), std::to_string(a));
}

TEST_F(UnfinalizedClusterTest, AReplacedGeneratedPrimaryKeyCausesNoFalseDuplicate) {
  constexpr int kRowCount = 40;
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (a INT, code INT AS (a) STORED PRIMARY KEY, b INT)");
  for (int a = 0; a < kRowCount; ++a) Execute(fmt::format("INSERT INTO t (a) VALUES ({})", a));
  ReplaceGeneration(1, "((`a` + 1))");
  const auto writer = Connect(1);
  Execute("FINALIZE UPGRADE");
  for (int round = 0; writer->Query("SELECT MIN(code) FROM t") != "1"; ++round)
    ASSERT_LT(round, 100000);
  for (int a = 0; a < kRowCount; a += 2) {
    EXPECT_THAT(writer->Query(fmt::format("UPDATE t SET b = 1 WHERE a = {}", a)),
                testing::AnyOf("OK 1", testing::StartsWith("ERROR 1213")));
  }
}

TEST_F(UnfinalizedClusterTest, AReplacedGeneratedUniqueKeyCausesNoFalseDuplicate) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (a INT PRIMARY KEY, code INT AS (a) STORED UNIQUE, b INT)");
  Execute("INSERT INTO t (a) VALUES (1), (2)");
  ReplaceGeneration(1, "((`a` + 1))");
  const std::array writers = {Connect(1), Connect(1)};
  const auto replace_transaction = [&](int round) {
    writers[round % 2]->Query("BEGIN");
    writers[round % 2]->Query(fmt::format("INSERT INTO t (a) VALUES ({})", 10 + round));
    writers[1 - round % 2]->Query("COMMIT");
    cluster_->RunFor(100ms);
  };
  replace_transaction(0);
  Execute("FINALIZE UPGRADE");
  // Each transaction stops the job at its next version, so it stays at the publication.
  for (int round = 1; Query("SELECT code FROM t WHERE a = 1") != "2"; ++round) {
    ASSERT_LT(round, 1000);
    replace_transaction(round);
  }
  const std::string update = "UPDATE t SET b = 1 WHERE a = 1";
  EXPECT_THAT(Query(update), testing::StartsWith("ERROR 1213"));
  for (const auto& writer : writers) writer->Query("COMMIT");
  cluster_->RunFor(20s);
  Execute(update);
  EXPECT_THAT(Query("INSERT INTO t (a) VALUES (2)"), testing::StartsWith("ERROR 1062"));
}

TEST_F(UnfinalizedClusterTest, FinalizationKeepsTheChildrenOfAGeneratedColumnWithTheirParents) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (id INT, code INT AS (id) STORED UNIQUE)");
  Execute("CREATE TABLE middle (code INT UNIQUE, FOREIGN KEY (code) REFERENCES t (code))");
  Execute("INSERT INTO t (id) VALUES (1), (2)");
  Execute("INSERT INTO middle VALUES (1), (2)");
  for (const std::string parent : {"t", "middle"}) {
    Execute(
        fmt::format("CREATE TABLE {0}_child (parent_id INT, code INT AS (parent_id) STORED, "
                    "FOREIGN KEY (code) REFERENCES {0} (code) ON DELETE CASCADE)",
                    parent));
    Execute(fmt::format("INSERT INTO {}_child (parent_id) VALUES (1)", parent));
    ReplaceGeneration(1, "((`parent_id` + 1))", parent + "_child");
  }
  ReplaceGeneration(1, "((`id` + 1))");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(60s);
  Execute("DELETE FROM middle WHERE code = 2");
  Execute("DELETE FROM t WHERE id = 2");
  EXPECT_EQ(Query("SELECT t.id FROM t JOIN t_child USING (code)"), "1");
  EXPECT_EQ(Query("SELECT t.id FROM t JOIN middle_child USING (code)"), "1");
}

TEST_F(UnfinalizedClusterTest, FinalizationComputesAGeneratedForeignKeyAgainDuringWrites) {
  constexpr int kRowCount = 40;
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE parent (id INT PRIMARY KEY)");
  Execute(
      "CREATE TABLE t (id INT PRIMARY KEY, a INT, code INT AS (a) STORED, FOREIGN KEY (code) "
      "REFERENCES parent (id))");
  for (int id = 0; id <= kRowCount; ++id)
    Execute(fmt::format("INSERT INTO parent VALUES ({})", id));
  Execute(fmt::format("INSERT INTO t (id, a) SELECT id, id FROM parent WHERE id < {}", kRowCount));
  ReplaceGeneration(2, "((`a` + 1))");
  const std::string definition = Query("SHOW CREATE TABLE t");
  const auto writer = Connect(1);
  Execute("FINALIZE UPGRADE");
  int row_count = kRowCount;
  for (int id = kRowCount; id < 5000 && ListUpgradeJobStates() != "failed,succeeded"; ++id) {
    const std::string answer =
        writer->Query(fmt::format("INSERT INTO t (id, a) VALUES ({}, 0)", id));
    ASSERT_THAT(answer,
                testing::AnyOf(testing::StartsWith("OK"), testing::StartsWith("ERROR 1213")));
    row_count += answer.starts_with("OK");
    for (const char* violation :
         {"INSERT INTO t (id, a) VALUES (-1, -5)", "DELETE FROM parent WHERE id = 7"}) {
      ASSERT_THAT(writer->Query(violation), testing::StartsWith("ERROR"));
    }
  }
  EXPECT_EQ(ListUpgradeJobStates(), "failed,succeeded");
  EXPECT_GT(row_count, kRowCount);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t FORCE INDEX (code) WHERE code > 0 AND code = a + 1"),
            std::to_string(row_count));
  EXPECT_EQ(Query("SHOW CREATE TABLE t"), definition);
  Execute("DELETE FROM parent WHERE id = 0");
  EXPECT_THAT(Query(fmt::format("DELETE FROM parent WHERE id = {}", kRowCount)), HasSubstr("1451"));
}

TEST_F(UnfinalizedClusterTest, FinalizationKeepsAGeneratedForeignKeyThatWouldLackAParent) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE parent (id INT PRIMARY KEY)");
  Execute(
      "CREATE TABLE t (a INT, code INT AS (a) STORED, id INT AS (a) STORED PRIMARY KEY, FOREIGN "
      "KEY (code) REFERENCES parent (id) ON DELETE CASCADE)");
  Execute("INSERT INTO parent VALUES (1)");
  Execute("INSERT INTO t (a) VALUES (1)");
  ReplaceGeneration(1, "((`a` + 1))");
  ReplaceGeneration(2, "((`a` + 2))");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(40s);
  EXPECT_EQ(ListUpgradeJobStates(), "failed,failed,succeeded");
  EXPECT_EQ(Query("SELECT code, id FROM t"), "1,3");
  Execute("DELETE FROM parent");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "0");
}

// An expected failure: journal/bugs/open/some-generated-values-stay-wrong.md.
TEST_F(UnfinalizedClusterTest, FinalizationComputesForeignKeysAndLocalTimesAgain) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute(
      "CREATE TABLE t (a INT, time TIMESTAMP, code INT AS (a) STORED PRIMARY KEY, part INT AS "
      "(MONTH(time)))");
  Execute("CREATE TABLE child (code INT REFERENCES t (code))");
  Execute("INSERT INTO t (a, time) VALUES (1, '2020-06-15')");
  ReplaceGeneration(2, "((`a` + 1))");
  ReplaceGeneration(3, "(year(`time`))");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(20s);
  const std::string values = Query("SELECT code, part FROM t");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(values, "2,2020"), "\"1,6\"");
}

TEST_F(UnfinalizedClusterTest, BitsBecomeBytesOnlyAfterFinalization) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (a BIT(8), b BIT(8))");
  Execute("INSERT INTO t VALUES (49, 49)");
  Execute("ALTER TABLE t MODIFY a BLOB");
  Execute("FINALIZE UPGRADE");
  Execute("ALTER TABLE t MODIFY b BLOB");
  EXPECT_EQ(Query("SELECT a, b FROM t"), "49,1");
}

TEST_F(UnfinalizedClusterTest, FinalizationRebuildsAFulltextIndexThatDistinguishesADottedI) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  Execute("CREATE TABLE t (name TEXT COLLATE utf8mb4_0900_as_ci, FULLTEXT (name))");
  Execute("INSERT INTO t VALUES ('İzmir'), ('izmir'), ('ízmir')");
  const auto count_rows = [&](std::string_view word) {
    return Query(fmt::format("SELECT COUNT(*) FROM t WHERE MATCH (name) AGAINST ('{}')", word));
  };
  EXPECT_EQ(count_rows("İzmir"), "1");
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(20s);
  EXPECT_EQ(count_rows("İzmir"), "2");
  EXPECT_EQ(count_rows("izmir"), "2");
}

TEST_F(RollingUpgradeTest, OnlyFinalizationRaisesTheVersion) {
  ExpectVersions(GetCurrentRelease(), GetOldVersion());
  Execute("FINALIZE UPGRADE");
  InstallRelease(GetNextRelease());
  ExpectVersions(GetNextRelease(), GetOldVersion());
  Execute("FINALIZE UPGRADE");
  ExpectVersions(GetNextRelease(), GetNewVersion());
  Execute("FINALIZE UPGRADE");
  EXPECT_EQ(CountEvents("upgrade_finalized"), 1);
}

TEST_F(RollingUpgradeTest, FinalizationNamesEachNodeThatPreventsIt) {
  InstallRelease(GetNextRelease());
  ASSERT_EQ(RestartWithRelease(*cluster_, cluster_->GetLeaf(1), GetCurrentRelease()), OkStatus());
  cluster_->GetAggregator(1).Kill();
  ExpectHealthy();
  EXPECT_THAT(Query("FINALIZE UPGRADE"),
              HasSubstr("but 'aggregator-1' is not online, 'leaf-1' runs release " +
                        GetCurrentRelease().name));
  EXPECT_EQ(GetState().cluster_version(), GetOldVersion());
}

TEST_F(RollingUpgradeTest, FinalizedDirectoryRefusesTheOldReleaseAfterAPowerLoss) {
  InstallRelease(GetNextRelease());
  Execute("FINALIZE UPGRADE");
  for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
  for (SimulatedNode& node : cluster_->nodes()) {
    EXPECT_THAT(StartIncompatibleNode(node, GetCurrentRelease()),
                HasSubstr("cannot be rolled back"));
  }
  const Release later_release{"later", {GetNewVersion(), GetNewVersion() + 1}};
  for (SimulatedNode& node : cluster_->nodes()) {
    node.options().agent.release = later_release;
    cluster_->StartNode(node);
  }
  ExpectHealthy();
  client_ = Connect(2);
  ExpectVersions(later_release, GetNewVersion());
}

TEST_F(RollingUpgradeTest, VersionIsActiveOnlyOnceItIsDurable) {
  InstallRelease(GetNextRelease());
  SimulatedNode& node =
      cluster_->GetAggregator(&cluster_->GetMaster() == &cluster_->GetAggregator(0) ? 1 : 0);
  const auto get_active_version = [&] {
    cluster_->RunFor(100ms);
    return cluster_->QueryStatus(node).value().cluster_versions.at(node.id());
  };
  node.disk().SetStalled(true);
  ASSERT_EQ(FinalizeUpgrade(*cluster_), OkStatus());
  EXPECT_EQ(get_active_version(), GetOldVersion());
  EXPECT_EQ(node.GetMap()->state().cluster_version(), GetNewVersion());
  node.disk().SetStalled(false);
  EXPECT_EQ(get_active_version(), GetNewVersion());
}

TEST_F(RollingUpgradeTest, OldReleaseWithAStaleOrEmptyDiskTerminatesAfterFinalization) {
  InstallRelease(GetNextRelease());
  SimulatedNode& leaf = cluster_->GetLeaf(1);
  const auto stale_image = leaf.disk().CaptureImage();
  Execute("FINALIZE UPGRADE");
  leaf.Kill();
  for (const auto& image : {stale_image, {}}) {
    leaf.disk().RestoreImage(image);
    EXPECT_THAT(StartIncompatibleNode(leaf, GetCurrentRelease()),
                HasSubstr(fmt::format("has cluster version {}, but this node supports only",
                                      GetNewVersion())));
  }
  cluster_->RunFor(3s);
  EXPECT_EQ(Query("SELECT SUM(id) FROM t"), "6");
}

TEST_F(RollingUpgradeTest, ReleaseThatSkipsAVersionIsRefused) {
  const Release later_release{"later", {GetNewVersion(), GetNewVersion() + 1}};
  EXPECT_THAT(StartIncompatibleNode(cluster_->AddLeaf(true), later_release),
              HasSubstr("start it with the release that the cluster runs"));
  InstallRelease(GetNextRelease());
  EXPECT_THAT(StartIncompatibleNode(cluster_->AddLeaf(true), later_release),
              HasSubstr("run FINALIZE UPGRADE after each"));
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  leaf.Kill();
  EXPECT_THAT(StartIncompatibleNode(leaf, later_release),
              HasSubstr("run FINALIZE UPGRADE after each"));
  ASSERT_EQ(RestartWithRelease(*cluster_, leaf, GetNextRelease()), OkStatus());
  ExpectVersions(GetNextRelease(), GetOldVersion());
}

TEST(MixedReleaseTest, WorkloadsSurviveAnUpgradeARollbackAndAFinalizedUpgrade) {
  const auto run_upgrades = [](SimulatedCluster& cluster) {
    for (const Release& release : {GetNextRelease(), GetCurrentRelease(), GetNextRelease()}) {
      TL_RETURN_IF_ERROR(RollOutRelease(cluster, release));
      EXPECT_EQ(cluster.GetMap().state().cluster_version(), GetOldVersion());
    }
    TL_RETURN_IF_ERROR(FinalizeUpgrade(cluster));
    EXPECT_EQ(cluster.GetMap().state().cluster_version(), GetNewVersion());
    return OkStatus();
  };
  EXPECT_THAT(simulation::RunRandomizedFaults(
                  {.cluster = {.leaf_count = 2}, .episode_count = 1, .run_scenario = run_upgrades})
                  .violations,
              testing::IsEmpty());
}

TEST(MixedReleaseTest, WorkloadsSurviveFaultsHalfwayThroughAnUpgrade) {
  const auto upgrade_half = [](SimulatedCluster& cluster) {
    for (size_t index = 0; index < cluster.nodes().size(); index += 2) {
      TL_RETURN_IF_ERROR(RestartWithRelease(cluster, cluster.nodes()[index], GetNextRelease()));
    }
    return OkStatus();
  };
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    EXPECT_THAT(
        simulation::RunRandomizedFaults({.cluster = {.seed = seed}, .run_scenario = upgrade_half})
            .violations,
        testing::IsEmpty())
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
