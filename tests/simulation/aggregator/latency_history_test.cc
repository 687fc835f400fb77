#include "aggregator/diagnostics/latency_history.h"

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

TEST(LatencyHistogramTest, QuantilesAreWithinASixteenthOfTheTruth) {
  for (Duration duration = 8us; duration < 1h; duration = duration * 11 / 10) {
    LatencyHistogram histogram;
    histogram.Record(2 * duration);
    for (int i = 0; i < 98; ++i) histogram.Record(duration);
    histogram.Record(duration / 2);
    LatencyHistogram copy;
    copy.AddCounts(histogram.first_bucket(), histogram.counts());
    EXPECT_LE(std::chrono::abs(copy.GetQuantile(0.99) - duration), duration / 16);
    EXPECT_LT(copy.GetQuantile(0.01), copy.GetQuantile(0.02));
  }
  EXPECT_EQ(LatencyHistogram::FindBucket(Duration::max()), LatencyHistogram::kBucketCount - 1);
}

class SlowLeafTest : public ClusterFixture {
 protected:
  // Gives each leaf `count` requests of 1 ms in the network.
  void SetUsualRequests(uint64_t count) {
    for (const simulation::SimulatedNode* leaf : cluster_->leaves()) {
      round_trips_[leaf->id()] = {count};
      AddDelay(*leaf, Phase::kNetwork, 1ms);
    }
  }

  void AddDelay(const simulation::SimulatedNode& leaf, Phase phase, Duration mean) {
    PhaseTotals& requests = round_trips_[leaf.id()];
    requests.times[phase] += mean * static_cast<int64_t>(requests.count);
  }

  std::string DescribeSlowLeaves() const {
    std::string text;
    for (const SlowLeaf& leaf : FindSlowLeaves(round_trips_, cluster_->GetMap())) {
      text += fmt::format("{} {}", leaf.name, kPhaseNames[static_cast<size_t>(leaf.phase)]);
    }
    return text;
  }

  LeafRoundTrips round_trips_;
};

TEST_F(SlowLeafTest, NamesTheCauseAndNotThePartnerThatWaitsForIt) {
  for (const int leaf_count : {2, 6}) {
    StartCluster({.leaf_count = leaf_count});
    round_trips_.clear();
    const simulation::SimulatedNode& leaf = cluster_->GetLeaf(1);
    const simulation::SimulatedNode& partner = *cluster_->FindPartner(leaf);
    SetUsualRequests(1000);
    AddDelay(partner, Phase::kLockWait, 50ms);
    AddDelay(partner, Phase::kLeafExecution, 50ms);
    EXPECT_EQ(DescribeSlowLeaves(), "");
    AddDelay(partner, Phase::kReplication, 10ms);
    EXPECT_EQ(DescribeSlowLeaves(), leaf.name() + " replication");
    AddDelay(leaf, Phase::kLeafQueue, 15ms);
    EXPECT_EQ(DescribeSlowLeaves(), leaf.name() + " leaf_queue");

    SetUsualRequests(2);
    AddDelay(leaf, Phase::kLogSync, 100ms);
    EXPECT_EQ(DescribeSlowLeaves(), "");
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
