#ifndef TWINLEAF_STORAGE_ROCKSDB_BLOCK_LOAD_MONITOR_H_
#define TWINLEAF_STORAGE_ROCKSDB_BLOCK_LOAD_MONITOR_H_

#include <absl/functional/function_ref.h>
#include <rocksdb/iterator.h>
#include <rocksdb/statistics.h>

#include <memory>

namespace twinleaf::storage {

// RocksDB 7.7 to 8.5 discards the error when an iterator enters the next file of a level and cannot
// load its first block. The iterator then skips the rest of that level with an OK status, so a scan
// loses rows and returns overwritten ones. A miss of a cache-only read is such an error too.
//
// So a failed load is detected from the thread's block cache events: a miss that no insertion
// follows. This returns the value for the database's `Options::statistics`, which delivers them.
std::shared_ptr<rocksdb::Statistics> CreateBlockLoadMonitor();

// Makes a discarded error of this thread count as damage: the disk cannot read the block.
void RecordUnreadableBlock();

// Calls `move`, which moves `iterator`. Returns the iterator's status, or the error that it has
// discarded; after an error its position is meaningless. The iterator must fill the cache.
rocksdb::Status MoveIterator(const rocksdb::Iterator& iterator, bool is_cache_only,
                             absl::FunctionRef<void()> move);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_BLOCK_LOAD_MONITOR_H_
