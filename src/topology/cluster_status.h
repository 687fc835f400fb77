#ifndef TWINLEAF_TOPOLOGY_CLUSTER_STATUS_H_
#define TWINLEAF_TOPOLOGY_CLUSTER_STATUS_H_

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "topology/cluster_map.h"
#include "topology/cluster_status.pb.h"

namespace twinleaf::topology {

struct PartitionStatus {
  // The map's primary answered, and serves the partition.
  bool is_serving = false;
  // The copies that are in sync in the map and that serve or replicate.
  uint32_t live_copy_count = 0;
  // The reports of the map's copies, by leaf. A leaf that did not answer is missing.
  std::map<NodeId, CopyStatus> copies;
};

// The map together with what the nodes themselves reported a moment ago.
struct ClusterStatus {
  // Combines `map` with the reports of the nodes that answered.
  static ClusterStatus Create(ClusterMapPointer map, const std::vector<NodeStatus>& reports);

  uint32_t CountUnavailablePartitions() const;
  // Counts the partitions that serve with fewer than two live copies.
  uint32_t CountSingleCopyPartitions() const;
  // Returns how far the node's wall clock is ahead of the master's, if the node has reported it.
  std::optional<int64_t> FindClockOffsetMicroseconds(NodeId node_id) const;

  ClusterMapPointer map;
  // The node that reported itself as master, or zero.
  NodeId master_id = 0;
  // The map versions of the nodes that answered.
  std::map<NodeId, uint64_t> map_versions;
  // Their active cluster versions.
  std::map<NodeId, ClusterVersion> cluster_versions;
  // The sums over the shards of each leaf that answered.
  std::map<NodeId, RequestLoad> loads;
  // The same, with the least free space that a shard has reported.
  std::map<NodeId, DiskUsage> disk_usages;
  // Of each node that answered.
  std::map<NodeId, NodeHealth> health_reports;
  // Indexed by partition id.
  std::vector<PartitionStatus> partitions;
};

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_CLUSTER_STATUS_H_
