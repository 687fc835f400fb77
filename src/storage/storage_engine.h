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
  kRocksDb,
  // Takes less CPU time for data beyond memory, and frees space sooner. It is not the default,
  // because it has not run for long on large data. Choose it for one leaf of a pair to try it, or
  // where that speed matters more (journal/design/storage-engine.md).
  kLsm,
};

// Returns the engine of the store in `directory`, or nothing if there is none. Blocks.
std::optional<StorageEngine> DetectStorageEngine(io::Disk& disk, const std::string& directory);

// `disk` is that of the stores' environments, and must outlive the stores.
std::unique_ptr<StoreFactory> CreateStoreFactory(StorageEngine engine, io::TableDisk* disk,
                                                 size_t memory_limit, size_t shard_count);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_STORAGE_ENGINE_H_
