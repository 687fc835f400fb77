#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "tests/simulation/aggregator/cluster_fixture.h"

// Many sessions that lock the same rows in several partitions.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

class LockContentionTest : public ClusterFixture {
 protected:
  void CreateItems(int row_count, uint32_t partition_count = 8) {
    StartSqlCluster({.partition_count = partition_count, .replication = {}});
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

// An expected failure: journal/bugs/open/deadlocks-that-mysql-avoids.md. The wide statement loses a
// deadlock in each partition that the other transaction enters.
TEST_F(LockContentionTest, WideUpdateDoesNotDeadlockWithManySingleRowUpdatesInKeyOrder) {
  constexpr int kRowCount = 100;
  CreateItems(kRowCount, /*partition_count=*/64);
  const auto wide_writer = Connect(0);
  ASSERT_EQ(wide_writer->Query("BEGIN"), "OK");
  Execute("BEGIN");
  Execute(FormatUpdate({0}));
  std::set<int> keys;
  for (int id = 0; id < kRowCount; ++id) keys.insert(id);
  wide_writer->SendQuery(FormatUpdate(keys));
  std::string errors;
  for (int id = 1; id < kRowCount && errors.empty(); ++id) {
    cluster_->RunFor(20ms);
    if (const std::string answer = Query(FormatUpdate({id})); answer != "OK 1") errors += answer;
  }
  Execute("COMMIT");
  if (const std::string answer = wide_writer->ReadAnswer(); answer != "OK 100") errors += answer;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(errors, ""), "ERROR 1213: Deadlock");
}

// An expected failure: journal/bugs/open/deadlocks-that-mysql-avoids.md.
TEST_F(LockContentionTest, IncrementsOfOneRowDoNotDeadlockWhileTheirColumnGetsAnIndex) {
  CreateItems(1);
  const auto administrator = Connect(0);
  std::set<std::string> answers;
  for (const char* change : {"ADD KEY (units)", "DROP KEY units", "ADD KEY (units)"}) {
    bool is_change_sent = false;
    int round = 0;
    RunSessions(4, 20, [&](TestClient& client) {
      if (++round > 30 && !std::exchange(is_change_sent, true))
        administrator->SendQuery(fmt::format("ALTER TABLE items {}", change));
      for (int i = 0; i < 2; ++i) {
        answers.insert(client.Query("UPDATE items SET units = units + 1 WHERE id = 0"));
        io::SleepFiber(20ms);
      }
    });
    ASSERT_EQ(administrator->ReadAnswer(), "OK");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answers, testing::Each("OK 1")), "ERROR 1213: Deadlock");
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
