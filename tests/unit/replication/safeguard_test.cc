#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/support/safeguard_override.h"
#include "tests/unit/replication/test_cluster.h"

namespace twinleaf::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Runs `inject_faults` with all safeguards and again without `safeguard`. Only the second run may
// violate the history, and it must.
void ExpectSafeguardIsNeeded(Safeguard safeguard,
                             absl::FunctionRef<void(TestCluster&)> inject_faults) {
  for (const bool is_enabled : {true, false}) {
    const test_support::SafeguardOverride setting(safeguard, is_enabled);
    TestCluster cluster(ClusterOptions{});
    cluster.RunFor(seconds(1));
    inject_faults(cluster);
    cluster.RunFor(seconds(5));
    if (is_enabled) {
      EXPECT_THAT(cluster.violations, IsEmpty());
    } else {
      EXPECT_THAT(cluster.violations, Contains(HasSubstr("stale read")));
    }
  }
}

TEST(SafeguardTest, LeaseStopsTheReadsOfAnIsolatedPrimary) {
  ExpectSafeguardIsNeeded(Safeguard::kChecksLease, [](TestCluster& cluster) {
    cluster.master.disconnected_node_ids.insert(1);
    cluster.simulator.fabric().SetIsolated(TestCluster::GetHostName(1), true);
  });
}

TEST(SafeguardTest, EpochCheckStopsAPrimaryThatMissedItsReplacement) {
  ExpectSafeguardIsNeeded(Safeguard::kChecksEpoch, [](TestCluster& cluster) {
    cluster.master.disconnected_node_ids.insert(1);
  });
}

TEST(SafeguardTest, SyncKeepsAcknowledgedWritesThroughAPowerLoss) {
  for (const bool is_sync_ignored : {false, true}) {
    TestCluster cluster({});
    cluster.RunFor(seconds(1));
    for (const NodeId id : {1, 2}) cluster.GetHost(id).disk().SetSyncIgnored(is_sync_ignored);
    // Each unsynced block survives with probability 1/3, so there must be many.
    cluster.RunFor(milliseconds(500));
    for (const NodeId id : {1, 2}) cluster.CutPower(id);
    for (const NodeId id : {1, 2}) cluster.StartLeaf(id);
    // The leaves notice lost records, and refuse to serve.
    EXPECT_EQ(cluster.WaitForWrites(seconds(5)) && cluster.violations.empty(), !is_sync_ignored);
  }
}

TEST(SafeguardTest, InSyncRuleKeepsAcknowledgedWritesThroughAPromotion) {
  ExpectSafeguardIsNeeded(Safeguard::kWaitsForReplicas, [](TestCluster& cluster) {
    cluster.SetBlocked(1, 2, true);
    cluster.RunFor(milliseconds(100));
    cluster.CutPower(1);
  });
}

TEST(SafeguardTest, RestartVerificationStopsAnOldDisk) {
  ExpectSafeguardIsNeeded(Safeguard::kVerifiesRestart, [](TestCluster& cluster) {
    const TestCluster::DiskImage image = cluster.CaptureDisk(2);
    cluster.RunFor(milliseconds(100));
    cluster.RestoreDisk(2, image);
    cluster.KillLeaf(1);
    cluster.StartLeaf(2);
  });
}

}  // namespace
}  // namespace twinleaf::replication
