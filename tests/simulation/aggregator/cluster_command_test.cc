// The operator's commands for nodes.

#include <fmt/format.h>

#include <span>
#include <string>
#include <vector>

#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/aggregator/server_fixture.h"
#include "topology/placement.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using testing::HasSubstr;

class ClusterCommandTest : public ClusterFixture {
 protected:
  void RestartAggregatorsWithEmptyDisks() {
    Execute("CREATE TABLE t (id INT PRIMARY KEY)");
    Execute("INSERT INTO t VALUES (7)");
    for (SimulatedNode* aggregator : cluster_->aggregators()) aggregator->Kill();
    for (SimulatedNode* aggregator : cluster_->aggregators()) {
      aggregator->disk().RestoreImage({});
      // As in a deployment, where no leaf is a join address.
      aggregator->options().agent.join_addresses = {cluster_->GetAggregator(0).GetAddress()};
      cluster_->StartNode(*aggregator);
    }
    cluster_->RunFor(12s);
    client_ = Connect(0);
  }
};

TEST_F(ClusterCommandTest, RemovalNeedsANodeOfTheNamedRole) {
  StartSqlCluster({});
  cluster_->GetAggregator(1).Kill();
  cluster_->RunFor(2s);
  EXPECT_THAT(Query("REMOVE AGGREGATOR 'leaf-0'"), HasSubstr("'leaf-0' is not an aggregator"));
  EXPECT_THAT(Query("REMOVE LEAF 'aggregator-1'"), HasSubstr("'aggregator-1' is not a leaf"));
  EXPECT_EQ(CountEvents("removal_started"), 0);
}

TEST_F(ClusterCommandTest, PartitionMovesToEachLeafWithItsRows) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)");
  for (int id = 0; id < 40; ++id) Execute(fmt::format("INSERT INTO t VALUES ({}, 0)", id));
  for (SimulatedNode* leaf : cluster_->leaves()) {
    Execute(fmt::format("MOVE PARTITION 3 TO '{}'", leaf->name()));
    EXPECT_EQ(Query("SELECT state, primary_leaf, replica_leaf FROM "
                    "information_schema.cluster_partitions WHERE partition_id = 3"),
              fmt::format("healthy,{},{}", leaf->name(), cluster_->FindPartner(*leaf)->name()));
    Execute("UPDATE t SET n = n + 1");
  }
  EXPECT_EQ(Query("SELECT COUNT(*), SUM(n) FROM t"), "40,160");
  // The placement survives a failure, and the same command again changes nothing.
  SimulatedNode& leaf = *cluster_->leaves().back();
  leaf.Kill();
  cluster_->RunFor(2s);
  cluster_->StartNode(leaf);
  ExpectHealthy();
  EXPECT_EQ(GetState().partitions(3).primary_node_id(), leaf.id());
  const auto event_count = CountEvents("move_started");
  Execute(fmt::format("MOVE PARTITION 3 TO '{}'", leaf.name()));
  EXPECT_EQ(CountEvents("move_started"), event_count);
}

TEST_F(ClusterCommandTest, MoveNeedsAPartitionAndACompletePair) {
  StartSqlCluster({});
  EXPECT_THAT(Query("MOVE PARTITION 4294967296 TO 'leaf-0'"), HasSubstr("no partition 4294967296"));
  EXPECT_THAT(Query("MOVE PARTITION 0 TO 'aggregator-0'"), HasSubstr("no leaf has the name"));
  EXPECT_THAT(Query("MOVE PARTITION 0 TO 'leaf-0' FORCE"), HasSubstr("ERROR 1064"));
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  SimulatedNode& partner = *cluster_->FindPartner(leaf);
  const auto id = std::ranges::find_if(GetState().home_leaf_ids(),
                                       [&](NodeId home_id) {
                                         return home_id != leaf.id() && home_id != partner.id();
                                       }) -
                  GetState().home_leaf_ids().begin();
  partner.Kill();
  cluster_->RunFor(2s);
  EXPECT_THAT(Query(fmt::format("MOVE PARTITION {} TO 'leaf-0'", id)),
              HasSubstr(fmt::format("leaf '{}' is down", partner.name())));
  EXPECT_EQ(CountEvents("move_started"), 0);
}

TEST_F(ClusterCommandTest, RequestRatesShowTheBusyPartitionAndItsLeaf) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  for (const Duration end_time = cluster_->now() + 10s; cluster_->now() < end_time;) {
    const Duration next_time = cluster_->now() + 10ms;
    ASSERT_EQ(Query("SELECT COUNT(*) FROM t WHERE id = 7"), "0");
    cluster_->RunFor(next_time - cluster_->now());
  }
  const std::string is_busy = "WHERE requests_per_second BETWEEN 90 AND 110";
  const std::string leaf =
      Query("SELECT primary_leaf FROM information_schema.cluster_partitions " + is_busy);
  EXPECT_THAT(leaf, testing::MatchesRegex("leaf-[0-9]"));
  EXPECT_EQ(Query("SELECT name FROM information_schema.leaves " + is_busy), leaf);
  cluster_->RunFor(20s);
  EXPECT_EQ(Query("SELECT MAX(requests_per_second) < 5 FROM information_schema.leaves"), "1");
}

TEST_F(ClusterCommandTest, AggregatorIsRemovedDirectlyAfterItsLoss) {
  StartSqlCluster({});
  EXPECT_THAT(Query("REMOVE AGGREGATOR 'aggregator-1'"), HasSubstr("is running"));
  cluster_->GetAggregator(1).LosePower();
  Execute("REMOVE AGGREGATOR 'aggregator-1'");
}

TEST_F(ClusterCommandTest, BlockedRemovalWarnsWhileTheCatalogChanges) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  const std::unique_ptr<TestClient> writer = Connect(0);
  writer->Query("BEGIN");
  writer->Query("INSERT INTO t VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10), (11)");
  client_->SendQuery("REMOVE LEAF 'leaf-0'");
  for (int index = 0; index < 7; ++index) {
    cluster_->RunFor(10s);
    EXPECT_THAT(Connect(1)->Query(fmt::format("CREATE DATABASE d{}", index)),
                testing::StartsWith("OK"));
  }
  const MonotonicTime start_time = cluster_->client_environment().clock->GetMonotonicTime();
  EXPECT_THAT(client_->ReadAnswer(), testing::StartsWith("OK"));
  EXPECT_LT(cluster_->client_environment().clock->GetMonotonicTime() - start_time, 1s);
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("still being moved"));
}

TEST_F(ClusterCommandTest, NoLossIsSurvivableWithoutMostVoters) {
  StartSqlCluster({});
  const std::string sql =
      "SELECT DISTINCT is_loss_survivable FROM information_schema.failure_domains";
  EXPECT_EQ(Query(sql), "YES");
  std::vector<SimulatedNode*> voters = GetVoters();
  std::erase(voters, &cluster_->GetAggregator(2));
  for (SimulatedNode* voter : std::span(voters).first(3)) voter->Kill();
  cluster_->RunFor(2s);
  EXPECT_EQ(Query(sql), "NO");
}

TEST_F(ClusterCommandTest, DetachedLeafIsAlwaysReportedAsReachable) {
  StartSqlCluster({});
  Execute("DETACH LEAF 'leaf-0'");
  cluster_->fabric().SetLatency(1ms, 5ms);
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(Query("SELECT COUNT(map_version) FROM information_schema.leaves"), "4");
  }
}

TEST_F(ClusterCommandTest, EventsReportRemovedVotersAndEachFailoverOnce) {
  StartSqlCluster({});
  cluster_->GetAggregator(1).Kill();
  cluster_->RunFor(10s);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM information_schema.cluster_events "
                  "WHERE kind = 'voter_removed' AND node = 'aggregator-1'"),
            "1");

  const std::vector<SimulatedNode*> pair = {&cluster_->GetLeaf(0), &cluster_->GetLeaf(1)};
  const int64_t partition_count = CountPrimaries(*pair[0]) + CountPrimaries(*pair[1]);
  // The master promotes the second leaf before it detects that leaf's failure.
  pair[0]->Kill();
  pair[1]->LosePower();
  cluster_->RunFor(5s);
  for (SimulatedNode* leaf : pair) cluster_->StartNode(*leaf);
  ExpectHealthy();
  EXPECT_EQ(Query("SELECT SUM(SUBSTRING_INDEX(detail, ' ', 1)) FROM "
                  "information_schema.cluster_events WHERE kind = 'failover_completed'"),
            std::to_string(partition_count));
}

TEST_F(ClusterCommandTest, NoneOfManyRemovedLeavesJoinsAgain) {
  for (const bool are_stopped : {false, true}) {
    StartSqlCluster({.leaf_count = 2, .spare_count = 36});
    std::vector<std::string> names;
    for (SimulatedNode* spare : std::span(cluster_->leaves()).subspan(2)) {
      names.push_back(spare->name());
      if (are_stopped) spare->Kill();
    }
    cluster_->RunFor(5s);
    Execute(fmt::format("REMOVE LEAF '{}'", fmt::join(names, "', '")));
    cluster_->RunFor(1s);
    for (SimulatedNode* leaf : cluster_->leaves()) cluster_->StartNode(*leaf);
    cluster_->RunFor(3s);
    EXPECT_EQ(GetState().nodes_size(), 5);
    if (!are_stopped) Execute(fmt::format("ADD LEAF '{}'", fmt::join(names, "', '")));
  }
}

TEST_F(ClusterCommandTest, RemovedLeafDoesNotReplaceAnotherMachineWithItsName) {
  StartSqlCluster({.leaf_count = 2, .spare_count = 1});
  Execute("REMOVE LEAF 'leaf-2'");
  cluster_->RunFor(2s);
  SimulatedNode& successor = cluster_->AddLeaf(/*is_spare=*/true);
  successor.options().agent.name = "leaf-2";
  cluster_->StartNode(successor);
  cluster_->RunFor(2s);
  successor.Kill();
  cluster_->RunFor(5s);
  EXPECT_NE(cluster_->GetMap().FindNode(successor.id()), nullptr);
  EXPECT_EQ(cluster_->GetMap().FindNode(cluster_->GetLeaf(2).id()), nullptr);
}

TEST_F(ClusterCommandTest, ReturnedLeafReplacesASpareInTheDomainOfItsPartner) {
  StartSqlCluster({.leaf_count = 2});
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  SimulatedNode& partner = *cluster_->FindPartner(leaf);
  SimulatedNode& spare = cluster_->AddLeaf(/*is_spare=*/true);
  spare.options().agent.failure_domain = partner.options().agent.failure_domain;
  cluster_->StartNode(spare);
  leaf.LosePower();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("leaf_replaced") == 1; }));
  ExpectHealthy();
  ASSERT_EQ(cluster_->FindPartner(partner), &spare);

  cluster_->StartNode(leaf);
  for (int id = 0; id < 100; ++id, cluster_->RunFor(100ms)) {
    Execute(fmt::format("INSERT INTO t VALUES ({})", id));
    ASSERT_EQ(Query("SELECT DISTINCT state FROM information_schema.cluster_partitions"), "healthy");
  }
  ExpectHealthy();
  SimulatedNode* next_partner = cluster_->FindPartner(leaf);
  ASSERT_THAT(next_partner, testing::AnyOf(&partner, &spare));
  const SimulatedNode& idle_leaf = next_partner == &spare ? partner : spare;
  EXPECT_EQ(cluster_->GetMap().FindNode(idle_leaf.id())->assignment(), topology::Node::SPARE);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "100");
}

TEST_F(ClusterCommandTest, ReplacedLeafReturnsAsASpareIfANewLeafHasSeparatedItsPair) {
  StartSqlCluster({.leaf_count = 2});
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  SimulatedNode& spare = cluster_->AddLeaf(/*is_spare=*/true);
  spare.options().agent.failure_domain =
      cluster_->FindPartner(leaf)->options().agent.failure_domain;
  cluster_->StartNode(spare);
  leaf.LosePower();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("leaf_replaced") == 1; }));
  ExpectHealthy();
  SimulatedNode& successor = cluster_->AddLeaf(/*is_spare=*/false);
  successor.options().agent.failure_domain = leaf.options().agent.failure_domain;
  cluster_->StartNode(successor);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("leaf_replaced") == 2; }));
  ExpectHealthy();

  cluster_->StartNode(leaf);
  cluster_->RunFor(10s);
  EXPECT_EQ(cluster_->GetMap().FindNode(leaf.id())->assignment(), topology::Node::SPARE);
  EXPECT_EQ(Query("SELECT COUNT(partner) FROM information_schema.leaves"), "2");
}

TEST_F(ClusterCommandTest, RestoreRedundancyKeepsADetachedLeaf) {
  StartSqlCluster({.spare_count = 1});
  Execute("DETACH LEAF 'leaf-0'");
  Execute("RESTORE REDUNDANCY");
  EXPECT_EQ(CountEvents("leaf_replaced"), 0);
  Execute("ATTACH LEAF 'leaf-0'");
}

TEST_F(ClusterCommandTest, OnlyAggregatorBecomesTheMasterWithAnEmptyDisk) {
  StartSqlCluster({.aggregator_count = 1});
  RestartAggregatorsWithEmptyDisks();
  EXPECT_EQ(Query("SELECT id FROM t"), "7");
}

TEST_F(ClusterCommandTest, AggregatorWithAnEmptyDiskCanBeForcedToBeTheMaster) {
  StartSqlCluster({.aggregator_count = 3});
  RestartAggregatorsWithEmptyDisks();
  EXPECT_THAT(Query("SELECT id FROM t"), IsError(1213));
  Execute("AGGREGATOR SET AS MASTER FORCE");
  ExpectHealthy();
  for (int index = 0; index < 3; ++index) EXPECT_EQ(Connect(index)->Query("SELECT id FROM t"), "7");
}

TEST_F(ClusterCommandTest, CommandFollowsAForcedElectionWhileNoPartitionServes) {
  for (Duration delay = 0ms; delay < 100ms; delay += 20ms) {
    StartSqlCluster({.aggregator_count = 3, .leaf_count = 2});
    cluster_->GetAggregator(0).Kill();
    cluster_->GetAggregator(1).Kill();
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->Kill();
    cluster_->RunFor(2s);
    cluster_->StartNode(cluster_->GetLeaf(0));
    cluster_->RunFor(3s + delay);
    cluster_->GetAggregator(2).disk().SetExtraLatency(delay);
    client_ = Connect(2);
    Execute("AGGREGATOR SET AS MASTER FORCE");
    Execute("REMOVE AGGREGATOR 'aggregator-0'");
  }
}

TEST_F(ClusterCommandTest, ReadsOfAllPartitionsContinueDuringALongRebalance) {
  StartSqlCluster({.leaf_count = 8, .partition_count = 512});
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  cluster_->fabric().SetLatency(2ms, 12ms);
  topology::MapChange change;
  change.mutable_node()->set_action(topology::NodeChange::REMOVE);
  change.mutable_node()->add_nodes(cluster_->GetLeaf(0).name());
  change.mutable_node()->add_nodes(cluster_->FindPartner(cluster_->GetLeaf(0))->name());
  ASSERT_EQ(cluster_->SubmitChange(cluster_->GetAggregator(0), change), OkStatus());
  for (; topology::CountUnsettledPartitions(GetState()) != 0; cluster_->RunFor(200ms)) {
    const Duration start_time = cluster_->now();
    ASSERT_EQ(Query("SELECT COUNT(*) FROM t"), "0");
    EXPECT_LT((cluster_->now() - start_time) / 1ms, 1000);
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
