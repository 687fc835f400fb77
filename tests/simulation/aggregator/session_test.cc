#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;
using SessionTest = ServerFixture;

TEST_F(SessionTest, StatementsThatDifferInLiteralsShareAPlan) {
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a'), (2, 'b')"), "OK 2");
  EXPECT_EQ(Query("SELECT name FROM items WHERE id = 1"), "a");
  const uint64_t planned_count =
      aggregators_.GetServer(0).GetStatistics().planned_statement_count.value();
  EXPECT_EQ(Query("SELECT name FROM items WHERE id = 2"), "b");
  EXPECT_EQ(aggregators_.GetServer(0).GetStatistics().planned_statement_count.value(),
            planned_count);
  EXPECT_EQ(Query("SELECT name FROM items WHERE id = '2'"), "b");
}

TEST_F(SessionTest, SeesSchemaChangesOfAnotherAggregatorAtOnce) {
  const auto other = ConnectAs(1, "root");
  Query("INSERT INTO items VALUES (1, 'a')");
  EXPECT_EQ(other->Query("SELECT * FROM items"), "1,a");
  ASSERT_EQ(Query("ALTER TABLE items ADD COLUMN stock INT DEFAULT 7"), "OK");
  EXPECT_EQ(other->Query("SELECT * FROM items"), "1,a,7");
  ASSERT_EQ(Query("RENAME TABLE items TO goods"), "OK");
  EXPECT_EQ(other->Query("SELECT stock FROM goods"), "7");
  EXPECT_THAT(other->Query("SELECT * FROM items"), IsError(1146));
}

TEST_F(SessionTest, CutOffAggregatorDoesNotListAnOldSchema) {
  const auto other = ConnectAs(1, "root");
  const std::string host = aggregators_.cluster().GetAggregator(1).name();
  for (simulation::SimulatedNode& node : aggregators_.cluster().nodes()) {
    if (node.name() == host) continue;
    simulator_.fabric().SetBlocked(host, node.name(), true);
    simulator_.fabric().SetBlocked(node.name(), host, true);
  }
  ASSERT_EQ(Query("CREATE TABLE orders (id INT PRIMARY KEY)"), "OK");
  ASSERT_EQ(Query("ALTER TABLE items ADD COLUMN stock INT"), "OK");
  for (const char* text : {"SHOW COLUMNS FROM items",
                           "SELECT 1 FROM information_schema.tables WHERE table_name = 'orders'"}) {
    EXPECT_THAT(other->Query(text), IsError(1213)) << text;
  }
  EXPECT_EQ(other->Query("SELECT COUNT(*) FROM information_schema.leaves"), "2");
  EXPECT_THAT(other->Query("SHOW TABLES"), IsError(1213));
  EXPECT_THAT(other->Query("SELECT 1"), ::testing::AnyOf("CLOSED", IsError(1213)));
}

TEST_F(SessionTest, ListsTheSchemaWithoutAMaster) {
  ASSERT_EQ(Query("SET GLOBAL auto_master_election = OFF"), "OK");
  const auto other = ConnectAs(1, "root");
  aggregators_.cluster().GetMaster().Kill();
  EXPECT_EQ(other->Query("SHOW TABLES"), "items");
  EXPECT_THAT(other->Query("SELECT * FROM absent"), IsError(1146));
  EXPECT_THAT(other->Query("SELECT price FROM items"), IsError(1054));
}

TEST_F(SessionTest, FollowsMysqlsTransactionBoundaries) {
  const auto other = ConnectAs(1, "root");
  Query("SET autocommit = OFF");
  Query("INSERT INTO items VALUES (1, 'a')");
  EXPECT_EQ(other->Query("SELECT id FROM items"), "");
  Query("ROLLBACK");
  Query("INSERT INTO items VALUES (2, 'b')");
  Query("SET autocommit = 1");
  EXPECT_EQ(other->Query("SELECT id FROM items"), "2");
  Query("BEGIN");
  Query("DELETE FROM items");
  Query("CREATE DATABASE other");
  EXPECT_EQ(other->Query("SELECT id FROM items"), "");
  Query("START TRANSACTION READ ONLY");
  EXPECT_THAT(Query("INSERT INTO items VALUES (3, 'c')"), IsError(1792));
  EXPECT_THAT(Query("SET TRANSACTION READ WRITE"), IsError(1568));
}

TEST_F(SessionTest, RollsBackToSavepoints) {
  for (const char* text : {"BEGIN", "INSERT INTO items (id) VALUES (1)", "SAVEPOINT a",
                           "INSERT INTO items (id) VALUES (2)", "SAVEPOINT b", "ROLLBACK TO A",
                           "INSERT INTO items (id) VALUES (3)"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK"));
  }
  EXPECT_THAT(Query("RELEASE SAVEPOINT b"), IsError(1305));
  Query("COMMIT");
  EXPECT_EQ(Query("SELECT id FROM items ORDER BY id"), "1;3");
  EXPECT_THAT(Query("ROLLBACK TO a"), IsError(1305));
}

TEST_F(SessionTest, HonoursOrRefusesEachSetting) {
  EXPECT_EQ(Query("SET sql_mode = CONCAT(@@sql_mode, ',pipes_as_concat')"), "OK");
  EXPECT_EQ(Query("SELECT 'a' || 'b'"), "ab");
  EXPECT_THAT(Query("SET time_zone = '+01:00', sql_mode = 'REAL_AS_FLOAT'"), IsError(1235));
  EXPECT_EQ(Query("SELECT @@time_zone"), "SYSTEM");
  EXPECT_THAT(Query("SET div_precision_increment = 2"), IsError(1235));
  EXPECT_THAT(Query("SET version = 'x'"), IsError(1238));
  EXPECT_THAT(Query("SET missing = 1"), IsError(1193));
  EXPECT_THAT(Query("SET autocommit = 2"), IsError(1231));
  Query("SET sql_select_limit = 1");
  EXPECT_EQ(Query("SELECT 1 UNION ALL SELECT 1"), "1");
  Query("SET sql_select_limit = DEFAULT, max_execution_time = 100");
  EXPECT_THAT(Query("SELECT SLEEP(5)"), IsError(3024));
  Query("SET NAMES utf8mb4 COLLATE utf8mb4_bin");
  EXPECT_EQ(Query("SELECT 'a' = 'A', @@collation_connection"), "0,utf8mb4_bin");
}

TEST_F(SessionTest, GlobalVariablesApplyToNewSessionsEverywhere) {
  ASSERT_EQ(Query("SET GLOBAL time_zone = '+02:00', GLOBAL auto_master_election = OFF"), "OK");
  simulator_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(Query("SELECT @@time_zone, @@global.time_zone"), "SYSTEM,+02:00");
  EXPECT_EQ(ConnectAs(1, "root")->Query("SELECT @@time_zone, @@auto_master_election"), "+02:00,0");
}

TEST_F(SessionTest, KeepsDiagnosticsUntilTheNextStatement) {
  Query("INSERT INTO items (id) VALUES (1)");
  EXPECT_EQ(Query("INSERT IGNORE INTO items (id) VALUES (1), (2)"), "OK 1");
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("Warning,1062,"));
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("Warning,1062,"));
  Query("SELECT missing");
  EXPECT_THAT(Query("SHOW ERRORS"), HasSubstr("Error,1054,"));
  EXPECT_EQ(Query("SELECT MAX(id) INTO @highest FROM items"), "OK 1");
  EXPECT_EQ(Query("SELECT @highest, ROW_COUNT()"), "2,1");
  EXPECT_EQ(Query("SHOW WARNINGS"), "");
}

TEST_F(SessionTest, EnforcesGrantsForCachedPlansToo) {
  Query("CREATE TABLE salaries (id INT PRIMARY KEY)");
  ASSERT_EQ(Query("CREATE USER clerk IDENTIFIED BY 'password'"), "OK");
  EXPECT_THAT(Connect(1)->LogIn("clerk", "password", "shop"), IsError(1044));
  ASSERT_EQ(Query("GRANT SELECT, INSERT ON items TO clerk"), "OK");
  const auto clerk = ConnectAs(0, "clerk");
  EXPECT_EQ(clerk->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  EXPECT_EQ(clerk->Query("SHOW TABLES"), "items");
  EXPECT_THAT(clerk->Query("SHOW GRANTS"), HasSubstr("GRANT SELECT, INSERT ON `shop`.`items` TO"));
  for (const char* text : {"DELETE FROM items", "REPLACE INTO items VALUES (1, 'b')",
                           "SELECT 1 FROM items WHERE id IN (SELECT id FROM salaries)",
                           "SET @a = (SELECT id FROM salaries)", "EXPLAIN SELECT * FROM salaries",
                           "SELECT missing FROM salaries", "SELECT * FROM missing",
                           "DROP TABLE items", "GRANT SELECT ON items TO clerk"}) {
    EXPECT_THAT(clerk->Query(text), IsError(1142)) << text;
  }
  for (const char* text : {"CREATE USER friend", "ALTER USER root IDENTIFIED BY 'x'",
                           "REBALANCE PARTITIONS", "SET GLOBAL time_zone = '+01:00'",
                           "BACKUP DATABASE shop TO 'copy'", "SHOW GRANTS FOR root"}) {
    EXPECT_THAT(clerk->Query(text), IsError(1227)) << text;
  }
  EXPECT_THAT(clerk->Query("KILL " + Query("SELECT CONNECTION_ID()")), IsError(1095));
  EXPECT_EQ(clerk->Query("SELECT DISTINCT user FROM information_schema.processlist"), "clerk");

  ASSERT_EQ(Query("REVOKE INSERT ON items FROM clerk"), "OK");
  simulator_.RunFor(std::chrono::seconds(1));
  EXPECT_THAT(clerk->Query("INSERT INTO items VALUES (2, 'b')"), IsError(1142));
  EXPECT_EQ(clerk->Query("ALTER USER CURRENT_USER() IDENTIFIED BY 'new'"), "OK");
  EXPECT_EQ(Connect(1)->LogIn("clerk", "new"), "OK");
}

TEST_F(SessionTest, StatementStatisticsShowFanOutAndNoLiterals) {
  const auto other = ConnectAs(1, "root");
  Query("INSERT INTO items VALUES (1, 'secret'), (2, 'secret') /* secret */");
  Query("SELECT 'secret' FROM items WHERE id = 1");
  other->Query("SELECT  'other' FROM items WHERE id = 2");
  other->Query("SELECT id FROM items WHERE name IN ('a', 'b', 'secret')");
  EXPECT_EQ(Query("SELECT statement, executions, total_rows, mean_partitions > 2 "
                  "FROM information_schema.statement_statistics ORDER BY 1"),
            "INSERT INTO items VALUES (...),1,2,0;SELECT ? FROM items WHERE id = ?,2,2,0;"
            "SELECT id FROM items WHERE name IN (...),1,2,1");
}

TEST_F(SessionTest, KeepsOneAdministrator) {
  EXPECT_THAT(Query("DROP USER root"), IsError(1396));
  EXPECT_THAT(Query("REVOKE SUPER ON *.* FROM root"), IsError(1396));
}

TEST_F(SessionTest, AnInsertThatRestartsForAUsedIdAssignsVariablesOnce) {
  ASSERT_EQ(Query("CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY, position INT)"), "OK");
  for (int i = 0; i < 20; ++i) ASSERT_EQ(Query("INSERT INTO events VALUES ()"), "OK 1");
  ASSERT_EQ(ConnectAs(1, "root")->Query("INSERT INTO events (id) VALUES (21)"), "OK 1");
  ASSERT_EQ(Query("SET @n = 0"), "OK");
  ASSERT_EQ(Query("INSERT INTO events (position) VALUES (@n := @n + 1)"), "OK 1");
  EXPECT_EQ(Query("SELECT MAX(position), @n FROM events"), "1,1");
}

TEST_F(SessionTest, LoadsAFileAfterAReadOnlyTransaction) {
  ASSERT_EQ(Query("START TRANSACTION READ ONLY"), "OK");
  ASSERT_EQ(Query("COMMIT"), "OK");
  client_->SetLocalFile("1\ta\n");
  EXPECT_EQ(Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE items"), "OK 1");
}

TEST_F(SessionTest, AllBatchesOfALoadHaveOneStatementTime) {
  ASSERT_EQ(Query("CREATE TABLE files (content MEDIUMTEXT, loaded_at DATETIME(6))"), "OK");
  const std::string line = std::string(1 << 20, 'x') + "\n";
  client_->SetLocalFile(line + line);
  ASSERT_EQ(
      Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE files (content) SET loaded_at = NOW(6)"),
      "OK 2");
  EXPECT_EQ(Query("SELECT COUNT(DISTINCT loaded_at) FROM files"), "1");
}

TEST_F(SessionTest, CountingFoundRowsRepeatsNoSideEffect) {
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c')"), "OK 3");
  const std::string select = "SELECT SQL_CALC_FOUND_ROWS id";
  EXPECT_EQ(Query(select + ", GET_LOCK(name, 0) FROM items ORDER BY id LIMIT 1, 1"), "2,1");
  EXPECT_EQ(Query("SELECT FOUND_ROWS(), RELEASE_ALL_LOCKS()"), "3,1");
  EXPECT_EQ(Query(select + " FROM items WHERE GET_LOCK(name, 0) ORDER BY id LIMIT 2"), "1;2");
  EXPECT_EQ(Query("SELECT FOUND_ROWS(), RELEASE_ALL_LOCKS()"), "3,3");
  EXPECT_EQ(Query(select + ", GET_LOCK(name, 0) FROM items LIMIT 0"), "");
  EXPECT_EQ(Query("SELECT FOUND_ROWS(), RELEASE_ALL_LOCKS(), @n := 0"), "3,0,0");
  EXPECT_EQ(Query(select + ", @n := @n + 1 FROM items ORDER BY id"), "1,1;2,2;3,3");
  EXPECT_EQ(Query("SELECT FOUND_ROWS(), @n"), "3,3");
}

}  // namespace
}  // namespace twinleaf::aggregator
