#ifndef TWINLEAF_TOPOLOGY_PLACEMENT_H_
#define TWINLEAF_TOPOLOGY_PLACEMENT_H_

#include <cstdint>
#include <vector>

#include "base/identifiers.h"
#include "topology/cluster_map.h"

namespace twinleaf::topology {

// A change of a partition's home leaf.
struct PartitionMove {
  PartitionId partition = 0;
  // Zero at the first placement.
  NodeId source_id = 0;
  NodeId target_id = 0;
};

// Returns the leaves, in the natural order of their names ("leaf-2" before "leaf-10").
std::vector<const Node*> GetLeavesByName(const ClusterState& state);

// Returns the fewest moves after which the numbers of partitions at home on the paired leaves
// differ by at most one. A pair with a leaf that is down keeps what it has. A RebalanceChange makes
// exactly these moves.
std::vector<PartitionMove> PlanRebalance(const ClusterState& state);

// Like PlanRebalance(), but moves only the partitions whose home leaf has no partner.
std::vector<PartitionMove> PlanEvacuation(const ClusterState& state);

// Counts the partitions whose copies are not yet where `state.home_leaf_ids` and the assignments
// of the leaves put them. A leaf that is down is not waited for. Zero means that the operator's
// commands have taken full effect.
uint32_t CountMisplacedPartitions(const ClusterState& state);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_PLACEMENT_H_
