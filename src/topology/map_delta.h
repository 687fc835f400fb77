#ifndef TWINLEAF_TOPOLOGY_MAP_DELTA_H_
#define TWINLEAF_TOPOLOGY_MAP_DELTA_H_

#include <span>

#include "base/identifiers.h"
#include "base/status.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::topology {

// Returns what turns `base` into `target`, a later version of the same cluster.
// ClusterMap::CreateFromDelta() applies it.
MapDelta ComputeDelta(const ClusterState& base, const ClusterState& target);
// The same, if only the partitions with the ascending `partition_ids` can differ.
MapDelta ComputeDelta(const ClusterState& base, const ClusterState& target,
                      std::span<const PartitionId> partition_ids);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_MAP_DELTA_H_
