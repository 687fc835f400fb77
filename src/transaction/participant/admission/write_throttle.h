#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_WRITE_THROTTLE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_WRITE_THROTTLE_H_

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <chrono>

#include "io/clock.h"
#include "io/fiber.h"

namespace twinleaf::transaction {

// Limits the large writes of one shard to 4 MB/s together.
class WriteThrottle {
 public:
  explicit WriteThrottle(const io::Clock* clock) : clock_(*clock) {}

  // Suspends the fiber of a call that has buffered `size` bytes, but only while `is_needed`.
  void DelayWrite(size_t size, absl::FunctionRef<bool()> is_needed) {
    if (!is_needed()) return;
    const MonotonicTime now = clock_.GetMonotonicTime();
    if (waiter_count_++ == 0) end_time_ = now;
    const MonotonicTime deadline = end_time_ = std::max(end_time_, now) + kDurationPerByte * size;
    while (is_needed()) {
      const Duration remaining_duration = deadline - clock_.GetMonotonicTime();
      if (remaining_duration <= Duration::zero()) break;
      io::SleepFiber(std::min(remaining_duration, kPollPeriod));
    }
    --waiter_count_;
  }

 private:
  static constexpr Duration kDurationPerByte = std::chrono::nanoseconds(250);
  static constexpr Duration kPollPeriod = std::chrono::milliseconds(10);

  const io::Clock& clock_;
  MonotonicTime end_time_;  // The deadline of the last waiter.
  size_t waiter_count_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_WRITE_THROTTLE_H_
