#ifndef TWINLEAF_TOPOLOGY_FAILURE_DOMAINS_H_
#define TWINLEAF_TOPOLOGY_FAILURE_DOMAINS_H_

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "topology/cluster_status.h"

namespace twinleaf::topology {

// The counts cover the nodes that have answered and are not declared down.
struct FailureDomain {
  uint32_t aggregator_count = 0;
  uint32_t leaf_count = 0;
  uint32_t voter_count = 0;
  // The partitions that have an in-sync copy in this domain and in no other.
  uint32_t sole_partition_count = 0;
  // Why the loss of the whole domain would stop service. Empty if the cluster would survive it.
  std::string_view outage_cause;
};

// Returns the failure domains by name.
std::map<std::string, FailureDomain> AnalyzeFailureDomains(const ClusterStatus& status);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_FAILURE_DOMAINS_H_
