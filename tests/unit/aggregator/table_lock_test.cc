#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "catalog/catalog.h"
#include "tests/simulated_aggregator/test_client.h"
#include "tests/simulation/harness/simulated_cluster.h"

// The steps that schema jobs take under a table lock, with failures and concurrent transactions.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

// Two pairs, the empty table t, and no automatic election.
class TableCluster {
 public:
  TableCluster() {
    EXPECT_EQ(cluster.WaitUntilHealthy(), OkStatus());
    client = Connect(1, "");
    for (const char* sql : {"SET GLOBAL auto_master_election = OFF", "CREATE DATABASE d", "USE d",
                            "CREATE TABLE t (id INT PRIMARY KEY, value INT, payload MEDIUMTEXT)"}) {
      EXPECT_THAT(client->Query(sql), testing::StartsWith("OK")) << sql;
    }
  }

  std::unique_ptr<TestClient> Connect(int aggregator_index, std::string_view database = "d") {
    auto connection =
        std::make_unique<TestClient>(&cluster.simulator(), cluster.client_environment(),
                                     cluster.GetAggregator(aggregator_index).GetMysqlAddress());
    EXPECT_EQ(connection->LogIn("root", "password", database), "OK");
    return connection;
  }

  void WaitForTableLock() {
    for (const Duration deadline = cluster.now() + 60s; cluster.now() < deadline;) {
      if (!(*catalog::Catalog::Decode(cluster.GetMap().state().catalog()))->table_locks().empty()) {
        return;
      }
      cluster.RunFor(1ms);
    }
    FAIL() << "the table got no lock";
  }

  simulation::SimulatedCluster cluster{{.partition_count = 4, .replication = {}}};
  std::unique_ptr<TestClient> client;
};

struct LoadFault {
  bool is_master_lost = false;
  std::string_view modifier;
};

class InterruptedLoadTest : public testing::TestWithParam<LoadFault> {
 protected:
  static constexpr int kRowCount = 320;
  static constexpr size_t kPayloadSize = 60'000;

  // Returns whether the load had committed when the fault came, `delay` after the table got a lock.
  static bool InterruptLoad(Duration delay) {
    TableCluster test;
    simulation::SimulatedCluster& cluster = test.cluster;
    const std::unique_ptr<TestClient> loader = test.Connect(2);
    std::string file;
    for (int id = 1; id <= kRowCount; ++id)
      file += fmt::format("{}\t0\t{:x>{}}\n", id, "", kPayloadSize);
    loader->SetLocalFile(std::move(file));
    std::string answer;
    io::FiberGroup fibers(cluster.client_environment().loop);
    fibers.Start([&] {
      answer = loader->Query(
          fmt::format("LOAD DATA LOCAL INFILE 'rows' {} INTO TABLE t", GetParam().modifier));
    });
    test.WaitForTableLock();
    cluster.RunFor(delay);

    std::vector<simulation::SimulatedNode*> lost_nodes = {&cluster.GetMaster()};
    if (!GetParam().is_master_lost) {
      lost_nodes = {&cluster.GetLeaf(0), cluster.FindPartner(cluster.GetLeaf(0))};
    }
    for (simulation::SimulatedNode* node : lost_nodes) node->Kill();
    const Duration fault_time = cluster.now();
    cluster.RunFor(100ms);
    std::multiset<std::string> answers;
    for (int id = 1; id <= 16; ++id) {
      const std::string update =
          test.client->Query(fmt::format("UPDATE t SET value = 1 WHERE id = {}", id));
      if (!GetParam().is_master_lost && update.find("is unavailable") != std::string::npos)
        continue;
      answers.insert(update);
      EXPECT_EQ(test.client->Query(fmt::format("SELECT COUNT(*) FROM t WHERE id = {}", id)),
                update == "OK 1" ? "1" : "0");
    }
    EXPECT_LT(cluster.now() - fault_time, 5s);
    EXPECT_GE(answers.size(), 4);
    EXPECT_THAT(answers, testing::AnyOf(testing::Each("OK"), testing::Each("OK 1")));

    for (simulation::SimulatedNode* node : lost_nodes) cluster.StartNode(*node);
    EXPECT_TRUE(cluster.WaitUntil([&] { return fibers.size() == 0; }));
    EXPECT_EQ(answer, fmt::format("OK {}", kRowCount));
    EXPECT_EQ(cluster.WaitUntilHealthy(), OkStatus());
    EXPECT_EQ(test.client->Query("SELECT COUNT(*), SUM(value) FROM t"),
              fmt::format("{},{}", kRowCount, answers.count("OK 1")));
    return answers.contains("OK 1");
  }
};

TEST_P(InterruptedLoadTest, AvailablePartitionsServeTheTableWithAllOrNoneOfTheRows) {
  // The first fault after the commit comes before the ingestion.
  Duration delay = 0ms;
  for (; !HasFailure() && !InterruptLoad(delay); delay += 3ms) ASSERT_LT(delay, 200ms);
  EXPECT_GT(delay, 0ms);
}

INSTANTIATE_TEST_SUITE_P(MasterAndPair, InterruptedLoadTest,
                         testing::Values(LoadFault{true, ""}, LoadFault{false, ""},
                                         LoadFault{true, "IGNORE"}));

TEST(LoadTest, DoesNotWaitForATransactionThatWaitsForItsRows) {
  TableCluster test;
  const std::unique_ptr<TestClient> loader = test.Connect(2);
  std::string file;
  for (int id = 1; id <= 20; ++id) file += fmt::format("{}\t0\t{:x>{}}\n", id, "", 1 << 20);
  loader->SetLocalFile(std::move(file));
  io::FiberGroup fibers(test.cluster.client_environment().loop);
  fibers.Start(
      [&] { EXPECT_EQ(loader->Query("LOAD DATA LOCAL INFILE 'rows' INTO TABLE t"), "OK 20"); });
  test.WaitForTableLock();
  const Duration start_time = test.cluster.now();
  for (int id = -1; fibers.size() != 0; --id) {
    ASSERT_EQ(test.client->Query("BEGIN"), "OK");
    ASSERT_EQ(test.client->Query(fmt::format("INSERT INTO t (id) VALUES ({})", id)), "OK 1");
    ASSERT_EQ(test.client->Query("COMMIT"), "OK");
  }
  EXPECT_LT(test.cluster.now() - start_time, 5s);
}

TEST(WriterGateTest, ScansOfTheTableAndInsertingTransactionsGetNoError) {
  TableCluster test;
  int next_id = 0;
  io::FiberGroup fibers(test.cluster.client_environment().loop);
  for (int i = 0; i < 10; ++i) {
    fibers.Start([&, writer = test.Connect(i % 3)] {
      while (next_id < 1000) {
        ASSERT_EQ(writer->Query("BEGIN"), "OK");
        for (int row = 0; row < 3; ++row) {
          ASSERT_EQ(writer->Query(fmt::format("INSERT INTO t VALUES ({}, 0, '')", next_id++)),
                    "OK 1");
        }
        ASSERT_EQ(writer->Query("COMMIT"), "OK");
      }
    });
  }
  while (fibers.size() != 0) {
    EXPECT_THAT(test.client->Query("UPDATE t SET value = 1 WHERE value = 0"),
                testing::StartsWith("OK"));
  }
}

constexpr std::string_view kKeyChange = "ALTER TABLE t MODIFY id DECIMAL(10, 0)";

TEST(PrimaryKeyChangeTest, TransactionsOfOneRowNeitherDeadlockNorShareItsLock) {
  TableCluster test;
  ASSERT_EQ(test.client->Query("INSERT INTO t VALUES (1, 0, '')"), "OK 1");
  bool is_finished = false;
  int holder_count = 0;
  int commit_count = 0;
  io::FiberGroup fibers(test.cluster.client_environment().loop);
  for (int i = 0; i < 6; ++i) {
    fibers.Start([&, writer = test.Connect(i % 3)] {
      for (; !is_finished; ++commit_count) {
        ASSERT_EQ(writer->Query("BEGIN"), "OK");
        ASSERT_EQ(writer->Query("SELECT id FROM t WHERE id = 1 FOR UPDATE"), "1");
        EXPECT_EQ(++holder_count, 1);
        io::SleepFiber(20ms);
        --holder_count;
        ASSERT_EQ(writer->Query("UPDATE t SET value = value + 1 WHERE id = 1"), "OK 1");
        ASSERT_EQ(writer->Query("COMMIT"), "OK");
        io::SleepFiber(100ms);
      }
    });
  }
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(test.client->Query(kKeyChange), "OK");
    EXPECT_EQ(test.client->Query("ALTER TABLE t MODIFY id INT"), "OK");
  }
  is_finished = true;
  ASSERT_TRUE(test.cluster.WaitUntil([&] { return fibers.size() == 0; }));
  EXPECT_EQ(test.client->Query("SELECT value FROM t"), std::to_string(commit_count));
}

TEST(PrimaryKeyChangeTest, TransactionsThatLockRowsInOrderGetNoError) {
  constexpr int kRowCount = 8;
  TableCluster test;
  for (int id = 0; id < kRowCount; ++id) {
    ASSERT_EQ(test.client->Query(fmt::format("INSERT INTO t VALUES ({}, 0, '')", id)), "OK 1");
  }
  bool is_finished = false;
  std::mt19937 random(1);
  io::FiberGroup fibers(test.cluster.client_environment().loop);
  for (int i = 0; i < 8; ++i) {
    fibers.Start([&, writer = test.Connect(i % 3)] {
      while (!is_finished) {
        ASSERT_EQ(writer->Query("BEGIN"), "OK");
        for (const auto id : std::set{random() % kRowCount, random() % kRowCount}) {
          ASSERT_EQ(writer->Query(fmt::format("UPDATE t SET value = value + 1 WHERE id = {}", id)),
                    "OK 1");
        }
        ASSERT_EQ(writer->Query(random() % 3 == 0 ? "ROLLBACK" : "COMMIT"), "OK");
        io::SleepFiber(10ms);
      }
    });
  }
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(test.client->Query(kKeyChange), "OK");
    EXPECT_EQ(test.client->Query("ALTER TABLE t MODIFY id INT"), "OK");
  }
  is_finished = true;
  EXPECT_TRUE(test.cluster.WaitUntil([&] { return fibers.size() == 0; }));
}

// The third aggregator keeps the old definition, and the master cannot fence it.
class LostTableLockTest : public testing::Test {
 protected:
  static constexpr std::string_view kLockingRead = "SELECT id FROM t WHERE id = 1 FOR UPDATE";
  static constexpr int kRowCount = 32;

  void SetUp() override {
    for (int id = 1; id <= kRowCount; ++id) {
      ASSERT_EQ(test.client->Query(fmt::format("INSERT INTO t VALUES ({}, 0, '')", id)), "OK 1");
    }
    administrator->SendQuery(kKeyChange);
    ASSERT_EQ(test.client->Query("BEGIN"), "OK");
    test.WaitForTableLock();
    cluster.GetMaster().SetPaused(true);
    cluster.RunFor(5ms);
    ASSERT_EQ(test.client->Query(kLockingRead), "1");
    cluster.GetMaster().SetPaused(false);
    cluster.RunFor(50ms);
    cluster.GetAggregator(2).SetMapWithheld(true);
    const uint64_t version = cluster.GetMap().state().catalog().version();
    test.client->SendQuery("COMMIT");
    while (cluster.GetMap().state().catalog().version() == version) cluster.RunFor(10us);
    for (const simulation::SimulatedNode* leaf : cluster.leaves()) {
      cluster.fabric().SetBlocked(cluster.GetAggregator(0).name(), leaf->name(), true);
    }
    cluster.RunFor(1ms);
    for (const simulation::SimulatedNode* leaf : cluster.leaves()) {
      cluster.fabric().BreakConnections(cluster.GetAggregator(0).name(), leaf->name());
    }
    ASSERT_EQ(test.client->ReadAnswer(), "OK");
  }

  TableCluster test;
  simulation::SimulatedCluster& cluster = test.cluster;
  const std::unique_ptr<TestClient> stale = test.Connect(2);
  const std::unique_ptr<TestClient> administrator = test.Connect(0);
};

TEST_F(LostTableLockTest, LockingReadsExcludeEachOther) {
  ASSERT_EQ(stale->Query("BEGIN"), "OK");
  ASSERT_EQ(stale->Query(kLockingRead), "1");
  EXPECT_THAT(test.client->Query(kLockingRead), testing::HasSubstr("previous primary key"));
  ASSERT_EQ(stale->Query("COMMIT"), "OK");
  EXPECT_EQ(test.client->Query(kLockingRead), "1");
}

TEST_F(LostTableLockTest, LockingReadsExcludeEachOtherAcrossANetworkPartition) {
  const auto make_read = [](int id) {
    return fmt::format("SELECT value FROM t WHERE id = {} FOR UPDATE", id);
  };
  ASSERT_EQ(stale->Query("BEGIN"), "OK");
  for (int id = 1; id <= kRowCount; ++id) ASSERT_EQ(stale->Query(make_read(id)), "0");
  ASSERT_EQ(stale->Query("COMMIT"), "OK");
  for (const simulation::SimulatedNode* leaf : cluster.leaves()) {
    const bool is_first_pair =
        leaf == &cluster.GetLeaf(0) || leaf == cluster.FindPartner(cluster.GetLeaf(0));
    const auto name = cluster.GetAggregator(is_first_pair ? 1 : 2).name();
    cluster.fabric().SetBlocked(name, leaf->name(), true);
    cluster.fabric().BreakConnections(name, leaf->name());
  }
  cluster.RunFor(100ms);
  std::vector<int> ids;
  for (int id = 1; id <= kRowCount; ++id) {
    if (stale->Query(make_read(id)) == "0") ids.push_back(id);
  }
  ASSERT_FALSE(ids.empty());
  ASSERT_EQ(stale->Query("BEGIN"), "OK");
  for (const int id : ids) ASSERT_EQ(stale->Query(make_read(id)), "0");
  const auto can_lock = [&](int id) { return test.client->Query(make_read(id)) == "0"; };
  EXPECT_EQ(std::ranges::count_if(ids, can_lock), 0) << "of " << ids.size();
  EXPECT_EQ(stale->Query("COMMIT"), "OK");
}

// A transaction that is inside t waits for a row of one that queues behind the job's request.
TEST(PrimaryKeyChangeTest, LongTransactionsOfTwoTablesGetNoError) {
  constexpr int kPairCount = 4;
  TableCluster test;
  ASSERT_EQ(test.client->Query("CREATE TABLE u (id INT PRIMARY KEY)"), "OK");
  bool is_finished = false;
  io::FiberGroup fibers(test.cluster.client_environment().loop);
  for (int id = 0; id < kPairCount; ++id) {
    fibers.Start([&, id, first = test.Connect(1), second = test.Connect(2)] {
      const std::string write = fmt::format("REPLACE INTO u VALUES ({})", id);
      const auto make_read = [](int key) {
        return fmt::format("SELECT COUNT(*) FROM t WHERE id = {} FOR SHARE", key);
      };
      const auto is_ok = testing::StartsWith("OK");
      io::SleepFiber(400ms * id);
      while (!is_finished) {
        ASSERT_EQ(first->Query("BEGIN"), "OK");
        ASSERT_EQ(second->Query("BEGIN"), "OK");
        ASSERT_EQ(first->Query(make_read(id)), "0");
        ASSERT_THAT(second->Query(write), is_ok);
        first->SendQuery(write);
        io::SleepFiber(1500ms);
        ASSERT_EQ(second->Query(make_read(id + id % 2)), "0");
        ASSERT_EQ(second->Query("COMMIT"), "OK");
        ASSERT_THAT(first->ReadAnswer(), is_ok);
        ASSERT_EQ(first->Query("COMMIT"), "OK");
      }
    });
  }
  test.client->SendQuery(kKeyChange);
  test.cluster.RunFor(40s);
  is_finished = true;
  EXPECT_EQ(test.client->ReadAnswer(), "OK");
  EXPECT_TRUE(test.cluster.WaitUntil([&] { return fibers.size() == 0; }));
}

TEST(PrimaryKeyChangeTest, WritersDoNotQueueBehindAnIdleTransaction) {
  TableCluster test;
  const std::unique_ptr<TestClient> idle = test.Connect(0);
  const std::unique_ptr<TestClient> writer = test.Connect(2);
  test.client->SendQuery(kKeyChange);
  ASSERT_EQ(idle->Query("BEGIN"), "OK");
  test.WaitForTableLock();
  ASSERT_EQ(idle->Query("INSERT INTO t VALUES (0, 0, '')"), "OK 1");
  for (int id = 1; id <= 100; ++id) {
    const Duration start_time = test.cluster.now();
    ASSERT_EQ(writer->Query(fmt::format("INSERT INTO t VALUES ({}, 0, '')", id)), "OK 1");
    ASSERT_LT(test.cluster.now() - start_time, 250ms);
    test.cluster.RunFor(50ms);
  }
  EXPECT_THAT(writer->Query("SHOW SCHEMA JOBS"), testing::HasSubstr("running"));
  ASSERT_EQ(idle->Query("COMMIT"), "OK");
  EXPECT_EQ(test.client->ReadAnswer(), "OK");
  EXPECT_EQ(writer->Query("SELECT COUNT(*) FROM t"), "101");
}

}  // namespace
}  // namespace twinleaf::aggregator
