#ifndef TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_ROW_STORE_H_
#define TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_ROW_STORE_H_

#include <cstddef>
#include <memory>
#include <string>

#include "io/environment.h"
#include "storage/store_factory.h"

namespace rocksdb {
class Cache;
class Env;
}  // namespace rocksdb

namespace twinleaf::storage {

// Opens row stores on RocksDB. They use the real file system.
class RocksDbStoreFactory final : public StoreFactory {
 public:
  RocksDbStoreFactory(size_t memory_limit, size_t shard_count);

 private:
  StatusOr<std::unique_ptr<RowStore>> OpenIntactStore(
      const std::string& directory, const io::Environment& environment) const override;
  Status SalvageStore(const std::string& directory, RowStore& target,
                      const io::Environment& environment) const override;
  uint64_t GetReadErrorCount() const override;

  StoreSizes sizes_;
  std::shared_ptr<rocksdb::Cache> block_cache_;
  std::shared_ptr<rocksdb::Env> file_environment_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROCKSDB_ROCKSDB_ROW_STORE_H_
