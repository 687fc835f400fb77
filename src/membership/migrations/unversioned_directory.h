#ifndef TWINLEAF_MEMBERSHIP_MIGRATIONS_UNVERSIONED_DIRECTORY_H_
#define TWINLEAF_MEMBERSHIP_MIGRATIONS_UNVERSIONED_DIRECTORY_H_

#include "base/status.h"
#include "io/disk.h"
#include "membership/node_files.h"

namespace twinleaf::membership {

// Gives the data directory of a release before 0.4.0 the first cluster version, in `identity` and
// in its file. Those releases refuse the directory from then on. Fails without a change if this
// release cannot read the directory's catalog. Does nothing for any other directory. Blocks.
Status MigrateUnversionedDirectory(io::Disk& disk, const NodeFiles& files, NodeIdentity& identity);

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_MIGRATIONS_UNVERSIONED_DIRECTORY_H_
