#ifndef TWINLEAF_STORAGE_LSM_ROW_STORE_H_
#define TWINLEAF_STORAGE_LSM_ROW_STORE_H_

#include <cstddef>
#include <memory>
#include <string>

#include "io/environment.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

class IndexCache;

// Opens the row stores of one leaf, one per shard, within one memory limit. They use the
// real file system. Thread-safe.
class LsmStoreFactory {
 public:
  // The stores' caches and memtables together take at most two thirds of `memory_limit`.
  LsmStoreFactory(size_t memory_limit, size_t shard_count);

  // Opens or creates the store in `directory` for the loop of `environment`. Blocks.
  StatusOr<std::unique_ptr<RowStore>> OpenStore(const std::string& directory,
                                                const io::Environment& environment) const;

 private:
  // Of each store.
  size_t memtable_size_;
  size_t row_cache_size_;
  std::shared_ptr<IndexCache> index_cache_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_ROW_STORE_H_
