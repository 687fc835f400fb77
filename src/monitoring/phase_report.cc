#include "monitoring/phase_report.h"

#include <chrono>
#include <string>
#include <utility>

namespace twinleaf::monitoring {
namespace {

int64_t CountMicroseconds(Duration duration) { return duration / std::chrono::microseconds(1); }

// The count, and then the microseconds of each phase.
nlohmann::json DescribeTotals(const PhaseTotals& totals) {
  nlohmann::json numbers = nlohmann::json::array({totals.count});
  for (const Duration duration : totals.times.durations) {
    numbers.push_back(CountMicroseconds(duration));
  }
  return numbers;
}

}  // namespace

nlohmann::json BuildLatencyReport(const aggregator::LatencyHistory& history, MonotonicTime now) {
  nlohmann::json intervals = nlohmann::json::array();
  for (const aggregator::LatencyHistory::Interval& interval : history.ListIntervals()) {
    nlohmann::json entry = {
        {"age_milliseconds", (now - interval.end_time) / std::chrono::milliseconds(1)}};
    for (size_t i = 0; i < interval.statements.size(); ++i) {
      if (interval.statements[i].count == 0) continue;
      entry[std::string(aggregator::kStatementClassNames[i])] =
          DescribeTotals(interval.statements[i]);
    }
    intervals.push_back(std::move(entry));
  }
  nlohmann::json slow_leaves = nlohmann::json::array();
  for (const aggregator::SlowLeaf& leaf : history.ListSlowLeaves()) {
    slow_leaves.push_back({{"name", leaf.name},
                           {"phase", kPhaseNames[static_cast<size_t>(leaf.phase)]},
                           {"delay_microseconds", CountMicroseconds(leaf.delay)},
                           {"usual_delay_microseconds", CountMicroseconds(leaf.usual_delay)}});
  }
  return {{"phases", kPhaseNames},
          {"intervals", std::move(intervals)},
          {"slow_leaves", std::move(slow_leaves)}};
}

nlohmann::json BuildPhaseReport(const aggregator::AggregatorServer& server,
                                const topology::ClusterMap& map) {
  const auto histograms = server.GetPhaseHistograms();
  nlohmann::json statements = nlohmann::json::object();
  for (size_t i = 0; i < histograms->size(); ++i) {
    nlohmann::json& buckets = statements[std::string(aggregator::kStatementClassNames[i])];
    for (const aggregator::PhaseHistogram::Bucket& bucket : (*histograms)[i].buckets) {
      buckets.push_back(DescribeTotals({bucket.count.value(), bucket.GetTimes()}));
    }
  }
  nlohmann::json bounds = nlohmann::json::array();
  for (size_t i = 0; i <= histograms->front().buckets.size(); ++i) {
    bounds.push_back(CountMicroseconds(aggregator::PhaseHistogram::GetLowerBound(i)));
  }
  nlohmann::json leaves = nlohmann::json::object();
  for (const auto& [id, requests] : server.GetLatencyHistory().GetLeafTotals()) {
    if (const topology::Node* leaf = map.FindNode(id))
      leaves[leaf->name()] = DescribeTotals(requests);
  }
  return {{"phases", kPhaseNames},
          {"bucket_bounds_microseconds", std::move(bounds)},
          {"statements", std::move(statements)},
          {"leaves", std::move(leaves)}};
}

}  // namespace twinleaf::monitoring
