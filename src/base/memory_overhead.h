#ifndef TWINLEAF_BASE_MEMORY_OVERHEAD_H_
#define TWINLEAF_BASE_MEMORY_OVERHEAD_H_

#include <array>
#include <cstddef>

#include "base/node_memory.h"

namespace twinleaf {

// Keeps the memory budget within what the memory limit leaves of the process's overhead: the
// resident memory that no reservation covers, such as code, caches, pooled stacks and buffers, and
// fragmentation. Used by one thread at a time.
class MemoryOverhead {
 public:
  explicit MemoryOverhead(size_t memory_limit) : memory_limit_(memory_limit) {}

  // Call it periodically with the resident size of the process. Reserves the overhead that does not
  // fit beside the budget and its reserve, but at most half of the budget.
  void AddSample(size_t resident_size);

 private:
  const size_t memory_limit_;
  // The overhead is the lowest of these, because freed pages stay resident for a moment.
  std::array<size_t, 3> samples_ = {};
  size_t sample_count_ = 0;
  size_t overhead_size_ = 0;
  MemoryReservation reservation_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_MEMORY_OVERHEAD_H_
