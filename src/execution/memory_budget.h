#ifndef TWINLEAF_EXECUTION_MEMORY_BUDGET_H_
#define TWINLEAF_EXECUTION_MEMORY_BUDGET_H_

#include <cstddef>

#include "base/status.h"

namespace twinleaf::execution {

inline constexpr size_t kDefaultExecutionMemoryLimit = size_t{1} << 30;

// Limits the rows that all statements of this process buffer for sorts, joins, groups and writes.
// One statement gets at most half of it. Beyond that it fails with errors::kOutOfMemory.
void SetExecutionMemoryLimit(size_t bytes);
size_t GetExecutionMemoryLimit();

// Returns the bytes that one operator should keep at most of rows that it could read again. It is
// zero while the buffered rows of all statements take more than half of the limit.
size_t GetCacheSizeLimit();

// The buffered bytes of one run of a statement or fragment. Not thread-safe.
class MemoryBudget {
 public:
  MemoryBudget() = default;
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;
  ~MemoryBudget();

 private:
  friend class MemoryCharge;

  // The process-wide counter changes in these steps, and not at all for small statements.
  static constexpr size_t kStepSize = size_t{256} << 10;

  Status Reserve();

  size_t used_ = 0;
  size_t reserved_ = 0;
};

// The part of a budget that one buffer uses.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryBudget* budget) : budget_(budget) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { budget_->used_ -= size_; }

  Status Resize(size_t size) {
    budget_->used_ += size - size_;
    size_ = size;
    if (budget_->used_ <= budget_->reserved_ + MemoryBudget::kStepSize) return OkStatus();
    return budget_->Reserve();
  }
  Status Add(size_t size) { return Resize(size_ + size); }
  size_t size() const { return size_; }

 private:
  MemoryBudget* budget_;
  size_t size_ = 0;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MEMORY_BUDGET_H_
