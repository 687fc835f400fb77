#include "storage/storage_engine.h"

#include <algorithm>

#include "storage/lsm/lsm_row_store.h"
#include "storage/lsm/manifest.h"
#include "storage/rocksdb/rocksdb_row_store.h"

namespace twinleaf::storage {
namespace {

// Any file of an engine counts, so the loss of one file does not hand the rest to the other engine.
std::optional<StorageEngine> DetectEngineFromFiles(io::Disk& disk, const std::string& directory) {
  const auto names = disk.ListDirectory(directory);
  if (!names.ok()) return std::nullopt;
  for (const std::string& name : *names) {
    if (name == Manifest::kFileName || TableDirectory::IsTableName(name))
      return StorageEngine::kLsm;
  }
  // RocksDbStoreFactory creates this directory first.
  if (std::ranges::count(*names, "load") + std::ranges::count(*names, "CURRENT") > 0) {
    return StorageEngine::kRocksDb;
  }
  if (io::ReadCheckedFile(disk, directory + "/format", kLsmFormatVersion).ok()) {
    return StorageEngine::kLsm;
  }
  return std::nullopt;
}

}  // namespace

std::optional<StorageEngine> DetectStorageEngine(io::Disk& disk, const std::string& directory) {
  const std::optional<StorageEngine> engine = DetectEngineFromFiles(disk, directory);
  return engine ? engine : DetectEngineFromFiles(disk, directory + kSalvageSuffix);
}

std::unique_ptr<StoreFactory> CreateStoreFactory(StorageEngine engine, io::TableDisk* disk,
                                                 size_t memory_limit, size_t shard_count) {
  if (engine == StorageEngine::kLsm) {
    return std::make_unique<LsmStoreFactory>(disk, memory_limit, shard_count);
  }
  return std::make_unique<RocksDbStoreFactory>(memory_limit, shard_count);
}

}  // namespace twinleaf::storage
