#ifndef TWINLEAF_MASTER_DATA_LOSS_H_
#define TWINLEAF_MASTER_DATA_LOSS_H_

#include <cstdint>
#include <set>

#include "base/status.h"
#include "master/map_editor.h"

// The FORCE of an operator's command for a leaf. After an error the caller discards the state.
// Both forms prefer another running copy if `change` reports a longer log for it.
namespace twinleaf::master {

// Makes each partition that waits for its in-sync copy on `leaf`, which must be down, continue from
// its most recent other copy. Fails if that copy is on a leaf that is down, unless the leaf
// has returned with an empty disk or is among the `abandoned_ids` of the same command.
Status AbandonCopies(MapEditor& editor, const topology::NodeChange& change,
                     const topology::Node& leaf, const std::set<NodeId>& abandoned_ids);

// Makes each partition whose primary refuses service continue from its copy on `leaf`, which must
// be up. Skips a copy that has never been complete, if a complete one runs or can return. An
// emptied copy also gives way to such a one.
Status ForceCopies(MapEditor& editor, const topology::NodeChange& change,
                   const topology::Node& leaf);

// Opens the partitions that these commands have closed to clients, for some tables or for all.
Status RecordRepairProgress(MapEditor& editor, const topology::RepairProgress& progress);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_DATA_LOSS_H_
