#ifndef TWINLEAF_MEMBERSHIP_CLOCK_MONITOR_H_
#define TWINLEAF_MEMBERSHIP_CLOCK_MONITOR_H_

#include <deque>
#include <optional>

#include "base/time.h"

namespace twinleaf::membership {

// Estimates how far this node's wall clock is ahead of the master's, by Cristian's algorithm, and
// logs when a skew begins and ends. The real-time order of commits depends on that offset.
class ClockMonitor {
 public:
  // The master read `master_time` during a round trip that ended at the local time `arrival_time`.
  void AddSample(WallTime master_time, WallTime arrival_time, Duration round_trip);

  // Forgets the samples of a former master.
  void Reset() { samples_.clear(); }

  // Returns nothing before the first sample.
  std::optional<Duration> GetOffset() const;
  bool is_skewed() const { return is_skewed_; }

 private:
  struct Sample {
    Duration offset{};
    Duration max_error{};
  };

  const Sample& GetBestSample() const;

  std::deque<Sample> samples_;  // The most recent ones.
  bool is_skewed_ = false;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_CLOCK_MONITOR_H_
