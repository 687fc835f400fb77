// What the statements and transactions of a session see of another session's schema change.

#include <random>

#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

constexpr const char* kReplacingChanges[] = {
    "TRUNCATE ledger", "RENAME TABLE ledger TO archive, next TO ledger",
    "ALTER TABLE ledger MODIFY credit INT AFTER id",
    "ALTER TABLE ledger RENAME COLUMN debit TO credit, RENAME COLUMN credit TO debit"};

class ConcurrentSchemaChangeTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    other_ = ConnectAs(1, "root");
    CreateLedger();
  }

  void CreateLedger() {
    for (const char* text : {"DROP TABLE IF EXISTS ledger, next, archive",
                             "CREATE TABLE ledger (id INT PRIMARY KEY, debit INT, credit INT)",
                             "CREATE TABLE next LIKE ledger"}) {
      ASSERT_EQ(Query(text), "OK");
    }
    simulator_.RunFor(100ms);
  }

  // Runs `change` on the master while the aggregator of `other_` cannot learn of it.
  void ChangeSchemaUnnoticed(std::string_view change) {
    simulation::SimulatedCluster& cluster = aggregators_.cluster();
    cluster.fabric().Heal();
    ASSERT_EQ(cluster.WaitUntilHealthy(), OkStatus());
    cluster.fabric().SetBlocked(cluster.GetAggregator(0).name(), cluster.GetAggregator(1).name(),
                                true);
    // The master waits once for a silent aggregator, which meanwhile hears from the leaves.
    ASSERT_EQ(Query("TRUNCATE next"), "OK");
    ASSERT_EQ(Query(change), "OK");
  }

  std::unique_ptr<TestClient> other_;
};

TEST_F(ConcurrentSchemaChangeTest, ATransactionFailsWholeIfItsTableIsReplaced) {
  std::vector<std::string> changes(std::begin(kReplacingChanges), std::end(kReplacingChanges));
  changes.insert(changes.end(), {"DROP TABLE ledger", "RENAME TABLE ledger TO archive"});
  for (const std::string& change : changes) {
    SCOPED_TRACE(change);
    CreateLedger();
    ASSERT_EQ(other_->Query("BEGIN"), "OK");
    ASSERT_EQ(other_->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
    ASSERT_EQ(other_->Query("INSERT INTO ledger VALUES (1, 5, 0)"), "OK 1");
    client_->SendQuery(change);
    simulator_.RunFor(100ms);
    EXPECT_THAT(other_->Query("INSERT INTO ledger VALUES (2, 0, 5)"), IsError(1213));
    ASSERT_EQ(other_->Query("COMMIT"), "OK");
    ASSERT_EQ(client_->ReadAnswer(), "OK");
    ASSERT_EQ(Query("SELECT COUNT(*) FROM items"), "0");
  }
}

TEST_F(ConcurrentSchemaChangeTest, ATransactionContinuesAcrossOtherChanges) {
  for (const char* clause : {"ADD note INT FIRST", "DROP credit", "MODIFY debit BIGINT",
                             "MODIFY id CHAR(3)", "RENAME COLUMN credit TO gain", "COMMENT 'x'"}) {
    SCOPED_TRACE(clause);
    CreateLedger();
    ASSERT_EQ(other_->Query("BEGIN"), "OK");
    ASSERT_EQ(other_->Query("INSERT INTO ledger (id, debit) VALUES (1, 5)"), "OK 1");
    client_->SendQuery(fmt::format("ALTER TABLE ledger {}", clause));
    simulator_.RunFor(100ms);
    EXPECT_EQ(other_->Query("INSERT INTO ledger (id, debit) VALUES (2, 6)"), "OK 1");
    ASSERT_EQ(other_->Query("COMMIT"), "OK");
    ASSERT_EQ(client_->ReadAnswer(), "OK");
    EXPECT_EQ(Query("SELECT SUM(debit) FROM ledger"), "11");
  }
}

TEST_F(ConcurrentSchemaChangeTest, ATransactionKeepsTheDefaultsOfItsFirstWrite) {
  const auto later = ConnectAs(1, "root");
  for (const char* clause : {"ALTER credit SET DEFAULT 2", "MODIFY credit BIGINT DEFAULT 2"}) {
    SCOPED_TRACE(clause);
    CreateLedger();
    ASSERT_EQ(Query("ALTER TABLE ledger ALTER credit SET DEFAULT 1"), "OK");
    ASSERT_EQ(other_->Query("BEGIN"), "OK");
    ASSERT_EQ(other_->Query("INSERT INTO ledger (id) VALUES (1)"), "OK 1");
    client_->SendQuery(fmt::format("ALTER TABLE ledger {}", clause));
    simulator_.RunFor(100ms);
    // The two sessions share a plan cache.
    ASSERT_EQ(other_->Query("INSERT INTO ledger (id) VALUES (2)"), "OK 1");
    ASSERT_EQ(later->Query("INSERT INTO ledger (id) VALUES (3)"), "OK 1");
    ASSERT_EQ(other_->Query("INSERT INTO ledger (id) VALUES (4)"), "OK 1");
    ASSERT_EQ(other_->Query("COMMIT AND CHAIN"), "OK");
    ASSERT_EQ(client_->ReadAnswer(), "OK");
    ASSERT_EQ(other_->Query("INSERT INTO ledger (id) VALUES (5)"), "OK 1");
    ASSERT_EQ(other_->Query("COMMIT"), "OK");
    EXPECT_EQ(Query("SELECT credit FROM ledger ORDER BY id"), "1;1;2;1;2");
  }
}

TEST_F(ConcurrentSchemaChangeTest, ATransactionCanBeRetriedIfItsDefaultNeedsTheOldColumnOrder) {
  ASSERT_EQ(Query("ALTER TABLE ledger MODIFY credit INT DEFAULT (debit + 1)"), "OK");
  ASSERT_EQ(other_->Query("BEGIN"), "OK");
  ASSERT_EQ(other_->Query("INSERT INTO ledger (id) VALUES (1)"), "OK 1");
  client_->SendQuery("ALTER TABLE ledger MODIFY credit INT DEFAULT 0 AFTER id");
  simulator_.RunFor(100ms);
  EXPECT_THAT(other_->Query("INSERT INTO ledger (id) VALUES (2)"), IsError(1213));
}

TEST_F(ConcurrentSchemaChangeTest, AChangeOfSeveralTablesIsNotOvertakenUntilItIsKilled) {
  const auto waiter = ConnectAs(1, "root");
  const auto later = ConnectAs(0, "root");
  const std::string waiter_id = waiter->Query("SELECT CONNECTION_ID()");
  ASSERT_EQ(other_->Query("BEGIN"), "OK");
  ASSERT_EQ(other_->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  client_->SendQuery("ALTER TABLE items COMMENT 'x'");
  simulator_.RunFor(100ms);
  waiter->SendQuery("DROP DATABASE shop");
  simulator_.RunFor(100ms);
  later->SendQuery("DROP TABLE next");
  simulator_.RunFor(1s);
  EXPECT_EQ(other_->Query("SHOW TABLES"), "items;ledger;next");
  ASSERT_EQ(other_->Query("KILL QUERY " + waiter_id), "OK");
  EXPECT_THAT(waiter->ReadAnswer(), IsError(1317));
  EXPECT_EQ(later->ReadAnswer(), "OK");

  waiter->SendQuery("RENAME TABLE ledger TO archive, items TO next");
  simulator_.RunFor(100ms);
  later->SendQuery("DROP DATABASE shop");
  simulator_.RunFor(100ms);
  ASSERT_EQ(other_->Query("COMMIT"), "OK");
  EXPECT_EQ(client_->ReadAnswer(), "OK");
  EXPECT_EQ(waiter->ReadAnswer(), "OK");
  EXPECT_EQ(later->ReadAnswer(), "OK 2");
  EXPECT_EQ(Query("SHOW SCHEMA JOBS WHERE state = 'running'"), "");
}

TEST_F(ConcurrentSchemaChangeTest, DropDatabaseWaitsForATableThatIsBeingFilled) {
  other_->SendQuery("CREATE TABLE report SELECT SLEEP(1) AS x");
  simulator_.RunFor(100ms);
  EXPECT_EQ(Query("DROP DATABASE shop"), "OK 4");
  EXPECT_EQ(other_->ReadAnswer(), "OK 1");
}

TEST_F(ConcurrentSchemaChangeTest, AReadCommittedReaderContinuesAcrossTruncate) {
  ASSERT_EQ(Query("INSERT INTO ledger VALUES (1, 5, 0)"), "OK 1");
  ASSERT_EQ(other_->Query("BEGIN"), "OK");
  ASSERT_EQ(other_->Query("SELECT COUNT(*) FROM ledger"), "1");
  ASSERT_EQ(Query("TRUNCATE ledger"), "OK");
  EXPECT_EQ(other_->Query("SELECT COUNT(*) FROM ledger"), "0");
}

TEST_F(ConcurrentSchemaChangeTest, ASmallLoadStoresEqualRowsOrNone) {
  constexpr int kRowCount = 4;
  std::string file;
  // Each line is a batch.
  for (int id = 1; id <= kRowCount; ++id) file += fmt::format("{}\t1\t{: >{}}\n", id, 2, 1 << 20);
  other_->SetLocalFile(file);
  const auto blocker = ConnectAs(0, "root");
  for (const char* change : kReplacingChanges) {
    SCOPED_TRACE(change);
    CreateLedger();
    ASSERT_EQ(blocker->Query("BEGIN"), "OK");
    ASSERT_EQ(blocker->Query("INSERT INTO ledger VALUES (2, 0, 0)"), "OK 1");
    io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
    fibers.Start([&] {
      EXPECT_THAT(other_->Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE ledger"), IsError(1213));
    });
    simulator_.RunFor(1s);
    client_->SendQuery(change);
    simulator_.RunFor(100ms);
    ASSERT_EQ(blocker->Query("ROLLBACK"), "OK");
    ASSERT_EQ(client_->ReadAnswer(), "OK");
    ASSERT_TRUE(aggregators_.cluster().WaitUntil([&] { return fibers.size() == 0; }));
    EXPECT_EQ(Query("SELECT COUNT(*) FROM ledger"), "0");
  }
}

TEST_F(ConcurrentSchemaChangeTest, AReplannedStatementAssignsVariablesOnce) {
  ASSERT_EQ(other_->Query("SET @n = LAST_INSERT_ID(10)"), "OK");
  ChangeSchemaUnnoticed("ALTER TABLE ledger COMMENT 'x'");
  EXPECT_EQ(other_->Query("INSERT INTO ledger VALUES (1, @n := @n + 1, "
                          "LAST_INSERT_ID(LAST_INSERT_ID() + 1))"),
            "OK 1");
  EXPECT_EQ(other_->Query("SELECT debit, credit, @n, LAST_INSERT_ID() FROM ledger"), "11,11,11,11");
}

TEST_F(ConcurrentSchemaChangeTest, AReplannedStatementWarnsOnce) {
  ChangeSchemaUnnoticed("ALTER TABLE ledger COMMENT 'x'");
  EXPECT_EQ(other_->Query("INSERT IGNORE INTO ledger VALUES (1, 3000000000, 0)"), "OK 1");
  EXPECT_EQ(other_->Query("SELECT @@warning_count"), "1");
}

TEST_F(ConcurrentSchemaChangeTest, AReplannedStatementAcquiresAUserLockOnce) {
  other_->SendQuery("INSERT INTO ledger VALUES (1, GET_LOCK('a', 0), SLEEP(1))");
  ASSERT_EQ(Query("ALTER TABLE ledger COMMENT 'x'"), "OK");
  ASSERT_EQ(other_->ReadAnswer(), "OK 1");
  EXPECT_EQ(other_->Query("SELECT RELEASE_ALL_LOCKS()"), "1");
}

TEST_F(ConcurrentSchemaChangeTest, AStatementThatHasReleasedAUserLockIsNotRepeated) {
  ASSERT_EQ(other_->Query("SELECT GET_LOCK('a', 0) + GET_LOCK('a', 0)"), "2");
  other_->SendQuery("INSERT INTO ledger VALUES (1, RELEASE_LOCK('a'), SLEEP(1))");
  ASSERT_EQ(Query("ALTER TABLE ledger COMMENT 'x'"), "OK");
  EXPECT_THAT(other_->ReadAnswer(), IsError(1213));
  EXPECT_EQ(other_->Query("SELECT RELEASE_ALL_LOCKS()"), "1");
}

TEST_F(ConcurrentSchemaChangeTest, AStaleAggregatorAppliesNoReplacedDefinition) {
  struct Case {
    std::string change, statement, expected;
  };
  for (const Case& test : std::vector<Case>{
           {"ALTER TABLE t DROP CHECK c", "INSERT IGNORE INTO t VALUES (-5)", "-5"},
           {"ALTER TABLE t DROP CHECK c", "INSERT INTO t VALUES (-5)", "-5"},
           {"ALTER TABLE t DROP CHECK c", "INSERT IGNORE INTO t SELECT COUNT(*) FROM items", "0"},
           {"ALTER TABLE t MODIFY a VARCHAR(3)", "INSERT INTO t VALUES (500)", "500"},
           {"ALTER VIEW rate AS SELECT 20 AS a", "INSERT INTO t SELECT a FROM rate, counted",
            "20"}}) {
    SCOPED_TRACE(test.statement);
    for (const char* text :
         {"DROP TABLE IF EXISTS t", "CREATE OR REPLACE VIEW counted AS SELECT COUNT(*) FROM items",
          "CREATE OR REPLACE VIEW rate AS SELECT 19 AS a",
          "CREATE TABLE t (a VARCHAR(2) PRIMARY KEY, CONSTRAINT c CHECK (a > 0))"}) {
      ASSERT_EQ(Query(text), "OK");
    }
    ChangeSchemaUnnoticed(test.change);
    EXPECT_EQ(other_->Query(test.statement), "OK 1");
    EXPECT_EQ(Query("SELECT a FROM t"), test.expected);
  }
}

TEST_F(ConcurrentSchemaChangeTest, AStaleAggregatorReportsNoDroppedTableAsExisting) {
  constexpr std::string_view kCreation = "CREATE TABLE IF NOT EXISTS ledger SELECT 1 AS a";
  ASSERT_THAT(other_->Query(kCreation), testing::StartsWith("OK"));
  simulation::SimulatedCluster& cluster = aggregators_.cluster();
  const std::string name = cluster.GetAggregator(1).name();
  cluster.fabric().SetBlocked(cluster.GetMaster().name(), name, true);
  for (const simulation::SimulatedNode* leaf : cluster.leaves())
    cluster.fabric().SetBlocked(leaf->name(), name, true);
  ASSERT_EQ(Query("DROP TABLE ledger"), "OK");
  EXPECT_THAT(other_->Query(kCreation), IsError(1213));
}

TEST_F(ConcurrentSchemaChangeTest, AQueryThatHasSentRowsFinishes) {
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  ASSERT_EQ(Query("INSERT INTO ledger VALUES (1, 5, 7)"), "OK 1");
  other_->SendQuery(
      "SELECT id FROM items UNION ALL SELECT SLEEP(1) UNION ALL SELECT credit FROM ledger");
  simulator_.RunFor(100ms);
  ASSERT_EQ(Query("ALTER TABLE ledger MODIFY id CHAR(3), DROP credit"), "OK");
  EXPECT_EQ(other_->ReadAnswer(), "1;0;7");
}

TEST_F(ConcurrentSchemaChangeTest, AChangeOfAViewOrChildWaitsForTheJobOfItsTable) {
  ASSERT_EQ(Query("CREATE VIEW debits AS SELECT debit FROM ledger"), "OK");
  ASSERT_EQ(Query("CREATE TABLE notes (id INT REFERENCES ledger (id))"), "OK");
  std::string file;
  for (int id = 1; id <= 17; ++id) file += fmt::format("{}\t{: >{}}\n", id, 2, 1 << 20);
  other_->SetLocalFile(file);
  for (const char* change : {"ALTER VIEW debits AS SELECT id FROM ledger", "DROP TABLE notes"}) {
    SCOPED_TRACE(change);
    io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
    fibers.Start([&] {
      EXPECT_EQ(other_->Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE ledger (id, debit) "
                              "SET credit = SLEEP(0.2)"),
                "OK 17");
    });
    simulator_.RunFor(1s);
    ASSERT_EQ(Query(change), "OK");
    ASSERT_TRUE(aggregators_.cluster().WaitUntil([&] { return fibers.size() == 0; }));
    EXPECT_EQ(Query("DELETE FROM ledger"), "OK 17");
  }
}

TEST_F(ConcurrentSchemaChangeTest, ALargeLoadThatHasWaitedForAChangeIsStillAJob) {
  const auto blocker = ConnectAs(0, "root");
  ASSERT_EQ(blocker->Query("BEGIN"), "OK");
  ASSERT_EQ(blocker->Query("INSERT INTO ledger VALUES (0, 0, 0)"), "OK 1");
  client_->SendQuery("CREATE INDEX by_debit ON ledger (debit)");
  std::string file;
  for (int id = 1; id <= 17; ++id) file += fmt::format("{}\t1\t{: >{}}\n", id, 2, 1 << 20);
  other_->SetLocalFile(file);
  io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
  fibers.Start([&] {
    EXPECT_EQ(other_->Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE ledger"), "OK 17");
  });
  simulator_.RunFor(2s);
  ASSERT_EQ(blocker->Query("COMMIT"), "OK");
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  ASSERT_TRUE(aggregators_.cluster().WaitUntil([&] { return fibers.size() == 0; }));
  EXPECT_THAT(Query("SHOW SCHEMA JOBS"), testing::HasSubstr("LOAD DATA"));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM ledger FORCE INDEX (by_debit) WHERE debit = 1"), "17");
}

TEST_F(ConcurrentSchemaChangeTest, ASnapshotDoesNotReadARecreatedTable) {
  other_ = ConnectAs(1, "root", "mysqldump");
  ASSERT_EQ(other_->Query("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ"), "OK");
  for (const char* start :
       {"BEGIN", "START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES ledger READ LOCAL"}) {
    SCOPED_TRACE(start);
    ASSERT_EQ(other_->Query(start), "OK");
    if (std::string_view(start) == "BEGIN") other_->Query("SELECT * FROM items");
    CreateLedger();
    EXPECT_THAT(other_->Query("SELECT * FROM ledger"), IsError(1412));
    EXPECT_THAT(other_->Query("SELECT 1 FROM items, ledger FOR SHARE OF items"), IsError(1412));
  }
}

TEST_F(ConcurrentSchemaChangeTest, RandomChangesDivideNoTransaction) {
  constexpr const char* kChanges[] = {
      "TRUNCATE ledger",
      "RENAME TABLE ledger TO archive, next TO ledger, archive TO next",
      "ALTER TABLE ledger MODIFY credit INT AFTER id",
      "ALTER TABLE ledger MODIFY debit INT AFTER id",
      "ALTER TABLE ledger MODIFY id INT UNSIGNED",
      "ALTER TABLE ledger MODIFY id INT"};
  std::mt19937 random(1);
  bool is_finished = false;
  int next_id = 0;
  int commit_count = 0;
  io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
  for (int i = 0; i < 4; ++i) {
    fibers.Start([&, writer = ConnectAs(i % 2, "root")] {
      const auto insert_row = [&](int id) {
        io::SleepFiber(1ms * (random() % 10));
        const std::string answer =
            writer->Query(fmt::format("INSERT INTO ledger VALUES ({}, 1, 2)", id));
        EXPECT_THAT(answer, testing::AnyOf("OK 1", IsError(1213)));
        return answer == "OK 1";
      };
      while (!is_finished) {
        const int id = next_id += 2;
        ASSERT_EQ(writer->Query("BEGIN"), "OK");
        commit_count += insert_row(id) && insert_row(id + 1);
        ASSERT_EQ(writer->Query("COMMIT"), "OK");
      }
    });
  }
  for (int i = 0; i < 40; ++i) {
    const char* change = kChanges[random() % std::size(kChanges)];
    EXPECT_EQ(Query(change), "OK");
    for (const char* table : {"ledger", "next"}) {
      EXPECT_EQ(Query(fmt::format("SELECT id DIV 2 FROM {} GROUP BY 1, debit HAVING COUNT(*) <> 2",
                                  table)),
                "")
          << change;
    }
  }
  is_finished = true;
  EXPECT_TRUE(aggregators_.cluster().WaitUntil([&] { return fibers.size() == 0; }));
  EXPECT_GT(commit_count, 0);
}

TEST_F(ConcurrentSchemaChangeTest, ATransactionDoesNotWriteOnBothSidesOfARename) {
  ASSERT_EQ(other_->Query("BEGIN"), "OK");
  ASSERT_EQ(other_->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  client_->SendQuery("RENAME TABLE items TO old_items, ledger TO archive, next TO ledger");
  simulator_.RunFor(100ms);
  EXPECT_THAT(other_->Query("INSERT INTO ledger VALUES (1, 5, 0)"), IsError(1213));
}

TEST_F(ConcurrentSchemaChangeTest, ASnapshotReadsOneDefinitionOfAView) {
  ASSERT_EQ(Query("CREATE VIEW v AS SELECT COUNT(*) AS n FROM items"), "OK");
  ASSERT_EQ(other_->Query("START TRANSACTION WITH CONSISTENT SNAPSHOT"), "OK");
  ASSERT_EQ(other_->Query("SELECT n FROM v"), "0");
  ASSERT_EQ(Query("ALTER VIEW v AS SELECT COUNT(*) + 1 AS n FROM ledger"), "OK");
  EXPECT_THAT(other_->Query("SELECT n FROM v"), IsError(1412));
}

TEST_F(ConcurrentSchemaChangeTest, ACascadeAndAFailedWriteCountAsUsesOfATable) {
  ASSERT_EQ(
      Query("ALTER TABLE ledger ADD FOREIGN KEY (id) REFERENCES items (id) ON DELETE CASCADE"),
      "OK");
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  for (const char* first_use : {"DELETE FROM items", "INSERT INTO ledger VALUES (1, 0, 0)"}) {
    ASSERT_EQ(Query("INSERT INTO ledger VALUES (1, 5, 0)"), "OK 1");
    ASSERT_EQ(other_->Query("BEGIN"), "OK");
    ASSERT_THAT(other_->Query(first_use), testing::AnyOf("OK 1", IsError(1062)));
    client_->SendQuery("TRUNCATE ledger");
    simulator_.RunFor(100ms);
    ASSERT_THAT(other_->Query("UPDATE ledger SET credit = 5"), IsError(1213)) << first_use;
    ASSERT_EQ(client_->ReadAnswer(), "OK");
  }
}

TEST_F(ConcurrentSchemaChangeTest, AStaleAggregatorUsesNoReplacedViewThatSkipsItsTable) {
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  ASSERT_EQ(Query("CREATE VIEW v AS SELECT id FROM items LIMIT 0"), "OK");
  ChangeSchemaUnnoticed("ALTER VIEW v AS SELECT id FROM items");
  EXPECT_EQ(other_->Query("SELECT COUNT(*) FROM v"), "1");
}

}  // namespace
}  // namespace twinleaf::aggregator
