#ifndef TWINLEAF_BASE_BATCH_LIMIT_H_
#define TWINLEAF_BASE_BATCH_LIMIT_H_

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/node_memory.h"

namespace twinleaf {

// Limits a batch of rows in count and bytes, and charges it to the node's memory budget. A batch
// ends early when the budget is full, but it always admits one row, so its work never fails.
class BatchLimit {
 public:
  explicit BatchLimit(size_t max_row_count = SIZE_MAX) : max_row_count_(max_row_count) {}

  // Returns the bytes that a batch of several rows has at most.
  static size_t GetMaxSize() {
    return std::clamp(GetMemoryBudget() / 32, kReservationStep, kMaxSize);
  }

  // Returns false and changes nothing if a row of `row_size` bytes does not fit.
  [[nodiscard]] bool TryAddRow(size_t row_size) {
    const size_t size = size_ + row_size;
    if (row_count_ == max_row_count_) return false;
    if (size > reservation_.size() + kReservationStep) [[unlikely]] {
      if (row_count_ == 0) {
        reservation_.ForceResize(size);
      } else if (size > GetMaxSize() || !reservation_.TryResize(size)) {
        return false;
      }
    }
    size_ = size;
    ++row_count_;
    return true;
  }

  // Starts the next batch.
  void Reset() {
    row_count_ = size_ = 0;
    if (reservation_.size() != 0) reservation_.ForceResize(0);
  }

 private:
  static constexpr size_t kMaxSize = size_t{16} << 20;
  // The process-wide counter changes in these steps, and not at all for a small batch.
  static constexpr size_t kReservationStep = size_t{128} << 10;

  size_t max_row_count_;
  size_t row_count_ = 0;
  size_t size_ = 0;
  MemoryReservation reservation_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_BATCH_LIMIT_H_
