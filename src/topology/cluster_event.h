#ifndef TWINLEAF_TOPOLOGY_CLUSTER_EVENT_H_
#define TWINLEAF_TOPOLOGY_CLUSTER_EVENT_H_

#include <string>

#include "topology/cluster_map.pb.h"

namespace twinleaf::topology {

// Returns the detail of `event` for a reader without privileges. The warnings of a repair name
// databases, tables and keys.
inline std::string GetPublicDetail(const ClusterEvent& event) {
  return event.kind() == "repair_warning" ? "see information_schema.DATA_LOSS" : event.detail();
}

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_CLUSTER_EVENT_H_
