#include <deque>
#include <map>

#include "base/errors.h"
#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/support/programs/key_value_program.h"
#include "topology/placement.h"

namespace twinleaf::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;
using topology::NodeChange;

class OperationsTest : public ControlPlaneFixture {
 protected:
  // From now on, a version in which a partition has fewer than two copies is a violation.
  void RequireTwoCopies() {
    cluster_->AddMapListener([this](const topology::ClusterMap& map) {
      for (const topology::Partition& partition : map.state().partitions()) {
        if (CountAvailableCopies(partition, MakeLeafLookup(map.state())) >= 2) continue;
        cluster_->ReportViolation("a single copy: " + partition.ShortDebugString());
      }
    });
  }

  Status Rebalance() {
    topology::MapChange change;
    change.mutable_rebalance();
    return cluster_->SubmitChange(cluster_->GetMaster(), change);
  }

  Status RemoveLeaves(const std::vector<std::string>& names, bool force = false) {
    topology::MapChange change;
    change.mutable_node()->set_action(NodeChange::REMOVE);
    change.mutable_node()->mutable_nodes()->Add(names.begin(), names.end());
    change.mutable_node()->set_accepts_data_loss(force);
    return cluster_->SubmitChange(cluster_->GetMaster(), change);
  }

  Status RestoreRedundancy() {
    topology::MapChange change;
    change.mutable_restore_redundancy();
    return cluster_->SubmitChange(cluster_->GetMaster(), change);
  }

  int CountMovedPartitions(const topology::ClusterState& before) const {
    int count = 0;
    for (int id = 0; id < before.partitions_size(); ++id) {
      if (before.home_leaf_ids(id) != GetState().home_leaf_ids(id)) ++count;
    }
    return count;
  }
};

TEST_F(OperationsTest, PlacementBalancesLeavesAndShards) {
  StartCluster({.leaf_count = 6, .partition_count = 48, .shard_count = 4});
  std::map<std::tuple<NodeId, uint32_t, bool>, int> counts;
  for (const topology::Partition& partition : GetState().partitions()) {
    EXPECT_EQ(partition.copies(0).shard(), partition.copies(1).shard());
    for (const topology::Copy& copy : partition.copies()) {
      ++counts[{copy.node_id(), copy.shard(), copy.node_id() == partition.primary_node_id()}];
    }
  }
  EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, 2)));
  EXPECT_EQ(cluster_->FindPartner(cluster_->GetLeaf(0)), &cluster_->GetLeaf(1));
}

TEST_F(OperationsTest, LeavesThatJoinOneRackAtATimeEndBalancedAndApart) {
  StartCluster({.leaf_count = 4,
                .partition_count = 16,
                .is_leaf_count_announced = false,
                .leaves_per_domain = 4});
  RequireTwoCopies();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  for (int i = 0; i < 4; ++i) {
    cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
    cluster_->RunFor(seconds(5));
  }
  ExpectHealthy();
  for (SimulatedNode* leaf : cluster_->leaves()) {
    EXPECT_EQ(CountPrimaries(*leaf), 2);
    EXPECT_NE(leaf->options().agent.failure_domain,
              cluster_->FindPartner(*leaf)->options().agent.failure_domain);
  }
  EXPECT_EQ(probe.GetErrorCount(), 0);
}

TEST_F(OperationsTest, GrowsAndShrinksWithFewestMovesAndNoError) {
  StartCluster({.spare_count = 4, .partition_count = 32});
  RequireTwoCopies();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  for (int round = 0; round < 2; ++round) {
    topology::ClusterState before = GetState();
    for (int i = 4; i < 8; ++i) {
      EXPECT_EQ(cluster_->ChangeNode(NodeChange::ADD, cluster_->GetLeaf(i)), OkStatus());
    }
    ExpectHealthy();
    EXPECT_EQ(Rebalance(), OkStatus());
    ExpectHealthy();
    EXPECT_EQ(CountMovedPartitions(before), 16);
    for (SimulatedNode* leaf : cluster_->leaves()) EXPECT_EQ(CountPrimaries(*leaf), 4);

    before = GetState();
    for (int i = 4; i < 8; ++i) {
      EXPECT_EQ(cluster_->ChangeNode(NodeChange::REMOVE, cluster_->GetLeaf(i)), OkStatus());
    }
    ExpectHealthy();
    EXPECT_EQ(CountMovedPartitions(before), 16);
    EXPECT_EQ(GetState().nodes_size(), 7);
    for (int i = 0; i < 4; ++i) EXPECT_EQ(CountPrimaries(cluster_->GetLeaf(i)), 8);
  }
  EXPECT_EQ(probe.GetErrorCount(), 0);
  EXPECT_LE(probe.GetLongestOutage(), milliseconds(500));
}

TEST_F(OperationsTest, RemovesSeveralLeavesOrNone) {
  StartCluster({.leaf_count = 8, .partition_count = 32});
  RequireTwoCopies();
  const topology::ClusterState before = GetState();
  EXPECT_THAT(GetMessage(RemoveLeaves({"leaf-4", "leaf-99"})), HasSubstr("'leaf-99'"));
  EXPECT_EQ(CountMovedPartitions(before), 0);
  EXPECT_EQ(RemoveLeaves({"leaf-4", "leaf-6", "leaf-5", "leaf-7"}), OkStatus());
  ExpectHealthy();
  EXPECT_EQ(CountMovedPartitions(before), 16);
  for (int i = 0; i < 4; ++i) EXPECT_EQ(CountPrimaries(cluster_->GetLeaf(i)), 8);
}

TEST_F(OperationsTest, LeafThatCrashesDuringItsRemovalCanStillTakeOver) {
  StartCluster();
  SimulatedNode& lost_leaf = cluster_->GetLeaf(0);
  SimulatedNode& crashed_leaf = cluster_->GetLeaf(1);
  // The new copies stay incomplete.
  for (const int index : {2, 3}) {
    cluster_->fabric().SetBlocked(lost_leaf.name(), cluster_->GetLeaf(index).name(), true);
  }
  ASSERT_EQ(RemoveLeaves({lost_leaf.name(), crashed_leaf.name()}), OkStatus());
  crashed_leaf.Kill();
  cluster_->RunFor(seconds(8));
  lost_leaf.Kill();
  cluster_->StartNode(crashed_leaf);
  cluster_->RunFor(seconds(10));
  for (PartitionId id = 0; id < cluster_->GetMap().partition_count(); ++id) {
    EXPECT_TRUE(cluster_->IsServing(id)) << id;
  }
  EXPECT_EQ(CountEvents("node_removed"), 2);
}

TEST_F(OperationsTest, RemovedLeafKeepsItsCopiesWhileTheirTargetsAreDown) {
  StartCluster({.aggregator_count = 5});
  SimulatedNode& lost_leaf = cluster_->GetLeaf(0);
  for (const int index : {2, 3}) {
    cluster_->fabric().SetBlocked(lost_leaf.name(), cluster_->GetLeaf(index).name(), true);
  }
  ASSERT_EQ(RemoveLeaves({lost_leaf.name(), cluster_->GetLeaf(1).name()}), OkStatus());
  for (const int index : {1, 2, 3}) cluster_->GetLeaf(index).Kill();
  cluster_->RunFor(seconds(8));
  for (const int index : {2, 3}) cluster_->StartNode(cluster_->GetLeaf(index));
  cluster_->RunFor(seconds(3));
  lost_leaf.Kill();
  cluster_->StartNode(cluster_->GetLeaf(1));
  cluster_->RunFor(seconds(10));
  for (PartitionId id = 0; id < cluster_->GetMap().partition_count(); ++id) {
    EXPECT_TRUE(cluster_->IsServing(id)) << id;
  }
  EXPECT_EQ(CountEvents("node_removed"), 2);
}

TEST_F(OperationsTest, ForceWaitsForALeafThatCrashedDuringItsRemoval) {
  for (const bool is_disk_lost : {false, true}) {
    StartCluster();
    SimulatedNode& lost_leaf = cluster_->GetLeaf(0);
    SimulatedNode& crashed_leaf = cluster_->GetLeaf(1);
    for (const int index : {2, 3}) {
      cluster_->fabric().SetBlocked(lost_leaf.name(), cluster_->GetLeaf(index).name(), true);
    }
    ASSERT_EQ(RemoveLeaves({lost_leaf.name(), crashed_leaf.name()}), OkStatus());
    crashed_leaf.Kill();
    cluster_->RunFor(seconds(8));
    lost_leaf.Kill();
    cluster_->RunFor(seconds(3));
    EXPECT_THAT(GetMessage(RemoveLeaves({lost_leaf.name()}, /*force=*/true)),
                HasSubstr(crashed_leaf.name()));
    if (is_disk_lost) {
      EXPECT_EQ(RemoveLeaves({lost_leaf.name(), crashed_leaf.name()}, /*force=*/true), OkStatus());
    } else {
      cluster_->StartNode(crashed_leaf);
    }
    ExpectHealthy();
    EXPECT_EQ(CountEvents("data_loss_accepted") != 0, is_disk_lost);
  }
}

// The map still lists the former disk of that leaf, under the same name.
TEST_F(OperationsTest, ForceWaitsForAPartlyRebuiltLeafThatCrashedDuringItsRemoval) {
  for (const bool is_disk_lost : {false, true}) {
    StartCluster();
    // The rebuild of partition 0 or 2 then ends long after the first one.
    const auto write_rows = [](access::DataClient& client) -> Status {
      for (int index = 0; index < 128; ++index) {
        const test_support::Step step{test_support::Step::Kind::kPut,
                                      static_cast<PartitionId>(index % 2 * 2),
                                      std::to_string(index), std::string(64 << 10, 'x')};
        TL_RETURN_IF_ERROR(test_support::RunScript(*client.CreateSession(), {step}).status());
      }
      return OkStatus();
    };
    ASSERT_EQ(cluster_->RunClient(cluster_->GetMaster(), write_rows), OkStatus());
    SimulatedNode& lost_leaf = cluster_->GetLeaf(0);
    SimulatedNode& rebuilt_leaf = cluster_->GetLeaf(1);
    const NodeId former_id = rebuilt_leaf.id();
    rebuilt_leaf.Kill();
    cluster_->RunFor(seconds(2));
    rebuilt_leaf.disk().RestoreImage({});
    cluster_->StartNode(rebuilt_leaf);
    const auto is_rebuilt = [&](const topology::Partition& partition) {
      const topology::Copy* copy = FindCopy(partition, rebuilt_leaf.id());
      return copy != nullptr && copy->in_sync();
    };
    for (const Duration deadline = cluster_->now() + seconds(10);
         std::ranges::none_of(GetState().partitions(), is_rebuilt);) {
      ASSERT_LT(cluster_->now(), deadline);
      cluster_->RunFor(std::chrono::microseconds(100));
    }
    for (const int index : {1, 2, 3}) {
      cluster_->fabric().SetBlocked(lost_leaf.name(), cluster_->GetLeaf(index).name(), true);
    }
    ASSERT_EQ(RemoveLeaves({lost_leaf.name(), rebuilt_leaf.name()}), OkStatus());
    rebuilt_leaf.Kill();
    cluster_->RunFor(seconds(8));
    lost_leaf.Kill();
    cluster_->RunFor(seconds(3));
    ASSERT_NE(FindNode(GetState(), former_id), nullptr);
    ASSERT_THAT(GetMessage(RemoveLeaves({lost_leaf.name()}, /*force=*/true)),
                HasSubstr(rebuilt_leaf.name()));
    if (is_disk_lost) {
      EXPECT_EQ(RemoveLeaves({lost_leaf.name(), rebuilt_leaf.name()}, /*force=*/true), OkStatus());
    } else {
      cluster_->StartNode(rebuilt_leaf);
      cluster_->RunFor(seconds(10));
      EXPECT_NE(CountEvents("recovered_from_witnesses"), 0);
      // The other partitions have no complete copy left.
      EXPECT_EQ(RemoveLeaves({lost_leaf.name()}, /*force=*/true), OkStatus());
    }
    ExpectHealthy();
  }
}

TEST_F(OperationsTest, ForcedRemovalOfALostDiskKeepsTheLeafThatReplacedIt) {
  StartCluster({.witness_log_limit = 0});
  SimulatedNode& stale = cluster_->GetLeaf(0);
  SimulatedNode& solo = cluster_->GetLeaf(1);
  for (SimulatedNode* leaf : {&stale, &solo}) {
    leaf->Kill();
    cluster_->RunFor(seconds(5));
  }
  solo.disk().RestoreImage({});
  cluster_->StartNode(solo);
  cluster_->StartNode(stale);
  cluster_->RunFor(seconds(15));
  EXPECT_FALSE(cluster_->IsServing(0));
  EXPECT_EQ(RemoveLeaves({"leaf-1"}, /*force=*/true), OkStatus());
  ExpectHealthy();
  EXPECT_EQ(CountPrimaries(solo), 2);
}

TEST_F(OperationsTest, NewMasterContinuesARebalance) {
  StartCluster({.spare_count = 2, .partition_count = 48});
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  for (const int i : {4, 5}) {
    EXPECT_EQ(cluster_->ChangeNode(NodeChange::ADD, cluster_->GetLeaf(i)), OkStatus());
  }
  EXPECT_EQ(Rebalance(), OkStatus());
  cluster_->RunFor(milliseconds(10));
  EXPECT_NE(CountUnsettledPartitions(GetState()), 0);
  cluster_->GetMaster().Kill();
  ExpectHealthy();
  for (SimulatedNode* leaf : cluster_->leaves()) EXPECT_EQ(CountPrimaries(*leaf), 8);
}

TEST_F(OperationsTest, RollingRestartCausesNoError) {
  StartCluster();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(2));
  // Each leaf is told to stop while the previous one, perhaps its partner, is still starting.
  for (SimulatedNode* leaf : cluster_->leaves()) {
    leaf->RequestStop();
    EXPECT_TRUE(cluster_->WaitUntil([&] { return !leaf->is_running(); }, seconds(5)));
    cluster_->simulator().Schedule(seconds(2), [this, leaf] { cluster_->StartNode(*leaf); });
  }
  SimulatedNode& master = cluster_->GetMaster();
  master.RequestStop();
  EXPECT_TRUE(cluster_->WaitUntil([&] { return !master.is_running(); }, seconds(1)));
  EXPECT_NE(&cluster_->GetMaster(), &master);
  ExpectHealthy();
  EXPECT_EQ(probe.GetErrorCount(), 0);
  EXPECT_LE(probe.GetLongestOutage(), milliseconds(500));
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
}

TEST_F(OperationsTest, AllNodesCanStopGracefullyAtOnce) {
  StartCluster();
  for (SimulatedNode& node : cluster_->nodes()) node.RequestStop();
  cluster_->RunFor(seconds(4));
  EXPECT_TRUE(std::ranges::none_of(cluster_->nodes(), &SimulatedNode::is_running));
  for (SimulatedNode& node : cluster_->nodes()) cluster_->StartNode(node);
  ExpectHealthy();
}

TEST_F(OperationsTest, DetachedLeafCanBeKilledUnnoticedAndIsNotReplaced) {
  StartCluster({.spare_count = 1});
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  EXPECT_EQ(cluster_->ChangeNode(NodeChange::DETACH, leaf), OkStatus());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return CountUnsettledPartitions(GetState()) == 0; }));
  EXPECT_THAT(GetMessage(cluster_->ChangeNode(NodeChange::DETACH, cluster_->GetLeaf(1))),
              HasSubstr("only current copy"));
  leaf.Kill();
  cluster_->RunFor(seconds(20));
  cluster_->StartNode(leaf);
  cluster_->RunFor(seconds(2));
  EXPECT_TRUE(IsDown(leaf));
  EXPECT_EQ(cluster_->ChangeNode(NodeChange::ATTACH, leaf), OkStatus());
  ExpectHealthy();
  EXPECT_EQ(CountPrimaries(leaf), 2);
  EXPECT_EQ(probe.GetErrorCount(), 0);
}

TEST_F(OperationsTest, SpareReplacesDeadLeafWhichReturnsAsSpare) {
  StartCluster({.spare_count = 1});
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->GetLeaf(0).LosePower();
  ExpectHealthy();
  EXPECT_EQ(cluster_->FindPartner(cluster_->GetLeaf(1)), &cluster_->GetLeaf(4));
  EXPECT_EQ(CountPrimaries(cluster_->GetLeaf(4)), 2);
  cluster_->StartNode(cluster_->GetLeaf(0));
  cluster_->GetLeaf(3).LosePower();
  ExpectHealthy();
  EXPECT_EQ(cluster_->FindPartner(cluster_->GetLeaf(2)), &cluster_->GetLeaf(0));
}

TEST_F(OperationsTest, DetachWithForceAcceptsALeafThatASpareHasReplaced) {
  StartCluster({.spare_count = 1, .witness_log_limit = 0});
  SimulatedNode& solo_leaf = cluster_->GetPrimary(0);
  SimulatedNode& stale_leaf = *cluster_->FindPartner(solo_leaf);
  stale_leaf.Kill();
  cluster_->RunFor(seconds(2));
  solo_leaf.Kill();
  cluster_->StartNode(stale_leaf);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("leaf_replaced") != 0; }));
  topology::MapChange change;
  change.mutable_node()->set_action(NodeChange::DETACH);
  change.mutable_node()->add_nodes(solo_leaf.name());
  change.mutable_node()->set_accepts_data_loss(true);
  EXPECT_EQ(cluster_->SubmitChange(cluster_->GetAggregator(1), change), OkStatus());
  EXPECT_NE(cluster_->GetMap().GetPartition(0).loss_epoch(), 0);
}

TEST_F(OperationsTest, AggregatorThatWasIdleSinceAFailoverWaitsForTheFailback) {
  StartCluster();
  SimulatedNode& leaf = cluster_->GetPrimary(0);
  leaf.Kill();
  cluster_->RunFor(seconds(2));
  // The failback waits for this transaction.
  const auto is_moving = [this] {
    return cluster_->GetMap().GetPartition(0).move_target_node_id() != 0;
  };
  cluster_->GetAggregator(2).StartClient(0, [is_moving](access::DataClient& client) {
    const std::unique_ptr<access::DataSession> session = client.CreateSession();
    session->BeginTransaction(access::Isolation::kReadCommitted);
    EXPECT_TRUE(
        test_support::RunScript(*session, {{test_support::Step::Kind::kPut, 0, "key"}}).ok());
    while (!is_moving()) io::SleepFiber(milliseconds(10));
    io::SleepFiber(milliseconds(500));
  });
  cluster_->StartNode(leaf);
  ASSERT_TRUE(cluster_->WaitUntil(is_moving));
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  ExpectHealthy();
  EXPECT_EQ(probe.GetErrorCount(), 0);
}

TEST_F(OperationsTest, LeafWithEmptyDiskReplacesItsFormerSelf) {
  StartCluster();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->RunFor(seconds(1));
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  leaf.Kill();
  leaf.disk().RestoreImage({});
  cluster_->StartNode(leaf);
  ExpectHealthy();
  cluster_->RunFor(seconds(1));
  EXPECT_EQ(CountPrimaries(leaf), 2);
  EXPECT_EQ(GetState().nodes_size(), 7);
  EXPECT_LE(probe.GetLongestOutage(), seconds(1));
}

TEST_F(OperationsTest, RestoreRedundancyUsesOtherPairsWithoutASpare) {
  StartCluster();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(seconds(1));
  EXPECT_EQ(RestoreRedundancy(), OkStatus());
  ExpectHealthy();
  EXPECT_EQ(CountPrimaries(cluster_->GetLeaf(2)), 4);
  EXPECT_EQ(CountPrimaries(cluster_->GetLeaf(1)), 0);
}

TEST_F(OperationsTest, RefusesCommandsThatWouldLoseRedundancyOrData) {
  StartCluster({.leaf_count = 2, .witness_log_limit = 0});
  SimulatedNode& first = cluster_->GetLeaf(0);
  SimulatedNode& second = cluster_->GetLeaf(1);
  const auto get_error = [&](NodeChange::Action action, const SimulatedNode& node) {
    return std::string(GetMessage(cluster_->ChangeNode(action, node)));
  };
  EXPECT_THAT(get_error(NodeChange::REMOVE, first), HasSubstr("no spare and no other"));
  EXPECT_THAT(get_error(NodeChange::REMOVE, cluster_->GetAggregator(1)), HasSubstr("is running"));
  EXPECT_THAT(get_error(NodeChange::ADD, cluster_->AddLeaf(false)), HasSubstr("start it with"));
  EXPECT_THAT(GetMessage(RemoveLeaves({"leaf-0"}, /*force=*/true)), HasSubstr("is running"));
  for (SimulatedNode* leaf : {&first, &second}) {
    leaf->Kill();
    cluster_->RunFor(seconds(2));
  }
  EXPECT_THAT(GetMessage(RemoveLeaves({"leaf-1"}, /*force=*/true)), HasSubstr("no running leaf"));
  cluster_->StartNode(first);
  cluster_->RunFor(seconds(15));
  EXPECT_FALSE(cluster_->IsServing(0));
  EXPECT_THAT(get_error(NodeChange::REMOVE, second), HasSubstr("only current copy"));

  cluster_->GetAggregator(2).SetPaused(true);
  cluster_->RunFor(seconds(1));
  EXPECT_THAT(GetMessage(RemoveLeaves({"leaf-1"}, /*force=*/true)), HasSubstr("might still use"));
  cluster_->GetAggregator(2).SetPaused(false);
  cluster_->RunFor(seconds(1));
  EXPECT_FALSE(cluster_->IsServing(0));

  EXPECT_EQ(RemoveLeaves({"leaf-1"}, /*force=*/true), OkStatus());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return cluster_->AreAllPartitionsServing(); }));
  EXPECT_EQ(CountEvents("data_loss_accepted"), 1);
}

TEST_F(OperationsTest, AggregatorsJoinAndAreRemoved) {
  StartCluster();
  SimulatedNode& added = cluster_->AddAggregator();
  cluster_->StartNode(added);
  ExpectHealthy();
  EXPECT_EQ(cluster_->GetMap().FindNode(added.id())->ordinal(), 3);
  cluster_->GetAggregator(1).Kill();
  ExpectHealthy();
  EXPECT_EQ(cluster_->ChangeNode(NodeChange::REMOVE, cluster_->GetAggregator(1)), OkStatus());
  cluster_->RunFor(seconds(2));
  EXPECT_EQ(GetState().nodes_size(), 7);
  EXPECT_TRUE(std::ranges::all_of(GetVoters(), &SimulatedNode::is_running));
}

TEST_F(OperationsTest, RemovedAggregatorWithAnOldMapDoesNotBecomeMaster) {
  StartCluster();
  SimulatedNode& removed = cluster_->GetAggregator(2);
  removed.Kill();
  ExpectHealthy();
  EXPECT_EQ(cluster_->ChangeNode(NodeChange::REMOVE, removed), OkStatus());
  SetElectionManual(true);
  cluster_->GetMaster().Kill();
  cluster_->StartNode(removed);
  EXPECT_FALSE(cluster_->BecomeMaster(removed).ok());
  cluster_->RunFor(seconds(3));
  EXPECT_EQ(cluster_->BecomeMaster(cluster_->GetAggregator(1)), OkStatus());
  EXPECT_EQ(CountEvents("master_elected"), 2);
}

TEST_F(OperationsTest, NodesRestartAtNewAddresses) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StartCluster({.seed = seed});
    for (SimulatedNode& node : cluster_->nodes()) {
      node.Kill();
      node.options().agent.listen_address = node.name() + ":2";
      node.options().agent.join_addresses = {"aggregator-1:2", "leaf-0:2"};
    }
    for (SimulatedNode& node : cluster_->nodes()) cluster_->StartNode(node);
    ExpectHealthy();
  }
}

// The former addresses do not answer, as those of deleted containers or machines.
TEST_F(OperationsTest, NodesRestartAtNewAddressesWhileTheFormerOnesAreSilent) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    StartCluster({.seed = seed});
    std::deque<simulated_io::Process> processes;
    std::vector<std::unique_ptr<io::Listener>> listeners;
    std::vector<std::unique_ptr<io::Socket>> sockets;
    const auto keep_socket = [&](auto socket) { sockets.push_back(std::move(socket)); };
    for (SimulatedNode& node : cluster_->nodes()) {
      node.Kill();
      const io::Environment environment =
          processes.emplace_back(&node.host()).CreateLoop("former", io::Runtime::Priority::kNormal);
      listeners.push_back(environment.network->Listen(node.GetAddress(), keep_socket).value());
      node.options().agent.listen_address = node.name() + ":2";
      node.options().agent.join_addresses = {"aggregator-1:2", "leaf-0:2"};
    }
    for (SimulatedNode& node : cluster_->nodes()) cluster_->StartNode(node);
    EXPECT_EQ(cluster_->WaitUntilHealthy(std::chrono::seconds(20)), OkStatus()) << seed;
    for (simulated_io::Process& process : processes) process.Kill();
  }
}

TEST_F(OperationsTest, NodeWithUnusableOptionsDoesNotStart) {
  StartCluster();
  const auto get_error = [](SimulatedNode& node, const auto& edit) {
    node.Kill();
    const NodeOptions original = node.options();
    edit(node.options().agent);
    const Status status = node.Start();
    node.options() = original;
    return std::string(GetMessage(status));
  };
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  EXPECT_THAT(get_error(cluster_->AddAggregator(), [](auto& agent) { agent.join_addresses = {}; }),
              HasSubstr("belongs to no cluster"));
  EXPECT_THAT(get_error(leaf, [](auto& agent) { agent.shard_count = 7; }),
              HasSubstr("cannot change to 7"));
  EXPECT_THAT(get_error(leaf, [](auto& agent) { agent.role = topology::Node::AGGREGATOR; }),
              HasSubstr("belongs to a leaf"));
  EXPECT_THAT(get_error(leaf, [](auto& agent) { agent.advertised_address = "0.0.0.0:1"; }),
              HasSubstr("--advertise"));
  EXPECT_THAT(get_error(leaf, [](auto& agent) { agent.name = "\xff"; }), HasSubstr("UTF-8"));
}

TEST_F(OperationsTest, NodesReportTheOffsetsOfTheirClocks) {
  StartCluster({});
  cluster_->GetLeaf(0).host().ShiftWallClock(std::chrono::milliseconds(500));
  cluster_->GetLeaf(1).host().ShiftWallClock(std::chrono::milliseconds(-20));
  cluster_->RunFor(std::chrono::seconds(3));
  const StatusOr<topology::ClusterStatus> status =
      cluster_->QueryStatus(cluster_->GetAggregator(1));
  ASSERT_TRUE(status.ok()) << status.status();
  for (const auto& [leaf, expected] : {std::pair(0, 500'000), {1, -20'000}, {2, 0}}) {
    const auto offset = status->FindClockOffsetMicroseconds(cluster_->GetLeaf(leaf).id());
    ASSERT_TRUE(offset.has_value());
    EXPECT_NEAR(*offset, expected, 500);
  }
}

}  // namespace
}  // namespace twinleaf::simulation
