#ifndef TWINLEAF_REPLICATION_REQUEST_RATE_H_
#define TWINLEAF_REPLICATION_REQUEST_RATE_H_

#include <chrono>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace twinleaf::replication {

// The moving average of the rate of a counter, over about the last two seconds. Reads no clock.
class RequestRate {
 public:
  // A lower `total_count` than in the previous sample means that the counter has restarted at zero.
  void AddSample(uint64_t total_count, MonotonicTime now) {
    constexpr double kTimeConstantSeconds = 2;
    const double seconds = std::chrono::duration<double>(now - time_).count();
    if (seconds <= 0) return;
    const uint64_t count = total_count - (total_count < total_count_ ? 0 : total_count_);
    const double weight = 1 - std::exp(-seconds / kTimeConstantSeconds);
    per_second_ += weight * (static_cast<double>(count) / seconds - per_second_);
    total_count_ = total_count;
    time_ = now;
  }

  uint64_t GetPerSecond() const { return static_cast<uint64_t>(std::llround(per_second_)); }

 private:
  uint64_t total_count_ = 0;
  MonotonicTime time_;
  double per_second_ = 0;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_REQUEST_RATE_H_
