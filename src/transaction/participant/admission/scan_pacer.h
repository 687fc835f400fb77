#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_SCAN_PACER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_SCAN_PACER_H_

#include <algorithm>

#include "base/time.h"

namespace twinleaf::transaction {

// Limits a long scan to a third of a core while its shard is busy with short statements. A low
// priority is not enough: Linux wakes no thread on a core that a scan occupies, so the scans of all
// shards would crowd the short statements onto the remaining cores. Reads no clock.
class ScanPacer {
 public:
  // `shard_busy_duration` is the time that the shard has spent on requests since its start.
  ScanPacer(MonotonicTime now, Duration shard_busy_duration)
      : slice_start_(now), window_start_(now), window_start_busy_duration_(shard_busy_duration) {}

  // Returns how long the scan pauses after the time slice that ends `now`.
  Duration EndTimeSlice(MonotonicTime now, Duration shard_busy_duration) {
    if (const Duration window = now - window_start_; window >= kWindowDuration) {
      is_shard_busy_ = shard_busy_duration - window_start_busy_duration_ > window / 5;
      window_start_ = now;
      window_start_busy_duration_ = shard_busy_duration;
    }
    const Duration pause =
        (is_shard_busy_ ? 2 : 0) * std::min(now - slice_start_, kMaxSliceDuration);
    slice_start_ = now + pause;
    return pause;
  }

 private:
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(10);
  // A longer slice has waited for the disk or the client.
  static constexpr Duration kMaxSliceDuration = std::chrono::milliseconds(3);

  MonotonicTime slice_start_;
  MonotonicTime window_start_;
  Duration window_start_busy_duration_;
  bool is_shard_busy_ = false;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_SCAN_PACER_H_
