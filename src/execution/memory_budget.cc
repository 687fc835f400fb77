#include "execution/memory_budget.h"

#include "base/errors.h"

namespace twinleaf::execution {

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
  if (budget_->used_ < budget_->reservation_.size())
    budget_->reservation_.ForceResize(budget_->used_);
}

}  // namespace twinleaf::execution
