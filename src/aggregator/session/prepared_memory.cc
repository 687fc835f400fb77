#include "aggregator/session/prepared_memory.h"

#include <atomic>

#include "aggregator/connection/message_memory.h"

namespace twinleaf::aggregator {
namespace {

// A connection always gets this size.
constexpr size_t kGuaranteedSize = size_t{4} << 10;
// It gets MessageMemory::kMaxShortSize while all prepared statements are below this part of the
// budget.
constexpr size_t kGuaranteeDivisor = 4;

std::atomic<size_t> total_size = 0;

}  // namespace

Status PreparedMemory::Resize(size_t size, size_t connection_size) {
  const size_t old_size = reservation_.size();
  if (size == old_size) return OkStatus();
  if (size < old_size || connection_size <= kGuaranteedSize ||
      (connection_size <= MessageMemory::kMaxShortSize &&
       total_size < GetMemoryBudget() / kGuaranteeDivisor)) {
    reservation_.ForceResize(size);
  } else if (total_size + (size - old_size) > GetMemoryBudget() / 4 * 3) {
    return MakeMemoryError(
        "Beside the other prepared statements, which get three quarters of the memory, this one",
        size - old_size);
  } else if (connection_size > MessageMemory::GetMaxSize() || !reservation_.TryResize(size)) {
    return MakeMemoryError("The connection, which gets at most half of the memory,",
                           connection_size);
  }
  total_size += size - old_size;
  return OkStatus();
}

}  // namespace twinleaf::aggregator
