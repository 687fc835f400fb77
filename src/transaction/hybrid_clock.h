#ifndef TWINLEAF_TRANSACTION_HYBRID_CLOCK_H_
#define TWINLEAF_TRANSACTION_HYBRID_CLOCK_H_

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "io/clock.h"

namespace twinleaf::transaction {

// A hybrid logical time, close to the microseconds since 1970.
using Timestamp = uint64_t;

// A Lamport clock that also follows the wall clock. Safety depends only on the logical order; the
// wall clock makes unrelated transactions appear in snapshots in their real-time order.
class HybridClock {
 public:
  explicit HybridClock(const io::Clock* clock) : clock_(clock) {}

  // Returns a timestamp above every one that was returned or observed before.
  Timestamp CreateTimestamp() {
    const int64_t wall_time =
        clock_->GetWallTime().time_since_epoch() / std::chrono::microseconds(1);
    latest_ = std::max<Timestamp>(latest_ + 1, std::max<int64_t>(wall_time, 0));
    return latest_;
  }

  void ObserveTimestamp(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }
  Timestamp latest() const { return latest_; }
  MonotonicTime GetMonotonicTime() const { return clock_->GetMonotonicTime(); }

 private:
  const io::Clock* clock_;
  Timestamp latest_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_HYBRID_CLOCK_H_
