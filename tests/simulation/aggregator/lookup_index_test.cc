// Lookup indexes under locks, faults, loads and restores. tests/sql/plans has their calls.

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <string>

#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

class LookupIndexTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.leaf_count = 4, .partition_count = 8});
    Execute("SET GLOBAL auto_global_indexes = ON");
    Execute(
        "CREATE VIEW numbers AS WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r "
        "WHERE n < 49) SELECT n FROM r");
    Execute("CREATE TABLE parent (id INT PRIMARY KEY)");
    Execute("INSERT INTO parent SELECT n FROM numbers");
    Execute(
        "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, amount INT, "
        "FOREIGN KEY (parent_id) REFERENCES parent (id))");
  }

  void ExpectLookupsFindAllRows() {
    EXPECT_THAT(Query("EXPLAIN SELECT * FROM child WHERE parent_id = 1"), HasSubstr("lookup("));
    std::string counts;
    for (int id = 0; id < 50; ++id) {
      counts += Query(fmt::format("SELECT COUNT(*) FROM child WHERE parent_id = {}", id)) + ";";
    }
    EXPECT_EQ(counts, Query("SELECT COUNT(*) FROM child WHERE parent_id + 0 IS NOT NULL "
                            "GROUP BY parent_id ORDER BY parent_id") +
                          ";");
  }
};

TEST_F(LookupIndexTest, ALockingSearchKeepsRowsOutOfAllPartitions) {
  Execute("INSERT INTO child VALUES (100, 1, 0), (101, 2, 0)");
  const auto other = Connect(0);
  EXPECT_EQ(other->Query("SET innodb_lock_wait_timeout = 1"), "OK");
  Execute("BEGIN");
  EXPECT_EQ(Query("SELECT id FROM child WHERE parent_id = 1 FOR UPDATE"), "100");
  for (int id = 0; id < 6; ++id) {
    EXPECT_THAT(other->Query(fmt::format("INSERT INTO child VALUES ({}, 1, 0)", id)),
                StartsWith("ERROR 1205"));
    EXPECT_EQ(other->Query(fmt::format("INSERT INTO child VALUES ({}, 2, 0)", id)), "OK 1");
  }
  EXPECT_THAT(other->Query("UPDATE child SET parent_id = 1 WHERE id = 101"),
              StartsWith("ERROR 1205"));
  EXPECT_THAT(other->Query("UPDATE child SET amount = 1 WHERE id = 100"), StartsWith("ERROR 1205"));
}

// An expected failure: journal/bugs/open/deadlocks-that-mysql-avoids.md.
TEST_F(LookupIndexTest, AnInsertBetweenTheCallsOfALockingSearchDoesNotDeadlock) {
  Execute("INSERT INTO child SELECT n, 1, 0 FROM numbers WHERE n < 6");
  const auto other = Connect(0);
  std::string answers = "6 OK 1";
  for (int round = 0; round < 1200 && answers == "6 OK 1"; ++round) {
    // Earlier locks keep both transactions from starting again as a whole.
    Execute("BEGIN");
    Execute("INSERT INTO parent VALUES (100)");
    ASSERT_EQ(other->Query("BEGIN"), "OK");
    ASSERT_EQ(other->Query("INSERT INTO parent VALUES (101)"), "OK 1");
    client_->SendQuery("SELECT COUNT(*) FROM child WHERE parent_id = 1 FOR UPDATE");
    cluster_->RunFor(50us * (round % 60));
    other->SendQuery(fmt::format("INSERT INTO child VALUES ({}, 1, 0)", 10 + round));
    client_->SendQuery("ROLLBACK");
    other->SendQuery("ROLLBACK");
    cluster_->RunFor(500ms);
    answers = client_->ReadAnswer() + " ";
    answers += other->ReadAnswer();
    client_->ReadAnswer();
    other->ReadAnswer();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answers, "6 OK 1"), "ERROR 1213: Deadlock");
}

TEST_F(LookupIndexTest, ASnapshotFindsRowsThatHaveLeftTheirValue) {
  Execute("INSERT INTO child VALUES (1, 1, 0), (2, 2, 0)");
  Execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
  EXPECT_EQ(Connect(0)->Query("UPDATE child SET parent_id = parent_id + 10"), "OK 2");
  EXPECT_EQ(Query("SELECT id FROM child WHERE parent_id = 1"), "1");
  // The transaction's own version of a row replaces that of the snapshot.
  Execute("UPDATE child SET amount = 1 WHERE id = 2");
  EXPECT_EQ(Query("SELECT id FROM child WHERE parent_id = 12"), "2");
  EXPECT_EQ(Query("SELECT id FROM child WHERE parent_id = 2"), "");
}

TEST_F(LookupIndexTest, ASearchNeedsOnlyThePartitionsOfTheParentAndItsChildren) {
  Execute("INSERT INTO child SELECT n, n, 0 FROM numbers");
  simulation::SimulatedNode& leaf = cluster_->GetPrimary(0);
  cluster_->FindPartner(leaf)->Kill();
  leaf.Kill();
  cluster_->RunFor(15s);
  int available_count = 0;
  for (int id = 0; id < 20; ++id) {
    if (Query(fmt::format("SELECT 1 FROM parent WHERE id = {}", id)) != "1") continue;
    ++available_count;
    EXPECT_EQ(Query(fmt::format("SELECT amount FROM child WHERE parent_id = {}", id)), "0");
    Execute(fmt::format("UPDATE child SET parent_id = NULL WHERE parent_id = {}", id));
    Execute(fmt::format("DELETE FROM parent WHERE id = {}", id));
  }
  EXPECT_GT(available_count, 0);
  EXPECT_LT(available_count, 20);
}

TEST_F(LookupIndexTest, WithoutTheVariableNoWriteOfAChildNeedsItsFormerParent) {
  Execute("INSERT INTO child SELECT n, (n + 1) % 50, 0 FROM numbers");
  Execute("BACKUP DATABASE shop TO 'full'");
  Execute("SET GLOBAL auto_global_indexes = OFF");
  Execute("RESTORE DATABASE copied FROM 'full'");
  Execute(
      "CREATE TABLE added (id INT PRIMARY KEY, parent_id INT, amount INT, KEY (parent_id, amount)) "
      "SELECT * FROM child");
  Execute("ALTER TABLE added ADD FOREIGN KEY (parent_id) REFERENCES parent (id)");
  cluster_->RunFor(10s);
  EXPECT_EQ(Query("SELECT COUNT(*), MIN(state), MAX(state) FROM information_schema.schema_jobs "
                  "WHERE operation = 'DROP LOOKUP INDEXES'"),
            "2,succeeded,succeeded");
  EXPECT_THAT(Query("DELETE FROM parent WHERE id = 1"), StartsWith("ERROR 1451"));

  simulation::SimulatedNode& leaf = cluster_->GetPrimary(0);
  cluster_->FindPartner(leaf)->Kill();
  leaf.Kill();
  cluster_->RunFor(15s);
  const auto is_available = [&](int id) {
    return Query(fmt::format("SELECT 1 FROM parent WHERE id = {}", id)) == "1";
  };
  int tested_count = 0;
  for (int id = 0; id < 49; ++id) {
    if (!is_available(id) || is_available(id + 1)) continue;
    for (const char* table : {"child", "added", "copied.child"}) {
      EXPECT_EQ(Query(fmt::format("UPDATE {} SET amount = 1 WHERE id = {}", table, id)), "OK 1");
      if (tested_count % 2 == 0) {
        EXPECT_EQ(Query(fmt::format("UPDATE {} SET parent_id = id WHERE id = {}", table, id)),
                  "OK 1");
      }
      EXPECT_EQ(Query(fmt::format("DELETE FROM {} WHERE id = {}", table, id)), "OK 1");
    }
    ++tested_count;
  }
  EXPECT_GE(tested_count, 2);
}

TEST_F(LookupIndexTest, ARestoreRebuildsLookupIndexesAndUnshardedTables) {
  Execute(
      "INSERT INTO child SELECT 50 * a.n + b.n, IF(a.n = 0, NULL, b.n), 0 "
      "FROM numbers a, numbers b WHERE a.n < 3");
  Execute("CREATE UNSHARDED TABLE jobs (id INT PRIMARY KEY) SELECT n AS id FROM numbers");
  Execute("BACKUP DATABASE shop TO 'full'");
  Execute("RESTORE DATABASE copied FROM 'full'");
  Execute("USE copied");
  ExpectLookupsFindAllRows();
  EXPECT_THAT(Query("SHOW CREATE TABLE jobs"), HasSubstr(" UNSHARDED */"));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM jobs"), "50");
}

TEST_F(LookupIndexTest, ADumpKeepsTheIndexOfAReferenceParentLocal) {
  EXPECT_THAT(Query("SHOW CREATE TABLE child"), Not(HasSubstr("/*!")));
  Execute("CREATE REFERENCE TABLE colors (id INT PRIMARY KEY)");
  Execute("CREATE TABLE cars (color INT, FOREIGN KEY (color) REFERENCES colors (id))");
  const std::string definition = Query("SHOW CREATE TABLE cars").substr(sizeof("cars"));
  Execute("DROP TABLE cars, colors");
  Execute("SET foreign_key_checks = 0");
  Execute(definition);
  EXPECT_THAT(Query("EXPLAIN SELECT * FROM cars WHERE color = 1"), HasSubstr("partitions=all"));
}

TEST_F(LookupIndexTest, AnalyzeTableFollowsTheMeasuredSelectivity) {
  Execute(
      "CREATE TABLE t (id INT PRIMARY KEY, code INT, state INT, skewed INT, sparse INT, url "
      "VARCHAR(99), "
      "created DATETIME, KEY (code), KEY (state), KEY (skewed), KEY (sparse), KEY (url), KEY "
      "(created), "
      "KEY pair (state, code), KEY queue (state, id), LOCAL KEY declared (code, state))");
  const std::string no_change = "shop.t,analyze,status,OK";
  EXPECT_EQ(Query("ANALYZE TABLE t"), no_change);
  Execute(
      "INSERT INTO t SELECT n, n, n % 3, IF(n % 5 = 0, 0, n), IF(n % 3 = 0, NULL, n), "
      "CONCAT(REPEAT('x', 80), n), FROM_UNIXTIME(n) "
      "FROM (SELECT 50 * a.n + b.n AS n FROM numbers a, numbers b) s");
  Execute("SET GLOBAL auto_global_indexes = OFF");
  EXPECT_THAT(Query("ANALYZE TABLE t"), Not(HasSubstr("lookup")));
  Execute("SET GLOBAL auto_global_indexes = ON");
  EXPECT_EQ(Query("ANALYZE TABLE t"),
            "shop.t,analyze,note,Index 'code' now has a lookup index on (code);"
            "shop.t,analyze,note,Index 'sparse' now has a lookup index on (sparse);"
            "shop.t,analyze,note,Index 'url' now has a lookup index on (url);"
            "shop.t,analyze,note,Index 'pair' now has a lookup index on (state, code);" +
                no_change);
  EXPECT_EQ(Query("SELECT id FROM t WHERE sparse = 1000"), "1000");
  EXPECT_THAT(Query("EXPLAIN SELECT id FROM t WHERE sparse = 1000"), HasSubstr("lookup("));
  EXPECT_EQ(Query("ANALYZE TABLE t"), no_change);

  Execute("UPDATE t SET sparse = 1 WHERE sparse IS NULL");
  EXPECT_EQ(Query("ANALYZE TABLE t"),
            "shop.t,analyze,note,Index 'sparse' no longer has a lookup index;" + no_change);
  // A foreign key gets and keeps its lookup index without any rows.
  EXPECT_THAT(Query("ANALYZE TABLE child"), HasSubstr("status,OK"));
  EXPECT_THAT(Query("EXPLAIN SELECT * FROM child WHERE parent_id = 1"), HasSubstr("lookup("));
  EXPECT_EQ(Query("ANALYZE TABLE child"), "shop.child,analyze,status,OK");
}

TEST_F(LookupIndexTest, OnlyASelectiveLookupIsLockedBeyondTheRangesOfItsScan) {
  Execute("INSERT INTO child SELECT 50 * a.n + b.n, 1, 50 * a.n + b.n FROM numbers a, numbers b");
  Execute("CREATE INDEX amount ON child (amount)");
  const auto other = Connect(0);
  EXPECT_EQ(other->Query("SET innodb_lock_wait_timeout = 1"), "OK");
  for (const bool is_analyzed : {false, true}) {
    for (const char* condition : {"parent_id = 1 AND amount = {}", "amount = {} LIMIT 2"}) {
      const auto make_query = [&](int amount) {
        return "SELECT id FROM child WHERE " + fmt::format(fmt::runtime(condition), amount) +
               " FOR UPDATE";
      };
      SCOPED_TRACE(condition);
      EXPECT_EQ(Query("EXPLAIN " + make_query(7)).find("partitions=all") == std::string::npos,
                is_analyzed);
      Execute("BEGIN");
      EXPECT_EQ(Query(make_query(7)), "7");
      EXPECT_EQ(other->Query(make_query(2000)), "2000");
      EXPECT_THAT(other->Query("INSERT INTO child VALUES (-1, 1, 7)"), StartsWith("ERROR 1205"));
      Execute("COMMIT");
    }
    EXPECT_THAT(Query("ANALYZE TABLE child"), HasSubstr("status,OK"));
  }
}

TEST_F(LookupIndexTest, TheSuggestedDdlEndsAFanOut) {
  Execute(
      "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, tenant INT, KEY (a), LOCAL KEY (tenant))");
  Execute(
      "INSERT INTO t SELECT n, n, n, n % 9 FROM (SELECT 50 * a.n + b.n AS n FROM numbers a, "
      "numbers b) s");
  Execute("CREATE TABLE jobs (id INT PRIMARY KEY)");
  Execute("ALTER TABLE child DROP KEY parent_id, ADD LOCAL KEY (parent_id)");
  for (const char* statement :
       {"SELECT id FROM t WHERE a = 5", "SELECT id FROM t WHERE b IN (5, 6)",
        "SELECT COUNT(*) FROM t WHERE tenant = 1", "DELETE FROM parent ORDER BY id LIMIT 1",
        "SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED"}) {
    SCOPED_TRACE(statement);
    const std::string answer = Query(statement);
    EXPECT_EQ(Query("SELECT fan_outs FROM information_schema.fan_out_statements"), "1");
    const std::string commands =
        Query("SELECT suggested_ddl FROM information_schema.fan_out_statements");
    for (const auto command : absl::StrSplit(commands, "; ")) {
      EXPECT_THAT(Query(std::string(command)), Not(StartsWith("ERROR")));
    }
    EXPECT_EQ(Query(statement), answer);
    EXPECT_EQ(Query("SELECT cause FROM information_schema.fan_out_statements"), "");
  }
}

TEST_F(ForcedRecoveryTest, TheRepairCorrectsALookupIndex) {
  Execute("SET GLOBAL auto_global_indexes = ON");
  Execute("CREATE TABLE parent (id INT PRIMARY KEY) SELECT n AS id FROM numbers");
  Execute("CREATE TABLE child (id INT PRIMARY KEY, parent_id INT REFERENCES parent (id))");
  Execute("INSERT INTO child SELECT n, IF(n % 3 = 0, NULL, n) FROM numbers");
  StopFirstLeaf();
  Execute("UPDATE child SET parent_id = IF(id % 3 = 1, NULL, 101 - id)");
  ForceStaleLeaf();
  for (int id = 1; id <= 100; ++id) {
    EXPECT_EQ(Query(fmt::format("SELECT SUM(id) FROM child WHERE parent_id = {}", id)),
              Query(fmt::format("SELECT SUM(id) FROM child WHERE parent_id + 0 = {}", id)));
  }
  ExpectConsistentEntries();
  // An entry without a row would restrict its parent.
  Execute("DELETE FROM child");
  EXPECT_EQ(Query("DELETE FROM parent"), "OK 100");
}

using DefaultForeignKeyTest = ClusterFixture;

// An expected failure: journal/bugs/open/foreign-key-needs-all-partitions.md.
TEST_F(DefaultForeignKeyTest, AParentIsDeletedWhileAnotherPairIsLost) {
  StartSqlCluster({});
  Execute("CREATE TABLE parent (id INT PRIMARY KEY)");
  Execute("CREATE TABLE child (id INT PRIMARY KEY, parent_id INT REFERENCES parent (id))");
  Execute("INSERT INTO parent VALUES (1)");
  const std::string plan = Query("EXPLAIN SELECT * FROM parent WHERE id = 1");
  simulation::SimulatedNode& primary =
      cluster_->GetPrimary(std::stoul(plan.substr(plan.find("partitions=") + 11)));
  for (simulation::SimulatedNode* leaf : cluster_->leaves()) {
    if (leaf != &primary && leaf != cluster_->FindPartner(primary)) leaf->Kill();
  }
  cluster_->RunFor(3s);
  ASSERT_EQ(Query("SELECT id FROM parent WHERE id = 1"), "1");
  const std::string answer = Query("DELETE FROM parent WHERE id = 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, "OK 1"), "ERROR 1213");
}

using LookupIndexUpgradeTest = ClusterFixture;

TEST_F(LookupIndexUpgradeTest, FinalizationDropsTheLookupIndexesOfForeignKeys) {
  StartSqlCluster({.leaf_count = 2, .cluster_version = cluster_version::kSafetyFixes - 1});
  // Release 0.4.0 creates this table also while the variable is off.
  Execute("SET GLOBAL auto_global_indexes = ON");
  Execute("CREATE TABLE t (id INT PRIMARY KEY, parent_id INT REFERENCES t (id))");
  Execute("SET GLOBAL auto_global_indexes = DEFAULT");
  Execute("ALTER TABLE t ADD note TEXT");
  cluster_->RunFor(5s);
  const std::string explain = "EXPLAIN SELECT * FROM t WHERE parent_id = 1";
  EXPECT_THAT(Query(explain), testing::HasSubstr("lookup("));
  Execute("FINALIZE UPGRADE");
  cluster_->RunFor(5s);
  EXPECT_THAT(Query(explain), testing::HasSubstr("partitions=all"));
}

TEST_F(LookupIndexTest, AGlobalIndexServesAKeyToAParentThatIsNotSharded) {
  constexpr std::string_view kColumns = "id INT PRIMARY KEY, p INT, x INT, GLOBAL KEY (p, x)";
  for (const char* kind : {"REFERENCE", "UNSHARDED"}) {
    SCOPED_TRACE(kind);
    Execute(fmt::format("CREATE {} TABLE country (id INT PRIMARY KEY)", kind));
    Execute(fmt::format("CREATE TABLE created ({}, FOREIGN KEY (p) REFERENCES country (id))",
                        kColumns));
    Execute(fmt::format("CREATE TABLE altered ({})", kColumns));
    Execute("ALTER TABLE altered ADD FOREIGN KEY (p) REFERENCES country (id)");
    Execute("INSERT INTO country VALUES (1), (2), (3)");
    Execute("INSERT INTO created VALUES (1, 1, 1)");
    Execute("INSERT INTO altered VALUES (1, 2, NULL)");
    EXPECT_EQ(Query("DELETE IGNORE FROM country"), "OK 1");
    Execute("DROP TABLE created, altered, country");
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
