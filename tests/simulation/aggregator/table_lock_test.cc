#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "catalog/catalog.h"
#include "execution/maintenance/schema_change.h"
#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/support/simulated_aggregator/test_client.h"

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

// Calls `check` after the master has died at each of some moments of `change`.
void KillMasterDuring(std::string_view change, absl::FunctionRef<void(TableCluster&)> check) {
  bool is_finished = false;
  for (Duration delay = 0ms; !is_finished && !testing::Test::HasFailure(); delay += 2ms) {
    SCOPED_TRACE(delay.count());
    TableCluster test;
    for (const char* sql :
         {"CREATE TABLE events (id INT AUTO_INCREMENT, KEY (id))",
          "INSERT INTO events VALUES (1), (2), (500)", "DELETE FROM events WHERE id = 500"}) {
      ASSERT_THAT(test.client->Query(sql), testing::StartsWith("OK"));
    }
    const std::unique_ptr<TestClient> administrator = test.Connect(0);
    administrator->SendQuery(change);
    test.cluster.RunFor(delay);
    test.cluster.GetMaster().Kill();
    is_finished = administrator->ReadAnswer() == "OK";
    check(test);
  }
}

TEST(SequenceRestartTest, InsertsContinueWithDistinctIdsIfTheMasterDies) {
  KillMasterDuring("ALTER TABLE events AUTO_INCREMENT = 1", [](TableCluster& test) {
    EXPECT_EQ(test.client->Query("INSERT INTO events VALUES ()"), "OK 1");
    EXPECT_EQ(test.Connect(2)->Query("INSERT INTO events VALUES ()"), "OK 1");
    EXPECT_EQ(test.client->Query("SELECT COUNT(DISTINCT id) FROM events"), "4");
  });
}

// Starts `change` of t, and kills a pair as soon as the master has published the switch.
void LosePairDuringSwitch(TableCluster& test, TestClient& administrator, std::string_view change) {
  simulation::SimulatedCluster& cluster = test.cluster;
  const auto& voter_ids = cluster.GetMap().state().voter_ids();
  ASSERT_GE(voter_ids.size(), 5);
  administrator.SendQuery(change);
  const Duration deadline = cluster.now() + 10s;
  while ((*catalog::Catalog::Decode(cluster.GetMap().state().catalog()))
             ->FindTable("d", "t")
             ->pending_cutover == catalog::PendingCutover::kNone) {
    ASSERT_LT(cluster.now(), deadline);
    cluster.RunFor(50us);
  }
  cluster.FindPartner(cluster.GetLeaf(0))->Kill();
  cluster.GetLeaf(0).Kill();
  cluster.RunFor(10s);
}

TEST(SequenceRestartTest, InsertsContinueIfAPairIsLostBeforeTheFence) {
  TableCluster test;
  for (const char* sql : {"ALTER TABLE t MODIFY id INT AUTO_INCREMENT",
                          "INSERT INTO t (id) VALUES (7), (500)", "DELETE FROM t WHERE id = 500"}) {
    ASSERT_THAT(test.client->Query(sql), testing::StartsWith("OK"));
  }
  const std::unique_ptr<TestClient> administrator = test.Connect(0);
  LosePairDuringSwitch(test, *administrator, "ALTER TABLE t AUTO_INCREMENT = 1");
  int inserted_count = 0;
  for (int i = 0; i < 16; ++i) {
    if (test.client->Query("INSERT INTO t VALUES ()") != "OK 1") continue;
    ++inserted_count;
    EXPECT_EQ(test.client->Query("SELECT LAST_INSERT_ID() > 7"), "1");
  }
  EXPECT_GE(inserted_count, 4);
}

TEST(PrimaryKeyChangeTest, WritesContinueIfAPairIsLostBeforeTheFence) {
  TableCluster test;
  const std::unique_ptr<TestClient> administrator = test.Connect(0);
  LosePairDuringSwitch(test, *administrator, kKeyChange);
  int inserted_count = 0;
  for (int id = 1; id <= 32; ++id) {
    if (test.client->Query(fmt::format("INSERT INTO t (id) VALUES ({})", id)) != "OK 1") continue;
    ++inserted_count;
    EXPECT_EQ(test.client->Query(fmt::format("UPDATE t SET value = 1 WHERE id = {}", id)), "OK 1");
    for (const char* clause :
         {"FOR UPDATE", "LIMIT 1 FOR SHARE NOWAIT", "LIMIT 1 FOR UPDATE SKIP LOCKED"}) {
      EXPECT_EQ(test.client->Query(fmt::format("SELECT value FROM t WHERE id = {} {}", id, clause)),
                "1");
    }
    EXPECT_EQ(test.client->Query(fmt::format("DELETE FROM t WHERE id = {}", id)), "OK 1");
  }
  EXPECT_GE(inserted_count, 4);
}

TEST(PrimaryKeyChangeTest, ChecksAndIdsContinueIfAPairIsLostBeforeTheFence) {
  TableCluster test;
  for (const char* sql :
       {"ALTER TABLE t ADD UNIQUE (value), ADD ticket INT AUTO_INCREMENT, ADD KEY (ticket)",
        "CREATE TABLE child (value INT PRIMARY KEY REFERENCES t (value))"}) {
    ASSERT_EQ(test.client->Query(sql), "OK");
  }
  const std::unique_ptr<TestClient> administrator = test.Connect(0);
  LosePairDuringSwitch(test, *administrator, kKeyChange);
  int inserted_count = 0;
  for (int id = 1; id <= 32; ++id) {
    if (test.client->Query(fmt::format("INSERT INTO t (id, value) VALUES ({0}, {0})", id)) !=
        "OK 1")
      continue;
    ++inserted_count;
    EXPECT_EQ(
        test.client->Query(fmt::format("INSERT INTO child SELECT value FROM t WHERE id = {}", id)),
        "OK 1");
  }
  EXPECT_GE(inserted_count, 4);
}

TEST(PrimaryKeyChangeTest, LockingReadsExcludeEachOtherIfTheJobLosesItsLockBeforeItsFence) {
  constexpr std::string_view kLockingRead = "SELECT id FROM t WHERE id = 1 FOR UPDATE";
  TableCluster test;
  simulation::SimulatedCluster& cluster = test.cluster;
  const std::unique_ptr<TestClient> stale = test.Connect(2);
  const std::unique_ptr<TestClient> administrator = test.Connect(0);
  ASSERT_EQ(test.client->Query("INSERT INTO t VALUES (1, 0, '')"), "OK 1");
  ASSERT_EQ(test.client->Query("ALTER TABLE t ADD UNIQUE (value)"), "OK");
  ASSERT_EQ(test.client->Query("CREATE TABLE child (value INT PRIMARY KEY REFERENCES t (value))"),
            "OK");
  administrator->SendQuery(kKeyChange);
  ASSERT_EQ(test.client->Query("BEGIN"), "OK");
  test.WaitForTableLock();
  cluster.GetMaster().SetPaused(true);
  cluster.RunFor(5ms);
  ASSERT_EQ(test.client->Query(kLockingRead), "1");
  cluster.GetMaster().SetPaused(false);
  cluster.RunFor(50ms);
  // The master dies once it has sent the new key, which the third aggregator does not receive.
  const std::string stale_name = cluster.GetAggregator(2).name();
  for (const int index : {0, 1}) {
    cluster.fabric().SetBlocked(cluster.GetAggregator(index).name(), stale_name, true);
  }
  const uint64_t version = cluster.GetMap().state().catalog().version();
  test.client->SendQuery("COMMIT");
  while (cluster.GetMap().state().catalog().version() == version) cluster.RunFor(10us);
  for (const simulation::SimulatedNode* leaf : cluster.leaves()) {
    cluster.fabric().SetBlocked(cluster.GetMaster().name(), leaf->name(), true);
    cluster.fabric().BreakConnections(cluster.GetMaster().name(), leaf->name());
    cluster.fabric().SetBlocked(cluster.GetAggregator(1).name(), leaf->name(), true);
  }
  cluster.RunFor(1ms);
  cluster.GetMaster().Kill();
  ASSERT_EQ(test.client->ReadAnswer(), "OK");

  ASSERT_EQ(stale->Query("BEGIN"), "OK");
  ASSERT_EQ(stale->Query(kLockingRead), "1");
  cluster.fabric().Heal();
  ASSERT_EQ(test.client->Query("SET innodb_lock_wait_timeout = 1"), "OK");
  EXPECT_THAT(test.client->Query(kLockingRead), testing::StartsWith("ERROR 1205"));
  for (const char* read :
       {"SELECT 1 FROM t WHERE value = 0 FOR SHARE",
        "SELECT 1 FROM t ORDER BY id LIMIT 1 FOR UPDATE", "SELECT 1 FROM t FOR UPDATE SKIP LOCKED",
        "INSERT INTO child VALUES (0)"}) {
    EXPECT_THAT(test.client->Query(read), testing::StartsWith("ERROR 1205")) << read;
  }
  for (const char* write :
       {"UPDATE t SET value = value WHERE id = 1", "UPDATE t SET value = value + 1 WHERE id = 1",
        "REPLACE INTO t VALUES (1, 0, '')", "DELETE FROM t WHERE id = 1"}) {
    EXPECT_THAT(test.client->Query(write), testing::StartsWith("ERROR 1205")) << write;
  }
  ASSERT_EQ(stale->Query("COMMIT"), "OK");
  EXPECT_EQ(test.client->Query(kLockingRead), "1");
}

TEST(SchemaFenceTest, RequiresNoDefinitionThatOnlyTheMasterHas) {
  TableCluster test;
  simulation::SimulatedCluster& cluster = test.cluster;
  const std::unique_ptr<TestClient> administrator = test.Connect(0);
  ASSERT_EQ(administrator->Query("SELECT COUNT(*) FROM t"), "0");
  const uint64_t version = cluster.GetMap().state().catalog().version();
  const catalog::TablePointer old_table =
      (*catalog::Catalog::Decode(cluster.GetMap().state().catalog()))->FindTable("d", "t");
  // Once it has committed the change, the master reaches only the leaves that are not voters.
  cluster.AddMapListener([&](const topology::ClusterMap& map) {
    if (map.state().catalog().version() == version) return;
    for (const NodeId voter_id : map.state().voter_ids()) {
      cluster.fabric().SetBlocked(cluster.GetMaster().name(), cluster.FindNode(voter_id)->name(),
                                  true);
    }
  });
  administrator->SendQuery("ALTER TABLE t COMMENT 'new'");
  cluster.RunFor(20ms);
  ASSERT_GT(cluster.GetMap().state().catalog().version(), version);
  cluster.GetMaster().Kill();
  const auto read_all_partitions = [&](access::DataClient& client) {
    return execution::HasRows(client, old_table).status();
  };
  EXPECT_EQ(cluster.RunClient(cluster.GetAggregator(1), read_all_partitions), OkStatus());
  EXPECT_EQ(test.client->Query("SELECT COUNT(*) FROM t"), "0");
}

TEST(SchemaJobProgressTest, GetsTheLockOfABusyRow) {
  TableCluster test;
  ASSERT_EQ(test.client->Query("INSERT INTO t VALUES (1, 0, '')"), "OK 1");
  bool is_finished = false;
  io::FiberGroup fibers(test.cluster.client_environment().loop);
  for (int i = 0; i < 4; ++i) {
    fibers.Start([&, writer = test.Connect(2)] {
      while (!is_finished) {
        ASSERT_EQ(writer->Query("BEGIN"), "OK");
        ASSERT_EQ(writer->Query("SELECT id FROM t WHERE id = 1 FOR UPDATE"), "1");
        io::SleepFiber(50ms);
        ASSERT_EQ(writer->Query("COMMIT"), "OK");
      }
    });
  }
  EXPECT_EQ(test.client->Query("CREATE INDEX by_value ON t (value)"), "OK");
  is_finished = true;
  EXPECT_TRUE(test.cluster.WaitUntil([&] { return fibers.size() == 0; }));
}

TEST(SchemaJobProgressTest, RewritesARowThatTakesLongerThanABatchMay) {
  TableCluster test;
  ASSERT_EQ(test.client->Query("CREATE REFERENCE TABLE rates (id INT PRIMARY KEY, rate INT)"),
            "OK");
  ASSERT_EQ(test.client->Query("INSERT INTO rates VALUES (1, 0)"), "OK 1");
  test.cluster.fabric().SetLatency(60ms, 60ms);
  EXPECT_EQ(test.Connect(0)->Query("ALTER TABLE rates MODIFY rate CHAR(3)"), "OK");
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

}  // namespace
}  // namespace twinleaf::aggregator
