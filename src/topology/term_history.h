#ifndef TWINLEAF_TOPOLOGY_TERM_HISTORY_H_
#define TWINLEAF_TOPOLOGY_TERM_HISTORY_H_

#include <cstdint>

#include "topology/cluster_map.pb.h"

// Voters that all return with old disks, such as a sole voter, commit versions of the map a second
// time. The recorded terms tell such a history from the first one.
namespace twinleaf::topology {

// Records that a master with the election term `term_id` writes the next version of `state`.
void RecordTermStart(uint64_t term_id, bool is_forced, ClusterState& state);

// Returns the election term that wrote `state`, or zero if none is recorded.
uint64_t GetTermId(const ClusterState& state);

// Returns whether `newer`, which has a higher version, is known to lack catalog changes of `known`
// that no forced election has given up.
bool LacksCatalogChanges(const ClusterState& newer, const ClusterState& known);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_TERM_HISTORY_H_
