#ifndef TWINLEAF_STORAGE_ROCKSDB_TREE_MEMTABLE_H_
#define TWINLEAF_STORAGE_ROCKSDB_TREE_MEMTABLE_H_

#include <rocksdb/memtablerep.h>

#include <cstddef>
#include <memory>

#include "io/event_loop.h"

namespace twinleaf::storage {

// Returns a factory of RocksDB memtables that index their entries with an EntryTree, which takes
// fewer cache misses than the default skip list (journal/design/row-store.md). It needs the
// bytewise comparator and one writer at a time. The memtables reuse one MemoryRegion of `capacity`
// bytes, and take what exceeds it from the heap.
std::shared_ptr<rocksdb::MemTableRepFactory> CreateTreeMemtableFactory(size_t capacity,
                                                                       io::WorkerPool* workers);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_TREE_MEMTABLE_H_
