#ifndef TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_ROW_STORE_H_
#define TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_ROW_STORE_H_

#include <cstddef>
#include <memory>
#include <string>

#include "io/environment.h"
#include "storage/row_store.h"

namespace rocksdb {
class Cache;
class Env;
}  // namespace rocksdb

namespace twinleaf::storage {

// Opens the RocksDB row stores of one leaf, one per shard, within one memory limit. They use the
// real file system. Thread-safe.
class RocksDbStoreFactory {
 public:
  // The stores' caches and write buffers together take at most two thirds of `memory_limit`.
  RocksDbStoreFactory(size_t memory_limit, size_t shard_count);

  // Opens or creates the store in `directory` for the loop of `environment`. Blocks. If a
  // partition's checkpoint is damaged, it quarantines the files and keeps the intact partitions.
  StatusOr<std::unique_ptr<RowStore>> OpenStore(const std::string& directory,
                                                const io::Environment& environment) const;

 private:
  StatusOr<std::unique_ptr<RowStore>> OpenIntactStore(const std::string& directory,
                                                      const io::Environment& environment) const;
  Status SalvageStore(const std::string& source_directory, const std::string& target_directory,
                      const io::Environment& environment) const;

  // Of each store.
  size_t write_buffer_size_;
  size_t row_cache_size_;
  // Of all stores together.
  size_t reserved_disk_size_;
  std::shared_ptr<rocksdb::Cache> block_cache_;
  std::shared_ptr<rocksdb::Env> file_environment_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_ROW_STORE_H_
