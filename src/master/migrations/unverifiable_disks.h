#ifndef TWINLEAF_MASTER_MIGRATIONS_UNVERIFIABLE_DISKS_H_
#define TWINLEAF_MASTER_MIGRATIONS_UNVERIFIABLE_DISKS_H_

#include "master/map_editor.h"

namespace twinleaf::master {

// Adds the event `disk_not_verified` if `request`, which is not applied yet, returns a copy to
// service that was the only one under release 0.2.0. No node can tell whether that copy is a stale
// disk image. See journal/design/unverifiable-disks.md.
void ReportUnverifiableDisks(MapEditor& editor, const topology::PartitionChanges& request);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_MIGRATIONS_UNVERIFIABLE_DISKS_H_
