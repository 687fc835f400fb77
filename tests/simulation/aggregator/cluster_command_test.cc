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
