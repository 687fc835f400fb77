#ifndef TWINLEAF_IO_LONG_WORK_H_
#define TWINLEAF_IO_LONG_WORK_H_

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/node_memory.h"
#include "base/status.h"
#include "base/time.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "io/query_pacer.h"

namespace twinleaf::io {

// Keeps the long computations of one loop's fibers from delaying its other tasks. Used only on that
// loop, and calls that wait must be made on a fiber. It must live until the runtime stops.
class LongWorkScheduler {
 public:
  explicit LongWorkScheduler(const Environment& environment);
  LongWorkScheduler(const LongWorkScheduler&) = delete;
  LongWorkScheduler& operator=(const LongWorkScheduler&) = delete;

  // Suspends the fiber for at least one iteration. Only a few such fibers continue in one
  // iteration, in FIFO order, so its duration does not grow with their number.
  void Yield();

  // Runs `step` on a compute worker, with `memory_size` bytes reserved for `subject`, and suspends
  // the fiber meanwhile. Fails as WaitForMemory() does, and then has not run `step`.
  Status RunStep(std::string_view subject, size_t memory_size,
                 absl::FunctionRef<void()> step) const;

  // Like RunStep(), but calls `check_interrupt` periodically, and ends `step` early with its error.
  // See base/interruption.h.
  Status RunInterruptibleStep(std::string_view subject, size_t memory_size,
                              absl::FunctionRef<void()> step,
                              absl::FunctionRef<Status()> check_interrupt) const;

  // Destroys `object` on a compute worker, because freeing many allocations takes long.
  template <typename Object>
  void DestroyInBackground(Object object) const {
    environment_.compute_workers->Submit([object = std::move(object)] {});
  }

  const Environment& environment() const { return environment_; }
  MonotonicTime GetTime() const { return environment_.clock->GetMonotonicTime(); }

 private:
  friend class TimeSlice;

  void ResumeFibers();
  // Returns a number that differs from all earlier results if any fiber was suspended since.
  uint64_t GetTaskNumber();

  const Environment environment_;
  std::deque<FiberEvent*> waiters_;
  QueryPacer query_pacer_;
  uint64_t task_number_ = 0;
  bool is_task_watched_ = false;
};

// The share of its loop that one fiber takes at a time.
class TimeSlice {
 public:
  // Yields if the slice, which starts with the first call, has expired. Returns the present time.
  MonotonicTime YieldIfExpired(LongWorkScheduler& scheduler);
  // The same for a query, which also pauses as its QueryPacer demands.
  MonotonicTime PaceQuery(LongWorkScheduler& scheduler);
  // Reports the end of a statement to that pacer.
  void EndStatement(LongWorkScheduler& scheduler) const {
    if (!paced_query_.IsLong()) scheduler.query_pacer_.CountShortRequests(1);
  }

 private:
  std::optional<MonotonicTime> start_time_;
  PacedQuery paced_query_;
  uint64_t task_number_ = 0;  // At the last PaceQuery().
};

// Resizes `reservation`, and suspends the fiber while the budget lacks the room. Returns
// errors::kOutOfMemory, which names `subject`, at once if `size` exceeds the whole budget, and
// otherwise once the other holders have stopped releasing memory.
Status WaitForMemory(std::string_view subject, size_t size, MemoryReservation& reservation);
// The same, but an error of `check_interrupt` ends the wait.
Status WaitForMemory(std::string_view subject, size_t size, MemoryReservation& reservation,
                     absl::FunctionRef<Status()> check_interrupt);

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LONG_WORK_H_
