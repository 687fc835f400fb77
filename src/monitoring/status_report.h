#ifndef TWINLEAF_MONITORING_STATUS_REPORT_H_
#define TWINLEAF_MONITORING_STATUS_REPORT_H_

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>

#include "base/phase_times.h"
#include "base/time.h"
#include "topology/cluster_status.h"

namespace twinleaf::monitoring {

// One leaf's share of a ClusterStatus.
struct LeafSummary {
  uint64_t GetPhaseMicroseconds(Phase phase) const {
    const int index = static_cast<int>(phase);
    return index < load.phase_microseconds_size() ? load.phase_microseconds(index) : 0;
  }
  // A wait for replication is the partner's delay, so this omits it.
  uint64_t GetOwnMicroseconds() const {
    return load.total_duration_microseconds() - GetPhaseMicroseconds(Phase::kReplication);
  }

  const topology::Node* node = nullptr;
  bool is_reachable = false;
  uint32_t copy_count = 0;
  uint32_t in_sync_count = 0;
  uint32_t primary_count = 0;
  // Of the partitions of which it is the primary.
  uint32_t unavailable_count = 0;
  uint32_t single_copy_count = 0;
  // Of the copies that are catching up.
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;
  // The copies that are in sync, and the finished fractions of the others.
  double completed_copy_count = 0;
  topology::RequestLoad load;
};

// The result points into `status`.
std::map<NodeId, LeafSummary> SummarizeLeaves(const topology::ClusterStatus& status);

// Returns what the status page shows. The page computes rates from successive `sample_time` values.
nlohmann::json BuildStatusReport(const topology::ClusterStatus& status, MonotonicTime sample_time);

}  // namespace twinleaf::monitoring

#endif  // TWINLEAF_MONITORING_STATUS_REPORT_H_
