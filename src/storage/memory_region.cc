#include "storage/memory_region.h"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>

#include "base/check.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kHugePageSize = size_t{2} << 20;
// A shard writes this much in about 40 ms at most.
constexpr size_t kPrefaultDistance = 2 * kHugePageSize;

}  // namespace

MemoryRegion::MemoryRegion(size_t size, io::WorkerPool* workers)
    : size_(size), workers_(prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 0 ? workers : nullptr) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  TL_CHECK(memory != MAP_FAILED, "cannot map {} bytes for the row store", size);
  madvise(memory, size, MADV_HUGEPAGE);
  memory_.reset(static_cast<char*>(memory), [size](char* address) { munmap(address, size); });
}

void MemoryRegion::NoteUsedSize(size_t used_size) {
  // The distance grows with the use, so that an idle store stays small.
  const size_t end = std::min(size_, used_size + std::min(4 * used_size, kPrefaultDistance));
  while (workers_ != nullptr && prefaulted_size_ < end) {
    const size_t size = std::min(kHugePageSize, size_ - prefaulted_size_);
    // It fails before Linux 5.14, which only loses the gain.
    workers_->Submit([memory = memory_, offset = prefaulted_size_, size] {
      madvise(memory.get() + offset, size, MADV_POPULATE_WRITE);
    });
    prefaulted_size_ += size;
  }
}

}  // namespace twinleaf::storage
