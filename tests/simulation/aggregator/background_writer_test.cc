// Row expiration, view merges and the batches of schema jobs follow the rules of clients' writes.

#include <absl/strings/str_replace.h>

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/harness/stored_entries.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

// Covers the pause of the expiration after a load, and the next pass.
constexpr Duration kExpirationResumptionTime = 40s;
constexpr std::string_view kCreateExpiringCarts =
    "CREATE TABLE carts (id INT PRIMARY KEY, time DATETIME) TTL = time + INTERVAL 1 DAY";
constexpr std::string_view kCreateCartOrders =
    "CREATE TABLE orders (cart INT REFERENCES carts (id))";

class BackgroundWriterTest : public ClusterFixture {
 protected:
  void SetUp() override { StartSqlCluster({}); }

  // Inserts the ids 1 to 32, which expire after `lifetime`.
  static std::string MakeCartInsertion(std::chrono::seconds lifetime = 0s) {
    return fmt::format(
        "INSERT INTO carts WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i "
        "< 32) SELECT i, NOW() - INTERVAL 1 DAY + INTERVAL {} SECOND FROM n",
        lifetime.count());
  }

  std::string CountCartsAfter(Duration duration) {
    cluster_->RunFor(duration);
    return Connect(0)->Query("SELECT COUNT(*) FROM carts");
  }

  // Of partition 0. A query of the rows would itself give an aggregator the position.
  uint64_t GetRequestCount(SimulatedNode& leaf) {
    const topology::ClusterStatus status = cluster_->QueryStatus(leaf).value();
    return status.partitions[0].copies.at(leaf.id()).request_count();
  }

  // Runs `statements` without foreign key checks, on a connection of their own.
  void LoadFile(int aggregator_index, std::initializer_list<std::string_view> statements) {
    const std::unique_ptr<TestClient> loader = Connect(aggregator_index);
    EXPECT_EQ(loader->Query("SET foreign_key_checks = 0"), "OK");
    for (const std::string_view statement : statements) {
      EXPECT_THAT(loader->Query(statement), ::testing::StartsWith("OK"));
    }
  }

  void SetSeparated(const SimulatedNode& first, const SimulatedNode& second, bool is_separated) {
    cluster_->fabric().SetBlocked(first.name(), second.name(), is_separated);
    cluster_->fabric().SetBlocked(second.name(), first.name(), is_separated);
  }

  void SeparatePairs() {
    SimulatedNode& leaf = cluster_->GetLeaf(0);
    for (SimulatedNode* other : cluster_->leaves()) {
      if (other != &leaf && other != cluster_->FindPartner(leaf)) SetSeparated(leaf, *other, true);
    }
  }
};

TEST_F(BackgroundWriterTest, NoRowExpiresUnderReadOnly) {
  Execute(kCreateExpiringCarts);
  Execute(MakeCartInsertion(3s));
  Execute("SET GLOBAL read_only = ON");
  EXPECT_EQ(CountCartsAfter(15s), "32");
  Execute("SET GLOBAL read_only = OFF");
  EXPECT_EQ(CountCartsAfter(8s), "0");
}

TEST_F(BackgroundWriterTest, NoRowExpiresUnderALockThatALeafHasMissed) {
  Execute(kCreateExpiringCarts);
  Execute(MakeCartInsertion(5s));
  SetSeparated(cluster_->GetAggregator(2), cluster_->GetLeaf(0), true);
  Execute("LOCK TABLES carts READ");
  EXPECT_EQ(CountCartsAfter(15s), "32");
  Execute("UNLOCK TABLES");
  EXPECT_EQ(CountCartsAfter(8s), "0");
}

TEST_F(BackgroundWriterTest, AViewMergeEndsNoLock) {
  Execute("CREATE TABLE carts (id INT PRIMARY KEY, time DATETIME)");
  Execute("CREATE MATERIALIZED VIEW v AS SELECT time, COUNT(*) AS n FROM carts GROUP BY time");
  cluster_->RunFor(9s);
  SetSeparated(cluster_->GetAggregator(2), cluster_->GetLeaf(0), true);
  ASSERT_EQ(Connect(0)->Query(MakeCartInsertion()), "OK 32");
  Execute("LOCK TABLES carts READ");
  cluster_->RunFor(6s);
  SetSeparated(cluster_->GetAggregator(2), cluster_->GetLeaf(0), false);
  cluster_->RunFor(5s);
  Execute("UNLOCK TABLES");
}

TEST_F(BackgroundWriterTest, ADumpKeepsParentsUntilItsChildrenAreLoaded) {
  Execute("SET foreign_key_checks = 0");
  Execute(kCreateExpiringCarts);
  Execute(MakeCartInsertion());
  cluster_->GetMaster().Kill();
  cluster_->RunFor(kExpirationResumptionTime);
  Execute(kCreateCartOrders);
  Execute("INSERT INTO orders VALUES (1), (2), (3)");
  Execute("SET foreign_key_checks = 1");
  cluster_->RunFor(kExpirationResumptionTime);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM carts"), "3");
}

TEST_F(BackgroundWriterTest, ALoadOnSeveralConnectionsKeepsParents) {
  Execute(kCreateExpiringCarts);
  Execute(kCreateCartOrders);
  Execute("CREATE TABLE notes (id INT)");
  LoadFile(1, {MakeCartInsertion()});
  cluster_->RunFor(20s);
  LoadFile(2, {"INSERT INTO notes VALUES (1)"});
  cluster_->RunFor(20s);
  LoadFile(0, {"INSERT INTO orders VALUES (1), (2), (3)"});
  EXPECT_EQ(CountCartsAfter(kExpirationResumptionTime), "3");
}

TEST_F(BackgroundWriterTest, ATableWithoutChildrenExpiresDespiteUncheckedInsertions) {
  Execute(kCreateExpiringCarts);
  Execute("SET foreign_key_checks = 0");
  Execute(MakeCartInsertion());
  EXPECT_EQ(CountCartsAfter(8s), "0");
}

TEST_F(BackgroundWriterTest, AStaleDiskWithoutTheBatchesOfAJobThreadDoesNotServe) {
  Execute(kCreateExpiringCarts);
  Execute(MakeCartInsertion(3s));
  SimulatedNode& leaf = cluster_->GetPrimary(0);
  cluster_->RunFor(2s);
  const simulated_io::SimulatedDisk::Image image = leaf.disk().CaptureImage();
  const uint64_t request_count = GetRequestCount(leaf);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return GetRequestCount(leaf) > request_count; }));
  cluster_->RunFor(30ms);
  cluster_->FindPartner(leaf)->Kill();
  leaf.Kill();
  leaf.disk().RestoreImage(image);
  cluster_->StartNode(leaf);
  EXPECT_THAT(CountCartsAfter(20s), ::testing::StartsWith("ERROR 1213"));
}

// The job threads fail with their leaves, before any report has reached the master.
TEST_F(BackgroundWriterTest, AStaleDiskDoesNotServeWithAPartOfAnUnreportedBatch) {
  StartSqlCluster({.aggregator_count = 5});
  // The leaves' periodic updates of the witnesses then do not coincide with the expiration.
  cluster_->RunFor(1s);
  for (SimulatedNode* other : cluster_->leaves()) {
    other->Kill();
    cluster_->StartNode(*other);
  }
  ExpectHealthy();
  Execute(
      "CREATE TABLE carts (id INT PRIMARY KEY, time DATETIME, code INT AS (id * 7) STORED "
      "UNIQUE) TTL = time + INTERVAL 1 DAY");
  Execute(absl::StrReplaceAll(MakeCartInsertion(3s), {{"carts", "carts (id, time)"}}));
  SimulatedNode& leaf = cluster_->GetPrimary(0);
  SimulatedNode* partner = cluster_->FindPartner(leaf);
  cluster_->RunFor(2s);
  const simulated_io::SimulatedDisk::Image image = leaf.disk().CaptureImage();
  for (SimulatedNode* other : cluster_->leaves()) other->disk().SetExtraLatency(3ms);
  const uint64_t request_count = GetRequestCount(leaf);
  for (const Duration deadline = cluster_->now() + 10s; GetRequestCount(leaf) == request_count;) {
    ASSERT_LT(cluster_->now(), deadline);
    cluster_->RunFor(1ms);
  }
  for (const SimulatedNode* other : cluster_->leaves()) {
    cluster_->fabric().SetBlocked(other->name(), cluster_->GetMaster().name(), true);
  }
  cluster_->RunFor(150ms);
  for (SimulatedNode* other : cluster_->leaves()) {
    other->LosePower();
    cluster_->fabric().BreakConnections(other->name(), cluster_->GetMaster().name());
  }
  cluster_->fabric().Heal();
  leaf.disk().RestoreImage(image);
  for (SimulatedNode* other : cluster_->leaves()) {
    if (other != partner) cluster_->StartNode(*other);
  }
  EXPECT_THAT(CountCartsAfter(20s), ::testing::StartsWith("ERROR 1213"));
  cluster_->StartNode(*partner);
  EXPECT_EQ(CountCartsAfter(20s), "0");
  const catalog::CatalogPointer catalog = catalog::Catalog::Decode(GetState().catalog()).value();
  const auto check_entries = [&](access::DataClient& client) {
    return simulation::CheckStoredEntries(client, *catalog);
  };
  EXPECT_EQ(cluster_->RunClient(cluster_->GetAggregator(0), check_entries), OkStatus());
}

TEST_F(BackgroundWriterTest, AJobEndsWhileLeavesOfDifferentPairsAreSeparated) {
  Execute("CREATE TABLE carts (id INT PRIMARY KEY, time DATETIME)");
  Execute(MakeCartInsertion(24h));
  Execute("UPDATE carts SET time = time - INTERVAL id MINUTE");
  SeparatePairs();
  Execute("CREATE UNIQUE INDEX by_time ON carts (time)");
  Execute("ALTER TABLE carts TTL = time + INTERVAL 1 SECOND");
  EXPECT_EQ(CountCartsAfter(15s), "0");
}

TEST_F(BackgroundWriterTest, ARowWhoseActionFailsDoesNotStopTheExpiration) {
  Execute(kCreateExpiringCarts);
  Execute(
      "CREATE TABLE orders (cart INT REFERENCES carts (id) ON DELETE SET NULL, UNIQUE KEY "
      "((IFNULL(cart, 0))))");
  Execute(MakeCartInsertion(3s));
  Execute("INSERT INTO orders VALUES (1), (NULL)");
  EXPECT_EQ(CountCartsAfter(15s), "1");
}

}  // namespace
}  // namespace twinleaf::aggregator
