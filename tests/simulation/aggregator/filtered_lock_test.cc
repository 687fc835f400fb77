// Under READ COMMITTED, a scanning UPDATE or DELETE blocks only the rows that match it.

#include <random>

#include "io/fiber.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::StartsWith;

class FilteredLockTest : public ClusterFixture {
 protected:
  static constexpr char kPurge[] = "DELETE FROM orders WHERE created < '2021-01-01' AND total < 9";

  void StartOrders(const simulation::ClusterOptions& options = {.partition_count = 4}) {
    other_.reset();
    StartSqlCluster(options);
    Execute("CREATE TABLE orders (id INT PRIMARY KEY, created DATE, total INT NOT NULL DEFAULT 0)");
    Execute(
        "INSERT INTO orders VALUES (1, '2020-01-01', 0), (2, '2026-01-01', 0), "
        "(3, '2020-01-01', 10)");
    other_ = Connect(0);
    ASSERT_EQ(other_->Query("SET innodb_lock_wait_timeout = 1"), "OK");
  }

  void TearDown() override {
    other_.reset();
    ClusterFixture::TearDown();
  }

  // Runs `statement` in a transaction of `other_` that is rolled back.
  bool IsBlocked(std::string_view statement) {
    other_->Query("BEGIN");
    const std::string answer = other_->Query(statement);
    other_->Query("ROLLBACK");
    EXPECT_TRUE(!answer.starts_with("ERROR") || answer.starts_with("ERROR 1205")) << answer;
    return answer.starts_with("ERROR");
  }

  std::unique_ptr<TestClient> other_;
};

TEST_F(FilteredLockTest, OnlyWritesWhoseOldOrNewRowMatchesWait) {
  // With the foreign key, the aggregator runs the statement instead of the leaves.
  for (const bool has_child : {false, true}) {
    StartOrders();
    if (has_child) Execute("CREATE TABLE items (id INT REFERENCES orders (id) ON DELETE CASCADE)");
    Execute("BEGIN");
    ASSERT_EQ(Query(kPurge), "OK 1");
    for (const char* statement :
         {"INSERT INTO orders VALUES (4, '2026-02-01', 0), (5, NULL, 0), (6, '2020-01-01', 9)",
          "UPDATE orders SET total = total + 1 WHERE id = 2",
          "UPDATE orders SET total = total - 1 WHERE id = 3", "DELETE FROM orders WHERE id = 2",
          "SELECT id FROM orders WHERE id = 2 FOR UPDATE"}) {
      EXPECT_FALSE(IsBlocked(statement)) << statement;
    }
    for (const char* statement :
         {"INSERT INTO orders VALUES (4, '2020-02-01', 0)",
          "INSERT INTO orders VALUES (4, '2026-02-01', 0), (5, '2020-02-01', 0)",
          "UPDATE orders SET created = '2019-01-01' WHERE id = 2",
          "UPDATE orders SET total = total - 2 WHERE id = 3",
          "UPDATE orders SET created = '2026-01-01' WHERE id = 1",
          "REPLACE INTO orders VALUES (2, '2020-01-01', 0)",
          "SELECT id FROM orders WHERE id = 1 FOR SHARE", "DELETE FROM orders WHERE total = 77"}) {
      EXPECT_TRUE(IsBlocked(statement)) << statement;
    }
    Execute("ROLLBACK");
    EXPECT_FALSE(IsBlocked("INSERT INTO orders VALUES (4, '2020-02-01', 0)"));
  }
}

TEST_F(FilteredLockTest, OtherStatementsAndLevelsLockTheWholeRange) {
  constexpr char kInsert[] = "INSERT INTO orders VALUES (4, '2026-02-01', 50)";
  StartOrders();
  for (const char* statement : {"SELECT id FROM orders WHERE total = 7 FOR UPDATE",
                                "DELETE FROM orders WHERE total < RAND()"}) {
    Execute("BEGIN");
    Query(statement);
    EXPECT_TRUE(IsBlocked(kInsert)) << statement;
    Execute("ROLLBACK");
  }
  for (const char* level : {"REPEATABLE READ", "READ COMMITTED", "SERIALIZABLE"}) {
    Execute(fmt::format("SET TRANSACTION ISOLATION LEVEL {}", level));
    Execute("BEGIN");
    Execute(kPurge);
    EXPECT_EQ(IsBlocked(kInsert), std::string_view(level) != "READ COMMITTED") << level;
    Execute("ROLLBACK");
  }
  StartOrders({.cluster_version = cluster_version::kPeakLoad - 1});
  Execute("BEGIN");
  Execute(kPurge);
  EXPECT_TRUE(IsBlocked(kInsert));
}

TEST_F(FilteredLockTest, TheFilterKeepsTheSettingsOfItsStatement) {
  StartOrders();
  Execute("CREATE TABLE visits (id INT PRIMARY KEY, time TIMESTAMP)");
  Execute("SET time_zone = '+09:00'");
  Execute("BEGIN");
  Execute("DELETE FROM visits WHERE HOUR(time) = 12");
  Execute("UPDATE visits SET time = NULL WHERE HOUR(time) = 14");
  EXPECT_TRUE(IsBlocked("INSERT INTO visits VALUES (1, '2026-01-01 03:00')"));
  EXPECT_TRUE(IsBlocked("INSERT INTO visits VALUES (1, '2026-01-01 05:00')"));
  EXPECT_FALSE(IsBlocked("INSERT INTO visits VALUES (1, '2026-01-01 12:00')"));
}

TEST_F(FilteredLockTest, TheScanWaitsForPendingRowsButNotForTheWritersThatItBlocks) {
  StartOrders();
  ASSERT_EQ(other_->Query("SET innodb_lock_wait_timeout = 50"), "OK");
  ASSERT_EQ(other_->Query("BEGIN"), "OK");
  ASSERT_EQ(other_->Query("INSERT INTO orders VALUES (4, '2020-01-01', 0)"), "OK 1");
  ASSERT_THAT(other_->Query("UPDATE orders SET total = total - 5 WHERE id = 3"), StartsWith("OK"));
  Execute("BEGIN");
  client_->SendQuery(kPurge);
  cluster_->RunFor(100ms);
  ASSERT_EQ(other_->Query("COMMIT"), "OK");
  EXPECT_EQ(client_->ReadAnswer(), "OK 3");

  other_->SendQuery("INSERT INTO orders VALUES (5, '2020-01-01', 0)");
  cluster_->RunFor(100ms);
  EXPECT_EQ(Query(kPurge), "OK");
  EXPECT_FALSE(other_->HasInput());
  Execute("COMMIT");
  EXPECT_EQ(other_->ReadAnswer(), "OK 1");
}

TEST_F(FilteredLockTest, ADeadlockThroughAFilterIsDetected) {
  StartOrders();
  ASSERT_EQ(other_->Query("SET innodb_lock_wait_timeout = 50"), "OK");
  Execute("BEGIN");
  Execute(kPurge);
  ASSERT_EQ(other_->Query("BEGIN"), "OK");
  ASSERT_EQ(other_->Query("DELETE FROM orders WHERE id = 2"), "OK 1");
  other_->SendQuery("INSERT INTO orders VALUES (4, '2020-01-01', 0)");
  const Duration start_time = cluster_->now();
  const std::string answer = Query("DELETE FROM orders WHERE id = 2");
  if (answer.starts_with("OK")) Execute("COMMIT");
  EXPECT_NE(answer.starts_with("ERROR 1213"), other_->ReadAnswer().starts_with("ERROR 1213"));
  EXPECT_LT(cluster_->now() - start_time, 1s);
}

// A purge leaves no matching row, and none appears before its commit, while other clients move rows
// into and out of its filter, and leaves fail.
TEST_F(FilteredLockTest, NoMatchingRowAppearsBesideConcurrentWriters) {
  for (uint32_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    StartOrders({.seed = seed, .partition_count = 4});
    std::mt19937 random(seed);
    const auto make_write = [&] {
      const int id = static_cast<int>(random() % 40);
      const int amount = static_cast<int>(random() % 7) - 4;
      return random() % 3 == 0
                 ? fmt::format("REPLACE INTO orders VALUES ({}, '2020-01-01', {})", id, 11 + amount)
                 : fmt::format("UPDATE orders SET total = total + {} WHERE id = {}", amount, id);
    };
    bool is_stopped = false;
    int commit_count = 0;
    io::FiberGroup fibers(cluster_->client_environment().loop);
    for (int i = 0; i < 6; ++i) {
      fibers.Start([&, writer = Connect(i % 2)] {
        for (io::SleepFiber(1ms); !is_stopped; io::SleepFiber(1ms * (random() % 10))) {
          writer->Query("BEGIN");
          for (uint32_t count = 1 + random() % 2; count > 0; --count) writer->Query(make_write());
          commit_count += writer->Query(random() % 5 == 0 ? "ROLLBACK" : "COMMIT") == "OK";
        }
      });
    }
    int checked_count = 0;
    for (int round = 0; round < 60; ++round) {
      Execute("BEGIN");
      if (Query(kPurge).starts_with("OK")) {
        cluster_->RunFor(1ms * (random() % 30));
        ASSERT_EQ(Query("SELECT id FROM orders WHERE created < '2021-01-01' AND total < 9"), "");
        ++checked_count;
      }
      client_->SendQuery("COMMIT");
      if (round % 20 == 10) {
        cluster_->RunFor(1us * (random() % 2000));
        simulation::SimulatedNode& leaf = cluster_->GetLeaf(static_cast<int>(random() % 4));
        leaf.Kill();
        cluster_->RunFor(1s);
        cluster_->StartNode(leaf);
        ExpectHealthy();
      }
      client_->ReadAnswer();
      cluster_->RunFor(10ms);
    }
    is_stopped = true;
    EXPECT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }));
    EXPECT_GT(checked_count, 40);
    EXPECT_GT(commit_count, 100);
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
