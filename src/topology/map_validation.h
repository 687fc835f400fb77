#ifndef TWINLEAF_TOPOLOGY_MAP_VALIDATION_H_
#define TWINLEAF_TOPOLOGY_MAP_VALIDATION_H_

#include "base/identifiers.h"
#include "base/status.h"
#include "topology/cluster_map.pb.h"

// The invariants on which the users of a map rely. A node checks them before it adopts anything
// that it has received. Each function returns errors::kCorruption, with the violated one.
namespace twinleaf::topology {

Status ValidateNode(const Node& node);

// Checks `state`, which is to follow `previous` on the node `local_id`. If `state` is the result of
// a `delta`, only the partitions that it changes are checked.
Status ValidateMap(const ClusterState& previous, const ClusterState& state, NodeId local_id,
                   const MapDelta* delta = nullptr);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_MAP_VALIDATION_H_
