#include <map>
#include <string>

#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"

// Trouble must not add load: in these clusters, each message takes CPU time.
namespace twinleaf::simulation {
namespace {

using namespace std::chrono_literals;

class LargeClusterTest : public ControlPlaneFixture {
 protected:
  static constexpr int kAggregatorCount = 40;
  static constexpr int kLeafCount = 120;

  LargeClusterTest() {
    StartCluster({.aggregator_count = kAggregatorCount,
                  .leaf_count = kLeafCount,
                  .partition_count = kLeafCount});
  }

  // The heartbeats and their replies then take `share` of the master's control thread.
  void SetMasterLoad(double share) {
    const auto message_time = 100ms * share / (2 * (kAggregatorCount + kLeafCount));
    for (SimulatedNode& node : cluster_->nodes()) {
      node.host().SetServiceTimes({.message = std::chrono::duration_cast<Duration>(message_time)});
    }
  }

  // Returns the highest CPU time that a node other than the masters takes within `duration`.
  Duration MeasureBusiestNode(Duration duration) {
    std::map<SimulatedNode*, Duration> cpu_times;
    for (SimulatedNode& node : cluster_->nodes()) {
      if (node.is_running() && &node != &cluster_->GetMaster())
        cpu_times[&node] = node.GetCpuTime();
    }
    cluster_->RunFor(duration);
    cpu_times.erase(&cluster_->GetMaster());
    Duration highest{};
    for (const auto& [node, time] : cpu_times)
      highest = std::max(highest, node->GetCpuTime() - time);
    return highest;
  }

  int64_t CountFailures() const {
    return CountEvents("leaf_failed") + CountEvents("aggregator_failed");
  }
};

TEST_F(LargeClusterTest, NoNodeGetsAShareOfTheClustersLoadWhileTheMasterIsAbsent) {
  SetElectionManual(true);
  SetMasterLoad(1);
  cluster_->GetMaster().SetPaused(true);
  EXPECT_LE(MeasureBusiestNode(1500ms) / 1ms, 150);
}

TEST_F(LargeClusterTest, OneElectionReplacesAPausedMasterThatWasNearlySaturated) {
  SetMasterLoad(0.8);
  cluster_->RunFor(1s);
  const uint64_t term = GetState().term();
  SimulatedNode& master = cluster_->GetMaster();
  master.SetPaused(true);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return &cluster_->GetMaster() != &master; }, 1500ms));
  EXPECT_LE(MeasureBusiestNode(3s) / 1ms, 300);
  EXPECT_EQ(GetState().term(), term + 1);
  EXPECT_EQ(CountFailures(), 1);
}

TEST_F(LargeClusterTest, SettlesAfterItsCpusWereSaturated) {
  SetMasterLoad(3);
  cluster_->RunFor(10s);
  SetMasterLoad(0.5);
  cluster_->RunFor(10s);
  ASSERT_EQ(cluster_->DescribeUnhealthiness(), std::nullopt);
  const uint64_t version = GetState().version();
  cluster_->RunFor(2s);
  EXPECT_EQ(GetState().version(), version);
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
}

TEST_F(LargeClusterTest, LaterCandidateWinsIfThePreferredOnesAreCutOff) {
  SimulatedNode& master = cluster_->GetMaster();
  const std::vector<SimulatedNode*> voters = GetVoters();
  // The voters lose their links to each other, and only the last three candidates reach them all.
  std::vector<SimulatedNode*> cut_nodes = cluster_->aggregators();
  std::ranges::sort(cut_nodes, {}, [&](SimulatedNode* node) {
    return std::pair(std::ranges::count(voters, node) == 0, node->id());
  });
  cut_nodes.resize(kAggregatorCount - 3);
  for (const SimulatedNode* node : cut_nodes) {
    for (const SimulatedNode* voter : voters) {
      if (node != voter) cluster_->fabric().SetBlocked(node->name(), voter->name(), true);
    }
  }
  master.LosePower();
  EXPECT_TRUE(cluster_->WaitUntil([&] { return &cluster_->GetMaster() != &master; }, 3s));
}

TEST_F(LargeClusterTest, FindsADeadLeafAmongManyThatOnlyTheMasterCannotReach) {
  const std::string master = cluster_->GetMaster().name();
  for (const SimulatedNode* leaf : cluster_->leaves()) {
    cluster_->fabric().SetBlocked(leaf->name(), master, true);
    cluster_->fabric().SetBlocked(master, leaf->name(), true);
  }
  cluster_->RunFor(5s);
  EXPECT_EQ(CountFailures(), 0);
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->GetLeaf(0).LosePower();
  cluster_->RunFor(3s);
  EXPECT_LE(probe.GetLongestOutage() / 1ms, 2500);
  EXPECT_EQ(CountFailures(), 1);
}

TEST_F(LargeClusterTest, ServesAfterOneLeafOfEveryPairAndTheMasterDie) {
  SetMasterLoad(0.5);
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  for (SimulatedNode* leaf : cluster_->leaves()) {
    if (leaf->id() < cluster_->FindPartner(*leaf)->id()) leaf->LosePower();
  }
  cluster_->RunFor(300ms);
  cluster_->GetMaster().LosePower();
  cluster_->RunFor(4s);
  EXPECT_LE(probe.GetLongestOutage() / 1ms, 3500);
  EXPECT_EQ(CountEvents("leaf_failed"), kLeafCount / 2);
}

}  // namespace
}  // namespace twinleaf::simulation
