#ifndef TWINLEAF_BASE_PHASE_TIMES_H_
#define TWINLEAF_BASE_PHASE_TIMES_H_

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <string_view>

#include "base/time.h"

namespace twinleaf {

// What a statement is doing or waiting for. It is in exactly one phase at any time; while it waits
// for several leaves, that is the phase of the last one to reply. docs/operations/monitoring.md
// defines the phases. Messages list them in this order, so add new ones at the end.
enum class Phase : uint8_t {
  kAggregatorQueue,
  kPlanning,
  kAggregatorExecution,
  kNetwork,
  kLeafQueue,
  kLeafExecution,
  kLockWait,
  kDiskRead,
  kLogSync,
  kReplication,
  kClusterWait,  // For a failover, a planned move, the master or the cluster clock.
  kClientWait,   // For the client to read a result or to send a file.
};

// Indexed by Phase.
inline constexpr auto kPhaseNames = std::to_array<std::string_view>(
    {"aggregator_queue", "planning", "aggregator_execution", "network", "leaf_queue",
     "leaf_execution", "lock_wait", "disk_read", "log_sync", "replication", "cluster_wait",
     "client_wait"});
inline constexpr size_t kPhaseCount = kPhaseNames.size();

// The phases that a leaf measures.
inline constexpr std::array kLeafPhases = {Phase::kLeafQueue, Phase::kLeafExecution,
                                           Phase::kLockWait,  Phase::kDiskRead,
                                           Phase::kLogSync,   Phase::kReplication};

// A duration for each phase.
struct PhaseTimes {
  Duration& operator[](Phase phase) { return durations[static_cast<size_t>(phase)]; }
  Duration operator[](Phase phase) const { return durations[static_cast<size_t>(phase)]; }

  PhaseTimes& operator+=(const PhaseTimes& other) {
    for (size_t i = 0; i < kPhaseCount; ++i) durations[i] += other.durations[i];
    return *this;
  }
  PhaseTimes& operator-=(const PhaseTimes& other) {
    for (size_t i = 0; i < kPhaseCount; ++i) durations[i] -= other.durations[i];
    return *this;
  }

  Duration GetTotal() const {
    return std::accumulate(durations.begin(), durations.end(), Duration());
  }

  Phase FindLongestPhase() const {
    return static_cast<Phase>(std::ranges::max_element(durations) - durations.begin());
  }

  std::array<Duration, kPhaseCount> durations{};
};

// The sums over some statements or requests.
struct PhaseTotals {
  PhaseTotals& operator+=(const PhaseTotals& other) {
    count += other.count;
    times += other.times;
    return *this;
  }

  uint64_t count = 0;
  PhaseTimes times;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_PHASE_TIMES_H_
