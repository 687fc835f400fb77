#ifndef TWINLEAF_MASTER_UPGRADE_H_
#define TWINLEAF_MASTER_UPGRADE_H_

#include "base/status.h"
#include "master/map_editor.h"

namespace twinleaf::master {

// Raises the cluster version to the newest one that any node supports. Fails, and names the nodes,
// if one does not support that version or is down. Does nothing if the cluster already has it.
Status FinalizeUpgrade(MapEditor& editor);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_UPGRADE_H_
