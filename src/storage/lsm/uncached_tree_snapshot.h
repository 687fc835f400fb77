#ifndef TWINLEAF_STORAGE_LSM_UNCACHED_TREE_SNAPSHOT_H_
#define TWINLEAF_STORAGE_LSM_UNCACHED_TREE_SNAPSHOT_H_

#include <memory>

#include "storage/lsm/tree_reader.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// See RowStore::CreateUncachedSnapshot().
std::shared_ptr<RowReader> CreateUncachedTreeSnapshot(TreeReader snapshot);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_UNCACHED_TREE_SNAPSHOT_H_
