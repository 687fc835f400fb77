#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <array>
#include <string>
#include <tuple>
#include <vector>

#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/aggregator/server_fixture.h"
#include "tests/simulation/harness/fault_injector.h"

// Table locks while nodes fail. Each scenario of a safeguard also runs without it, and must then
// show the violation.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using transaction::Safeguards;

constexpr int kLockedRowCount = 16;
constexpr std::string_view kSum = "SELECT SUM(n) FROM t";
constexpr std::string_view kUpdateFirstRow = "UPDATE t SET n = 1 WHERE id = 0";

// `client_` is the holder, on aggregator 4. `writer_` is on aggregator 3, and aggregator 0 is the
// master.
class LockTablesFaultTest : public ClusterFixture {
 protected:
  void Start(const Safeguards& safeguards = {}, uint64_t seed = 1) {
    writer_.reset();
    simulation::ClusterOptions options{.seed = seed, .aggregator_count = 5, .shard_count = 2};
    options.engine.safeguards = safeguards;
    StartSqlCluster(options);
    Execute("SET GLOBAL lock_wait_timeout = 3");
    Execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    for (int id = 0; id < kLockedRowCount; ++id)
      Execute(fmt::format("INSERT INTO t VALUES ({}, 0)", id));
    writer_ = Connect(3);
  }

  void TearDown() override {
    writer_.reset();
    ClusterFixture::TearDown();
  }

  SimulatedNode& GetHolderNode() { return cluster_->GetAggregator(4); }
  SimulatedNode& GetWriterNode() { return cluster_->GetAggregator(3); }

  SimulatedNode& GetLeafOfFirstRow() {
    const std::string plan = Query("EXPLAIN SELECT * FROM t WHERE id = 0");
    constexpr std::string_view kLabel = "partitions=";
    return cluster_->GetPrimary(std::stoi(plan.substr(plan.find(kLabel) + kLabel.size())));
  }

  void SeparateNodes(const SimulatedNode& first, const SimulatedNode& second) {
    cluster_->fabric().SetBlocked(first.name(), second.name(), true);
    cluster_->fabric().SetBlocked(second.name(), first.name(), true);
  }

  void SeparateFromHolder(const SimulatedNode& node) { SeparateNodes(GetHolderNode(), node); }

  // Partitions `aggregator`, `leaf` and its partner from all other nodes.
  void IsolateWithPair(const SimulatedNode& aggregator, SimulatedNode& leaf) {
    const std::array<const SimulatedNode*, 3> minority = {&aggregator, &leaf,
                                                          cluster_->FindPartner(leaf)};
    for (const SimulatedNode& node : cluster_->nodes()) {
      if (std::ranges::count(minority, &node) != 0) continue;
      for (const SimulatedNode* member : minority) SeparateNodes(*member, node);
    }
  }

  void ExpectLockHolds(int aggregator_index = 3) {
    EXPECT_THAT(Connect(aggregator_index)->Query("UPDATE t SET n = n + 1"), IsError(1205));
    EXPECT_EQ(Query("SELECT 1"), "1");
  }

  std::unique_ptr<TestClient> writer_;
};

TEST_F(LockTablesFaultTest, HoldsAcrossFailoversRestartsAndMoves) {
  Start();
  Execute("FLUSH TABLES WITH READ LOCK");
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  const std::vector<SimulatedNode*> failures[] = {
      {&leaf}, {&leaf, &cluster_->GetMaster()}, {&leaf, cluster_->FindPartner(leaf)}};
  for (const std::vector<SimulatedNode*>& nodes : failures) {
    for (SimulatedNode* node : nodes) node->LosePower();
    cluster_->RunFor(5s);
    ExpectLockHolds();
    for (SimulatedNode* node : nodes) cluster_->StartNode(*node);
    ExpectHealthy();
    ExpectLockHolds(0);
  }
  cluster_->StartNode(cluster_->AddAggregator());
  for (int i = 0; i < 2; ++i) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
  ExpectHealthy();
  Execute("REBALANCE PARTITIONS");
  ASSERT_GT(CountPrimaries(cluster_->GetLeaf(4)), 0);
  ExpectLockHolds(5);
  EXPECT_EQ(Query(kSum), "0");
  Execute("UNLOCK TABLES");
}

TEST_F(LockTablesFaultTest, NeedsNeitherTheMasterNorAPair) {
  Start();
  SetElectionManual(true);
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  cluster_->GetMaster().LosePower();
  cluster_->FindPartner(leaf)->Kill();
  leaf.SetPaused(true);
  for (const char* lock : {"LOCK TABLES t WRITE", "FLUSH TABLES WITH READ LOCK"}) {
    Execute("LOCK INSTANCE FOR BACKUP");
    Execute(lock);
    ExpectLockHolds();
    Execute("UNLOCK TABLES");
    Execute("UNLOCK INSTANCE");
  }
}

TEST_F(LockTablesFaultTest, EndsWithinTwoSecondsOfSilenceAndThenFailsEveryStatement) {
  for (const bool is_paused : {true, false}) {
    Start();
    Execute("LOCK TABLES t WRITE");
    cluster_->RunFor(1s);
    GetHolderNode().SetPaused(is_paused);
    cluster_->fabric().SetIsolated(GetHolderNode().name(), !is_paused);
    const Duration start_time = cluster_->now();
    EXPECT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
    EXPECT_LT(cluster_->now() - start_time, 2s);
    GetHolderNode().SetPaused(false);
    cluster_->fabric().Heal();
    for (const char* text : {"SELECT * FROM t", "UNLOCK TABLES", "ROLLBACK", "SELECT 1"}) {
      EXPECT_THAT(Query(text), IsError(1152)) << text;
    }
    ExpectHealthy();
    EXPECT_EQ(Connect(4)->Query("UPDATE t SET n = 2 WHERE id = 0"), "OK 1");
  }
}

TEST_F(LockTablesFaultTest, AStatementThatALostLockInterruptsGetsTheReason) {
  for (const char* lock : {"LOCK TABLES t READ", "DO GET_LOCK('name', 1)"}) {
    Start();
    Execute(lock);
    client_->SendQuery("DO SLEEP(30)");
    cluster_->RunFor(100ms);
    GetHolderNode().SetPaused(true);
    cluster_->RunFor(5s);
    GetHolderNode().SetPaused(false);
    EXPECT_THAT(client_->ReadAnswer(), IsError(1152)) << lock;
  }
}

TEST_F(LockTablesFaultTest, APartitionedAggregatorGrantsNoLock) {
  Start();
  for (const SimulatedNode& node : cluster_->nodes()) {
    if (&node != &GetHolderNode()) SeparateFromHolder(node);
  }
  EXPECT_THAT(Query("LOCK TABLES t READ"), IsError(1213));
}

TEST_F(LockTablesFaultTest, LeavesFenceAnAggregatorThatTheHolderCannotReach) {
  for (const bool is_safe : {true, false}) {
    Start({.fences_unreachable_aggregators = is_safe});
    SeparateFromHolder(GetWriterNode());
    Execute("LOCK TABLES t READ");
    cluster_->RunFor(5s);
    EXPECT_EQ(writer_->Query(kSum), "0");
    writer_->Query(kUpdateFirstRow);
    EXPECT_THAT(writer_->Query("DROP TABLE t"), IsError(1205));
    EXPECT_EQ(Query(kSum), is_safe ? "0" : "1");
    cluster_->fabric().Heal();
    cluster_->RunFor(1s);
    ExpectLockHolds();
  }
}

TEST_F(LockTablesFaultTest, WaitsForTheOpenTransactionOfAnUnreachableAggregator) {
  for (const bool is_safe : {true, false}) {
    Start({.drains_fenced_transactions = is_safe});
    writer_->Query("BEGIN");
    ASSERT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
    SeparateFromHolder(GetWriterNode());
    client_->SendQuery("LOCK TABLES t READ");
    client_->SendQuery("SELECT SUM(n) INTO @first FROM t");
    cluster_->RunFor(5s);
    ASSERT_EQ(writer_->Query("COMMIT"), "OK");
    ASSERT_EQ(client_->ReadAnswer(), "OK");
    ASSERT_EQ(client_->ReadAnswer(), "OK 1");
    EXPECT_EQ(Query("SELECT SUM(n) <> @first FROM t"), is_safe ? "0" : "1");
  }
}

TEST_F(LockTablesFaultTest, WaitsForATransactionThatBeganWhileTheRequesterWasPaused) {
  Start();
  // This keeps the lock from being granted after most leaves have begun to enforce it.
  const auto blocker = Connect(2);
  blocker->Query("BEGIN");
  ASSERT_EQ(blocker->Query("SELECT n FROM t WHERE id = 1 FOR UPDATE"), "0");
  SeparateFromHolder(cluster_->GetAggregator(2));
  client_->SendQuery("LOCK TABLES t READ");
  client_->SendQuery("SELECT SUM(n) INTO @first FROM t");
  cluster_->RunFor(9s);
  // The writer's lease expires before those of the leaves, which still take it for enforcing.
  SeparateFromHolder(GetWriterNode());
  cluster_->RunFor(400ms);
  GetHolderNode().SetPaused(true);
  writer_->Query("BEGIN");
  ASSERT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
  GetHolderNode().SetPaused(false);
  ASSERT_EQ(blocker->Query("ROLLBACK"), "OK");
  cluster_->RunFor(2s);
  ASSERT_EQ(writer_->Query("COMMIT"), "OK");
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  ASSERT_EQ(client_->ReadAnswer(), "OK 1");
  EXPECT_EQ(Query("SELECT SUM(n) <> @first FROM t"), "0");
}

TEST_F(LockTablesFaultTest, LeavesRefuseTheDelayedWriteOfAFormerHolder) {
  for (const bool is_safe : {true, false}) {
    Start({.fences_expired_lock_holders = is_safe});
    const SimulatedNode& leaf = GetLeafOfFirstRow();
    Execute("LOCK TABLES t WRITE");
    cluster_->fabric().SetBlocked(GetHolderNode().name(), leaf.name(), true);
    // A renewal precedes the write on the link.
    cluster_->RunFor(250ms);
    client_->SendQuery(kUpdateFirstRow);
    cluster_->RunFor(10ms);
    GetHolderNode().SetPaused(true);
    ASSERT_EQ(writer_->Query("UPDATE t SET n = 2 WHERE id = 0"), "OK 1");
    cluster_->fabric().Heal();
    cluster_->RunFor(3s);
    EXPECT_EQ(writer_->Query(kSum), is_safe ? "2" : "1");
  }
}

TEST_F(LockTablesFaultTest, ReportsAWriteThatNeitherAnAggregatorNorALeafCouldRefuse) {
  for (const auto& [is_safe, writes] : {std::pair(true, true), {true, false}, {false, true}}) {
    Start({.reports_unfenced_writes = is_safe});
    const SimulatedNode& leaf = GetLeafOfFirstRow();
    SeparateFromHolder(GetWriterNode());
    SeparateFromHolder(leaf);
    Execute("LOCK TABLES t READ");
    cluster_->RunFor(3s);
    if (writes) {
      ASSERT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
    }
    GetWriterNode().Kill();
    cluster_->RunFor(1s);
    cluster_->fabric().Heal();
    Query(kSum);
    EXPECT_THAT(Query("UNLOCK TABLES"),
                testing::StartsWith(is_safe && writes ? "ERROR 1152" : "OK"));
  }
}

TEST_F(LockTablesFaultTest, SurvivesUnfencedWritesThatChangeNoLockedTable) {
  for (const auto& [sql, expected] : {std::pair("UPDATE other SET n = 1 WHERE id = 0", "OK 1"),
                                      {"UPDATE t SET n = 1", "ERROR 1213"}}) {
    Start();
    Execute("CREATE TABLE other (id INT PRIMARY KEY, n INT)");
    Execute("INSERT INTO other VALUES (0, 0)");
    ASSERT_EQ(writer_->Query("UPDATE t SET n = 5 WHERE id = 0"), "OK 1");
    const SimulatedNode& leaf = GetLeafOfFirstRow();
    SeparateFromHolder(GetWriterNode());
    SeparateFromHolder(leaf);
    Execute("LOCK TABLES t READ");
    cluster_->RunFor(3s);
    ASSERT_THAT(writer_->Query(sql), testing::StartsWith(expected));
    cluster_->fabric().Heal();
    cluster_->RunFor(2s);
    EXPECT_EQ(Query(kSum), "5") << sql;
    EXPECT_EQ(Query("UNLOCK TABLES"), "OK") << sql;
  }
}

TEST_F(LockTablesFaultTest, TheGlobalReadLockReportsAnUnfencedWriteOfAnyTable) {
  Start();
  const SimulatedNode& leaf = GetLeafOfFirstRow();
  SeparateFromHolder(GetWriterNode());
  SeparateFromHolder(leaf);
  Execute("FLUSH TABLES WITH READ LOCK");
  cluster_->RunFor(3s);
  ASSERT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
  cluster_->fabric().Heal();
  cluster_->RunFor(2s);
  EXPECT_THAT(Query("UNLOCK TABLES"), IsError(1152));
}

TEST_F(LockTablesFaultTest, NodesThatOnlyTheHolderCannotReachRetainTheLock) {
  Start();
  const SimulatedNode& leaf = GetLeafOfFirstRow();
  Execute("LOCK TABLES t READ");
  SeparateFromHolder(GetWriterNode());
  SeparateFromHolder(leaf);
  cluster_->RunFor(3s);
  EXPECT_THAT(writer_->Query(kUpdateFirstRow), IsError(1205));
  EXPECT_EQ(Query("UNLOCK TABLES"), "OK");
  EXPECT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
}

TEST_F(LockTablesFaultTest, AMinorityRetainsTheLockAndServesOtherTables) {
  Start();
  Execute("CREATE TABLE other (id INT PRIMARY KEY, n INT)");
  Execute("INSERT INTO other VALUES (0, 0)");
  SimulatedNode& leaf = GetLeafOfFirstRow();
  Execute("LOCK TABLES t READ");
  IsolateWithPair(GetWriterNode(), leaf);
  cluster_->RunFor(10s);
  EXPECT_THAT(writer_->Query(kUpdateFirstRow), IsError(1205));
  EXPECT_EQ(writer_->Query("SELECT n FROM t WHERE id = 0"), "0");
  EXPECT_EQ(writer_->Query("UPDATE other SET n = 1 WHERE id = 0"), "OK 1");
  EXPECT_EQ(Query("UNLOCK TABLES"), "OK");
  cluster_->fabric().Heal();
  ExpectHealthy();
  EXPECT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
}

TEST_F(LockTablesFaultTest, AnUnreachableLeafFencesAnAggregatorThatHasMissedTheGrant) {
  Start();
  SimulatedNode& leaf = GetLeafOfFirstRow();
  SeparateFromHolder(GetWriterNode());
  Execute("LOCK TABLES t READ");
  IsolateWithPair(GetWriterNode(), leaf);
  cluster_->RunFor(10s);
  EXPECT_THAT(writer_->Query(kUpdateFirstRow), testing::HasSubstr("a table is locked"));
  EXPECT_EQ(Query("UNLOCK TABLES"), "OK");
}

TEST_F(LockTablesFaultTest, AHolderWithHalfOfThePartitionsLosesItsLockToTheMajority) {
  Start();
  const SimulatedNode& written_leaf = GetLeafOfFirstRow();
  int index = 0;
  while (&cluster_->GetLeaf(index) == &written_leaf ||
         cluster_->FindPartner(cluster_->GetLeaf(index)) == &written_leaf) {
    ++index;
  }
  Execute("LOCK TABLES t READ");
  IsolateWithPair(GetHolderNode(), cluster_->GetLeaf(index));
  const Duration start_time = cluster_->now();
  EXPECT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
  EXPECT_LT(cluster_->now() - start_time, 2s);
  EXPECT_THAT(Query("SELECT 1"), IsError(1152));
}

TEST_F(LockTablesFaultTest, RemovalOfTheHolderEndsALockWithoutAQuorumOfArbiters) {
  Start();
  // The arbiters are the nodes that the holder reaches: the master, the writer and one pair.
  const SimulatedNode& written_leaf = GetLeafOfFirstRow();
  std::vector<SimulatedNode*> lost_nodes = {&GetHolderNode()};
  for (int index = 0; index < 4; ++index) {
    SimulatedNode& leaf = cluster_->GetLeaf(index);
    if (&leaf == &written_leaf || cluster_->FindPartner(leaf) == &written_leaf) {
      SeparateFromHolder(leaf);
    } else {
      lost_nodes.push_back(&leaf);
    }
  }
  for (const int index : {1, 2}) SeparateFromHolder(cluster_->GetAggregator(index));
  Execute("LOCK TABLES t READ");
  for (const SimulatedNode* node : lost_nodes) SeparateNodes(GetWriterNode(), *node);
  GetHolderNode().Kill();
  // An expected failure: journal/bugs/open/table-lock-needs-arbiters.md.
  const std::string answer = writer_->Query(kUpdateFirstRow);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, "OK 1"), "ERROR 1205");
  ASSERT_EQ(writer_->Query(fmt::format("REMOVE AGGREGATOR '{}'", GetHolderNode().name())), "OK");
  EXPECT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
}

// An expected failure: journal/bugs/open/table-lock-needs-arbiters.md.
TEST_F(LockTablesFaultTest, AHolderKeepsItsLockIfMostArbitersFail) {
  Start();
  Execute("LOCK TABLES t READ");
  for (const int index : {1, 2, 3}) cluster_->GetAggregator(index).LosePower();
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->LosePower();
  cluster_->RunFor(5s);
  const std::string answer = Query("SELECT 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, "1"), "ERROR 1152");
}

TEST_F(LockTablesFaultTest, UnlockFailsIfTheLockHasReachedNeitherARunningLeafNorAnAggregator) {
  Start();
  SeparateFromHolder(GetLeafOfFirstRow());
  SeparateFromHolder(GetWriterNode());
  Execute("LOCK TABLES t READ");
  ASSERT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
  EXPECT_THAT(Query("UNLOCK TABLES"), IsError(1152));
}

// The holder cannot distinguish this from the death of the three nodes.
TEST_F(LockTablesFaultTest, UnlockNamesAMinorityThatWasIsolatedBeforeTheGrant) {
  Start();
  SimulatedNode& leaf = GetLeafOfFirstRow();
  IsolateWithPair(GetWriterNode(), leaf);
  Execute("LOCK TABLES t READ");
  ASSERT_EQ(writer_->Query(kUpdateFirstRow), "OK 1");
  ASSERT_EQ(Query("UNLOCK TABLES"), "OK");
  EXPECT_THAT(Query("SHOW WARNINGS"), testing::AllOf(testing::HasSubstr(GetWriterNode().name()),
                                                     testing::HasSubstr(leaf.name())));
}

// An expected failure: journal/bugs/open/isolated-minority-ignores-locks.md.
TEST_F(LockTablesFaultTest, AMinorityThatWasIsolatedBeforeTheGrantWritesNoLockedTable) {
  Start();
  IsolateWithPair(GetWriterNode(), GetLeafOfFirstRow());
  Execute("LOCK TABLES t READ");
  const std::string answer = writer_->Query(kUpdateFirstRow);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::StartsWith("ERROR")), "OK 1");
}

// An expected failure: journal/bugs/open/isolated-minority-ignores-locks.md.
TEST_F(LockTablesFaultTest, AMinorityThatRestartsBeforeItsIsolationWritesNoLockedTable) {
  Start();
  SimulatedNode& leaf = GetLeafOfFirstRow();
  Execute("LOCK TABLES t READ");
  for (SimulatedNode* node : {&GetWriterNode(), &leaf, cluster_->FindPartner(leaf)}) {
    SeparateFromHolder(*node);
    node->Kill();
    cluster_->StartNode(*node);
    cluster_->RunFor(5s);
  }
  IsolateWithPair(GetWriterNode(), leaf);
  ASSERT_EQ(Query("SELECT 1"), "1");
  const std::string answer = Connect(3)->Query(kUpdateFirstRow);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::StartsWith("ERROR")), "OK 1");
}

// An expected failure: journal/bugs/open/isolated-minority-ignores-locks.md.
TEST_F(LockTablesFaultTest, AnIsolatedMinorityRefusesADroppedAccount) {
  Start();
  Execute("CREATE USER clerk IDENTIFIED BY 'password'");
  IsolateWithPair(GetWriterNode(), GetLeafOfFirstRow());
  cluster_->RunFor(5s);
  Execute("DROP USER clerk");
  cluster_->RunFor(10s);
  TestClient clerk(&cluster_->simulator(), cluster_->client_environment(),
                   GetWriterNode().GetMysqlAddress());
  const std::string answer = clerk.LogIn("clerk", "password");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::StartsWith("ERROR")), "\"OK\"");
}

TEST_F(LockTablesFaultTest, UnlockDoesNotWarnOnceTheLeavesHaveReportedTheirWrites) {
  Start();
  IsolateWithPair(GetWriterNode(), GetLeafOfFirstRow());
  Execute("LOCK TABLES t READ");
  cluster_->RunFor(3s);
  GetWriterNode().Kill();
  cluster_->fabric().Heal();
  cluster_->RunFor(5s);
  ASSERT_EQ(Query("UNLOCK TABLES"), "OK");
  EXPECT_EQ(Query("SHOW WARNINGS"), "");
}

TEST_F(LockTablesFaultTest, AccountChangesNameAnIsolatedAggregatorUntilItConfirmsThem) {
  Start();
  Execute("CREATE USER clerk IDENTIFIED BY 'password'");
  Execute("GRANT SELECT ON shop.* TO clerk");
  const std::string name = GetHolderNode().name();
  IsolateWithPair(GetHolderNode(), cluster_->GetLeaf(0));
  cluster_->RunFor(5s);
  for (const char* sql : {"REVOKE SELECT ON shop.* FROM clerk",
                          "ALTER USER clerk IDENTIFIED BY 'other'", "DROP USER clerk"}) {
    ASSERT_EQ(writer_->Query(sql), "OK");
    EXPECT_THAT(writer_->Query("SHOW WARNINGS"),
                testing::HasSubstr(fmt::format("'{}' has not confirmed", name)))
        << sql;
  }
  const std::string list_unconfirmed = fmt::format(
      "SELECT name FROM information_schema.aggregators WHERE IFNULL(map_version, 0) < {}",
      writer_->Query("SELECT MAX(map_version) FROM information_schema.aggregators"));
  EXPECT_EQ(writer_->Query(list_unconfirmed), name);
  cluster_->fabric().Heal();
  ExpectHealthy();
  EXPECT_EQ(writer_->Query(list_unconfirmed), "");
  TestClient clerk(&cluster_->simulator(), cluster_->client_environment(),
                   GetHolderNode().GetMysqlAddress());
  EXPECT_THAT(clerk.LogIn("clerk", "password", "shop"), IsError(1045));
}

TEST_F(LockTablesFaultTest, AnOpenSessionLosesADroppedAccountThatOnlyALeafKnows) {
  for (int leaf_index = 0; leaf_index < 4; ++leaf_index) {
    Start();
    Execute("CREATE USER clerk IDENTIFIED BY 'password'");
    Execute("GRANT SELECT ON shop.* TO clerk");
    TestClient clerk(&cluster_->simulator(), cluster_->client_environment(),
                     GetHolderNode().GetMysqlAddress());
    ASSERT_EQ(clerk.LogIn("clerk", "password", "shop"), "OK");
    const SimulatedNode& leaf = cluster_->GetLeaf(leaf_index);
    for (const SimulatedNode& node : cluster_->nodes()) {
      if (&node != &GetHolderNode() && &node != &leaf) SeparateFromHolder(node);
    }
    cluster_->RunFor(10s);
    ASSERT_EQ(writer_->Query("DROP USER clerk"), "OK");
    cluster_->RunFor(3s);
    EXPECT_THAT(clerk.Query("SELECT n FROM t WHERE id = 0"), testing::HasSubstr("Access denied"))
        << leaf.name();
  }
}

TEST_F(LockTablesFaultTest, WaitsForASchemaJobThatHasOutlivedItsAggregator) {
  Start();
  const auto blocker = Connect(2);
  blocker->Query("BEGIN");
  ASSERT_EQ(blocker->Query(kUpdateFirstRow), "OK 1");
  writer_->SendQuery("CREATE INDEX by_n ON t (n)");
  cluster_->RunFor(1s);
  GetWriterNode().Kill();
  Execute("SET lock_wait_timeout = 5");
  EXPECT_THAT(Query("LOCK INSTANCE FOR BACKUP"), IsError(1205));
  ASSERT_EQ(blocker->Query("COMMIT"), "OK");
  Execute("LOCK INSTANCE FOR BACKUP");
  EXPECT_THAT(Query("SHOW CREATE TABLE t"), testing::HasSubstr("by_n"));
}

// Holders and writers on all aggregators, which check each other.
class LockWorkload {
 public:
  explicit LockWorkload(simulation::SimulatedCluster* cluster) : cluster_(*cluster) {
    for (int i = 0; i < 8; ++i) {
      clients_.Start([this, i] {
        while (!is_stopped_)
          RunSession(i == 0   ? &LockWorkload::ReadTwice
                     : i == 1 ? &LockWorkload::IncrementUnderLock
                              : &LockWorkload::Increment);
      });
    }
  }

  // Ends the clients on a healthy cluster, and returns the violations.
  std::vector<std::string> Finish(TestClient& client) {
    is_stopped_ = true;
    EXPECT_TRUE(cluster_.WaitUntil([this] { return clients_.size() == 0; }));
    EXPECT_GT(completed_lock_count_, 0);
    for (int id = 0; id < kLockedRowCount; ++id) {
      const int value = std::stoi(client.Query(fmt::format("SELECT n FROM t WHERE id = {}", id)));
      if (value >= acknowledged_counts_[id]) continue;
      violations_.push_back(
          fmt::format("row {} is {} after {} increments", id, value, acknowledged_counts_[id]));
    }
    return violations_;
  }

 private:
  uint64_t DrawNumber(uint64_t bound) { return cluster_.simulator().random()() % bound; }
  void SleepUpTo(Duration maximum) {
    io::SleepFiber(cluster_.simulator().DrawDuration({}, maximum));
  }
  static bool Succeeds(TestClient& client, std::string_view text) {
    return client.Query(text).starts_with("OK");
  }

  void RunSession(bool (LockWorkload::*step)(TestClient&)) {
    SleepUpTo(200ms);
    TestClient client(
        &cluster_.simulator(), cluster_.client_environment(),
        cluster_.aggregators()[DrawNumber(cluster_.aggregators().size())]->GetMysqlAddress());
    if (client.LogIn("root", "password", "shop") != "OK") return;
    while (!is_stopped_ && DrawNumber(10) != 0 && (this->*step)(client)) SleepUpTo(200ms);
  }

  bool ReadTwice(TestClient& client) {
    if (!Succeeds(client,
                  DrawNumber(2) == 0 ? "LOCK TABLES t READ" : "FLUSH TABLES WITH READ LOCK")) {
      return false;
    }
    const std::string first = client.Query(kSum);
    if (!client.rows()) return false;
    SleepUpTo(6s);
    const std::string second = client.Query(kSum);
    if (!client.rows() || !Succeeds(client, "UNLOCK TABLES")) return false;
    if (first != second) violations_.push_back(fmt::format("read {} and then {}", first, second));
    ++completed_lock_count_;
    return true;
  }

  bool IncrementUnderLock(TestClient& client) {
    const uint64_t id = DrawNumber(kLockedRowCount);
    if (!Succeeds(client, "LOCK TABLES t WRITE") ||
        !Succeeds(client, fmt::format("SELECT n INTO @n FROM t WHERE id = {}", id))) {
      return false;
    }
    SleepUpTo(3s);
    if (!Succeeds(client, fmt::format("UPDATE t SET n = @n + 1 WHERE id = {}", id))) return false;
    ++acknowledged_counts_[id];
    return Succeeds(client, "UNLOCK TABLES");
  }

  bool Increment(TestClient& client) {
    const uint64_t id = DrawNumber(kLockedRowCount);
    const bool is_explicit = DrawNumber(2) == 0;
    if ((is_explicit && !Succeeds(client, "BEGIN")) ||
        !Succeeds(client, fmt::format("UPDATE t SET n = n + 1 WHERE id = {}", id))) {
      return false;
    }
    if (is_explicit) SleepUpTo(DrawNumber(8) == 0 ? 2s : 20ms);
    if (is_explicit && !Succeeds(client, "COMMIT")) return false;
    ++acknowledged_counts_[id];
    return true;
  }

  simulation::SimulatedCluster& cluster_;
  bool is_stopped_ = false;
  int completed_lock_count_ = 0;
  std::array<int, kLockedRowCount> acknowledged_counts_ = {};
  std::vector<std::string> violations_;
  io::FiberGroup clients_{cluster_.client_environment().loop};
};

class RandomLockFaultTest : public LockTablesFaultTest {
 protected:
  std::vector<std::string> RunSeed(uint64_t seed, const Safeguards& safeguards,
                                   const std::vector<std::string>& fault_names) {
    Start(safeguards, seed);
    LockWorkload workload(cluster_.get());
    simulation::FaultInjector injector(cluster_.get(), fault_names);
    for (int episode = 0; episode < 6; ++episode) EXPECT_EQ(injector.RunEpisode(), OkStatus());
    ExpectHealthy();
    cluster_->RunFor(20s);
    return workload.Finish(*Connect(0));
  }
};

// --gtest_random_seed selects another range of seeds.
TEST_F(RandomLockFaultTest, NoHolderMissesAConflictingWrite) {
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) + 1;
  for (uint64_t seed = first_seed; seed < first_seed + 10; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_THAT(RunSeed(seed, {},
                        {"kill", "kill-master", "kill-pair", "stop", "power", "pause", "isolate",
                         "one-way", "partners", "split", "reset", "latency", "starve", "disk-stall",
                         "clock", "old-map", "handover", "detach", "remove"}),
                testing::IsEmpty());
  }
}

TEST_F(RandomLockFaultTest, TheCheckerFindsAViolationWithoutFences) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    if (!RunSeed(seed, {.fences_unreachable_aggregators = false}, {"one-way", "pause"}).empty()) {
      return;
    }
  }
  ADD_FAILURE() << "no seed has a violation";
}

}  // namespace
}  // namespace twinleaf::aggregator
