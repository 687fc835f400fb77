#include "storage/rocksdb/tree_memtable.h"

#include <atomic>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "storage/entry_tree.h"
#include "storage/memory_region.h"

namespace twinleaf::storage {
namespace {

using rocksdb::MemTableRep;

class TreeIterator : public MemTableRep::Iterator {
 public:
  explicit TreeIterator(const EntryTree* tree) : iterator_(tree) {}

  bool Valid() const final { return iterator_.is_valid(); }
  const char* key() const final { return iterator_.entry(); }
  void Next() final { iterator_.Next(); }
  void Prev() final { iterator_.Previous(); }
  void SeekToFirst() final { iterator_.Seek({"", UINT64_MAX}); }
  void SeekToLast() final { iterator_.SeekToLast(); }

  void Seek(const rocksdb::Slice& internal_key, const char* entry) final {
    iterator_.Seek(InternalKey(entry != nullptr ? entry : EncodeEntry(internal_key)));
  }

  void SeekForPrev(const rocksdb::Slice& internal_key, const char* entry) final {
    Seek(internal_key, entry);
    if (!Valid()) {
      SeekToLast();
    } else if (rocksdb::GetLengthPrefixedSlice(key()) != internal_key) {
      Prev();
    }
  }

 private:
  const char* EncodeEntry(const rocksdb::Slice& internal_key) {
    target_.clear();
    ByteWriter(&target_).WriteString(internal_key.ToStringView());
    return target_.data();
  }

  EntryTree::Iterator iterator_;
  std::string target_;
};

// RocksDB destroys an iterator that it asked for with an arena, but does not free it, and its
// arena class is not public. So each such iterator frees the thread's previously destroyed one.
class SelfFreeingIterator final : public TreeIterator {
 public:
  using TreeIterator::TreeIterator;

  ~SelfFreeingIterator() override {
    struct Deleter {
      void operator()(void* memory) const { ::operator delete(memory); }
    };
    static thread_local std::unique_ptr<void, Deleter> last_destroyed;
    last_destroyed.reset(this);
  }
};

thread_local TreeIterator* lent_iterator = nullptr;

// Blocks of memory that pass from flushed memtables to new ones. Thread-safe.
class BlockPool {
 public:
  static constexpr size_t kBlockSize = 128 << 10;

  BlockPool(size_t capacity, io::WorkerPool* workers) : memory_(capacity, workers) {}

  // Returns null if all blocks are in use.
  char* AcquireBlock() {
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

  void ReleaseBlocks(const std::vector<char*>& blocks) {
    const std::lock_guard lock(mutex_);
    free_blocks_.insert(free_blocks_.end(), blocks.rbegin(), blocks.rend());
  }

 private:
  std::mutex mutex_;
  MemoryRegion memory_;
  size_t used_size_ = 0;
  std::vector<char*> free_blocks_;
};

class TreeMemtable final : public MemTableRep {
 public:
  TreeMemtable(rocksdb::Allocator* allocator, std::shared_ptr<BlockPool> pool)
      : MemTableRep(allocator),
        pool_(std::move(pool)),
        tree_([this](size_t size) { return AllocateBytes(size); }) {}

  ~TreeMemtable() override { pool_->ReleaseBlocks(blocks_); }

  rocksdb::KeyHandle Allocate(size_t size, char** memory) override {
    return *memory = AllocateBytes(size);
  }

  void Insert(rocksdb::KeyHandle handle) override {
    tree_.Insert(static_cast<const char*>(handle));
  }

  bool Contains(const char* entry) const override {
    EntryTree::Iterator iterator(&tree_);
    iterator.Seek(InternalKey(entry));
    return iterator.is_valid() && rocksdb::GetLengthPrefixedSlice(iterator.entry()) ==
                                      rocksdb::GetLengthPrefixedSlice(entry);
  }

  // LookupKey is not public, so only the base class can read it. It asks for an iterator with
  // GetDynamicPrefixIterator() and never destroys it, so it is lent one on this stack.
  void Get(const rocksdb::LookupKey& key, void* argument,
           bool (*visit)(void*, const char*)) override {
    TreeIterator iterator(&tree_);
    lent_iterator = &iterator;
    MemTableRep::Get(key, argument, visit);
    lent_iterator = nullptr;
  }

  Iterator* GetDynamicPrefixIterator(rocksdb::Arena* arena) override {
    return lent_iterator != nullptr ? lent_iterator : GetIterator(arena);
  }

  // RocksDB adds the size of its arena.
  size_t ApproximateMemoryUsage() override { return block_size_sum_; }

  Iterator* GetIterator(rocksdb::Arena* arena) override {
    return arena != nullptr ? new SelfFreeingIterator(&tree_) : new TreeIterator(&tree_);
  }

 private:
  char* AllocateBytes(size_t size) {
    constexpr size_t kMaxPooledSize = BlockPool::kBlockSize / 8;
    if (size > unused_bytes_.size()) {
      char* block = size <= kMaxPooledSize ? pool_->AcquireBlock() : nullptr;
      if (block == nullptr) return static_cast<char*>(MemTableRep::Allocate(size, &block));
      blocks_.push_back(block);
      block_size_sum_ += BlockPool::kBlockSize;
      unused_bytes_ = {block, BlockPool::kBlockSize};
    }
    char* memory = unused_bytes_.data();
    unused_bytes_ = unused_bytes_.subspan(size);
    return memory;
  }

  const std::shared_ptr<BlockPool> pool_;
  std::vector<char*> blocks_;
  std::atomic<size_t> block_size_sum_ = 0;
  std::span<char> unused_bytes_;  // Of the last block.
  EntryTree tree_;
};

class TreeMemtableFactory final : public rocksdb::MemTableRepFactory {
 public:
  using MemTableRepFactory::CreateMemTableRep;

  TreeMemtableFactory(size_t capacity, io::WorkerPool* workers)
      : pool_(std::make_shared<BlockPool>(capacity, workers)) {}

  const char* Name() const override { return "TreeMemtableFactory"; }

  MemTableRep* CreateMemTableRep(const MemTableRep::KeyComparator&, rocksdb::Allocator* allocator,
                                 const rocksdb::SliceTransform*, rocksdb::Logger*) override {
    return new TreeMemtable(allocator, pool_);
  }

 private:
  const std::shared_ptr<BlockPool> pool_;
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> CreateTreeMemtableFactory(size_t capacity,
                                                                       io::WorkerPool* workers) {
  return std::make_shared<TreeMemtableFactory>(capacity, workers);
}

}  // namespace twinleaf::storage
