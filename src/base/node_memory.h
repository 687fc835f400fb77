#ifndef TWINLEAF_BASE_NODE_MEMORY_H_
#define TWINLEAF_BASE_NODE_MEMORY_H_

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/status.h"
#include "base/task.h"

namespace twinleaf {

// The node's budget for all memory that grows with the input of clients: messages, plans, large
// values, buffered rows and transactions. Caches have fixed sizes outside it. All functions are
// thread-safe. See journal/design/heavy-clients.md.

inline constexpr size_t kDefaultMemoryBudget = size_t{1} << 30;

// Short statements can exceed `size` by a reserve of an eighth.
void SetMemoryBudget(size_t size);
size_t GetMemoryBudget();
// Returns the sum of all reservations.
size_t GetReservedMemory();
// Returns the sum of all releases so far, from which a waiter learns that others make progress.
uint64_t GetReleasedMemory();
// `handler` runs on the releasing thread whenever another eighth of the budget has been released,
// so that the allocator can return it to the system. Set it before any thread starts.
void SetMemoryReleaseHandler(Task handler);

enum class MemoryPriority : uint8_t {
  kLong,   // Stays within the budget.
  kShort,  // May use the reserve. For the needs of ordinary statements.
};

// Returns the sum of all reservations up to which one of `priority` can grow.
size_t GetMemoryLimit(MemoryPriority priority);
// Returns whether the reservations are above the limit for `priority`.
bool IsMemoryBudgetExceeded(MemoryPriority priority);
// Returns errors::kOutOfMemory, which says that `subject` needs `size` bytes and names the limit.
Status MakeMemoryError(std::string_view subject, size_t size);

// A part of the budget, which is released on destruction. One object is used by one thread at a
// time.
class MemoryReservation {
 public:
  MemoryReservation() = default;
  MemoryReservation(MemoryReservation&& other) noexcept : size_(std::exchange(other.size_, 0)) {}
  MemoryReservation& operator=(MemoryReservation&& other) noexcept {
    std::swap(size_, other.size_);
    return *this;
  }
  ~MemoryReservation() {
    if (size_ != 0) ForceResize(0);
  }

  // Returns false and changes nothing if an increase exceeds the limit for `priority`.
  [[nodiscard]] bool TryResize(size_t size, MemoryPriority priority = MemoryPriority::kLong);
  // For memory that is allocated already. Later reservations fail while the limit is exceeded.
  void ForceResize(size_t size);
  size_t size() const { return size_; }

 private:
  size_t size_ = 0;
};

// The buffers of a result that streams to a client, who may never read it. All streams together get
// at most half of the budget.
class StreamReservation {
 public:
  StreamReservation() = default;
  StreamReservation(const StreamReservation&) = delete;
  StreamReservation& operator=(const StreamReservation&) = delete;
  ~StreamReservation() {
    if (reservation_.size() != 0) Resize(0).IgnoreError();
  }

  // Fails with errors::kOutOfMemory and changes nothing if an increase exceeds a limit.
  Status Resize(size_t size);
  // Returns the sum of all objects.
  static size_t GetTotalSize();

 private:
  MemoryReservation reservation_;
};

// Like MemoryReservation::ForceResize(), for an allocation that stores its own size.
void AddReservedMemory(size_t size);
void SubtractReservedMemory(size_t size);

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_NODE_MEMORY_H_
