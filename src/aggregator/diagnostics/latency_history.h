#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_LATENCY_HISTORY_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_LATENCY_HISTORY_H_

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "aggregator/statistics.h"
#include "base/identifiers.h"
#include "base/phase_times.h"
#include "topology/cluster_map.h"

namespace twinleaf::aggregator {

using LeafRoundTrips = std::map<NodeId, PhaseTotals>;

// A leaf that delays its requests much more than the other leaves do.
struct SlowLeaf {
  std::string name;
  // The mean for each request, of this leaf and of the median other one.
  Duration delay{};
  Duration usual_delay{};
  Phase phase{};  // The largest part of `delay`.
};

// A leaf's delay is the time of its requests in the network, in its queue and on its disk, or else
// the time for which its partner's requests wait for replication. Execution and lock waits depend
// on the statements, and do not count. Of a pair, only the slower leaf is returned. The slowest
// leaf is the first.
std::vector<SlowLeaf> FindSlowLeaves(const LeafRoundTrips& round_trips,
                                     const topology::ClusterMap& map);

// The last minutes of one aggregator's statements, and its requests to each leaf. Thread-safe.
class LatencyHistory {
 public:
  static constexpr size_t kMaxIntervalCount = 300;
  // The latest intervals, in which slow leaves are found.
  static constexpr size_t kLeafIntervalCount = 15;

  struct Interval {
    MonotonicTime end_time;
    // By StatementClass, the statements that have ended.
    std::array<PhaseTotals, kStatementClassNames.size()> statements;
  };

  // Adds to the present interval.
  void AddLeafRoundTrips(const LeafRoundTrips& round_trips);

  // Call it once a second. `histograms` has all statements since the start.
  void EndInterval(const PhaseHistograms& histograms, const topology::ClusterMap& map,
                   MonotonicTime now);

  // The oldest is the first.
  std::vector<Interval> ListIntervals() const;
  std::vector<SlowLeaf> ListSlowLeaves() const;
  // Since the start, for the leaves of the latest map.
  LeafRoundTrips GetLeafTotals() const;

 private:
  mutable std::mutex mutex_;
  Interval totals_;  // From the start to the end of the latest interval.
  std::deque<Interval> intervals_;
  std::deque<LeafRoundTrips> leaf_intervals_{1};  // The last is the present one.
  LeafRoundTrips leaf_totals_;
  std::vector<SlowLeaf> slow_leaves_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_LATENCY_HISTORY_H_
