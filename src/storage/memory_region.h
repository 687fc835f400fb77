#ifndef TWINLEAF_STORAGE_MEMORY_REGION_H_
#define TWINLEAF_STORAGE_MEMORY_REGION_H_

#include <cstddef>
#include <memory>

#include "io/event_loop.h"

namespace twinleaf::storage {

// Zeroed, page-aligned address space that takes memory as its owner uses it from the start on.
//
// The first access to a huge page takes up to 12 ms on a virtual machine, which would stall an
// event loop. So a worker makes it, a little ahead of the owner (journal/design/row-store.md).
class MemoryRegion {
 public:
  // Without `workers`, the owner takes the page faults itself.
  MemoryRegion(size_t size, io::WorkerPool* workers);

  // Announces that the owner uses the first `used_size` bytes. Not thread-safe.
  void NoteUsedSize(size_t used_size);

  char* data() const { return memory_.get(); }
  size_t size() const { return size_; }

 private:
  const size_t size_;
  io::WorkerPool* const workers_;
  std::shared_ptr<char> memory_;  // Shared with the workers' tasks.
  size_t prefaulted_size_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_MEMORY_REGION_H_
