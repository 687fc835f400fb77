#ifndef TWINLEAF_STORAGE_STORE_FACTORY_H_
#define TWINLEAF_STORAGE_STORE_FACTORY_H_

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "io/environment.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// How the row stores of one leaf divide its memory. Their caches and write buffers together take
// at most two thirds of `memory_limit`.
struct StoreSizes {
  // A store has up to `write_buffer_count` write buffers at a time.
  StoreSizes(size_t memory_limit, size_t shard_count, size_t write_buffer_count);

  size_t store_count;
  // Of each store.
  size_t write_buffer_size;
  size_t row_cache_size;
  // Of all stores together.
  size_t block_cache_size;
  // The disk space that only the log and flushes may use, because their failure stops the node.
  size_t reserved_disk_size;
  ClaimedDiskSize claimed_disk_size = MakeClaimedDiskSize();
};

// Opens the row stores of one leaf, one per shard, with one engine. Thread-safe.
class StoreFactory {
 public:
  virtual ~StoreFactory() = default;

  // Opens or creates the store in `directory` for the loop of `environment`. Blocks. If a
  // partition's checkpoint is damaged, it quarantines the files and keeps the intact partitions.
  StatusOr<std::unique_ptr<RowStore>> OpenStore(const std::string& directory,
                                                const io::Environment& environment) const;

 protected:
  virtual StatusOr<std::unique_ptr<RowStore>> OpenIntactStore(
      const std::string& directory, const io::Environment& environment) const = 0;
  // Copies the intact partitions of the store in `directory` to `target`.
  virtual Status SalvageStore(const std::string& directory, RowStore& target,
                              const io::Environment& environment) const = 0;
  // For a disk without room for SalvageStore(). Removes the damaged partitions from the store in
  // `directory`, and quarantines only their files. Returns false if the engine cannot.
  virtual StatusOr<bool> SalvageStoreInPlace(const std::string& /*directory*/) const {
    return false;
  }
  // Returns how many reads of table files have met an unreadable sector.
  virtual uint64_t GetReadErrorCount() const = 0;

 private:
  // Makes `target_directory` a store with the intact partitions of `source_directory`.
  Status CreateSalvagedStore(const std::string& source_directory,
                             const std::string& target_directory,
                             const io::Environment& environment) const;
};

// Ends the name of the directory that will replace a damaged store.
inline constexpr char kSalvageSuffix[] = ".salvaged";

// Implements RowStore::IsDiskNearlyFull() or IsDiskReserveLow(), which many writes call, with few
// system calls.
class FreeSpaceChecker {
 public:
  // `get_free_size` returns the free bytes beyond the threshold.
  bool IsNearlyFull(MonotonicTime now, absl::FunctionRef<StatusOr<uint64_t>()> get_free_size);

 private:
  MonotonicTime next_check_time_;
};

// Returns the free bytes beyond the level at which RowStore::IsDiskReserveLow() becomes true.
inline uint64_t SubtractHalfReserve(uint64_t free_size, uint64_t reserved_size) {
  return free_size - std::min(free_size, reserved_size / 2);
}

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_STORE_FACTORY_H_
