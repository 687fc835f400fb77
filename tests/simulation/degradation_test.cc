
#include <functional>
#include <optional>

#include "membership/link_monitor.h"
#include "tests/simulation/control_plane_fixture.h"
#include "tests/simulation/harness/availability_probe.h"
#include "tests/simulation/harness/fault_injector.h"

namespace twinleaf::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class DegradationTest : public ControlPlaneFixture {
 protected:
  void StartLoadedCluster(const ClusterOptions& options = {}) {
    StartCluster(options);
    probe_.emplace(cluster_.get(), cluster_->GetAggregator(1));
    cluster_->RunFor(3s);
    leaf_ = &cluster_->GetLeaf(0);
    partner_ = cluster_->FindPartner(*leaf_);
  }

  Task Starve(SimulatedNode& node, Duration pause_time, Duration run_time) {
    return PauseRepeatedly(cluster_->simulator(), node, pause_time, run_time);
  }

  // Lets the traffic of `node` pass only every 150 ms.
  void SlowDownLink(const SimulatedNode& node, int step = 0) {
    const bool is_held = are_links_slow_ && step % 2 == 0;
    cluster_->fabric().SetIsolated(node.name(), is_held);
    cluster_->client_environment().loop->StartTimer(
        is_held ? 150ms : 5ms, [this, &node, step] { SlowDownLink(node, step + 1); });
  }

  bool IsDegraded(const SimulatedNode& node) const {
    return cluster_->GetMap().FindNode(node.id())->is_degraded();
  }

  // Expects that `leaf_` leaves all in-sync sets within 5 s, and stays out while the fault lasts.
  void ExpectDemotion(const std::string& reason) {
    const auto is_in_sync = [&](const topology::Partition& partition) {
      const topology::Copy* copy = FindCopy(partition, leaf_->id());
      return copy != nullptr && copy->in_sync();
    };
    ASSERT_TRUE(cluster_->WaitUntil(
        [&] {
          return IsDegraded(*leaf_) && std::ranges::none_of(GetState().partitions(), is_in_sync);
        },
        5s));
    EXPECT_THAT(
        std::ranges::find(GetState().events(), "leaf_degraded", &topology::ClusterEvent::kind)
            ->detail(),
        HasSubstr(reason));
    cluster_->RunFor(1s);
    probe_.emplace(cluster_.get(), cluster_->GetAggregator(1));
    cluster_->RunFor(10s);
    EXPECT_EQ(CountEvents("leaf_degraded"), 1);
    EXPECT_EQ(CountEvents("node_readmitted"), 0);
    EXPECT_EQ(probe_->GetErrorCount(), 0);
    EXPECT_LE(probe_->GetLongestOutage() / 1ms, 30);
  }

  std::optional<AvailabilityProbe> probe_;
  bool are_links_slow_ = true;
  SimulatedNode* leaf_ = nullptr;
  SimulatedNode* partner_ = nullptr;
};

TEST_F(DegradationTest, DegradedLeafGetsNoFurtherRecords) {
  StartLoadedCluster();
  leaf_->disk().SetExtraLatency(20ms);
  ExpectDemotion("slow disk");
  const auto sum_committed_lsns = [&] {
    uint64_t sum = 0;
    const topology::ClusterStatus status = cluster_->QueryStatus(cluster_->GetMaster()).value();
    for (const topology::PartitionStatus& partition : status.partitions) {
      if (partition.copies.contains(leaf_->id()))
        sum += partition.copies.at(leaf_->id()).committed_lsn();
    }
    return sum;
  };
  const uint64_t earlier_sum = sum_committed_lsns();
  ASSERT_GT(earlier_sum, 0);
  cluster_->RunFor(2s);
  EXPECT_EQ(sum_committed_lsns(), earlier_sum);
}

TEST_F(DegradationTest, DemotesAndReadmitsAStarvedLeaf) {
  for (const auto& [pause_time, run_time] :
       {std::pair(350ms, 20ms), {200ms, 50ms}, {97ms, 3ms}, {1000ms, 1000ms}}) {
    SCOPED_TRACE(pause_time.count());
    StartLoadedCluster();
    Task end_fault = Starve(*leaf_, pause_time, run_time);
    ExpectDemotion("starved CPU");
    end_fault();
    ExpectHealthy();
  }
}

TEST_F(DegradationTest, DemotesAndReadmitsALeafWithASlowDisk) {
  StartLoadedCluster();
  leaf_->disk().SetExtraLatency(5ms);
  ExpectDemotion("slow disk");
  leaf_->disk().SetExtraLatency({});
  ExpectHealthy();
}

TEST_F(DegradationTest, DemotesAndReadmitsALeafWithSlowReads) {
  StartLoadedCluster();
  leaf_->disk().SetReadLatency(5ms);
  ExpectDemotion("a read takes");
  leaf_->disk().SetReadLatency({});
  ExpectHealthy();
}

TEST_F(DegradationTest, DemotesAndReadmitsALeafWithASlowLink) {
  StartLoadedCluster();
  SlowDownLink(*leaf_);
  ExpectDemotion("slow link");
  are_links_slow_ = false;
  ExpectHealthy();
}

TEST(LinkMonitorTest, LastingDelayBecomesDistance) {
  membership::LinkMonitor monitor;
  const auto measure_delay = [&](Duration round_trip, Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) monitor.AddRoundTrip(1, round_trip);
    return monitor.GetDelay();
  };
  EXPECT_EQ(measure_delay(1ms, 7min), 0ms);
  EXPECT_EQ(measure_delay(61ms, 10min), 60ms);
  EXPECT_EQ(measure_delay(61ms, 10min), 0ms);
}

TEST_F(DegradationTest, DemotesALeafForRepeatedRetransmissionsButNotForOneInterruption) {
  StartLoadedCluster();
  const auto interrupt_link = [&](Duration duration, Duration pause) {
    cluster_->fabric().SetIsolated(leaf_->name(), true);
    cluster_->RunFor(duration);
    cluster_->fabric().SetIsolated(leaf_->name(), false);
    cluster_->RunFor(pause);
  };
  interrupt_link(450ms, 6s);
  EXPECT_EQ(CountEvents("leaf_degraded"), 0);
  for (int i = 0; i < 6; ++i) interrupt_link(200ms, 600ms);
  EXPECT_TRUE(IsDegraded(*leaf_));
}

TEST_F(DegradationTest, KeepsLeavesThatShareASlowLink) {
  StartLoadedCluster();
  for (SimulatedNode* leaf : cluster_->leaves()) {
    if (leaf->id() < cluster_->FindPartner(*leaf)->id()) SlowDownLink(*leaf);
  }
  cluster_->RunFor(10s);
  EXPECT_EQ(CountEvents("leaf_degraded"), 0);
}

TEST_F(DegradationTest, DemotesAndReadmitsALeafThatRefusesWrites) {
  StartLoadedCluster();
  leaf_->disk().SetCompactionBlocked(true);
  ExpectDemotion("refuses writes");
  leaf_->disk().SetCompactionBlocked(false);
  ExpectHealthy();
}

TEST_F(DegradationTest, KeepsAPairWhoseLeavesHaveTheSameFault) {
  const std::function<void(SimulatedNode&)> faults[] = {
      [](SimulatedNode& leaf) { leaf.disk().SetExtraLatency(20ms); },
      [](SimulatedNode& leaf) { leaf.disk().SetReadLatency(20ms); },
      [](SimulatedNode& leaf) { leaf.disk().SetCompactionBlocked(true); },
      [this](SimulatedNode& leaf) { Starve(leaf, 200ms, 50ms); }};
  for (const auto& inject : faults) {
    StartLoadedCluster();
    inject(*leaf_);
    cluster_->RunFor(700ms);
    inject(*partner_);
    cluster_->RunFor(10s);
    EXPECT_EQ(CountEvents("leaf_degraded"), 0);
  }
}

TEST_F(DegradationTest, SinglePauseDegradesNothing) {
  StartLoadedCluster();
  leaf_->SetPaused(true);
  cluster_->RunFor(3s);
  leaf_->SetPaused(false);
  cluster_->RunFor(8s);
  EXPECT_EQ(CountEvents("leaf_degraded"), 0);
}

TEST_F(DegradationTest, KeepsTheOnlyCopyUntilThePartnerHasCaughtUp) {
  StartLoadedCluster();
  partner_->Kill();
  leaf_->disk().SetExtraLatency(20ms);
  cluster_->RunFor(8s);
  EXPECT_EQ(CountEvents("leaf_degraded"), 0);
  cluster_->StartNode(*partner_);
  ExpectDemotion("slow disk");
}

TEST_F(DegradationTest, ReadmitsTheLeafForAGracefulStopOfItsPartner) {
  StartLoadedCluster();
  leaf_->disk().SetExtraLatency(20ms);
  ExpectDemotion("slow disk");
  partner_->RequestStop();
  cluster_->RunFor(8s);
  EXPECT_FALSE(partner_->is_running());
  EXPECT_EQ(probe_->GetErrorCount(), 0);
}

TEST_F(DegradationTest, NewMasterKeepsTheLeafOutAndASpareReplacesIt) {
  StartLoadedCluster({.spare_count = 1});
  leaf_->disk().SetExtraLatency(20ms);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return IsDegraded(*leaf_); }));
  cluster_->GetMaster().Kill();
  cluster_->RunFor(15s);
  EXPECT_EQ(CountEvents("node_readmitted"), 0);
  EXPECT_EQ(cluster_->FindPartner(*partner_), cluster_->leaves().back());
}

TEST_F(DegradationTest, ReplacedLeafTakesOverIfItsPartnerIsLostDuringTheRebuild) {
  StartLoadedCluster({.spare_count = 1});
  const SimulatedNode& spare = *cluster_->leaves().back();
  cluster_->fabric().SetBlocked(partner_->name(), spare.name(), true);
  // The leaf stays degraded for a reason that needs no comparison with a partner.
  leaf_->disk().SetCompactionError(MakeError(errors::kIo, "no space for a compaction"));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountEvents("leaf_replaced") != 0; }));
  partner_->Kill();
  cluster_->RunFor(5s);
  for (PartitionId id = 0; id < cluster_->GetMap().partition_count(); ++id) {
    EXPECT_TRUE(cluster_->IsServing(id)) << id;
  }
  EXPECT_NE(CountEvents("recovered_from_witnesses"), 0);
}

TEST_F(DegradationTest, StarvedMasterHandsOverItsRole) {
  StartLoadedCluster();
  SimulatedNode& master = cluster_->GetMaster();
  Task end_fault = Starve(master, 350ms, 20ms);
  EXPECT_TRUE(cluster_->WaitUntil([&] { return &cluster_->GetMaster() != &master; }, 10s));
  EXPECT_TRUE(IsDegraded(master));
  EXPECT_EQ(CountEvents("leaf_failed") + CountEvents("leaf_degraded"), 0);
  end_fault();
  EXPECT_TRUE(cluster_->WaitUntil([&] { return !IsDegraded(master); }));
}

}  // namespace
}  // namespace twinleaf::simulation
