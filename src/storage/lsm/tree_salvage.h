#ifndef TWINLEAF_STORAGE_LSM_TREE_SALVAGE_H_
#define TWINLEAF_STORAGE_LSM_TREE_SALVAGE_H_

#include "storage/lsm/table_directory.h"
#include "storage/row_store.h"

// Keeps the intact partitions of a damaged tree, which is not open. Both functions block.
namespace twinleaf::storage {

// Copies them to `target`, and changes no file of the tree.
Status CopyIntactTreePartitions(TableDirectory& tables, RowStore& target);

// Removes the other partitions from the tree. A new quarantine directory first gets hard links to
// the manifest and to each table that has their rows, so this needs almost no disk space.
Status RemoveDamagedTreePartitions(TableDirectory& tables);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TREE_SALVAGE_H_
