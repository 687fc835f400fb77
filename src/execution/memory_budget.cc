#include "execution/memory_budget.h"

#include <atomic>

#include "base/errors.h"

namespace twinleaf::execution {
namespace {

std::atomic<size_t> process_limit = kDefaultExecutionMemoryLimit;
std::atomic<size_t> process_reserved = 0;

}  // namespace

void SetExecutionMemoryLimit(size_t bytes) { process_limit = bytes; }

size_t GetCacheSizeLimit() {
  const size_t limit = process_limit;
  return process_reserved > limit / 2 ? 0 : limit / 32;
}

size_t GetExecutionMemoryLimit() { return process_limit; }

MemoryBudget::~MemoryBudget() {
  if (reserved_ != 0) process_reserved -= reserved_;
}

Status MemoryBudget::Reserve() {
  const size_t limit = process_limit;
  if (used_ > limit / 2) {
    return MakeError(errors::kOutOfMemory,
                     "The statement needs more than its limit of {} bytes for buffered rows",
                     limit / 2);
  }
  const size_t increase = used_ - reserved_;
  if (process_reserved.fetch_add(increase) + increase > limit) {
    process_reserved -= increase;
    return MakeError(
        errors::kOutOfMemory,
        "Running statements have reached the node's limit of {} bytes for buffered rows", limit);
  }
  reserved_ = used_;
  return OkStatus();
}

}  // namespace twinleaf::execution
