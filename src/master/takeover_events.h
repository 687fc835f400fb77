#ifndef TWINLEAF_MASTER_TAKEOVER_EVENTS_H_
#define TWINLEAF_MASTER_TAKEOVER_EVENTS_H_

#include <map>
#include <span>

#include "base/identifiers.h"
#include "master/map_editor.h"

namespace twinleaf::master {

// By partition, the stale copy that is nominated to take over.
using Nominations = std::map<PartitionId, NodeId>;

// Visits only `partition_ids`.
Nominations ListNominations(const topology::ClusterState& state,
                            std::span<const PartitionId> partition_ids);

// Adds the events "takeover_started" and "takeover_cancelled", one for each candidate, for the
// differences between `former_nominations` and `nominations`, which are those of the edited map.
void ReportNominationChanges(MapEditor& editor, const Nominations& former_nominations,
                             const Nominations& nominations);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_TAKEOVER_EVENTS_H_
