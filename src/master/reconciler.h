#ifndef TWINLEAF_MASTER_RECONCILER_H_
#define TWINLEAF_MASTER_RECONCILER_H_

#include <set>
#include <span>
#include <vector>

#include "base/identifiers.h"
#include "topology/cluster_map.h"

namespace twinleaf::master {

// Returns false if partition `id` serves on exactly its intended leaves, so that
// ReconcilePartitions() would not change it whatever its other arguments are.
bool NeedsReconciliation(const topology::ClusterState& state, PartitionId id);

struct ReconciliationResult {
  std::vector<PartitionId> changed_ids;
  bool has_new_move = false;
};

// Takes the next safe step of every partition toward its home leaf and that leaf's partner:
// promotion, then new copies, then the move of the primary, then the removal of other copies. It
// keeps no state outside the map, so a new master simply continues. It never takes a partition
// below two available copies, and plans no move of a primary to one of `fresh_leaf_ids`. It drops
// failed replicas on behalf of the primaries in `cut_node_ids`, which run but cannot ask for that.
// `lost_node_ids` have been down for seconds. `partition_ids` must include all partitions for which
// NeedsReconciliation() holds.
ReconciliationResult ReconcilePartitions(topology::ClusterState& state,
                                         std::span<const PartitionId> partition_ids,
                                         const std::set<NodeId>& fresh_leaf_ids,
                                         const std::set<NodeId>& cut_node_ids,
                                         const std::set<NodeId>& lost_node_ids);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_RECONCILER_H_
