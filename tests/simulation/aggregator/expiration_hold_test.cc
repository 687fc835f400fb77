// Row expiration keeps the parents of a dump whose load has stopped and may be continued.

#include <gtest/gtest-spi.h>

#include <algorithm>

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

// Covers the pause of the expiration after a load, and the next pass.
constexpr Duration kResumptionTime = 40s;
constexpr std::string_view kCreateCarts =
    "CREATE TABLE carts (id INT PRIMARY KEY, time DATETIME) TTL = time + INTERVAL 1 DAY";
constexpr std::string_view kCreateOrders = "CREATE TABLE orders (cart INT REFERENCES carts (id))";
// These rows had expired before any load began.
constexpr std::string_view kInsertOldCarts =
    "INSERT INTO carts VALUES (1, '2001-01-01'), (2, '2001-01-01'), (3, '2001-01-01')";

class ExpirationHoldTest : public ClusterFixture {
 protected:
  void SetUp() override { StartSqlCluster({}); }

  std::string CountCartsAfter(Duration duration) {
    cluster_->RunFor(duration);
    return Connect(0)->Query("SELECT COUNT(*) FROM carts");
  }

  // Runs `statements` without foreign key checks, on a connection of their own.
  void LoadFile(int aggregator_index, std::initializer_list<std::string_view> statements) {
    const std::unique_ptr<TestClient> loader = Connect(aggregator_index);
    EXPECT_EQ(loader->Query("SET foreign_key_checks = 0"), "OK");
    for (const std::string_view statement : statements) {
      EXPECT_THAT(loader->Query(statement), ::testing::StartsWith("OK"));
    }
  }

  void Quit() { client_->SendCommand("\1"); }  // COM_QUIT

  void ShiftWallClocks(Duration duration) {
    for (SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(duration);
  }

  bool HasHold() {
    return std::ranges::any_of(GetState().catalog().entries(), [](const auto& entry) {
      return entry.first.starts_with("expiration_hold/");
    });
  }
};

TEST_F(ExpirationHoldTest, AnInterruptedLoadKeepsParentsAcrossAFailover) {
  Execute(kCreateCarts);
  Execute(kCreateOrders);
  LoadFile(0, {kInsertOldCarts});
  cluster_->RunFor(3s);
  SimulatedNode& master = cluster_->GetMaster();
  master.Kill();
  cluster_->RunFor(10s);
  cluster_->StartNode(master);
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  LoadFile(1, {"INSERT INTO orders VALUES (1), (2)"});
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "2");
  EXPECT_FALSE(HasHold());
}

TEST_F(ExpirationHoldTest, ALoadThatAddsItsForeignKeysLastKeepsParents) {
  LoadFile(0, {kCreateCarts, "CREATE TABLE orders (cart INT)"});
  cluster_->RunFor(kResumptionTime);
  LoadFile(1, {kInsertOldCarts});
  LoadFile(2, {"INSERT INTO orders VALUES (1), (2)"});
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  Execute("ALTER TABLE orders ADD FOREIGN KEY (cart) REFERENCES carts (id)");
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "2");
}

TEST_F(ExpirationHoldTest, ALongLoadKeepsParentsForHoursAlthoughEachChildHasRows) {
  Execute("SET foreign_key_checks = 0");
  for (const std::string_view statement : {kCreateCarts, kCreateOrders, kInsertOldCarts})
    Execute(statement);
  Execute("INSERT INTO orders VALUES (1)");
  cluster_->RunFor(2min);
  Quit();
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  ShiftWallClocks(6h);
  EXPECT_EQ(CountCartsAfter(15s), "1");
}

TEST_F(ExpirationHoldTest, RecurringLoadsDoNotStopTheExpiration) {
  Execute(kCreateCarts);
  Execute(kCreateOrders);
  LoadFile(0, {kInsertOldCarts});
  const auto run_load_after = [&](Duration interruption) {
    cluster_->RunFor(kResumptionTime);
    ShiftWallClocks(interruption);
    cluster_->RunFor(5s);
    LoadFile(0, {"INSERT INTO orders VALUES (1)"});
  };
  run_load_after(2h);
  run_load_after(2h);
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  run_load_after(3h);
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "1");
}

TEST_F(ExpirationHoldTest, RowsThatExpiredSinceTheLastPassCauseNoHold) {
  Execute(kCreateCarts);
  Execute(kCreateOrders);
  // One row expires in each second.
  for (int id = 1; id <= 20; ++id) {
    Execute(fmt::format(
        "INSERT INTO carts VALUES ({0}, NOW() - INTERVAL 1 DAY + INTERVAL {0} SECOND)", id));
  }
  cluster_->RunFor(8s);
  const auto has_expired_row = [&] {
    return Query("SELECT COUNT(*) FROM carts WHERE time < NOW() - INTERVAL 1 DAY") != "0";
  };
  for (int attempt = 0; attempt < 10 && !has_expired_row(); ++attempt) cluster_->RunFor(500ms);
  ASSERT_TRUE(has_expired_row());
  LoadFile(0, {"INSERT INTO carts VALUES (0, NOW())"});
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "1");
  EXPECT_TRUE(HasHold());
}

TEST_F(ExpirationHoldTest, AShortLoadThatIsInterruptedWithinAChildKeepsParents) {
  LoadFile(0, {kCreateCarts, kCreateOrders, kInsertOldCarts, "INSERT INTO orders VALUES (1)"});
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  ShiftWallClocks(72h);
  ASSERT_EQ(CountCartsAfter(15s), "3");
  LoadFile(1, {"INSERT INTO orders VALUES (2)"});
  cluster_->RunFor(kResumptionTime);
  ShiftWallClocks(6h);
  EXPECT_EQ(CountCartsAfter(15s), "2");
}

TEST_F(ExpirationHoldTest, ALoadWhoseAggregatorFailsKeepsAParentThatExpiresLater) {
  Execute("SET foreign_key_checks = 0");
  Execute(kCreateCarts);
  Execute("INSERT INTO carts VALUES (1, NOW() - INTERVAL 1 DAY + INTERVAL 10 SECOND)");
  cluster_->RunFor(2s);
  cluster_->GetAggregator(2).Kill();
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "1");
  ShiftWallClocks(7 * 24h);
  EXPECT_EQ(CountCartsAfter(15s), "0");
}

TEST_F(ExpirationHoldTest, AClientThatQuitsBeforeTheEndOfItsDumpKeepsParents) {
  Execute("SET @OLD_FOREIGN_KEY_CHECKS = @@FOREIGN_KEY_CHECKS, FOREIGN_KEY_CHECKS = 0");
  for (const std::string_view statement : {kCreateCarts, kCreateOrders, kInsertOldCarts})
    Execute(statement);
  Execute("INSERT INTO orders VALUES (1)");
  Quit();
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "3");
}

// An expected failure: journal/bugs/open/expiration-during-late-load.md.
TEST_F(ExpirationHoldTest, AnUnfinishedLoadKeepsParentsForOverSevenDays) {
  LoadFile(0, {kCreateCarts, kCreateOrders, kInsertOldCarts});
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  ShiftWallClocks(7 * 24h + 1h);
  cluster_->RunFor(15s);
  LoadFile(1, {"INSERT INTO orders VALUES (1)"});
  const std::string parent_count = Query("SELECT COUNT(*) FROM carts WHERE id = 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(parent_count, "1"), "\"0\"");
}

// An expected failure: journal/bugs/open/expiration-during-late-load.md.
TEST_F(ExpirationHoldTest, ALoadOfSeveralFilesKeepsParentsForOverSixHours) {
  Execute("SET foreign_key_checks = 0");
  for (const std::string_view statement : {kCreateCarts, kCreateOrders, kInsertOldCarts})
    Execute(statement);
  Quit();
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  ShiftWallClocks(7h);
  cluster_->RunFor(15s);
  LoadFile(1, {"INSERT INTO orders VALUES (1)"});
  const std::string parent_count = Connect(0)->Query("SELECT COUNT(*) FROM carts WHERE id = 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(parent_count, "1"), "\"0\"");
}

// An expected failure: journal/bugs/open/expiration-resumes-late.md.
TEST_F(ExpirationHoldTest, RowsExpireAfterACompleteLoadWhoseAggregatorStopsAtOnce) {
  Execute("SET foreign_key_checks = 0");
  for (const std::string_view statement : {kCreateCarts, kCreateOrders, kInsertOldCarts})
    Execute(statement);
  Execute("INSERT INTO orders VALUES (1)");
  Execute("SET foreign_key_checks = 1");
  cluster_->GetAggregator(2).Kill();
  cluster_->RunFor(kResumptionTime);
  ShiftWallClocks(24h);
  const std::string cart_count = CountCartsAfter(kResumptionTime);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cart_count, "1"), "\"3\"");
}

TEST_F(ExpirationHoldTest, RowsExpireAfterAClientHasLoadedAFileAndQuit) {
  Execute("SET foreign_key_checks = 0");
  for (const std::string_view statement : {kCreateCarts, kCreateOrders, kInsertOldCarts})
    Execute(statement);
  Execute("INSERT INTO orders VALUES (1)");
  cluster_->RunFor(3s);
  Quit();
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "1");
}

TEST_F(ExpirationHoldTest, RowsExpireAfterAConnectionPoolHasResetTheSessionOfALoad) {
  Execute("SET foreign_key_checks = 0");
  for (const std::string_view statement : {kCreateCarts, kCreateOrders, kInsertOldCarts})
    Execute(statement);
  Execute("INSERT INTO orders VALUES (1)");
  client_->SendCommand("\x1f");  // COM_RESET_CONNECTION
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "1");
}

TEST_F(ExpirationHoldTest, ADumpWhoseSessionBeganWithoutChecksIsUnfinishedOnlyBeforeItsEnd) {
  const auto start_dump = [&] {
    client_ = Connect(1);
    Execute("SET foreign_key_checks = 0");
    Execute("SET @OLD_FOREIGN_KEY_CHECKS = @@FOREIGN_KEY_CHECKS, FOREIGN_KEY_CHECKS = 0");
    Execute("SET @OLD_SQL_MODE = @@SQL_MODE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO'");
  };
  start_dump();
  for (const std::string_view statement : {kCreateCarts, kCreateOrders, kInsertOldCarts})
    Execute(statement);
  Execute("INSERT INTO orders VALUES (1)");
  Quit();
  ASSERT_EQ(CountCartsAfter(kResumptionTime), "3");
  start_dump();
  Execute("INSERT INTO orders VALUES (2)");
  Execute("SET SQL_MODE = @OLD_SQL_MODE, FOREIGN_KEY_CHECKS = @OLD_FOREIGN_KEY_CHECKS");
  Quit();
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "2");
}

TEST_F(ExpirationHoldTest, RowsExpireAfterALostConnectionHasInsertedOnlyIntoAnotherTable) {
  LoadFile(0, {kCreateCarts, "CREATE TABLE settings (id INT)", "INSERT INTO settings VALUES (1)"});
  Execute("INSERT INTO carts VALUES (1, NOW() - INTERVAL 1 DAY + INTERVAL 5 SECOND)");
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "0");
}

TEST_F(ExpirationHoldTest, AnInterruptedLoadKeepsParentsOfACopiedOrRenamedTable) {
  const std::string definition = "(time DATETIME) TTL = time + INTERVAL 1 DAY";
  // This row expires during the interruption, so only the marker of the load keeps it.
  const std::string row = " SELECT NOW() - INTERVAL 1 DAY + INTERVAL 10 SECOND AS time";
  Execute("CREATE TABLE prototype " + definition);
  const auto expect_row_is_kept = [&](std::initializer_list<std::string_view> statements) {
    LoadFile(0, statements);
    EXPECT_EQ(CountCartsAfter(kResumptionTime), "1") << statements.end()[-1];
    Execute("DROP TABLE carts");
  };
  expect_row_is_kept({"CREATE TABLE carts LIKE prototype", "INSERT INTO carts" + row});
  expect_row_is_kept({"CREATE TABLE carts " + definition + row});
  for (const char* rename : {"RENAME TABLE staging TO carts", "ALTER TABLE staging RENAME carts"})
    expect_row_is_kept({"CREATE TABLE staging " + definition, "INSERT INTO staging" + row, rename});
}

TEST_F(ExpirationHoldTest, ARenamedTableExpiresOnlyIfItsLoadHasFinished) {
  for (const bool is_finished : {true, false}) {
    Execute("DROP TABLE IF EXISTS carts");
    client_ = Connect(1);
    Execute("SET foreign_key_checks = 0");
    Execute("CREATE TABLE new_carts (time DATETIME) TTL = time + INTERVAL 1 DAY");
    Execute("INSERT INTO new_carts VALUES (NOW() - INTERVAL 1 DAY + INTERVAL 10 SECOND)");
    cluster_->RunFor(3s);
    Execute("RENAME TABLE new_carts TO carts");
    if (is_finished) Execute("SET foreign_key_checks = 1");
    client_ = Connect(1);
    EXPECT_EQ(CountCartsAfter(kResumptionTime), is_finished ? "0" : "1");
  }
}

TEST_F(ExpirationHoldTest, ARestoredParentWaitsForAllItsChildren) {
  Execute("CREATE TABLE carts (id INT PRIMARY KEY, time DATETIME)");
  Execute(kCreateOrders);
  Execute("CREATE DATABASE billing");
  Execute("CREATE TABLE billing.disputes (cart INT REFERENCES shop.carts (id))");
  Execute(kInsertOldCarts);
  Execute("INSERT INTO orders VALUES (1), (3)");
  Execute("INSERT INTO billing.disputes VALUES (2)");
  Execute("ALTER TABLE carts TTL = time + INTERVAL 1 DAY");
  Execute("BACKUP DATABASE shop TO 'shop'");
  Execute("BACKUP DATABASE billing TO 'billing'");
  Execute("DROP DATABASE billing");
  Execute("DROP TABLE orders, carts");
  for (const std::string_view table : {"carts", "orders"}) {
    Execute(fmt::format("RESTORE TABLE shop.{} FROM 'shop'", table));
    ASSERT_EQ(CountCartsAfter(12s), "3");
  }
  Execute("RESTORE DATABASE billing FROM 'billing'");
  Execute("DELETE FROM orders WHERE cart = 3");
  EXPECT_EQ(CountCartsAfter(12s), "2");
}

TEST_F(ExpirationHoldTest, AReturningMasterDoesNotTrustItsEarlierPass) {
  Execute(kCreateCarts);
  Execute(kCreateOrders);
  ASSERT_EQ(&cluster_->GetMaster(), &cluster_->GetAggregator(0));
  cluster_->RunFor(8s);
  ASSERT_EQ(Connect(1)->Query("AGGREGATOR SET AS MASTER"), "OK");
  cluster_->RunFor(20s);
  LoadFile(1, {"INSERT INTO carts VALUES (1, NOW() - INTERVAL 1 DAY - INTERVAL 15 SECOND)"});
  cluster_->RunFor(3s);
  ASSERT_EQ(Connect(0)->Query("AGGREGATOR SET AS MASTER"), "OK");
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "1");
}

TEST_F(ExpirationHoldTest, ALoadKeepsParentsIfItsAggregatorCannotReachTheMaster) {
  Execute(kCreateCarts);
  Execute(kCreateOrders);
  const std::string loader_name = cluster_->GetAggregator(2).name();
  cluster_->fabric().SetBlocked(loader_name, cluster_->GetMaster().name(), true);
  cluster_->fabric().SetBlocked(cluster_->GetMaster().name(), loader_name, true);
  Execute("SET foreign_key_checks = 0");
  Execute(kInsertOldCarts);
  Execute("INSERT INTO orders VALUES (1)");
  EXPECT_EQ(CountCartsAfter(15s), "3");
}

TEST_F(ExpirationHoldTest, NewRowsExpireInATableThatWasCreatedWithoutChecks) {
  LoadFile(0, {kCreateCarts});
  Execute("INSERT INTO carts VALUES (1, NOW() - INTERVAL 1 DAY + INTERVAL 5 SECOND)");
  EXPECT_EQ(CountCartsAfter(kResumptionTime), "0");
  ASSERT_TRUE(HasHold());
  Execute("DROP TABLE carts");
  cluster_->RunFor(3s);
  EXPECT_FALSE(HasHold());
}

}  // namespace
}  // namespace twinleaf::aggregator
