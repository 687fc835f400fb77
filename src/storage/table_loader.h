#ifndef TWINLEAF_STORAGE_TABLE_LOADER_H_
#define TWINLEAF_STORAGE_TABLE_LOADER_H_

#include <memory>

#include "storage/lsm/lsm_tree.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// Returns a loader that writes tables and adds them to the last level in one atomic step. `tree`
// has no rows of `partition`, and must outlive the loader. Called by the tree's writer.
std::unique_ptr<PartitionLoader> CreateTableLoader(LsmTree* tree, PartitionId partition);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_TABLE_LOADER_H_
