#ifndef TWINLEAF_STORAGE_ROCKSDB_UNCACHED_SNAPSHOT_H_
#define TWINLEAF_STORAGE_ROCKSDB_UNCACHED_SNAPSHOT_H_

#include <rocksdb/cache.h>
#include <rocksdb/db.h>

#include <memory>

#include "storage/row_store.h"

namespace twinleaf::storage {

// Returns a block cache that forwards to `cache`, and that uncached snapshots bypass.
std::shared_ptr<rocksdb::Cache> WrapBlockCache(std::shared_ptr<rocksdb::Cache> cache);

// Returns a snapshot that reads each block from the disk. `database` must use WrapBlockCache() and
// GetTableFileEnvironment().
std::shared_ptr<RowReader> CreateUncachedRocksDbSnapshot(rocksdb::DB* database);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_UNCACHED_SNAPSHOT_H_
