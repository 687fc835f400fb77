#ifndef TWINLEAF_TOPOLOGY_WITNESS_SELECTION_H_
#define TWINLEAF_TOPOLOGY_WITNESS_SELECTION_H_

#include <absl/functional/function_ref.h>

#include <vector>

#include "topology/cluster_map.h"

namespace twinleaf::topology {

inline constexpr size_t kWitnessCount = 3;

// Returns the best witnesses for the partitions of `leaf_id`, sorted: up to kWitnessCount running
// nodes outside its pair, for which `is_excluded` is false, and which are unlikely to fail
// together. Partners get the same result, and different pairs spread over the cluster.
std::vector<NodeId> ChooseWitnesses(const ClusterState& state, NodeId leaf_id,
                                    absl::FunctionRef<bool(NodeId)> is_excluded);

// Returns the nodes that may have records of `partition`: its former and its present witnesses.
std::vector<NodeId> ListRecordHolders(const Partition& partition);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_WITNESS_SELECTION_H_
