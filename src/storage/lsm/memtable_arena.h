#ifndef TWINLEAF_STORAGE_LSM_MEMTABLE_ARENA_H_
#define TWINLEAF_STORAGE_LSM_MEMTABLE_ARENA_H_

#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "storage/memory_region.h"

namespace twinleaf::storage {

// Blocks of memory that pass from flushed memtables to new ones, so that a write takes no page
// fault. Thread-safe.
class BlockPool {
 public:
  static constexpr size_t kBlockSize = 128 << 10;

  BlockPool(size_t capacity, io::WorkerPool* workers) : memory_(capacity, workers) {}

  // Returns null if all blocks are in use.
  char* AcquireBlock();
  void ReleaseBlocks(const std::vector<char*>& blocks);

 private:
  std::mutex mutex_;
  MemoryRegion memory_;
  size_t used_size_ = 0;
  std::vector<char*> free_blocks_;
};

// The memory of one memtable. It takes from the heap what `pool`, which must outlive it, lacks.
class MemtableArena {
 public:
  explicit MemtableArena(BlockPool* pool) : pool_(*pool) {}
  ~MemtableArena() { pool_.ReleaseBlocks(pooled_blocks_); }

  // The result has any alignment.
  char* AllocateBytes(size_t size);

  size_t size() const { return size_; }

 private:
  BlockPool& pool_;
  std::vector<char*> pooled_blocks_;
  std::vector<std::unique_ptr<char[]>> heap_blocks_;
  std::span<char> unused_bytes_;
  size_t size_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_MEMTABLE_ARENA_H_
