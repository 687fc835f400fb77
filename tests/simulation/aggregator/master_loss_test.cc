#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/simulation/aggregator/cluster_fixture.h"

// Statements and schema jobs whose cluster loses its master.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

class MasterLossTest : public ClusterFixture {
 protected:
  void RestartMasters(int count, Duration interval) {
    for (int i = 0; i < count; ++i) {
      simulation::SimulatedNode& master = cluster_->GetMaster();
      master.Kill();
      ASSERT_TRUE(cluster_->WaitUntil([&] { return &cluster_->GetMaster() != &master; }));
      cluster_->StartNode(master);
      cluster_->RunFor(interval);
    }
  }
};

TEST_F(MasterLossTest, ReferenceTableIsReadFromTheHealthyPair) {
  StartSqlCluster({.shard_count = 2});
  Execute("CREATE REFERENCE TABLE regions (id INT PRIMARY KEY)");
  Execute("INSERT INTO regions VALUES (1)");
  Execute("SET GLOBAL auto_master_election = OFF");
  cluster_->RunFor(1s);
  cluster_->GetMaster().Kill();
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(5s);
  for (int i = 0; i < 300; ++i) {
    EXPECT_EQ(Query("SELECT id FROM regions"), "1") << i;
    cluster_->RunFor(100ms);
  }
}

// The voters have accepted the change, but lose power before they save a map that has it.
TEST_F(MasterLossTest, DroppedAccountCannotLogInAfterAPowerLoss) {
  StartSqlCluster({.aggregator_count = 2, .leaf_count = 4});
  simulation::SimulatedNode& master = cluster_->GetAggregator(0);
  simulation::SimulatedNode& other = cluster_->GetAggregator(1);
  ASSERT_EQ(&master, &cluster_->GetMaster());
  client_ = Connect(0);
  Execute("SET GLOBAL auto_master_election = OFF");
  Execute("CREATE USER former IDENTIFIED BY 'password'");
  cluster_->RunFor(3s);
  other.LosePower();
  cluster_->RunFor(5s);
  Execute("DROP USER former");
  for (simulation::SimulatedNode& node : cluster_->nodes()) {
    if (&node != &other) node.LosePower();
  }
  for (simulation::SimulatedNode& node : cluster_->nodes()) {
    if (&node != &master) cluster_->StartNode(node);
  }
  cluster_->RunFor(5s);
  TestClient former(&cluster_->simulator(), cluster_->client_environment(),
                    other.GetMysqlAddress());
  EXPECT_THAT(former.LogIn("former", "password"), ::testing::ContainsRegex("^ERROR (1045|1213)"));
}

// An expected failure: journal/bugs/open/partitioned-aggregator-admits-dropped-account.md.
TEST_F(MasterLossTest, DroppedAccountCannotLogInJustAfterAPollOfTheVoters) {
  StartSqlCluster({.aggregator_count = 5});
  Execute("CREATE USER former IDENTIFIED BY 'password'");
  const simulation::SimulatedNode& aggregator = cluster_->GetAggregator(1);
  const auto log_in = [&] {
    return TestClient(&cluster_->simulator(), cluster_->client_environment(),
                      aggregator.GetMysqlAddress())
        .LogIn("former", "password");
  };
  cluster_->fabric().SetBlocked(cluster_->GetMaster().name(), aggregator.name(), true);
  cluster_->RunFor(5s);
  ASSERT_EQ(log_in(), "OK");
  for (const simulation::SimulatedNode& node : cluster_->nodes())
    cluster_->fabric().SetBlocked(node.name(), aggregator.name(), true);
  Execute("DROP USER former");
  const std::string answer = log_in();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::StartsWith("ERROR")), "\"OK\"");
  cluster_->RunFor(6s);
  EXPECT_THAT(log_in(), testing::StartsWith("ERROR 1213"));
}

// An expected failure: journal/bugs/open/service-without-master.md.
TEST_F(MasterLossTest, UnknownTableIsReportedAfterAnUnpublishedProposal) {
  StartSqlCluster({.aggregator_count = 5});
  SetElectionManual(true);
  simulation::SimulatedNode& master = cluster_->GetMaster();
  topology::MapChange change;
  change.mutable_settings()->set_spare_delay_seconds(3600);
  master.control().SubmitChange(change, [&](const Status& status) {
    EXPECT_EQ(status, OkStatus());
    cluster_->fabric().SetIsolated(master.name(), true);
  });
  cluster_->RunFor(1s);
  master.Kill();
  cluster_->RunFor(3s);
  const std::string answer = Query("SELECT * FROM absent");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::StartsWith("ERROR 1146")), "ERROR 1213");
}

TEST_F(MasterLossTest, JobThatWaitsForATransactionOutlastsManyMasters) {
  StartSqlCluster({.aggregator_count = 8});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, value INT)");
  const auto holder = Connect(7);
  ASSERT_EQ(holder->Query("BEGIN"), "OK");
  ASSERT_EQ(holder->Query("INSERT INTO t VALUES (1, 1)"), "OK 1");
  client_->SendQuery("CREATE INDEX by_value ON t (value)");
  cluster_->RunFor(1s);
  RestartMasters(6, 1s);
  EXPECT_EQ(holder->Query("COMMIT"), "OK");
  EXPECT_EQ(client_->ReadAnswer(), "OK");
}

struct MasterFailures {
  int count = 0;
  Duration interval{};
  bool is_job_rolled_back = false;
};

class JobTakeoverTest : public MasterLossTest,
                        public testing::WithParamInterface<MasterFailures> {};

TEST_P(JobTakeoverTest, JobIsRolledBackAfterFiveMastersWithoutACheckpoint) {
  StartSqlCluster({.partition_count = 2, .replication = {}});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, value INT)");
  Execute("INSERT INTO t VALUES (0, 0)");
  for (int row_count = 1; row_count < 8192; row_count *= 2) {
    Execute(fmt::format("INSERT INTO t SELECT id + {}, id FROM t", row_count));
  }
  // The latency lets row locks precede the backfill, which keep it running until it loses a pair.
  cluster_->fabric().SetLatency(30ms, 31ms);
  const std::unique_ptr<TestClient> observer = Connect(0);
  client_->SendQuery("CREATE GLOBAL INDEX by_value ON t (value)");
  while (observer->Query("SHOW SCHEMA JOBS").find("build index") == std::string::npos) {
    ASSERT_LT(cluster_->now(), 60s);
  }
  ASSERT_EQ(observer->Query("BEGIN"), "OK");
  ASSERT_EQ(observer->Query("SELECT COUNT(*) FROM t WHERE id >= 8182 FOR UPDATE"), "10");
  cluster_->RunFor(4s);
  simulation::SimulatedNode* const leaves[] = {&cluster_->GetLeaf(0),
                                               cluster_->FindPartner(cluster_->GetLeaf(0))};
  for (simulation::SimulatedNode* leaf : leaves) leaf->Kill();
  cluster_->fabric().SetLatency(50us, 200us);
  ASSERT_EQ(observer->Query("ROLLBACK"), "OK");
  // The batch in flight gives up after 20 s, and the first checkpoint follows.
  cluster_->RunFor(30s);
  RestartMasters(GetParam().count, GetParam().interval);
  for (simulation::SimulatedNode* leaf : leaves) cluster_->StartNode(*leaf);
  ExpectHealthy();
  cluster_->RunFor(10s);
  client_ = Connect(0);
  EXPECT_EQ(Query("SHOW SCHEMA JOBS").find("5 masters in a row") != std::string::npos,
            GetParam().is_job_rolled_back);
  EXPECT_EQ(Query("SHOW CREATE TABLE t").find("by_value") == std::string::npos,
            GetParam().is_job_rolled_back);
  Execute("DROP TABLE t");
}

INSTANTIATE_TEST_SUITE_P(CountsAndIntervals, JobTakeoverTest,
                         testing::Values(MasterFailures{4, 1s, false}, MasterFailures{5, 1s, true},
                                         MasterFailures{6, 4s, false}));

TEST_F(MasterLossTest, ACreationIsNotAcknowledgedWhileTheLeavesCanConfirmTheOldSchema) {
  StartSqlCluster({.aggregator_count = 5, .leaf_count = 2});
  const std::unique_ptr<TestClient> creator = Connect(0);
  const auto cut_from_majority = [&](const simulation::SimulatedNode& node) {
    for (int index = 0; index < 4; ++index) {
      cluster_->fabric().SetBlocked(cluster_->GetAggregator(index).name(), node.name(), true);
      cluster_->fabric().SetBlocked(node.name(), cluster_->GetAggregator(index).name(), true);
    }
  };
  for (const simulation::SimulatedNode* leaf : cluster_->leaves()) cut_from_majority(*leaf);
  cluster_->RunFor(3s);
  EXPECT_EQ(creator->Query("CREATE TABLE orders (id INT)"), "OK");
  cut_from_majority(cluster_->GetAggregator(4));
  for (const char* text :
       {"CREATE TABLE t (id INT)", "CREATE VIEW v AS SELECT 1", "CREATE DATABASE d"}) {
    EXPECT_THAT(creator->Query(text), testing::StartsWith("ERROR 1180"));
  }
  creator->SendQuery("CREATE TABLE payments (id INT)");
  cluster_->RunFor(1s);
  cluster_->fabric().Heal();
  EXPECT_EQ(creator->ReadAnswer(), "OK");
}

}  // namespace
}  // namespace twinleaf::aggregator
