#include <fmt/core.h>

#include "tests/simulation/aggregator/server_fixture.h"

// Table locks on a healthy cluster. tests/differential/test_table_locks.py compares what they
// permit and block with MySQL.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class LockTablesTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    ExecuteAll(*client_, {"CREATE TABLE notes (id INT PRIMARY KEY, n INT)",
                          "INSERT INTO notes VALUES (1, 0)", "INSERT INTO items VALUES (1, 'a')"});
    other_ = ConnectAs(1, "root");
  }

  static void ExecuteAll(TestClient& client, std::initializer_list<std::string_view> statements) {
    for (const std::string_view text : statements) {
      ASSERT_THAT(client.Query(text), StartsWith("OK")) << text;
    }
  }

  void Start(TestClient& client, std::string_view text) {
    client.SendQuery(text);
    simulator_.RunFor(100ms);
  }

  std::unique_ptr<TestClient> other_;
};

TEST_F(LockTablesTest, LetsAnOpenWriterFinishAndHoldsBackNewOnes) {
  for (const char* lock : {"LOCK TABLES items READ, notes READ", "FLUSH TABLES WITH READ LOCK"}) {
    ExecuteAll(*other_, {"UPDATE notes SET n = 0", "BEGIN", "UPDATE items SET name = 'b'"});
    Start(*client_, lock);
    const auto late_writer = ConnectAs(1, "root");
    Start(*late_writer, "UPDATE notes SET n = n + 10");
    simulator_.RunFor(5s);
    ExecuteAll(*other_, {"UPDATE notes SET n = n + 1", "COMMIT"});
    ASSERT_EQ(client_->ReadAnswer(), "OK");
    simulator_.RunFor(30s);
    EXPECT_EQ(Query("SELECT n FROM notes"), "1");
    EXPECT_THAT(Query("SHOW PROCESSLIST"), HasSubstr("Waiting for table metadata lock"));
    ASSERT_EQ(Query("UNLOCK TABLES"), "OK");
    EXPECT_EQ(late_writer->ReadAnswer(), "OK 1");
  }
}

TEST_F(LockTablesTest, ARequestThatTimesOutOrIsKilledLeavesNoLock) {
  ExecuteAll(*other_, {"BEGIN", "UPDATE items SET name = 'b'"});
  const std::string connection_id = Query("SELECT CONNECTION_ID()");
  Start(*client_, "LOCK TABLES items READ, notes WRITE");
  ExecuteAll(*other_, {"KILL QUERY " + connection_id});
  EXPECT_THAT(client_->ReadAnswer(), IsError(1317));
  Query("SET lock_wait_timeout = 3");
  const Duration start_time = simulator_.now();
  EXPECT_THAT(Query("LOCK TABLES items READ, notes WRITE"), IsError(1205));
  EXPECT_EQ(ConnectAs(1, "root")->Query("UPDATE notes SET n = 1"), "OK 1");
  EXPECT_GE(simulator_.now() - start_time, 3s);
  EXPECT_LT(simulator_.now() - start_time, 3200ms);
}

TEST_F(LockTablesTest, AdmitsATransactionWhoseRowLockAnOpenWriterNeeds) {
  const auto row_owner = ConnectAs(0, "root");
  ExecuteAll(*other_, {"BEGIN", "UPDATE items SET name = 'b' WHERE id = 1"});
  Start(*client_, "LOCK TABLES items WRITE");
  ExecuteAll(*row_owner, {"BEGIN", "UPDATE notes SET n = 1"});
  Start(*other_, "UPDATE notes SET n = 2");
  ExecuteAll(*row_owner,
             {"SET lock_wait_timeout = 5", "INSERT INTO items VALUES (2, 'c')", "COMMIT"});
  EXPECT_EQ(other_->ReadAnswer(), "OK 1");
  ExecuteAll(*other_, {"COMMIT"});
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  EXPECT_EQ(Query("SELECT name FROM items ORDER BY id"), "b;c");
}

TEST_F(LockTablesTest, ConcurrentRequestsAreGrantedOneAtATime) {
  for (int round = 0; round < 20; ++round) {
    for (TestClient* client : {client_.get(), other_.get()}) {
      for (const char* text : {"LOCK TABLES notes WRITE", "SELECT n INTO @n FROM notes",
                               "UPDATE notes SET n = @n + 1", "UNLOCK TABLES"}) {
        client->SendQuery(text);
      }
    }
    simulator_.RunFor(300ms);
    ASSERT_EQ(ConnectAs(0, "root")->Query("SELECT n FROM notes"), std::to_string(2 * round + 2));
  }
}

TEST_F(LockTablesTest, AQueuedWriteLockDoesNotBlockTheReadersOfADump) {
  ExecuteAll(*client_, {"FLUSH TABLES WITH READ LOCK"});
  Start(*other_, "LOCK TABLES items WRITE");
  const auto reader = ConnectAs(1, "root");
  ExecuteAll(*reader, {"SET lock_wait_timeout = 1"});
  EXPECT_EQ(reader->Query("SELECT id FROM items"), "1");
  ExecuteAll(*reader, {"LOCK TABLES items READ", "UNLOCK TABLES"});
  ExecuteAll(*client_, {"UNLOCK TABLES"});
  EXPECT_EQ(other_->ReadAnswer(), "OK");
}

TEST_F(LockTablesTest, EndsWithItsConnectionOrAReset) {
  for (const std::string_view command : {"\x1f", "\x01"}) {
    ExecuteAll(*client_, {"LOCK INSTANCE FOR BACKUP", "LOCK TABLES items WRITE"});
    Start(*other_, "TRUNCATE items");
    client_->SendCommand(command);
    const Duration start_time = simulator_.now();
    EXPECT_EQ(other_->ReadAnswer(), "OK");
    EXPECT_LT(simulator_.now() - start_time, 1s);
    client_->ReadAnswer();
  }
}

TEST_F(LockTablesTest, LocksTheTableThatARunningChangeGivesTheName) {
  const auto writer = ConnectAs(1, "root");
  ExecuteAll(*writer, {"BEGIN", "UPDATE items SET name = 'b'"});
  Start(*client_, "LOCK TABLES items READ");
  writer->SendQuery("RENAME TABLE items TO old_items, notes TO items");
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  ExecuteAll(*client_, {"UNLOCK TABLES", "LOCK TABLES items READ"});
  EXPECT_EQ(Query("SELECT n FROM items"), "0");
  ExecuteAll(*other_, {"SET lock_wait_timeout = 1"});
  EXPECT_THAT(other_->Query("UPDATE items SET n = 1"), IsError(1205));
}

TEST_F(LockTablesTest, AChangeThatWaitsForTheBackupLockHoldsNoTableLock) {
  ExecuteAll(*client_, {"SET lock_wait_timeout = 1"});
  for (const char* change : {"ALTER TABLE notes ADD INDEX (n), LOCK = SHARED",
                             "ALTER TABLE notes ADD INDEX (n), LOCK = EXCLUSIVE",
                             "RENAME TABLE notes TO old_notes, items TO notes"}) {
    SCOPED_TRACE(change);
    ExecuteAll(*client_, {"LOCK INSTANCE FOR BACKUP", "FLUSH TABLES WITH READ LOCK"});
    Start(*other_, change);
    ExecuteAll(*client_, {"UNLOCK TABLES"});
    simulator_.RunFor(1s);
    EXPECT_EQ(Query("SELECT n FROM notes"), "0");
    EXPECT_EQ(Query("DELETE FROM notes WHERE id = 0"), "OK");
    ExecuteAll(*client_, {"UNLOCK INSTANCE"});
    EXPECT_THAT(other_->ReadAnswer(), StartsWith("OK"));
  }
}

TEST_F(LockTablesTest, AWaitingRenameGoesBeforeWaitingWrites) {
  for (const int aggregator_index : {0, 1}) {
    ExecuteAll(*client_, {"CREATE TABLE new_items LIKE items", "LOCK TABLES items WRITE"});
    Start(*other_, "INSERT INTO items VALUES (2, 'b')");
    const auto migration = ConnectAs(aggregator_index, "root");
    Start(*migration, "RENAME TABLE items TO old_items, new_items TO items");
    ExecuteAll(*client_, {"UNLOCK TABLES"});
    EXPECT_EQ(migration->ReadAnswer(), "OK");
    EXPECT_EQ(other_->ReadAnswer(), "OK 1");
    EXPECT_EQ(Query("SELECT id FROM items"), "2");
    ExecuteAll(*migration, {"DROP TABLE old_items"});
  }
}

TEST_F(LockTablesTest, MaxExecutionTimeEndsAWait) {
  ExecuteAll(*client_, {"LOCK TABLES items WRITE"});
  EXPECT_THAT(other_->Query("SELECT /*+ MAX_EXECUTION_TIME(50) */ * FROM items"), IsError(3024));
}

TEST_F(LockTablesTest, ACopyThatHasWaitedUsesTheNewDefinition) {
  ExecuteAll(*client_, {"LOCK TABLES notes WRITE"});
  Start(*other_, "CREATE TABLE copy SELECT * FROM notes");
  ExecuteAll(*client_, {"ALTER TABLE notes MODIFY n INT FIRST", "UNLOCK TABLES"});
  EXPECT_EQ(other_->ReadAnswer(), "OK 1");
  EXPECT_EQ(Query("SELECT id, n FROM copy"), "1,0");
}

TEST_F(LockTablesTest, BlocksLoadsRestoresAndBackups) {
  ExecuteAll(*other_, {"SET lock_wait_timeout = 1", "BACKUP DATABASE shop TO 'first'"});
  other_->SetLocalFile("2\tb\n");
  ExecuteAll(*client_, {"LOCK TABLES items WRITE"});
  EXPECT_THAT(other_->Query("BACKUP DATABASE shop TO 'second'"), IsError(1205));
  ExecuteAll(*client_, {"LOCK TABLES items READ"});
  EXPECT_THAT(other_->Query("LOAD DATA LOCAL INFILE 'f' INTO TABLE items"), IsError(1205));
  for (const char* lock : {"FLUSH TABLES WITH READ LOCK", "LOCK INSTANCE FOR BACKUP"}) {
    ExecuteAll(*client_, {"UNLOCK TABLES", lock});
    EXPECT_THAT(other_->Query("RESTORE DATABASE copy FROM 'first'"), IsError(1205));
    ExecuteAll(*other_, {fmt::format("BACKUP DATABASE shop TO '{:.4}'", lock)});
  }
  ExecuteAll(*client_, {"UNLOCK INSTANCE"});
}

TEST_F(LockTablesTest, SurvivesTheBulkLoadsThatItPermits) {
  std::string file;
  for (int id = 0; id < 350'000; ++id) file += fmt::format("{}\t0\n", id);
  client_->SetLocalFile(file);
  ExecuteAll(*client_, {"TRUNCATE notes", "LOCK TABLES notes WRITE"});
  ExecuteAll(*other_, {"LOCK INSTANCE FOR BACKUP"});
  ExecuteAll(*client_, {"LOAD DATA LOCAL INFILE 'f' REPLACE INTO TABLE notes", "UNLOCK TABLES"});
  EXPECT_THAT(Query("SHOW SCHEMA JOBS"), HasSubstr("LOAD DATA"));
  ExecuteAll(*other_, {"UNLOCK INSTANCE"});
}

TEST_F(LockTablesTest, AlterTableHoldsTheLockOfItsClause) {
  ExecuteAll(*client_, {"INSERT INTO notes WITH RECURSIVE r (n) AS (SELECT 2 UNION ALL "
                        "SELECT n + 1 FROM r WHERE n < 999) SELECT n, n FROM r"});
  simulator_.fabric().SetLatency(20ms, 20ms);
  const auto observer = ConnectAs(1, "root");
  for (const auto& [clause, text, is_blocked] :
       {std::tuple("NONE", "DELETE FROM notes WHERE id = 0", false),
        {"SHARED", "DELETE FROM notes WHERE id = 0", true},
        {"SHARED", "SELECT n FROM notes WHERE id = 0", false},
        {"EXCLUSIVE", "SELECT n FROM notes WHERE id = 0", true}}) {
    client_->SendQuery(fmt::format("ALTER TABLE notes ADD INDEX (n), LOCK = {}", clause));
    simulator_.RunFor(300ms);
    other_->SendQuery(text);
    EXPECT_EQ(observer->Query("SHOW PROCESSLIST").find("Waiting for table") != std::string::npos,
              is_blocked)
        << clause << ": " << text;
    EXPECT_THAT(client_->ReadAnswer(), StartsWith("OK"));
    EXPECT_THAT(other_->ReadAnswer(), testing::AnyOf("", "OK"));
  }
}

TEST_F(LockTablesTest, AWaitingWriteLockBlocksLaterReadLocks) {
  ExecuteAll(*client_, {"LOCK TABLES items READ"});
  Start(*other_, "LOCK TABLES items WRITE");
  const auto reader = ConnectAs(1, "root");
  ExecuteAll(*reader, {"SET lock_wait_timeout = 1"});
  EXPECT_THAT(reader->Query("LOCK TABLES items READ"), IsError(1205));
  ExecuteAll(*reader, {"UNLOCK TABLES"});
  ExecuteAll(*client_, {"UNLOCK TABLES"});
  EXPECT_EQ(other_->ReadAnswer(), "OK");
}

TEST_F(LockTablesTest, RefusesAnAliasThatWasNotLocked) {
  ExecuteAll(*client_, {"LOCK TABLES items READ"});
  EXPECT_THAT(Query("SELECT 1 FROM items AS other_name"), IsError(1100));
  ExecuteAll(*client_,
             {"LOCK TABLES items AS a READ, items AS b WRITE",
              "DO (SELECT COUNT(*) FROM items a, items B)", "DELETE FROM items AS b WHERE FALSE"});
  EXPECT_THAT(Query("SELECT 1 FROM items"), IsError(1100));
  EXPECT_THAT(Query("DELETE FROM items AS a"), IsError(1099));
}

TEST_F(LockTablesTest, NeedsThePrivilegesOfMysql) {
  ExecuteAll(*client_, {"CREATE USER clerk IDENTIFIED BY 'password'",
                        "GRANT SELECT, CREATE VIEW ON shop.* TO clerk"});
  const auto clerk = ConnectAs(1, "clerk");
  ExecuteAll(*clerk, {"CREATE VIEW own AS SELECT * FROM notes"});
  ExecuteAll(*client_, {"GRANT LOCK TABLES ON shop.own TO clerk"});
  for (const auto& [text, error_number, privilege] :
       {std::tuple("LOCK TABLES own WRITE", 1142, "LOCK TABLES ON shop.notes"),
        {"LOCK INSTANCE FOR BACKUP", 1227, "BACKUP_ADMIN ON *.*"},
        {"FLUSH TABLES WITH READ LOCK", 1227, "RELOAD ON *.*"},
        {"FLUSH TABLES items WITH READ LOCK", 1142, "LOCK TABLES ON shop.*"}}) {
    EXPECT_THAT(clerk->Query(text), IsError(error_number)) << text;
    ExecuteAll(*client_, {fmt::format("GRANT {} TO clerk", privilege)});
    ExecuteAll(*clerk, {text, "UNLOCK TABLES", "UNLOCK INSTANCE"});
  }
}

TEST_F(LockTablesTest, BlocksEveryChangeThatGivesTheLockedTableANewVersion) {
  ExecuteAll(
      *other_,
      {"CREATE TABLE restored (id INT PRIMARY KEY REFERENCES notes (id))",
       "BACKUP DATABASE shop TO 'first'", "DROP TABLE restored",
       "ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES items (id)",
       "CREATE TABLE child (id INT, CONSTRAINT owner FOREIGN KEY (id) REFERENCES notes (id))",
       "CREATE MATERIALIZED VIEW total AS SELECT SUM(n) AS n FROM notes",
       "CREATE VIEW recent AS SELECT id FROM notes", "SET lock_wait_timeout = 1"});
  ExecuteAll(*client_, {"SET transaction_isolation = 'REPEATABLE-READ', autocommit = 0",
                        "LOCK TABLES notes READ"});
  ASSERT_EQ(Query("SELECT id FROM notes"), "1");
  for (const char* change :
       {"CREATE MATERIALIZED VIEW size AS SELECT COUNT(*) AS n FROM notes",
        "DROP MATERIALIZED VIEW total", "CREATE TABLE later (id INT REFERENCES notes (id))",
        "ALTER TABLE child DROP FOREIGN KEY owner", "DROP TABLE child",
        "ALTER TABLE items RENAME COLUMN id TO number", "RENAME TABLE items TO goods",
        "ALTER VIEW recent AS SELECT 1", "RENAME TABLE recent TO former", "DROP VIEW recent",
        "RESTORE TABLE shop.restored FROM 'first'"}) {
    EXPECT_THAT(other_->Query(change), IsError(1205)) << change;
  }
  ExecuteAll(*other_, {"CREATE TABLE copy LIKE notes", "SET lock_wait_timeout = 60"});
  Start(*other_, "DROP TABLE child");
  EXPECT_EQ(Query("SELECT id FROM notes"), "1");
  ASSERT_EQ(Query("UNLOCK TABLES"), "OK");
  EXPECT_EQ(other_->ReadAnswer(), "OK");
}

TEST_F(LockTablesTest, HoldersThatNeedEachOthersTablesDoNotWaitForever) {
  ExecuteAll(*client_, {"CREATE TABLE first (id INT REFERENCES items (id))",
                        "CREATE TABLE second (id INT REFERENCES items (id))",
                        "SET innodb_lock_wait_timeout = 1", "LOCK TABLES first WRITE"});
  ExecuteAll(*other_, {"LOCK TABLES second WRITE"});
  Start(*other_, "DROP TABLE second");
  EXPECT_THAT(Query("DROP TABLE first"), IsError(1205));
  ASSERT_EQ(Query("UNLOCK TABLES"), "OK");
  EXPECT_EQ(other_->ReadAnswer(), "OK");
}

}  // namespace
}  // namespace twinleaf::aggregator
