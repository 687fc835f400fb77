#ifndef TWINLEAF_STORAGE_LSM_LSM_ROW_STORE_H_
#define TWINLEAF_STORAGE_LSM_LSM_ROW_STORE_H_

#include <cstddef>
#include <memory>
#include <string>

#include "io/environment.h"
#include "io/table_disk.h"
#include "storage/store_factory.h"

namespace twinleaf::storage {

class IndexCache;

// Opens row stores on LsmTree.
class LsmStoreFactory final : public StoreFactory {
 public:
  // `disk` is that of the stores' environments, and must outlive the stores.
  LsmStoreFactory(io::TableDisk* disk, size_t memory_limit, size_t shard_count);

 private:
  StatusOr<std::unique_ptr<RowStore>> OpenIntactStore(
      const std::string& directory, const io::Environment& environment) const override;
  Status SalvageStore(const std::string& directory, RowStore& target,
                      const io::Environment& environment) const override;
  StatusOr<bool> SalvageStoreInPlace(const std::string& directory) const override;
  uint64_t GetReadErrorCount() const override { return disk_->GetReadErrorCount(); }

  io::TableDisk* disk_;
  StoreSizes sizes_;
  std::shared_ptr<IndexCache> index_cache_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_LSM_ROW_STORE_H_
