#ifndef TWINLEAF_TRANSACTION_PROTOCOL_HYBRID_CLOCK_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_HYBRID_CLOCK_H_

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "io/clock.h"
#include "transaction/protocol/timestamp.h"

namespace twinleaf::transaction {

// A Lamport clock that also follows the wall clock. Safety depends only on the logical order; the
// wall clock makes unrelated transactions appear in snapshots in their real-time order.
//
// After a timestamp that is ahead of the wall clock, it advances from there with the monotonic
// clock. So nodes that exchange messages stay in step whatever their wall clocks say. See
// journal/bugs/fixed/transactions/clock-jump-breaks-order.md.
class HybridClock {
 public:
  explicit HybridClock(const io::Clock* clock) : clock_(clock) {}

  // Returns a timestamp above every one that was returned or observed before.
  Timestamp CreateTimestamp() {
    latest_ =
        std::max(latest_ + 1, AdvancePhysicalTime(follows_wall_clock_ ? GetWallTimestamp() : 0));
    return latest_;
  }

  void ObserveTimestamp(Timestamp timestamp) {
    if (timestamp <= latest_) return;
    latest_ = timestamp;
    AdvancePhysicalTime(timestamp);
  }
  // In a generation of the cluster clock, a fast wall clock would make every reply wait for it.
  void SetFollowsWallClock(bool follows_wall_clock) { follows_wall_clock_ = follows_wall_clock; }
  bool LeadsWallClockBy(Duration lead) const {
    return latest_ > GetWallTimestamp() + lead / std::chrono::microseconds(1);
  }

  // Returns the microseconds since 1970.
  Timestamp GetWallTimestamp() const {
    return std::max<int64_t>(
        clock_->GetWallTime().time_since_epoch() / std::chrono::microseconds(1), 0);
  }

  Timestamp latest() const { return latest_; }
  MonotonicTime GetMonotonicTime() const { return clock_->GetMonotonicTime(); }

 private:
  // Returns the physical time after raising it to `minimum`. It runs at 7/8 of the monotonic clock,
  // so that a lead over the wall clocks shrinks even if that clock is 10% fast.
  Timestamp AdvancePhysicalTime(Timestamp minimum) {
    const MonotonicTime now = GetMonotonicTime();
    if (base_timestamp_ != 0) {
      const Timestamp elapsed = (now - base_time_) / std::chrono::microseconds(1);
      const Timestamp projected = base_timestamp_ + elapsed * 7 / 8;
      if (projected >= minimum) return projected;
    }
    base_timestamp_ = minimum;
    base_time_ = now;
    return minimum;
  }

  const io::Clock* clock_;
  Timestamp latest_ = 0;
  bool follows_wall_clock_ = true;
  // The physical time was `base_timestamp_` at `base_time_`.
  Timestamp base_timestamp_ = 0;
  MonotonicTime base_time_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_HYBRID_CLOCK_H_
