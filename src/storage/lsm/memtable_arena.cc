#include "storage/lsm/memtable_arena.h"

namespace twinleaf::storage {

char* BlockPool::AcquireBlock() {
  const std::lock_guard lock(mutex_);
  if (free_blocks_.empty()) {
    if (used_size_ + kBlockSize > memory_.size()) return nullptr;
    memory_.NoteUsedSize(used_size_ += kBlockSize);
    return memory_.data() + used_size_ - kBlockSize;
  }
  char* block = free_blocks_.back();
  free_blocks_.pop_back();
  return block;
}

void BlockPool::ReleaseBlocks(const std::vector<char*>& blocks) {
  const std::lock_guard lock(mutex_);
  free_blocks_.insert(free_blocks_.end(), blocks.rbegin(), blocks.rend());
}

char* MemtableArena::AllocateBytes(size_t size) {
  constexpr size_t kMaxSharedSize = BlockPool::kBlockSize / 8;
  const auto allocate_heap_block = [this](size_t block_size) {
    return heap_blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(block_size)).get();
  };
  if (size > unused_bytes_.size()) {
    if (size > kMaxSharedSize) {
      size_ += size;
      return allocate_heap_block(size);
    }
    char* const block = pool_.AcquireBlock();
    if (block != nullptr) pooled_blocks_.push_back(block);
    size_ += BlockPool::kBlockSize;
    unused_bytes_ = {block != nullptr ? block : allocate_heap_block(BlockPool::kBlockSize),
                     BlockPool::kBlockSize};
  }
  char* memory = unused_bytes_.data();
  unused_bytes_ = unused_bytes_.subspan(size);
  return memory;
}

}  // namespace twinleaf::storage
