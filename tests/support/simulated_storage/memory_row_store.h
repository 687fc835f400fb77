#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_STORAGE_MEMORY_ROW_STORE_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_STORAGE_MEMORY_ROW_STORE_H_

#include <memory>
#include <string>

#include "io/environment.h"
#include "storage/row_store.h"

namespace twinleaf::simulated_storage {

// Opens a deterministic RowStore for the simulator, which keeps its rows in memory and saves them
// in one checked file of `directory` on the environment's disk. Like RocksDB it sometimes saves
// rows between checkpoints, and it fails `cache_miss_percent` of the cache-only reads.
StatusOr<std::unique_ptr<storage::RowStore>> OpenMemoryRowStore(const std::string& directory,
                                                                const io::Environment& environment,
                                                                int cache_miss_percent = 2);

}  // namespace twinleaf::simulated_storage

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_STORAGE_MEMORY_ROW_STORE_H_
