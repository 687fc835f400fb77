#include "aggregator/diagnostics/latency_history.h"

#include <algorithm>
#include <chrono>
#include <functional>

namespace twinleaf::aggregator {
namespace {

// A slow leaf exceeds the usual delay by this factor, by this much for each request, and by this
// much in total. The last limit keeps a single late reply in an idle cluster from counting.
constexpr int kSlowLeafFactor = 3;
constexpr Duration kMinExcessDelay = std::chrono::milliseconds(2);
constexpr Duration kMinTotalExcessDelay = std::chrono::milliseconds(500);

struct LeafDelay {
  Duration mean{};
  uint64_t request_count = 0;
  Phase phase{};
};

LeafDelay MeasureOwnDelay(const PhaseTotals& requests) {
  LeafDelay delay{.request_count = requests.count, .phase = Phase::kNetwork};
  for (const Phase phase :
       {Phase::kNetwork, Phase::kLeafQueue, Phase::kDiskRead, Phase::kLogSync}) {
    delay.mean += requests.times[phase] / static_cast<int64_t>(requests.count);
    if (requests.times[phase] > requests.times[delay.phase]) delay.phase = phase;
  }
  return delay;
}

}  // namespace

std::vector<SlowLeaf> FindSlowLeaves(const LeafRoundTrips& round_trips,
                                     const topology::ClusterMap& map) {
  std::map<NodeId, LeafDelay> delays;
  const auto raise_delay = [&](NodeId id, const LeafDelay& delay) {
    if (map.FindNode(id) != nullptr && delay.mean >= delays[id].mean) delays[id] = delay;
  };
  for (const auto& [id, requests] : round_trips) {
    const topology::Node* leaf = map.FindNode(id);
    if (leaf == nullptr || requests.count == 0) continue;
    raise_delay(id, MeasureOwnDelay(requests));
    raise_delay(leaf->partner_id(),
                {requests.times[Phase::kReplication] / static_cast<int64_t>(requests.count),
                 requests.count, Phase::kReplication});
  }
  if (delays.size() < 2) return {};
  std::vector<Duration> means;
  means.reserve(delays.size());
  for (const auto& [id, delay] : delays) means.push_back(delay.mean);
  std::ranges::sort(means);
  // The median of all but one leaf that is above it.
  const Duration usual_delay = means[(means.size() - 2) / 2];

  std::vector<SlowLeaf> slow_leaves;
  for (const auto& [id, delay] : delays) {
    const topology::Node& leaf = *map.FindNode(id);
    const Duration excess = delay.mean - usual_delay;
    const auto partner = delays.find(leaf.partner_id());
    if (delay.mean < kSlowLeafFactor * usual_delay || excess < kMinExcessDelay ||
        excess * static_cast<int64_t>(delay.request_count) < kMinTotalExcessDelay ||
        (partner != delays.end() && partner->second.mean > delay.mean)) {
      continue;
    }
    slow_leaves.push_back({leaf.name(), delay.mean, usual_delay, delay.phase});
  }
  std::ranges::stable_sort(slow_leaves, std::greater(), &SlowLeaf::delay);
  return slow_leaves;
}

void LatencyHistory::AddLeafRoundTrips(const LeafRoundTrips& round_trips) {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, requests] : round_trips) {
    leaf_intervals_.back()[id] += requests;
    leaf_totals_[id] += requests;
  }
}

void LatencyHistory::EndInterval(const PhaseHistograms& histograms, const topology::ClusterMap& map,
                                 MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  if (intervals_.size() == kMaxIntervalCount) intervals_.pop_front();
  Interval& interval = intervals_.emplace_back(Interval{now});
  for (size_t i = 0; i < histograms.size(); ++i) {
    const PhaseHistogram::Bucket sum = histograms[i].SumBuckets();
    PhaseTotals& statements = interval.statements[i];
    statements = {sum.count.value() - totals_.statements[i].count, sum.GetTimes()};
    statements.times -= totals_.statements[i].times;
    totals_.statements[i] += statements;
  }

  LeafRoundTrips recent_round_trips;
  for (const LeafRoundTrips& round_trips : leaf_intervals_) {
    for (const auto& [id, requests] : round_trips) recent_round_trips[id] += requests;
  }
  slow_leaves_ = FindSlowLeaves(recent_round_trips, map);
  if (leaf_intervals_.size() == kLeafIntervalCount) leaf_intervals_.pop_front();
  leaf_intervals_.emplace_back();
  std::erase_if(leaf_totals_,
                [&](const auto& entry) { return map.FindNode(entry.first) == nullptr; });
}

std::vector<LatencyHistory::Interval> LatencyHistory::ListIntervals() const {
  const std::lock_guard lock(mutex_);
  return {intervals_.begin(), intervals_.end()};
}

std::vector<SlowLeaf> LatencyHistory::ListSlowLeaves() const {
  const std::lock_guard lock(mutex_);
  return slow_leaves_;
}

LeafRoundTrips LatencyHistory::GetLeafTotals() const {
  const std::lock_guard lock(mutex_);
  return leaf_totals_;
}

}  // namespace twinleaf::aggregator
