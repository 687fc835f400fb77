#ifndef TWINLEAF_TRANSACTION_CLOCK_CLOCK_BOUNDS_H_
#define TWINLEAF_TRANSACTION_CLOCK_CLOCK_BOUNDS_H_

#include <algorithm>
#include <chrono>

#include "base/time.h"
#include "transaction/protocol/timestamp.h"

// Bounds of the cluster time, from messages of its server. They read no clock. Like leases, they
// assume that the rates of two monotonic clocks differ by at most 10%.
namespace twinleaf::transaction {

// A timestamp that the cluster time has reached. It keeps advancing without messages.
class ClockLowerBound {
 public:
  // The cluster time was at least `timestamp` at `now`.
  void AddSample(Timestamp timestamp, MonotonicTime now) {
    timestamp_ = std::max(timestamp, GetTimestamp(now));
    sample_time_ = now;
  }

  // Returns zero without a sample.
  Timestamp GetTimestamp(MonotonicTime now) const {
    if (timestamp_ == 0) return 0;
    return timestamp_ + (now - sample_time_) / std::chrono::microseconds(1) * 7 / 8;
  }

  // Returns the time after `now` at which the bound reaches `timestamp` without another sample.
  Duration GetDelayUntil(Timestamp timestamp, MonotonicTime now) const {
    const Timestamp bound = GetTimestamp(now);
    return timestamp <= bound ? Duration::zero() : SubtractTimestamps(timestamp + 1, bound) * 8 / 7;
  }

 private:
  Timestamp timestamp_ = 0;
  MonotonicTime sample_time_;
};

// A timestamp that the cluster time has not exceeded.
struct ClockUpperBound {
  Timestamp GetTimestamp(MonotonicTime time) const {
    if (time < poll_time) return timestamp;
    return timestamp + (time - poll_time) / std::chrono::microseconds(1) * 9 / 8 + 3;
  }

  // The answer to a poll that was sent at `poll_time`.
  Timestamp timestamp = 0;
  MonotonicTime poll_time = MonotonicTime::min();
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLOCK_CLOCK_BOUNDS_H_
