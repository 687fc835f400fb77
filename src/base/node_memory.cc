#include "base/node_memory.h"

#include <atomic>

#include "base/errors.h"

namespace twinleaf {
namespace {

constexpr size_t kReserveDivisor = 8;
constexpr size_t kReleaseDivisor = 8;

std::atomic<size_t> budget = kDefaultMemoryBudget;
std::atomic<size_t> reserved_size = 0;
std::atomic<size_t> stream_size = 0;
std::atomic<uint64_t> released_size = 0;
Task release_handler;

}  // namespace

void SetMemoryBudget(size_t size) { budget = size; }

size_t GetMemoryBudget() { return budget; }

size_t GetMemoryLimit(MemoryPriority priority) {
  const size_t size = budget;
  return priority == MemoryPriority::kShort ? size + size / kReserveDivisor : size;
}

size_t GetReservedMemory() { return reserved_size; }

uint64_t GetReleasedMemory() { return released_size; }

void SetMemoryReleaseHandler(Task handler) { release_handler = std::move(handler); }

bool IsMemoryBudgetExceeded(MemoryPriority priority) {
  return reserved_size > GetMemoryLimit(priority);
}

Status MakeMemoryError(std::string_view subject, size_t size) {
  return MakeError(errors::kOutOfMemory,
                   "{} needs {} bytes; the node's --memory-limit allows {} for all statements, and "
                   "{} are in use",
                   subject, size, GetMemoryBudget(), GetReservedMemory());
}

bool MemoryReservation::TryResize(size_t size, MemoryPriority priority) {
  if (size <= size_) {
    ForceResize(size);
    return true;
  }
  const size_t increase = size - size_;
  size_t reserved = reserved_size;
  do {
    if (reserved + increase > GetMemoryLimit(priority)) return false;
  } while (!reserved_size.compare_exchange_weak(reserved, reserved + increase));
  size_ = size;
  return true;
}

void MemoryReservation::ForceResize(size_t size) {
  if (size > size_) AddReservedMemory(size - size_);
  if (size < size_) SubtractReservedMemory(size_ - size);
  size_ = size;
}

Status StreamReservation::Resize(size_t size) {
  const size_t old_size = reservation_.size();
  if ((size > old_size && stream_size + (size - old_size) > budget / 2) ||
      !reservation_.TryResize(size, MemoryPriority::kShort)) {
    return MakeMemoryError(
        "Beside other unread results, which get half of the memory, a long result", size);
  }
  stream_size += size - old_size;
  return OkStatus();
}

size_t StreamReservation::GetTotalSize() { return stream_size; }

void AddReservedMemory(size_t size) { reserved_size += size; }

void SubtractReservedMemory(size_t size) {
  reserved_size -= size;
  const uint64_t previous = released_size.fetch_add(size);
  const size_t step = budget / kReleaseDivisor + 1;
  if (release_handler && (previous + size) / step != previous / step) release_handler();
}

}  // namespace twinleaf
