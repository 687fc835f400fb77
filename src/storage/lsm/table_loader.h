#ifndef TWINLEAF_STORAGE_LSM_TABLE_LOADER_H_
#define TWINLEAF_STORAGE_LSM_TABLE_LOADER_H_

#include <memory>

#include "storage/lsm/lsm_tree.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// Returns a loader that writes tables, stages them in the manifest, and then moves them to their
// levels in one atomic step. Rows go to the last level. Called by the tree's writer, which must
// seal the layer after each deletion of `partition` while the loader exists. `tree` must outlive
// the loader.
std::unique_ptr<PartitionLoader> CreateTableLoader(LsmTree* tree, PartitionId partition);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TABLE_LOADER_H_
