#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "tests/simulation/aggregator/cluster_fixture.h"

// Many sessions that lock the same rows in several partitions.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

class LockContentionTest : public ClusterFixture {
 protected:
  void CreateItems(int row_count) {
    StartSqlCluster({.partition_count = 8, .replication = {}});
    Execute(
        "CREATE TABLE items (id INT PRIMARY KEY, state INT DEFAULT 0, units INT DEFAULT 1, "
        "KEY (state, id))");
    std::string rows = "(0)";
    for (int id = 1; id < row_count; ++id) rows += fmt::format(",({})", id);
    Execute("INSERT INTO items (id) VALUES " + rows);
  }

  // Each session runs `body` in `transaction_count` transactions.
  void RunSessions(int session_count, int transaction_count,
                   const std::function<void(TestClient&)>& body) {
    std::vector<std::unique_ptr<TestClient>> clients(session_count);
    for (int i = 0; i < session_count; ++i) clients[i] = Connect(i % 2);
    const Duration start_time = cluster_->now();
    io::FiberGroup fibers(cluster_->client_environment().loop);
    for (const auto& client : clients) {
      fibers.Start([&] {
        for (int i = 0; i < transaction_count; ++i) {
          EXPECT_EQ(client->Query("BEGIN"), "OK");
          body(*client);
          EXPECT_EQ(client->Query("COMMIT"), "OK");
        }
      });
    }
    while (fibers.size() > 0 && cluster_->now() < start_time + 120s) cluster_->RunFor(1ms);
    EXPECT_EQ(fibers.size(), 0);
    RecordProperty("simulated_milliseconds",
                   static_cast<int>((cluster_->now() - start_time) / 1ms));
  }

  // Each transaction inserts a row, and then runs the statements for four ascending keys.
  void ExpectNoDeadlock(
      const std::function<std::vector<std::string>(const std::set<int>&)>& make_statements) {
    constexpr int kKeyCount = 40;
    CreateItems(kKeyCount);
    Execute("CREATE TABLE baskets (id BIGINT AUTO_INCREMENT PRIMARY KEY)");
    std::map<std::string, int> error_counts;
    RunSessions(12, 15, [&](TestClient& client) {
      EXPECT_THAT(client.Query("INSERT INTO baskets VALUES ()"), StartsWith("OK"));
      std::set<int> keys;
      while (keys.size() < 4) keys.insert(static_cast<int>(random_() % kKeyCount));
      for (const std::string& statement : make_statements(keys)) {
        const std::string answer = client.Query(statement);
        if (!answer.starts_with("ERROR")) continue;
        ++error_counts[answer];
        break;
      }
    });
    EXPECT_THAT(error_counts, testing::IsEmpty());
    EXPECT_EQ(Query("SELECT COUNT(*) FROM baskets"), "180");
    EXPECT_EQ(Query("SELECT SUM(units - 1) FROM items"), "720");
  }

  std::mt19937 random_{1};
};

// GREATEST() keeps the statement from being an increment, which would share its rows.
std::string FormatUpdate(const std::set<int>& keys) {
  return fmt::format("UPDATE items SET units = GREATEST(units + 1, 0) WHERE id IN ({}) ORDER BY id",
                     fmt::join(keys, ","));
}

TEST_F(LockContentionTest, LockingReadsInKeyOrderDoNotDeadlock) {
  ExpectNoDeadlock([](const std::set<int>& keys) {
    return std::vector{
        fmt::format("SELECT units FROM items WHERE id IN ({}) ORDER BY id FOR UPDATE",
                    fmt::join(keys, ",")),
        FormatUpdate(keys)};
  });
}

TEST_F(LockContentionTest, LockingReadsThatAssignVariablesDoNotDeadlock) {
  ExpectNoDeadlock([](const std::set<int>& keys) {
    return std::vector{
        fmt::format("SELECT @units := units FROM items WHERE id IN ({}) ORDER BY id FOR UPDATE",
                    fmt::join(keys, ",")),
        FormatUpdate(keys)};
  });
}

TEST_F(LockContentionTest, RangeLocksDoNotDeadlock) {
  ExpectNoDeadlock([](const std::set<int>& keys) {
    return std::vector{fmt::format("SELECT units FROM items WHERE id BETWEEN {} AND {} FOR UPDATE",
                                   *keys.begin(), *keys.rbegin()),
                       FormatUpdate(keys)};
  });
}

TEST_F(LockContentionTest, UpdatesInKeyOrderDoNotDeadlock) {
  ExpectNoDeadlock([](const std::set<int>& keys) { return std::vector{FormatUpdate(keys)}; });
}

TEST_F(LockContentionTest, UpsertsInKeyOrderDoNotDeadlock) {
  ExpectNoDeadlock([](const std::set<int>& keys) {
    return std::vector{
        fmt::format("INSERT INTO items (id) VALUES ({}) ON DUPLICATE KEY UPDATE units = units + 1",
                    fmt::join(keys, "),("))};
  });
}

TEST_F(LockContentionTest, UpdatesOfSeveralRowsDoNotDeadlockWithSingleRowUpdatesInKeyOrder) {
  ExpectNoDeadlock([&](const std::set<int>& keys) {
    if (random_() % 2 == 0) return std::vector{FormatUpdate(keys)};
    std::vector<std::string> statements;
    statements.reserve(keys.size());
    for (const int key : keys) statements.push_back(FormatUpdate({key}));
    return statements;
  });
}

TEST_F(LockContentionTest, DeadlockThroughLocksOfEarlierStatementsIsReportedWithoutRestarts) {
  CreateItems(8);
  const auto younger = Connect(0);
  Execute("BEGIN");
  Execute(FormatUpdate({0, 1, 2, 3}));
  ASSERT_EQ(younger->Query("BEGIN"), "OK");
  ASSERT_EQ(younger->Query(FormatUpdate({4, 5, 6, 7})), "OK 4");
  const Duration start_time = cluster_->now();
  client_->SendQuery(FormatUpdate({4, 5, 6, 7}));
  EXPECT_THAT(younger->Query(FormatUpdate({0, 1, 2, 3})), StartsWith("ERROR 1213: Deadlock"));
  EXPECT_LT(cluster_->now() - start_time, 30ms);
  EXPECT_EQ(client_->ReadAnswer(), "OK 4");
}

TEST_F(LockContentionTest, ConcurrentQueueConsumersDoNotReadTheBacklog) {
  constexpr int kRowCount = 20000;
  constexpr int kConsumerCount = 8;
  constexpr int kBatchSize = 50;
  CreateItems(kRowCount);
  std::set<int> consumed_ids;
  RunSessions(kConsumerCount, 1, [&](TestClient& client) {
    const std::string answer = client.Query(fmt::format(
        "SELECT id FROM items WHERE state = 0 ORDER BY id LIMIT {} FOR UPDATE SKIP LOCKED",
        kBatchSize));
    ASSERT_TRUE(client.rows().has_value()) << answer;
    std::vector<int> ids;
    for (const TestClient::TextRow& row : *client.rows()) ids.push_back(std::stoi(*row[0]));
    EXPECT_TRUE(std::ranges::is_sorted(ids)) << answer;
    consumed_ids.insert(ids.begin(), ids.end());
    EXPECT_EQ(client.Query(fmt::format("DELETE FROM items WHERE id IN ({})", fmt::join(ids, ","))),
              fmt::format("OK {}", kBatchSize));
  });
  ASSERT_EQ(consumed_ids.size(), kConsumerCount * kBatchSize);
  EXPECT_EQ(*consumed_ids.rbegin(), kConsumerCount * kBatchSize - 1);
  const int read_count =
      std::stoi(Query("SELECT SUM(total_rows_read) FROM information_schema.statement_statistics "
                      "WHERE statement LIKE '%SKIP LOCKED'"));
  EXPECT_LT(read_count / kConsumerCount, kRowCount / 5);
}

}  // namespace
}  // namespace twinleaf::aggregator
