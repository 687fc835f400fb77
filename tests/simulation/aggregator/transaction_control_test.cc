#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using TransactionControlTest = ServerFixture;

TEST_F(TransactionControlTest, RetryableErrorOfAnyCommandRollsBack) {
  ASSERT_EQ(Query("SET GLOBAL auto_master_election = OFF"), "OK");
  const auto client = ConnectAs(1, "root");
  // The voters cannot confirm a schema while they have a version that only the master has
  // published.
  auto& master = aggregators_.cluster().GetMaster();
  topology::MapChange change;
  change.mutable_settings()->set_spare_delay_seconds(11);
  master.control().SubmitChange(
      change, [&](const Status&) { simulator_.fabric().SetIsolated(master.name(), true); });
  simulator_.RunFor(std::chrono::seconds(1));
  master.Kill();
  simulator_.RunFor(std::chrono::seconds(3));
  // COM_STMT_PREPARE, COM_INIT_DB and COM_FIELD_LIST.
  for (const std::string& command : {std::string("\x16SELECT 1 FROM missing"),
                                     std::string("\2missing"), std::string("\4missing") + '\0'}) {
    // A driver that has ignored the error must not commit the rest of the transaction. BEGIN would
    // commit the row unless the command itself has rolled it back.
    for (const auto& [statement, is_refused] :
         {std::pair("INSERT INTO items VALUES (2, 'b')", true),
          {"COMMIT", true},
          {"BEGIN", false},
          {"ROLLBACK", false}}) {
      SCOPED_TRACE(statement);
      client->Query("BEGIN");
      ASSERT_EQ(client->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
      client->SendCommand(command);
      ASSERT_THAT(client->ReadAnswer(), IsError(1213));
      if (is_refused) {
        EXPECT_THAT(client->Query(statement), IsError(1213));
      } else {
        EXPECT_EQ(client->Query(statement), "OK");
      }
      EXPECT_EQ(client->Query("SELECT id FROM items"), "");
    }
  }
  // A driver can also ignore the error of a statement that it has sent by itself.
  client->Query("SET autocommit = 0");
  for (const char* statement :
       {"INSERT INTO items VALUES (2, 'b')", "COMMIT", "SET AUTOCOMMIT = 1"}) {
    SCOPED_TRACE(statement);
    ASSERT_EQ(client->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
    client->SendCommand("\x16SELECT 1 FROM missing");
    ASSERT_THAT(client->ReadAnswer(), IsError(1213));
    EXPECT_THAT(client->Query("SELECT 1"), IsError(1213));
    EXPECT_EQ(client->Query("SELECT 1"), "1");
    EXPECT_EQ(client->Query("SET net_write_timeout = 600"), "OK");
    EXPECT_THAT(client->Query(statement), IsError(1213));
    EXPECT_EQ(client->Query("COMMIT"), "OK");
    EXPECT_EQ(client->Query("SELECT id FROM items"), "");
  }
}

TEST_F(TransactionControlTest, CommitsImplicitlyAsMysqlDoes) {
  Query("SET autocommit = 0, unique_checks = 0");
  for (const char* text :
       {"UNLOCK TABLES", "LOCK TABLES missing READ", "SET autocommit = 1, autocommit = 0"}) {
    Query("DELETE FROM items");
    ASSERT_EQ(Query("LOCK TABLES items WRITE"), "OK");
    ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
    Query(text);
    Query("ROLLBACK");
    EXPECT_EQ(Query("SELECT id FROM items"), "1") << text;
  }
}

TEST_F(TransactionControlTest, UnlockTablesWithoutLocksDoesNotCommit) {
  Query("SET unique_checks = 0");
  for (const char* text : {"LOCK TABLES items WRITE", "BEGIN", "INSERT INTO items (id) VALUES (1)",
                           "UNLOCK TABLES", "ROLLBACK"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK"));
  }
  EXPECT_EQ(Query("SELECT id FROM items"), "");
}

TEST_F(TransactionControlTest, SnapshotOfMysqldumpLastsUntilUnlockTables) {
  client_ = ConnectAs(0, "root", "mysqldump");
  ASSERT_EQ(Query("LOCK TABLES items READ /*!32311 LOCAL */"), "OK");
  ASSERT_EQ(ConnectAs(1, "root")->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  for (const char* text : {"COMMIT", "ROLLBACK", "CHECK TABLE items", "FLUSH LOGS"}) {
    Query(text);
    EXPECT_EQ(Query("SELECT id FROM items"), "") << text;
  }
  Query("UNLOCK TABLES");
  EXPECT_EQ(Query("DELETE FROM items"), "OK 1");
}

TEST_F(TransactionControlTest, SettingsForTheNextTransactionDoNotOutlastIt) {
  for (const char* setting : {"SET TRANSACTION READ ONLY", "SET @@transaction_read_only = 1"}) {
    Query(setting);
    EXPECT_THAT(Query("DELETE FROM items"), IsError(1792)) << setting;
    EXPECT_THAT(Query("DELETE FROM items"), IsError(1792)) << "a refused write ended " << setting;
    for (const char* ending :
         {"SELECT id FROM items", "COMMIT", "ROLLBACK", "SET SESSION TRANSACTION READ WRITE",
          "DROP TABLE IF EXISTS other"}) {
      Query(setting);
      Query(ending);
      EXPECT_EQ(Query("DELETE FROM items"), "OK") << setting << "; " << ending;
    }
  }
  Query("SET transaction_isolation = 'REPEATABLE-READ'");
  Query("SET @@transaction_isolation = 'READ-COMMITTED'");
  Query("ROLLBACK");
  Query("BEGIN");
  EXPECT_EQ(Query("SELECT id FROM items"), "");
  ASSERT_EQ(ConnectAs(1, "root")->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  EXPECT_EQ(Query("SELECT id FROM items"), "");
}

TEST_F(TransactionControlTest, SchemaChangeHasTheAccessModeOfTheSession) {
  Query("BEGIN");
  Query("SET SESSION TRANSACTION READ ONLY");
  EXPECT_THAT(Query("DROP TABLE items"), IsError(1792));
}

TEST_F(TransactionControlTest, ReadOnlyTransactionTakesOnlySharedLocks) {
  Query("START TRANSACTION READ ONLY");
  EXPECT_EQ(Query("SELECT id FROM items FOR SHARE"), "");
  EXPECT_THAT(Query("SELECT id FROM items FOR UPDATE"), IsError(1792));
}

}  // namespace
}  // namespace twinleaf::aggregator
