#ifndef TWINLEAF_IO_LONG_WORK_H_
#define TWINLEAF_IO_LONG_WORK_H_

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/node_memory.h"
#include "base/status.h"
#include "base/time.h"
#include "io/environment.h"
#include "io/fiber.h"

namespace twinleaf::io {

// Moves the computations of one loop's fibers that cannot yield to other threads. Used only on that
// loop, and calls that wait must be made on a fiber. It must live until the runtime stops.
class LongWorkScheduler {
 public:
  explicit LongWorkScheduler(const Environment& environment) : environment_(environment) {}
  LongWorkScheduler(const LongWorkScheduler&) = delete;
  LongWorkScheduler& operator=(const LongWorkScheduler&) = delete;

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
  const Environment environment_;
};

// Divides the run time of one fiber into slices for its loop's CpuScheduler. Waits do not count.
class TimeSlice {
 public:
  // A query is long once it has run for this time.
  static constexpr Duration kMaxShortQueryDuration = std::chrono::milliseconds(2);

  TimeSlice() = default;
  // For one of `part_count` parts of a query, which divide kMaxShortQueryDuration.
  explicit TimeSlice(uint32_t part_count)
      : remaining_short_duration_(kMaxShortQueryDuration / part_count) {}

  // Yields if the slice, which starts with the first call, has expired. The work continues as
  // WorkClass::kStatement while it is short, and then as `long_class`. Returns the present time.
  MonotonicTime YieldIfExpired(const Clock& clock, WorkClass long_class);
  // Ends the slice in the same way, however long it has been.
  void Yield(WorkClass long_class);

  bool is_long() const { return remaining_short_duration_ <= Duration::zero(); }

 private:
  WorkClass GetClass(WorkClass long_class) const {
    return is_long() ? long_class : WorkClass::kStatement;
  }

  std::optional<Duration> last_run_time_;
  Duration slice_duration_{};
  Duration remaining_short_duration_ = kMaxShortQueryDuration;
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
