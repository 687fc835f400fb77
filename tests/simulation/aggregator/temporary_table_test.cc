// The visibility, privileges and removal of temporary tables. tests/sql/answers has their results.

#include <chrono>

#include "tests/simulation/aggregator/forced_recovery_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::StartsWith;

class TemporaryTableTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {
    ForcedRecoveryTest::SetUp();
    Execute("CREATE TEMPORARY TABLE scratch (n INT PRIMARY KEY) SELECT n FROM numbers");
  }
};

TEST_F(TemporaryTableTest, EachSessionHasItsOwn) {
  const auto other = Connect(4);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM scratch"), "100");
  EXPECT_THAT(other->Query("SELECT COUNT(*) FROM scratch"), StartsWith("ERROR 1146"));
  EXPECT_EQ(other->Query("CREATE TABLE scratch SELECT 1 AS n"), "OK 1");
  EXPECT_EQ(other->Query("SELECT COUNT(*) FROM scratch"), "1");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM scratch"), "100");
  // A view runs with its creator's privileges, so it must not read the session's table.
  EXPECT_EQ(other->Query("CREATE VIEW v AS SELECT * FROM scratch"), "OK");
  EXPECT_THAT(Query("SELECT * FROM v"), StartsWith("ERROR 1235"));
}

TEST_F(TemporaryTableTest, RowsAreDeletedAfterTheSession) {
  EXPECT_EQ(CountStoredEntries(), 100);
  client_ = Connect(4);
  cluster_->RunFor(7s);
  EXPECT_EQ(CountStoredEntries(), 0);
}

TEST_F(TemporaryTableTest, RowsAreDeletedAfterTheTransactionThatDropsThem) {
  Execute("BEGIN");
  Execute("INSERT INTO scratch VALUES (0)");
  Execute("DROP TEMPORARY TABLE scratch");
  cluster_->RunFor(7s);
  Execute("COMMIT");
  cluster_->RunFor(7s);
  EXPECT_EQ(CountStoredEntries(), 0);
}

TEST_F(TemporaryTableTest, RowsAreDeletedAfterARestartOfTheAggregator) {
  cluster_->GetAggregator(4).Kill();
  cluster_->RunFor(10s);
  cluster_->StartNode(cluster_->GetAggregator(4));
  cluster_->RunFor(15s);
  EXPECT_EQ(CountStoredEntries(), 0);
}

TEST_F(TemporaryTableTest, RemovedAggregatorDoesNotFindItEmpty) {
  auto& aggregator = cluster_->GetAggregator(4);
  aggregator.SetPaused(true);
  cluster_->RunFor(5s);
  ASSERT_EQ(Connect(0)->Query(fmt::format("REMOVE AGGREGATOR '{}'", aggregator.name())), "OK");
  cluster_->RunFor(10s);
  aggregator.SetMapWithheld(true);
  aggregator.SetPaused(false);
  client_->SendQuery("SELECT COUNT(*) FROM scratch");
  cluster_->RunFor(1s);
  aggregator.SetMapWithheld(false);
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("ERROR 1213"));
}

TEST_F(TemporaryTableTest, ReusedStorageIsEmptyAlsoInAnOldSnapshot) {
  const auto other = Connect(4);
  EXPECT_EQ(other->Query("START TRANSACTION WITH CONSISTENT SNAPSHOT"), "OK");
  for (int round = 0; round < 3; ++round) {
    Execute("DROP TABLE scratch");
    cluster_->RunFor(12s);
    EXPECT_EQ(other->Query("CREATE TEMPORARY TABLE own (n INT PRIMARY KEY)"), "OK");
    EXPECT_EQ(other->Query("SELECT COUNT(*) FROM own"), "0");
    EXPECT_EQ(other->Query("DROP TEMPORARY TABLE own"), "OK");
    Execute("CREATE TEMPORARY TABLE scratch (n INT AUTO_INCREMENT PRIMARY KEY)");
    Execute("INSERT INTO scratch VALUES (), ()");
    EXPECT_EQ(Query("SELECT n FROM scratch ORDER BY n"), "1;2");
  }
}

TEST_F(TemporaryTableTest, SurvivesAFailoverAndNeedsNoMaster) {
  StopFirstLeaf();
  for (int i = 0; i < 3; ++i) cluster_->GetAggregator(i).Kill();
  Execute("CREATE TEMPORARY TABLE copy SELECT * FROM scratch");
  Execute("DROP TEMPORARY TABLE scratch");
  EXPECT_EQ(Query("SELECT SUM(n) FROM copy"), "5050");
}

// Error 1180 would tell the client that its transaction has ended, and may have committed.
TEST_F(TemporaryTableTest, LostRequestForStorageIdsFailsOnlyTheStatement) {
  Execute("CREATE TABLE t (n INT)");
  const auto client = Connect(3);
  ASSERT_EQ(client->Query("BEGIN"), "OK");
  ASSERT_EQ(client->Query("INSERT INTO t VALUES (1)"), "OK 1");
  for (int i = 0; i < 5; ++i) cluster_->GetAggregator(i).disk().SetStalled(true);
  EXPECT_THAT(client->Query("CREATE TEMPORARY TABLE own (n INT)"), StartsWith("ERROR 1290"));
  for (int i = 0; i < 5; ++i) cluster_->GetAggregator(i).disk().SetStalled(false);
  cluster_->RunFor(5s);
  EXPECT_EQ(client->Query("CREATE TEMPORARY TABLE own SELECT n FROM t"), "OK 1");
  EXPECT_EQ(client->Query("COMMIT"), "OK");
  EXPECT_EQ(Query("SELECT n FROM t"), "1");
}

TEST_F(TemporaryTableTest, IsExemptFromTableLocksAndBackups) {
  Execute("CREATE TABLE t (n INT)");
  Execute("LOCK TABLES t READ");
  Execute("INSERT INTO scratch SELECT COUNT(*) FROM t");
  Execute("LOCK TABLES scratch READ");
  Execute("DELETE FROM scratch WHERE n = 0");
  Execute("UNLOCK TABLES");
  Execute("BACKUP DATABASE shop TO 'backup'");
  Execute("RESTORE DATABASE copy FROM 'backup'");
  EXPECT_THAT(Query("SELECT * FROM copy.scratch"), StartsWith("ERROR 1146"));
}

TEST_F(TemporaryTableTest, OnlyItsCreationNeedsAPrivilege) {
  Execute("CREATE TABLE t (n INT)");
  Execute("CREATE USER clerk IDENTIFIED BY 'password'");
  Execute("GRANT INSERT ON shop.* TO clerk");
  TestClient clerk(&cluster_->simulator(), cluster_->client_environment(),
                   cluster_->GetAggregator(4).GetMysqlAddress());
  ASSERT_EQ(clerk.LogIn("clerk", "password", "shop"), "OK");
  EXPECT_THAT(clerk.Query("CREATE TEMPORARY TABLE own (n INT)"), StartsWith("ERROR 1044"));
  Execute("GRANT CREATE TEMPORARY TABLES ON shop.* TO clerk");
  EXPECT_THAT(clerk.Query("CREATE TEMPORARY TABLE own SELECT * FROM t"), StartsWith("ERROR 1142"));
  EXPECT_THAT(clerk.Query("CREATE TEMPORARY TABLE own LIKE t"), StartsWith("ERROR 1142"));
  EXPECT_EQ(clerk.Query("CREATE TEMPORARY TABLE t SELECT 7 AS n"), "OK 1");
  EXPECT_EQ(clerk.Query("SELECT n FROM t"), "7");
  EXPECT_EQ(clerk.Query("DROP TABLE t"), "OK");
  EXPECT_THAT(clerk.Query("SELECT n FROM t"), StartsWith("ERROR 1142"));
  EXPECT_THAT(clerk.Query("DROP TABLE t"), StartsWith("ERROR 1142"));
}

}  // namespace
}  // namespace twinleaf::aggregator
