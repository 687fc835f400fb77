#include "master/degradation_detector.h"

#include <gtest/gtest.h>

#include <map>

namespace twinleaf::master {
namespace {

using namespace std::chrono_literals;

// Three pairs without partitions. Leaves 1 and 2 are partners.
class DegradationDetectorTest : public testing::Test {
 protected:
  static constexpr NodeId kLeafCount = 6;

  DegradationDetectorTest() {
    for (NodeId id = 1; id <= kLeafCount; ++id) {
      topology::Node& leaf = *state.add_nodes();
      leaf.set_id(id);
      leaf.set_role(topology::Node::LEAF);
      leaf.set_partner_id(id % 2 == 1 ? id + 1 : id - 1);
      SetSyncLatency(id, 300);
      reports[id].set_scheduling_delay_microseconds(100);
      reports[id].set_cpu_percent(150);
      reports[id].set_disk_bytes_per_second(20'000'000);
    }
  }

  void SetSyncLatency(NodeId id, uint64_t microseconds) {
    reports[id].set_log_sync_microseconds(microseconds);
    reports[id].set_disk_probe_microseconds(microseconds);
  }

  // Returns the time until leaf 1 is degraded or readmitted, or `kTimeout`.
  Duration RunUntilChange() {
    const Duration start_time = now;
    const bool was_degraded = state.nodes(0).is_degraded();
    for (; state.nodes(0).is_degraded() == was_degraded && now - start_time < kTimeout;
         now += 100ms) {
      for (auto [id, health] : reports) {
        if (!detector.NeedsDiskProbe(id)) health.clear_disk_probe_microseconds();
        detector.RecordHealth(id, 1, health, now);
      }
      MapEditor editor(&state, {});
      detector.UpdateNodes(editor, now);
    }
    return now - start_time;
  }

  static constexpr Duration kTimeout = 10min;

  topology::ClusterState state;
  std::map<NodeId, topology::NodeHealth> reports;
  DegradationDetector detector;
  Duration now{};
};

TEST_F(DegradationDetectorTest, QueueingDelayOfAShardIsNotASlowDisk) {
  reports[1].set_log_sync_microseconds(50'000);
  EXPECT_EQ(RunUntilChange(), kTimeout);
}

TEST_F(DegradationDetectorTest, LeafThatExhaustsItsCpuQuotaIsOverloaded) {
  reports[1].set_scheduling_delay_microseconds(60'000);
  reports[1].set_cpu_percent(200);
  EXPECT_EQ(RunUntilChange(), kTimeout);
  reports[1].set_cpu_percent(40);
  EXPECT_LT(RunUntilChange(), 5s);
}

TEST_F(DegradationDetectorTest, BusierNodeOfAnOversubscribedHostWaitsLonger) {
  for (auto& [id, health] : reports) {
    health.set_scheduling_delay_microseconds(7000);
    health.set_cpu_percent(2);
  }
  reports[1].set_scheduling_delay_microseconds(120'000);
  reports[1].set_cpu_percent(16);
  EXPECT_EQ(RunUntilChange(), kTimeout);
  reports[1].set_cpu_percent(4);
  EXPECT_LT(RunUntilChange(), 5s);
}

TEST_F(DegradationDetectorTest, OnlyPausesCountOnAnOversubscribedHost) {
  for (auto& [id, health] : reports) {
    health.set_scheduling_delay_microseconds(7000);
    health.set_cpu_percent(3);
  }
  reports[1].set_scheduling_delay_microseconds(70'000);
  reports[1].set_runnable_delay_microseconds(65'000);
  EXPECT_EQ(RunUntilChange(), kTimeout);
  reports[1].set_runnable_delay_microseconds(7000);
  EXPECT_LT(RunUntilChange(), 5s);
}

TEST_F(DegradationDetectorTest, RunQueueDelayCountsIfOtherNodesHaveIdleCores) {
  for (auto& [id, health] : reports) health.set_cpu_percent(3);
  reports[1].set_scheduling_delay_microseconds(70'000);
  reports[1].set_runnable_delay_microseconds(70'000);
  EXPECT_LT(RunUntilChange(), 5s);
}

TEST_F(DegradationDetectorTest, RunQueueDelayCountsIfOtherNodesWaitForTheirOwnWork) {
  for (auto& [id, health] : reports) health.set_scheduling_delay_microseconds(2000);
  reports[1].set_cpu_percent(20);
  reports[1].set_scheduling_delay_microseconds(70'000);
  reports[1].set_runnable_delay_microseconds(70'000);
  EXPECT_LT(RunUntilChange(), 5s);
}

TEST_F(DegradationDetectorTest, LeafThatSaturatesItsDiskIsOverloaded) {
  SetSyncLatency(1, 20'000);
  reports[1].set_disk_bytes_per_second(200'000'000);
  EXPECT_EQ(RunUntilChange(), kTimeout);
  reports[1].set_disk_bytes_per_second(1'000'000);
  EXPECT_LT(RunUntilChange(), 5s);
}

TEST_F(DegradationDetectorTest, LatencyOfMostLeavesIsThatOfASharedHost) {
  for (const NodeId id : {1, 3, 4, 5}) {
    reports[id].set_scheduling_delay_microseconds(60'000);
    SetSyncLatency(id, 400'000);
  }
  EXPECT_EQ(RunUntilChange(), kTimeout);
}

TEST_F(DegradationDetectorTest, HealthyLeavesRunNoProbes) {
  EXPECT_EQ(RunUntilChange(), kTimeout);
  for (const auto& [id, health] : reports) EXPECT_FALSE(detector.NeedsDiskProbe(id));
}

TEST_F(DegradationDetectorTest, BackoffDoublesAndResetsAfterALongHealthyPeriod) {
  const auto measure_backoff_seconds = [&] {
    reports[1].set_storage_error("no space in /\xff");
    EXPECT_LT(RunUntilChange(), 5s);
    reports[1].clear_storage_error();
    return RunUntilChange() / 1s;
  };
  for (const int expected : {2, 4, 8, 16, 32, 64, 128, 256, 256}) {
    EXPECT_EQ(measure_backoff_seconds(), expected);
  }
  EXPECT_EQ(RunUntilChange(), kTimeout);
  EXPECT_EQ(measure_backoff_seconds(), 2);
  EXPECT_EQ(state.events(0).detail(), "has a storage error: no space in /\\xff");
}

}  // namespace
}  // namespace twinleaf::master
