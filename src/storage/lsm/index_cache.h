#ifndef TWINLEAF_STORAGE_LSM_INDEX_CACHE_H_
#define TWINLEAF_STORAGE_LSM_INDEX_CACHE_H_

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

namespace twinleaf::storage {

// Keeps the block indexes and filters of a leaf's tables within one capacity, and evicts them by
// the CLOCK rule. Thread-safe. A hit takes no lock, and a miss never waits for one, so a
// descheduled scan thread cannot delay an event loop.
class IndexCache {
 public:
  // Where the owner of a block finds it. Remove() must precede its destruction.
  class Slot {
   private:
    friend class IndexCache;

    std::atomic<uint32_t> state_ = 0;  // Flags and a count of pins.
    uint32_t entry_index_ = 0;
    std::unique_ptr<char[]> bytes_;
  };

  // Unpins a cached block, or frees one that has no slot.
  struct Releaser {
    void operator()(const char* bytes) const;
    Slot* slot;
  };
  using Handle = std::unique_ptr<const char, Releaser>;

  explicit IndexCache(size_t capacity) : capacity_(capacity) {}

  // Returns null if the block is not cached.
  static Handle Find(Slot& slot);
  // Returns a handle of `bytes`, and usually caches them.
  Handle Insert(Slot& slot, std::unique_ptr<char[]> bytes, size_t size);
  void Remove(Slot& slot);

  // Counts memory of open tables that cannot be evicted. It displaces up to 3/4 of the capacity.
  void AddResidentSize(ptrdiff_t difference) { resident_size_ += difference; }

  // Returns the share of the capacity that is in use.
  double GetUtilization() const;

 private:
  struct Entry {
    Slot* slot;
    size_t size;
  };

  size_t GetUsedSize() const;
  void EraseEntry(size_t index);

  const size_t capacity_;
  std::atomic<size_t> resident_size_ = 0;
  std::atomic<size_t> cached_size_ = 0;
  std::mutex mutex_;
  std::vector<Entry> entries_;
  size_t clock_hand_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_INDEX_CACHE_H_
