#include "execution/memory_budget.h"

#include <cstdint>

#include "base/errors.h"

namespace twinleaf::execution {

namespace {

size_t forced_spill_threshold = SIZE_MAX;

}  // namespace

void SetSpillThresholdForTesting(size_t size) { forced_spill_threshold = size; }

bool MemoryBudget::ShouldSpill(size_t size) const {
  if (size >= forced_spill_threshold) return true;
  if (size < kStepSize / 4) return false;
  const size_t budget = GetMemoryBudget();
  if (size > budget / 8) return true;
  // A container can double its capacity between two calls.
  const size_t reserved_size = GetReservedMemory() + 2 * size;
  const size_t used_size = used_ + size;
  return size > budget / 128 ? reserved_size > budget / 8 * 5 || used_size > budget / 16 * 5
                             : reserved_size > budget / 8 * 7 || used_size > budget / 16 * 7;
}

size_t GetCacheSizeLimit() {
  const size_t budget = GetMemoryBudget();
  return GetReservedMemory() > budget / 2 ? 0 : budget / 32;
}

Status MemoryBudget::Reserve() {
  if (const size_t limit = GetMemoryBudget() / 2; used_ > limit) {
    return MakeError(errors::kOutOfMemory,
                     "The statement needs more than its limit of {} bytes for buffered rows",
                     limit);
  }
  if (reservation_.TryResize(used_)) return OkStatus();
  return MakeMemoryError("Buffering the statement's rows", used_);
}

void MemoryCharge::Release(size_t size) {
  size_ -= size;
  budget_->used_ -= size;
  budget_->ReleaseUnusedMemory();
}

}  // namespace twinleaf::execution
