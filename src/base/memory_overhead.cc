#include "base/memory_overhead.h"

#include <algorithm>

namespace twinleaf {
namespace {

size_t SubtractOrZero(size_t left, size_t right) { return left - std::min(left, right); }

}  // namespace

void MemoryOverhead::AddSample(size_t resident_size) {
  const size_t budget = GetMemoryBudget();
  const size_t reserve_size = GetMemoryLimit(MemoryPriority::kShort) - budget;
  const size_t reserved_size = GetReservedMemory() - reservation_.size();
  samples_[sample_count_++ % samples_.size()] = SubtractOrZero(resident_size, reserved_size);
  // Large reservations are upper bounds, so they can hide the overhead.
  const size_t hidden_size =
      reserved_size > reserve_size ? std::min(overhead_size_, resident_size) : 0;
  overhead_size_ = std::max(hidden_size, std::ranges::min(samples_));
  reservation_.ForceResize(
      std::min(SubtractOrZero(overhead_size_ + budget + reserve_size, memory_limit_), budget / 2));
}

}  // namespace twinleaf
