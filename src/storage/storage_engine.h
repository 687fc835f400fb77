#ifndef TWINLEAF_STORAGE_STORAGE_ENGINE_H_
#define TWINLEAF_STORAGE_STORAGE_ENGINE_H_

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "io/table_disk.h"
#include "storage/store_factory.h"

namespace twinleaf::storage {

enum class StorageEngine : uint8_t {
  // The only engine that releases before 0.4.0 can open. It is not the default, because it takes
  // more CPU time for data beyond memory. Choose it for a leaf that may have to be rolled back, or
  // for a pair whose leaves should share no engine code (journal/design/storage-engine.md).
  kRocksDb,
  kLsm,
};

// Returns the engine of the store in `directory`, or nothing if there is none. Blocks.
std::optional<StorageEngine> DetectStorageEngine(io::Disk& disk, const std::string& directory);

// `disk` is that of the stores' environments, and must outlive the stores.
std::unique_ptr<StoreFactory> CreateStoreFactory(StorageEngine engine, io::TableDisk* disk,
                                                 size_t memory_limit, size_t shard_count);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_STORAGE_ENGINE_H_
