#ifndef TWINLEAF_STORAGE_ROCKSDB_IMPORT_H_
#define TWINLEAF_STORAGE_ROCKSDB_IMPORT_H_

#include "storage/lsm/table_run.h"

namespace twinleaf::storage {

// Copies all rows of the RocksDB database at the path of `directory`, the format up to release
// 0.2.0, into new tables. It does not change the database. Blocks.
StatusOr<TableRun> ImportRocksDb(TableDirectory& directory);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_IMPORT_H_
