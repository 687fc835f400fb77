#ifndef TWINLEAF_MASTER_DATA_LOSS_H_
#define TWINLEAF_MASTER_DATA_LOSS_H_

#include "base/status.h"
#include "master/map_editor.h"

// The FORCE of an operator's command for a leaf. After an error the caller discards the state.
namespace twinleaf::master {

// Makes each partition that waits for its in-sync copy on `leaf`, which must be down, continue from
// another copy.
Status AbandonCopies(MapEditor& editor, const topology::Node& leaf);

// Makes each partition whose primary refuses service continue from its copy on `leaf`, which must
// be up.
Status ForceCopies(MapEditor& editor, const topology::Node& leaf);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_DATA_LOSS_H_
