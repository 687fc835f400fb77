#ifndef TWINLEAF_EXECUTION_MEMORY_BUDGET_H_
#define TWINLEAF_EXECUTION_MEMORY_BUDGET_H_

#include <cstddef>

#include "base/node_memory.h"
#include "base/status.h"

namespace twinleaf::execution {

// Returns the bytes that one operator should keep at most of rows that it could read again. It is
// zero while more than half of the node's memory budget is in use.
size_t GetCacheSizeLimit();

// Makes every buffer of `size` bytes or more spill, so that small inputs exercise that code.
void SetSpillThresholdForTesting(size_t size);

// The rows that one run of a statement or fragment buffers for sorts, joins, groups and writes.
// They get at most half of the node's memory budget; beyond that the run fails with
// errors::kOutOfMemory. Not thread-safe.
class MemoryBudget {
 public:
  MemoryBudget() = default;
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;

  // Returns whether a buffer of `size` bytes should move to the disk. The threshold falls as the
  // run and the node use more memory.
  bool ShouldSpill(size_t size) const;

  // Returns to the node what destroyed or smaller charges no longer use.
  void ReleaseUnusedMemory() {
    if (used_ < reservation_.size()) reservation_.ForceResize(used_);
  }

 private:
  friend class MemoryCharge;

  // The process-wide counter changes in these steps, and not at all for small statements.
  static constexpr size_t kStepSize = size_t{256} << 10;

  Status Reserve();

  size_t used_ = 0;
  MemoryReservation reservation_;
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
    if (budget_->used_ <= budget_->reservation_.size() + MemoryBudget::kStepSize) return OkStatus();
    return budget_->Reserve();
  }
  Status Add(size_t size) { return Resize(size_ + size); }
  // Unlike Resize(), it also returns the memory to the node.
  void Release(size_t size);
  size_t size() const { return size_; }

 private:
  MemoryBudget* budget_;
  size_t size_ = 0;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MEMORY_BUDGET_H_
