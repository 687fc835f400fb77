#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/unit/aggregator/cluster_fixture.h"

// Statements and schema jobs whose cluster loses its master.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using MasterLossTest = ClusterFixture;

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

TEST_F(MasterLossTest, JobIsRolledBackAfterFiveMastersWithoutProgress) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, value INT)");
  // The job cannot fence its table without this pair.
  simulation::SimulatedNode* const leaves[] = {&cluster_->GetLeaf(0),
                                               cluster_->FindPartner(cluster_->GetLeaf(0))};
  for (const int failure_count : {4, 5}) {
    for (simulation::SimulatedNode* leaf : leaves) leaf->Kill();
    client_->SendQuery("ALTER TABLE t ADD CHECK (value > 0)");
    cluster_->RunFor(3s);
    for (int i = 0; i < failure_count; ++i) {
      simulation::SimulatedNode& master = cluster_->GetMaster();
      master.Kill();
      ASSERT_TRUE(cluster_->WaitUntil([&] { return &cluster_->GetMaster() != &master; }));
      cluster_->StartNode(master);
      cluster_->RunFor(3s);
    }
    for (simulation::SimulatedNode* leaf : leaves) cluster_->StartNode(*leaf);
    ExpectHealthy();
    cluster_->RunFor(10s);
    client_ = Connect(0);
    EXPECT_EQ(Query("SHOW SCHEMA JOBS").find("5 masters in a row") != std::string::npos,
              failure_count == 5);
  }
  const std::string definition = Query("SHOW CREATE TABLE t");
  EXPECT_THAT(definition, testing::HasSubstr("t_chk_1"));
  EXPECT_THAT(definition, testing::Not(testing::HasSubstr("t_chk_2")));
  Execute("DROP TABLE t");
}

}  // namespace
}  // namespace twinleaf::aggregator
