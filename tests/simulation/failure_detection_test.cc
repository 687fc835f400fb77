#include <deque>
#include <functional>

#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/support/programs/key_value_program.h"

namespace twinleaf::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class FailureDetectionTest : public ControlPlaneFixture {
 protected:
  // Applies `inject` to leaf 0 under load, at several phases of the heartbeat period.
  void ExpectFailover(const std::function<void(SimulatedNode&)>& inject, Duration max_detection,
                      Duration max_outage) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      StartCluster({.seed = seed});
      const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
      cluster_->RunFor(milliseconds(500 + 23 * seed));
      SimulatedNode& leaf = cluster_->GetLeaf(0);
      inject(leaf);
      EXPECT_TRUE(cluster_->WaitUntil([&] { return IsDown(leaf); }, max_detection));
      EXPECT_EQ(CountPrimaries(leaf), 0);
      cluster_->RunFor(seconds(4));
      EXPECT_LE(probe.GetLongestOutage() / milliseconds(1), max_outage / milliseconds(1));
      EXPECT_EQ(CountEvents("leaf_failed"), 1);
      EXPECT_EQ(CountEvents("failover_completed"), 1);
    }
  }
};

TEST_F(FailureDetectionTest, KilledLeafIsDetectedByRefusedConnections) {
  ExpectFailover([](SimulatedNode& leaf) { leaf.Kill(); }, milliseconds(50), milliseconds(100));
}

TEST_F(FailureDetectionTest, LeafWithoutPowerIsDetectedBySilence) {
  ExpectFailover([](SimulatedNode& leaf) { leaf.LosePower(); }, milliseconds(800), seconds(1));
}

TEST_F(FailureDetectionTest, FrozenLeafIsDetectedBySilence) {
  ExpectFailover([](SimulatedNode& leaf) { leaf.SetPaused(true); }, milliseconds(800), seconds(1));
}

TEST_F(FailureDetectionTest, LeafWithStalledDiskReportsItself) {
  ExpectFailover([](SimulatedNode& leaf) { leaf.disk().SetStalled(true); }, milliseconds(1300),
                 seconds(2));
}

TEST_F(FailureDetectionTest, LeafThatStallsAgainAndAgainStaysDownLongerEachTime) {
  StartCluster();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->GetLeaf(0).disk().SetExtraLatency(seconds(1));
  cluster_->RunFor(seconds(40));
  EXPECT_LE(CountEvents("leaf_failed"), 6);
  cluster_->GetLeaf(0).disk().SetExtraLatency({});
  ExpectHealthy();
}

TEST_F(FailureDetectionTest, CopiesThatKeepBeingDroppedAreAdmittedLessOften) {
  StartCluster({.aggregator_count = 5, .leaf_count = 2});
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  const SimulatedNode& leaf = cluster_->GetLeaf(0);
  int admission_count = 0;
  for (int round = 0; round < 8; ++round) {
    cluster_->fabric().SetIsolated(leaf.name(), true);
    cluster_->RunFor(seconds(1));
    for (const SimulatedNode& node : cluster_->nodes()) {
      cluster_->fabric().BreakConnections(leaf.name(), node.name());
    }
    cluster_->fabric().Heal();
    cluster_->RunFor(seconds(3));
    admission_count += FindCopy(GetState().partitions(0), leaf.id())->in_sync() ? 1 : 0;
  }
  EXPECT_LE(admission_count, 6);
  EXPECT_EQ(CountEvents("leaf_degraded"), 0);
  EXPECT_EQ(cluster_->WaitUntilHealthy(seconds(10)), OkStatus());
}

TEST_F(FailureDetectionTest, GivesUpLeafThatLosesOnlyLargePackets) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    StartCluster({.seed = seed});
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(2));
    cluster_->fabric().DropLargePackets(cluster_->GetPrimary(0).name());
    const Duration start_time = cluster_->now();
    const auto write_large_row = [](access::DataClient& client) {
      const test_support::Step step{test_support::Step::Kind::kPut, 0, "key",
                                    std::string(3000, 'x')};
      while (!test_support::RunScript(*client.CreateSession(), {step}).ok()) {
        io::SleepFiber(milliseconds(20));
      }
      return OkStatus();
    };
    EXPECT_EQ(cluster_->RunClient(cluster_->GetAggregator(1), write_large_row), OkStatus());
    EXPECT_LE((cluster_->now() - start_time) / milliseconds(1), 10'000) << seed;
  }
}

TEST_F(FailureDetectionTest, OutageIsShortIfTheMasterFreezesDuringThePromotion) {
  for (int delay_milliseconds = 450; delay_milliseconds <= 700; delay_milliseconds += 25) {
    StartCluster({.aggregator_count = 5});
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
    cluster_->RunFor(milliseconds(500));
    cluster_->GetLeaf(0).SetPaused(true);
    cluster_->RunFor(milliseconds(delay_milliseconds));
    cluster_->GetMaster().SetPaused(true);
    cluster_->RunFor(seconds(3));
    EXPECT_LE(probe.GetLongestOutage() / milliseconds(1), 1750) << delay_milliseconds;
    EXPECT_EQ(CountEvents("leaf_failed"), 1);
  }
}

TEST_F(FailureDetectionTest, FailoverDoesNotSendTheWholeMapToTheVoters) {
  StartCluster({.aggregator_count = 5});
  std::string entry(256 << 10, '\0');
  for (char& byte : entry) byte = static_cast<char>(cluster_->simulator().random()());
  topology::MapChange change;
  change.mutable_catalog()->set_expected_version(GetState().catalog().version());
  (*change.mutable_catalog()->mutable_puts())["large"] = entry;
  ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
  ExpectHealthy();
  const std::string master = cluster_->GetMaster().name();
  const size_t initial_size = cluster_->fabric().GetTransmittedSize(master);
  cluster_->GetLeaf(0).Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("failover_completed") == 1; }));
  EXPECT_LT(cluster_->fabric().GetTransmittedSize(master) - initial_size, entry.size());
}

TEST_F(FailureDetectionTest, PairOfAFailedLeafRefusesAtOnceWithoutAMaster) {
  for (const auto fail : {&SimulatedNode::Kill, &SimulatedNode::LosePower}) {
    StartCluster({.aggregator_count = 5});
    SetElectionManual(true);
    SimulatedNode& leaf = cluster_->GetLeaf(0);
    const int64_t pair_partition_count = 2 * CountPrimaries(leaf);
    cluster_->GetMaster().Kill();
    (leaf.*fail)();
    cluster_->RunFor(seconds(1));
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
    cluster_->RunFor(seconds(1));
    const uint64_t first_error_count = probe.GetErrorCount();
    cluster_->RunFor(seconds(1));
    // Each client tries up to 50 times per second.
    EXPECT_GE(probe.GetErrorCount() - first_error_count, 40 * pair_partition_count);
    EXPECT_EQ(cluster_->QueryStatus(cluster_->GetAggregator(1))->CountUnavailablePartitions(),
              pair_partition_count);
    cluster_->StartNode(leaf);
    cluster_->RunFor(seconds(5));
    const uint64_t last_error_count = probe.GetErrorCount();
    cluster_->RunFor(seconds(1));
    EXPECT_EQ(probe.GetErrorCount(), last_error_count);
    EXPECT_EQ(cluster_->QueryStatus(cluster_->GetAggregator(1))->CountUnavailablePartitions(), 0);
  }
}

TEST_F(FailureDetectionTest, KeepsOneOfTwoPartnersThatLoseOnlyEachOther) {
  StartCluster();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->fabric().SetBlocked("leaf-0", "leaf-1", true);
  cluster_->RunFor(seconds(20));
  EXPECT_NE(IsDown(cluster_->GetLeaf(0)), IsDown(cluster_->GetLeaf(1)));
  EXPECT_EQ(CountEvents("leaf_failed"), 1);
  EXPECT_LE(probe.GetLongestOutage(), seconds(2));
  cluster_->fabric().Heal();
  ExpectHealthy();
}

class SoloPrimaryDetectionTest : public ControlPlaneFixture {
 protected:
  void CutLink(const SimulatedNode& first, const SimulatedNode& second) {
    cluster_->fabric().SetBlocked(first.name(), second.name(), true);
    cluster_->fabric().SetBlocked(second.name(), first.name(), true);
  }

  void ExpectServiceDuringTheCut() {
    cluster_->RunFor(seconds(3));
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
    cluster_->RunFor(seconds(10));
    EXPECT_LE(probe.GetLongestOutage() / milliseconds(1), 100);
    EXPECT_FALSE(IsDown(cluster_->GetLeaf(0)) || IsDown(cluster_->GetLeaf(1)));
    cluster_->fabric().Heal();
    ExpectHealthy();
  }
};

TEST_F(SoloPrimaryDetectionTest, LeafReturnsAlthoughItsStalePartnerIsCutFromTheMaster) {
  StartCluster({.aggregator_count = 5, .leaf_count = 2});
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  SimulatedNode& partner = cluster_->GetLeaf(1);
  partner.Kill();
  cluster_->RunFor(seconds(2));
  leaf.SetPaused(true);
  cluster_->StartNode(partner);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("takeover_started") > 0; }));
  CutLink(partner, cluster_->GetMaster());
  cluster_->RunFor(seconds(2));
  leaf.SetPaused(false);
  ExpectServiceDuringTheCut();
}

TEST_F(SoloPrimaryDetectionTest, PartnersThatHaveDroppedEachOtherBothStayUp) {
  StartCluster({.aggregator_count = 5, .leaf_count = 2, .witness_log_limit = 0});
  SetElectionManual(true);
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  cluster_->GetMaster().SetPaused(true);
  CutLink(cluster_->GetLeaf(0), cluster_->GetLeaf(1));
  cluster_->RunFor(seconds(3));
  cluster_->GetMaster().SetPaused(false);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("replica_dropped") >= 2; }));
  ExpectServiceDuringTheCut();
}

TEST_F(FailureDetectionTest, GivesUpLeafThatMostAggregatorsCannotReach) {
  StartCluster();
  const AvailabilityProbe first(cluster_.get(), cluster_->GetAggregator(1));
  const AvailabilityProbe second(cluster_.get(), cluster_->GetAggregator(2));
  cluster_->fabric().SetBlocked("leaf-0", "aggregator-1", true);
  cluster_->fabric().SetBlocked("leaf-0", "aggregator-2", true);
  cluster_->RunFor(seconds(20));
  EXPECT_EQ(CountEvents("leaf_failed"), 1);
  EXPECT_LE(std::max(first.GetLongestOutage(), second.GetLongestOutage()), seconds(2));
  cluster_->fabric().Heal();
  ExpectHealthy();
}

TEST_F(FailureDetectionTest, GivesUpLeafThatReachesItsPartnerButNoAggregator) {
  StartCluster({.aggregator_count = 7});
  std::deque<AvailabilityProbe> probes;
  for (SimulatedNode* aggregator : cluster_->aggregators()) {
    probes.emplace_back(cluster_.get(), *aggregator);
    cluster_->fabric().SetBlocked("leaf-0", aggregator->name(), true);
    cluster_->fabric().SetBlocked(aggregator->name(), "leaf-0", true);
  }
  cluster_->RunFor(seconds(10));
  EXPECT_EQ(CountEvents("leaf_failed"), 1);
  for (const AvailabilityProbe& probe : probes) EXPECT_LE(probe.GetLongestOutage(), seconds(2));
  cluster_->fabric().Heal();
  ExpectHealthy();
}

TEST_F(FailureDetectionTest, GivesUpLeafThatIsCutFromIdleAggregators) {
  for (const bool reaches_master : {false, true}) {
    StartCluster({.aggregator_count = 9});
    const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
    for (SimulatedNode* aggregator : cluster_->aggregators()) {
      if (reaches_master && aggregator == &cluster_->GetMaster()) continue;
      cluster_->fabric().SetBlocked("leaf-0", aggregator->name(), true);
      cluster_->fabric().SetBlocked(aggregator->name(), "leaf-0", true);
    }
    cluster_->RunFor(seconds(20));
    EXPECT_EQ(CountEvents("leaf_failed"), 1);
    EXPECT_LE(probe.GetLongestOutage(), seconds(3));
  }
}

TEST_F(FailureDetectionTest, KeepsLeafThatOnlyTheMasterCannotReach) {
  StartCluster();
  cluster_->fabric().SetBlocked("leaf-0", "aggregator-0", true);
  cluster_->RunFor(seconds(20));
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
}

TEST_F(FailureDetectionTest, KeepsAllLeavesIfOnlyTheMasterReachesNone) {
  StartCluster({.aggregator_count = 5});
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  for (const SimulatedNode* leaf : cluster_->leaves()) {
    cluster_->fabric().SetBlocked(leaf->name(), "aggregator-0", true);
  }
  cluster_->RunFor(seconds(20));
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
  cluster_->GetLeaf(0).LosePower();
  cluster_->RunFor(seconds(5));
  EXPECT_LE(probe.GetLongestOutage(), seconds(2));
}

TEST_F(FailureDetectionTest, PairRecoversFromOldDiskOfTheLeafThatWasDeclaredDownSecond) {
  StartCluster();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  SimulatedNode& leaf = cluster_->GetLeaf(0);
  SimulatedNode& partner = *cluster_->FindPartner(leaf);
  cluster_->RunFor(milliseconds(500));
  const auto old_image = leaf.disk().CaptureImage();
  cluster_->RunFor(milliseconds(500));
  leaf.LosePower();
  partner.Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return IsDown(partner); }));
  ASSERT_FALSE(IsDown(leaf));
  cluster_->RunFor(seconds(5));
  leaf.disk().RestoreImage(old_image);
  cluster_->StartNode(leaf);
  cluster_->RunFor(seconds(5));
  EXPECT_FALSE(cluster_->AreAllPartitionsServing());
  cluster_->StartNode(partner);
  ExpectHealthy();
  cluster_->RunFor(seconds(1));
}

TEST_F(FailureDetectionTest, MasterThatRegainsItsQuorumBeforeItsLeavesBlamesNobody) {
  StartCluster({.aggregator_count = 5});
  SetElectionManual(true);
  const AvailabilityProbe first(cluster_.get(), cluster_->GetAggregator(0));
  const AvailabilityProbe second(cluster_.get(), cluster_->GetAggregator(1));
  for (const char* name : {"aggregator-0", "aggregator-1"}) {
    cluster_->fabric().SetIsolated(name, true);
  }
  cluster_->RunFor(seconds(1));
  cluster_->fabric().Heal();
  for (const SimulatedNode* leaf : cluster_->leaves()) {
    cluster_->fabric().SetBlocked(leaf->name(), "aggregator-0", true);
    cluster_->fabric().SetBlocked(leaf->name(), "aggregator-1", true);
  }
  cluster_->RunFor(seconds(1));
  cluster_->fabric().Heal();
  cluster_->RunFor(seconds(3));
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
}

TEST_F(FailureDetectionTest, PausedMasterBlamesNobody) {
  for (const int pause_milliseconds : {300, 600, 900, 1500, 5000}) {
    StartCluster();
    SetElectionManual(true);
    cluster_->GetMaster().SetPaused(true);
    cluster_->RunFor(milliseconds(pause_milliseconds));
    cluster_->GetMaster().SetPaused(false);
    cluster_->RunFor(seconds(5));
    EXPECT_EQ(CountEvents("leaf_failed") + CountEvents("aggregator_failed"), 0);
    EXPECT_EQ(AddCatalogEntry(cluster_->GetAggregator(1), "key"), OkStatus());
  }
}

TEST_F(FailureDetectionTest, PauseOfTheWholeMachineFailsNoLeaf) {
  StartCluster();
  for (SimulatedNode& node : cluster_->nodes()) node.SetPaused(true);
  cluster_->RunFor(seconds(5));
  for (SimulatedNode& node : cluster_->nodes()) {
    node.SetPaused(false);
    cluster_->RunFor(milliseconds(30));
  }
  cluster_->RunFor(seconds(5));
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
}

TEST_F(FailureDetectionTest, StallOfASharedDiskFailsNoLeaf) {
  StartCluster();
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  for (const bool is_stalled : {true, false}) {
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetStalled(is_stalled);
    cluster_->RunFor(seconds(3));
  }
  EXPECT_EQ(CountEvents("leaf_failed"), 0);
}

TEST_F(FailureDetectionTest, PromotesForManyLeavesThatFailTogether) {
  StartCluster({.aggregator_count = 5, .leaf_count = 20, .partition_count = 40});
  const AvailabilityProbe probe(cluster_.get(), cluster_->GetAggregator(1));
  for (int index = 0; index < 20; index += 2) cluster_->GetLeaf(index).LosePower();
  cluster_->RunFor(seconds(4));
  EXPECT_EQ(CountEvents("failover_completed"), 10);
  EXPECT_LE(probe.GetLongestOutage(), seconds(2));
}

}  // namespace
}  // namespace twinleaf::simulation
