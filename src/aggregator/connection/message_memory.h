#ifndef TWINLEAF_AGGREGATOR_CONNECTION_MESSAGE_MEMORY_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_MESSAGE_MEMORY_H_

#include <cstddef>

#include "base/node_memory.h"
#include "base/status.h"

namespace twinleaf::aggregator {

// Counts the bytes that a connection holds of messages from or to its client against the node's
// memory budget, of which it gets at most half. Small amounts are not counted, so ordinary
// statements are never refused.
class MessageMemory {
 public:
  static constexpr size_t kMaxShortSize = size_t{256} << 10;

  // `short_priority` applies up to kMaxShortSize. State that outlasts a statement must not use the
  // reserve.
  explicit MessageMemory(size_t uncounted_size = size_t{16} << 10,
                         MemoryPriority short_priority = MemoryPriority::kLong)
      : uncounted_size_(uncounted_size), short_priority_(short_priority) {}

  static size_t GetMaxSize() { return GetMemoryBudget() / 2; }

  // Fails with errors::kOutOfMemory if `size` bytes exceed a limit.
  Status Resize(size_t size) {
    if (size <= uncounted_size_) [[likely]] {
      Release();
    } else if (size > GetMaxSize() ||
               !reservation_.TryResize(
                   size, size <= kMaxShortSize ? short_priority_ : MemoryPriority::kLong)) {
      return MakeMemoryError("The connection, which gets at most half of the memory,", size);
    }
    size_ = size;
    return OkStatus();
  }

  void Release() {
    if (is_counted()) reservation_.ForceResize(0);
    size_ = 0;
  }

  size_t size() const { return size_; }
  bool is_counted() const { return reservation_.size() != 0; }

 private:
  MemoryReservation reservation_;
  size_t uncounted_size_;
  MemoryPriority short_priority_;
  size_t size_ = 0;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_MESSAGE_MEMORY_H_
