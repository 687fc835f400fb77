// The operator's commands for nodes.

#include <fmt/core.h>

#include "tests/unit/aggregator/cluster_fixture.h"
#include "tests/unit/aggregator/server_fixture.h"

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

}  // namespace
}  // namespace twinleaf::aggregator
