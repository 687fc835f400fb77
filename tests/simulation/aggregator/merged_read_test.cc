#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "tests/simulation/aggregator/cluster_fixture.h"

// Many sessions of one aggregator read one row.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

class MergedReadTest : public ClusterFixture {
 protected:
  static constexpr int kSessionCount = 40;

  void SetUp() override {
    StartSqlCluster({.replication = {}});
    Execute("CREATE TABLE items (id INT PRIMARY KEY, sold INT, created TIMESTAMP, code TEXT)");
    Execute("INSERT INTO items VALUES (1, 0, '2030-01-01 12:00:00', '7x')");
  }

  // Each session runs `body` with its index.
  void RunSessions(const std::function<void(TestClient&, int)>& body) {
    std::vector<std::unique_ptr<TestClient>> clients(kSessionCount);
    // Session 0 has an aggregator of its own.
    for (int i = 0; i < kSessionCount; ++i) clients[i] = Connect(i == 0 ? 1 : 0);
    io::FiberGroup fibers(cluster_->client_environment().loop);
    for (int i = 0; i < kSessionCount; ++i) fibers.Start([&, i] { body(*clients[i], i); });
    ASSERT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }, 60s));
  }
};

TEST_F(MergedReadTest, HotRowCostsItsLeafFewReads) {
  constexpr int kReadCount = 100;
  const auto measure_cpu_time = [&](const std::string& query) {
    Duration cpu_time{};
    for (const auto* leaf : cluster_->leaves()) cpu_time -= leaf->GetCpuTime();
    RunSessions([&](TestClient& client, int) {
      for (int i = 0; i < kReadCount; ++i) EXPECT_EQ(client.Query(query), "0");
    });
    for (const auto* leaf : cluster_->leaves()) cpu_time += leaf->GetCpuTime();
    return cpu_time;
  };
  for (auto* leaf : cluster_->leaves()) leaf->host().SetServiceTimes({.row = 10us});
  EXPECT_LT(5 * measure_cpu_time("SELECT sold FROM items WHERE id = 1"),
            measure_cpu_time("SELECT sold FROM items WHERE id = 1 AND sold + RAND() < 2"));
}

TEST_F(MergedReadTest, HotRowIsNeverStale) {
  constexpr int kReadCount = 100;
  int acknowledged_count = 0;
  int reader_count = kSessionCount - 1;
  RunSessions([&](TestClient& client, int index) {
    while (index == 0 && reader_count > 0) {
      ASSERT_THAT(client.Query("UPDATE items SET sold = sold + 1 WHERE id = 1"),
                  testing::StartsWith("OK"));
      ++acknowledged_count;
    }
    for (int i = 0; index != 0 && i < kReadCount; ++i) {
      const int expected_minimum = acknowledged_count;
      EXPECT_GE(std::stoi(client.Query("SELECT sold FROM items WHERE id = 1")), expected_minimum);
    }
    --reader_count;
  });
  EXPECT_GT(acknowledged_count, 10);
}

TEST_F(MergedReadTest, EachSessionKeepsItsSettingsAndWarnings) {
  RunSessions([&](TestClient& client, int index) {
    const int offset = index % 2;
    client.Query(fmt::format("SET time_zone = '+0{}:00'", offset));
    for (int i = 0; i < 20; ++i) {
      EXPECT_EQ(client.Query("SELECT SUM(HOUR(created) + code) FROM items WHERE id = 1"),
                std::to_string(19 + offset));
    }
    EXPECT_EQ(client.Query("SELECT @@warning_count"), "1");
  });
}

TEST_F(MergedReadTest, RandomValuesAndTheTimeAreNotShared) {
  std::set<std::string> values;
  RunSessions([&](TestClient& client, int index) {
    client.Query(fmt::format("SET timestamp = 1900000000.{:06}", index));
    for (int i = 0; i < 20; ++i) {
      EXPECT_EQ(client.Query("SELECT MAX(sold + MICROSECOND(NOW(6))) FROM items WHERE id = 1"),
                std::to_string(index));
    }
    for (int i = 0; i < 20; ++i)
      values.insert(client.Query("SELECT MAX(sold + RAND()) FROM items WHERE id = 1"));
  });
  EXPECT_EQ(values.size(), 20 * kSessionCount);
}

}  // namespace
}  // namespace twinleaf::aggregator
