#include "base/errors.h"
#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/simulation/harness/randomized_run.h"

namespace twinleaf::simulation {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

class MasterFailureTest : public ControlPlaneFixture {
 protected:
  NodeId QueryMasterId(SimulatedNode& node) { return cluster_->QueryStatus(node)->master_id; }

  // Returns the voters other than the master.
  std::vector<SimulatedNode*> GetFollowers() {
    std::vector<SimulatedNode*> voters = GetVoters();
    std::erase(voters, &cluster_->GetMaster());
    return voters;
  }

  void ExpectRefusedAtOnce(SimulatedNode& node) {
    const Duration start_time = cluster_->now();
    EXPECT_EQ(GetErrorCode(AddCatalogEntry(node, "refused")), errors::kNoMaster);
    EXPECT_LE(cluster_->now() - start_time, milliseconds(500));
  }
};

// A killed leaf is declared down, promoted and confirmed within a few milliseconds, so steps of
// 0.2 ms put the master's death before, within and after each message and each write of that.
TEST_F(MasterFailureTest, NewMasterFinishesPromotionWhereverTheOldOneDied) {
  for (int step = 0; step < 40; ++step) {
    SCOPED_TRACE(step);
    StartCluster({.seed = 100U + step});
    const AvailabilityProbe first(cluster_.get(), cluster_->GetAggregator(1));
    const AvailabilityProbe second(cluster_.get(), cluster_->GetAggregator(2));
    cluster_->RunFor(milliseconds(200));
    // The aggregators are left on different versions of the map.
    cluster_->fabric().SetBlocked("aggregator-0", "aggregator-2", step % 2 == 0);
    SimulatedNode& master = cluster_->GetMaster();
    cluster_->GetLeaf(step % 4).Kill();
    cluster_->RunFor(microseconds(200) * step);
    master.LosePower();
    cluster_->RunFor(seconds(6));
    EXPECT_TRUE(cluster_->AreAllPartitionsServing());
    EXPECT_LE(std::max(first.GetLongestOutage(), second.GetLongestOutage()), seconds(3));
  }
}

TEST_F(MasterFailureTest, NewMasterDetectsSilentLeafWheneverTheOldOneFroze) {
  for (int step = 0; step < 15; ++step) {
    SCOPED_TRACE(step);
    StartCluster({.seed = 200U + step});
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
    SimulatedNode& master = cluster_->GetMaster();
    cluster_->GetLeaf(0).SetPaused(true);
    cluster_->RunFor(milliseconds(60) * step);
    master.SetPaused(true);
    cluster_->RunFor(seconds(6));
    EXPECT_LE(probe.GetLongestOutage(), seconds(3));
    master.SetPaused(false);
    cluster_->GetLeaf(0).SetPaused(false);
    ExpectHealthy();
    EXPECT_NE(QueryMasterId(master), master.id());
  }
}

TEST_F(MasterFailureTest, AggregatorFetchesAcknowledgedCatalogFromPeersWithoutMaster) {
  for (const bool is_frozen : {false, true}) {
    StartCluster({.aggregator_count = 8});
    SetElectionManual(true);
    SimulatedNode& stale = cluster_->GetAggregator(7);
    SimulatedNode& master = cluster_->GetMaster();
    stale.Kill();
    ASSERT_EQ(AddCatalogEntry(cluster_->GetAggregator(6), "table"), OkStatus());
    is_frozen ? master.SetPaused(true) : master.Kill();
    cluster_->StartNode(stale);
    std::optional<bool> has_entry;
    stale.control().FetchMapFromPeers([&](uint64_t) {
      has_entry = stale.control().GetMap()->state().catalog().entries().contains("table");
    });
    cluster_->RunFor(milliseconds(100));
    EXPECT_EQ(has_entry, true);
  }
}

// The change is acknowledged just before the master fails.
TEST_F(MasterFailureTest, VotersConfirmNoMapThatLacksAnAcknowledgedChange) {
  for (const bool is_distributed : {false, true}) {
    StartCluster({.aggregator_count = 8});
    SetElectionManual(true);
    SimulatedNode& master = cluster_->GetMaster();
    topology::MapChange change;
    change.mutable_catalog()->set_expected_version(GetState().catalog().version());
    (*change.mutable_catalog()->mutable_puts())["table"] = "value";
    master.control().SubmitChange(change, [&](const Status& status) {
      EXPECT_EQ(status, OkStatus());
      if (!is_distributed) cluster_->fabric().SetIsolated(master.name(), true);
    });
    cluster_->RunFor(milliseconds(1000));
    master.Kill();
    topology::ControlClient& control = cluster_->GetAggregator(7).control();
    std::optional<bool> is_confirmed;
    control.SynchronizeMapWithVoters([&](const Status& status) { is_confirmed = status.ok(); });
    cluster_->RunFor(milliseconds(1000));
    EXPECT_EQ(control.GetMap()->state().catalog().entries().contains("table"), is_distributed);
    EXPECT_EQ(is_confirmed, is_distributed);
  }
}

TEST_F(MasterFailureTest, MapCounterIsReadWithoutMasterOnlyFromAMajorityOfTheVoters) {
  StartCluster({.aggregator_count = 8});
  SetElectionManual(true);
  SimulatedNode& stale = cluster_->GetAggregator(7);
  const auto read_counter = [&] {
    return cluster_->RunClient(stale, [](access::DataClient& client) -> Status {
      TL_ASSIGN_OR_RETURN(const uint64_t value, client.ReadMapCounter(1));
      EXPECT_EQ(value, 50);
      return OkStatus();
    });
  };
  stale.Kill();
  for (const uint64_t value : {50, 40}) {
    const auto raise = [&](access::DataClient& client) { return client.RaiseMapCounter(1, value); };
    ASSERT_EQ(cluster_->RunClient(cluster_->GetMaster(), raise), OkStatus());
  }
  cluster_->GetMaster().Kill();
  cluster_->StartNode(stale);
  EXPECT_EQ(read_counter(), OkStatus());
  for (SimulatedNode& node : cluster_->nodes()) {
    if (&node != &stale) node.Kill();
  }
  EXPECT_EQ(GetErrorCode(read_counter()), errors::kRetryable);
}

TEST_F(MasterFailureTest, ChangeIsRefusedWithoutDelayWhileNoElectionCanFollow) {
  StartCluster();
  SetElectionManual(true);
  cluster_->GetMaster().Kill();
  cluster_->RunFor(milliseconds(10));
  const Duration start_time = cluster_->now();
  EXPECT_EQ(GetErrorCode(AddCatalogEntry(cluster_->GetAggregator(1), "a")), errors::kNoMaster);
  EXPECT_LE(cluster_->now() - start_time, milliseconds(10));
}

TEST_F(MasterFailureTest, DataIsServedForAMinuteWithoutMaster) {
  StartCluster();
  SetElectionManual(true);
  SimulatedNode& old_master = cluster_->GetMaster();
  SimulatedNode& restarted = cluster_->GetAggregator(2);
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->RunFor(seconds(2));
  old_master.Kill();
  cluster_->RunFor(milliseconds(10));
  ExpectRefusedAtOnce(restarted);
  cluster_->RunFor(seconds(30));
  restarted.Kill();
  cluster_->StartNode(restarted);
  const AvailabilityProbe restarted_probe(cluster_.get(), restarted);
  ExpectRefusedAtOnce(restarted);
  cluster_->RunFor(seconds(30));
  EXPECT_EQ(QueryMasterId(restarted), 0);

  EXPECT_EQ(cluster_->BecomeMaster(restarted), OkStatus());
  EXPECT_EQ(AddCatalogEntry(restarted, "accepted"), OkStatus());
  cluster_->StartNode(old_master);
  ExpectHealthy();
  cluster_->RunFor(seconds(5));
  EXPECT_EQ(QueryMasterId(old_master), restarted.id());
  EXPECT_FALSE(HasCatalogEntry("refused"));
  EXPECT_EQ(probe.GetErrorCount() + restarted_probe.GetErrorCount(), 0);
}

TEST_F(MasterFailureTest, RequestThatReachesTheFormerMasterIsSentToItsSuccessor) {
  StartCluster();
  SimulatedNode& requester = cluster_->GetAggregator(2);
  requester.SetMapWithheld(true);
  ASSERT_EQ(cluster_->BecomeMaster(cluster_->GetAggregator(1)), OkStatus());
  cluster_->simulator().Schedule(std::chrono::milliseconds(50),
                                 [&] { requester.SetMapWithheld(false); });
  EXPECT_EQ(AddCatalogEntry(requester, "accepted"), OkStatus());
}

TEST_F(MasterFailureTest, MasterWithoutVoterMajorityRefusesChanges) {
  StartCluster({.aggregator_count = 5});
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetMaster());
  const std::vector<SimulatedNode*> followers = GetFollowers();
  for (int i = 0; i < 3; ++i) followers[i]->LosePower();
  // This request reaches a master that does not know yet.
  EXPECT_FALSE(AddCatalogEntry(cluster_->GetMaster(), "refused").ok());
  cluster_->RunFor(seconds(10));
  ExpectRefusedAtOnce(cluster_->GetMaster());
  EXPECT_EQ(GetErrorCode(cluster_->BecomeMaster(*followers[3])), errors::kNoMaster);

  for (int i = 0; i < 3; ++i) cluster_->StartNode(*followers[i]);
  cluster_->RunFor(seconds(3));
  EXPECT_EQ(AddCatalogEntry(*followers[0], "accepted"), OkStatus());
  EXPECT_FALSE(HasCatalogEntry("refused"));
  EXPECT_EQ(probe.GetErrorCount(), 0);
}

TEST_F(MasterFailureTest, ForcedElectionContinuesWithoutTheLostVoters) {
  StartCluster({.aggregator_count = 6});
  const std::vector<SimulatedNode*> voters = GetVoters();
  SimulatedNode& survivor = **std::ranges::find_if(
      cluster_->aggregators(), [&](auto* node) { return std::ranges::count(voters, node) == 0; });
  EXPECT_EQ(AddCatalogEntry(survivor, "before"), OkStatus());
  const AvailabilityProbe probe(cluster_.get(), survivor);
  for (SimulatedNode* voter : voters) voter->LosePower();
  cluster_->RunFor(seconds(3));
  EXPECT_EQ(GetErrorCode(cluster_->BecomeMaster(survivor)), errors::kNoMaster);
  EXPECT_EQ(cluster_->BecomeMaster(survivor, /*force=*/true), OkStatus());
  EXPECT_EQ(AddCatalogEntry(survivor, "after"), OkStatus());
  ExpectHealthy();

  // The former voters return with a quorum of their own, and still follow the forced master.
  for (SimulatedNode* voter : voters) cluster_->StartNode(*voter);
  cluster_->RunFor(seconds(10));
  ExpectHealthy();
  EXPECT_TRUE(HasCatalogEntry("before") && HasCatalogEntry("after"));
  EXPECT_EQ(AddCatalogEntry(*voters[0], "returned"), OkStatus());
  EXPECT_EQ(GetVoters().size(), 5);
  EXPECT_LE(probe.GetLongestOutage(), seconds(1));
}

TEST_F(MasterFailureTest, VotersWithOldDisksElectNoMasterThatLacksAVersion) {
  StartCluster({.aggregator_count = 5});
  SimulatedNode& master = cluster_->GetMaster();
  const std::vector<SimulatedNode*> followers = GetFollowers();
  const std::array old_images = {followers[0]->disk().CaptureImage(),
                                 followers[1]->disk().CaptureImage()};
  // Only the master and two followers store the version, and no other node hears of it.
  for (SimulatedNode& node : cluster_->nodes()) {
    if (&node == &master || &node == followers[0] || &node == followers[1]) continue;
    cluster_->fabric().SetIsolated(node.name(), true);
  }
  EXPECT_EQ(AddCatalogEntry(master, "committed"), OkStatus());
  for (SimulatedNode* node : {&master, followers[0], followers[1]}) node->LosePower();
  for (SimulatedNode& node : cluster_->nodes()) {
    cluster_->fabric().BreakConnections(master.name(), node.name());
  }
  for (size_t i = 0; i < old_images.size(); ++i) {
    followers[i]->disk().RestoreImage(old_images[i]);
    cluster_->StartNode(*followers[i]);
  }
  cluster_->fabric().Heal();
  cluster_->RunFor(seconds(20));
  EXPECT_FALSE(followers[2]->GetMap()->state().catalog().entries().contains("committed"));
  EXPECT_EQ(QueryMasterId(*followers[2]), 0);

  cluster_->StartNode(master);
  ExpectHealthy();
  EXPECT_TRUE(HasCatalogEntry("committed"));
}

TEST_F(MasterFailureTest, FirstAggregatorWithItsInitialDiskStartsNoSecondCluster) {
  cluster_ = std::make_unique<SimulatedCluster>(ClusterOptions{});
  SimulatedNode& first = cluster_->GetAggregator(0);
  const auto initial_image = first.disk().CaptureImage();
  ExpectHealthy();
  cluster_->RunFor(seconds(3));
  EXPECT_EQ(AddCatalogEntry(first, "key"), OkStatus());
  first.Kill();
  first.disk().RestoreImage(initial_image);
  cluster_->StartNode(first);
  cluster_->RunFor(seconds(5));
  ExpectHealthy();
  EXPECT_TRUE(HasCatalogEntry("key"));
}

TEST_F(MasterFailureTest, DeadVotersAreReplacedOneAfterAnother) {
  StartCluster({.aggregator_count = 7});
  for (int i = 0; i < 6; ++i) {
    cluster_->GetMaster().LosePower();
    cluster_->RunFor(seconds(6));
    EXPECT_EQ(AddCatalogEntry(cluster_->GetMaster(), std::to_string(i)), OkStatus());
    EXPECT_EQ(GetVoters().size(), 5);
    EXPECT_TRUE(std::ranges::all_of(GetVoters(), &SimulatedNode::is_running));
  }
}

TEST_F(MasterFailureTest, WholeClusterRestartsInAnyOrderWithoutAFailover) {
  StartCluster({.aggregator_count = 5});
  EXPECT_EQ(AddCatalogEntry(cluster_->GetMaster(), "key"), OkStatus());
  for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
  for (SimulatedNode& node : cluster_->nodes()) {
    cluster_->StartNode(node);
    cluster_->RunFor(seconds(1));
  }
  ExpectHealthy();
  EXPECT_TRUE(HasCatalogEntry("key"));
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
}

// Without a master, logins and map counters rely on the maps of a majority of the voters.
TEST_F(MasterFailureTest, LeafVotersKeepACatalogChangeThroughPowerLoss) {
  for (const bool polls_voters : {false, true}) {
    SCOPED_TRACE(polls_voters);
    StartCluster({.aggregator_count = 1, .leaf_count = 24});
    SimulatedNode& master = cluster_->GetMaster();
    ASSERT_EQ(AddCatalogEntry(master, "key"), OkStatus());
    const uint64_t version = master.GetMap()->version();
    uint64_t majority_version = 0;
    if (polls_voters) {
      master.control().FetchMapFromPeers([&](uint64_t result) { majority_version = result; });
      for (int step = 0; step < 10'000 && majority_version == 0; ++step) {
        cluster_->RunFor(microseconds(100));
      }
      ASSERT_GE(majority_version, version);
    } else {
      cluster_->RunFor(milliseconds(200));
    }
    for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
    // Each voter runs alone, so that it cannot fetch the map of another node.
    for (SimulatedNode* voter : GetFollowers()) {
      cluster_->StartNode(*voter);
      cluster_->RunFor(milliseconds(100));
      EXPECT_TRUE(voter->GetMap()->state().catalog().entries().contains("key")) << voter->name();
      voter->Kill();
    }
  }
}

TEST_F(MasterFailureTest, NewClusterSurvivesPowerLossAtAnyStepOfItsFirstStart) {
  for (int step = 0; step < 150; ++step) {
    SCOPED_TRACE(step);
    TearDown();
    cluster_ = std::make_unique<SimulatedCluster>(ClusterOptions{.seed = 300U + step});
    // Nodes act at multiples of the heartbeat period, and within a few milliseconds after them.
    cluster_->RunFor(milliseconds(100) * (3 + step % 6) + microseconds(500) * (step / 6));
    for (SimulatedNode& node : cluster_->nodes()) node.LosePower();
    for (SimulatedNode& node : cluster_->nodes()) cluster_->StartNode(node);
    ExpectHealthy();
  }
}

TEST(RandomizedRunTest, OneSeedReproducesARun) {
  const RunOptions options = {.cluster = DrawClusterOptions(3), .episode_count = 2};
  EXPECT_EQ(RunRandomizedFaults(options).event_count, RunRandomizedFaults(options).event_count);
}

// The readiness check of an aggregator without a master depends on such a report.
TEST_F(MasterFailureTest, StatusHasTheReturnedLeafThatTheMapHasAsDown) {
  StartCluster({.aggregator_count = 2, .leaf_count = 2});
  SimulatedNode& master = cluster_->GetMaster();
  SimulatedNode& survivor = cluster_->GetAggregator(&master == &cluster_->GetAggregator(0) ? 1 : 0);
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  leaf.Kill();
  ASSERT_TRUE(
      cluster_->WaitUntil([&] { return survivor.GetMap()->FindNode(leaf.id())->is_down(); }));
  master.Kill();
  cluster_->GetLeaf(1).Kill();
  cluster_->RunFor(seconds(2));
  EXPECT_THAT(cluster_->QueryStatus(survivor)->loads, testing::IsEmpty());

  ASSERT_EQ(leaf.Start(), OkStatus());
  cluster_->RunFor(seconds(3));
  ASSERT_TRUE(survivor.GetMap()->FindNode(leaf.id())->is_down());
  // The leaf replies after the links to the other nodes have failed.
  cluster_->fabric().SetBlocked(leaf.name(), survivor.name(), true);
  std::optional<topology::ClusterStatus> status;
  survivor.control().QueryClusterStatus(
      [&](topology::ClusterStatus result) { status = std::move(result); });
  cluster_->RunFor(milliseconds(300));
  cluster_->fabric().SetBlocked(leaf.name(), survivor.name(), false);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return status.has_value(); }));
  EXPECT_EQ(status->loads.size(), 1);
}

}  // namespace
}  // namespace twinleaf::simulation
