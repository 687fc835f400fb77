#ifndef TWINLEAF_REPLICATION_CHECKSUM_PACER_H_
#define TWINLEAF_REPLICATION_CHECKSUM_PACER_H_

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/time.h"

namespace twinleaf::replication {

// Limits the share of the time in which one shard has an uncached read of CHECK REPLICAS in
// progress. Those reads compete with the syncs of the log, also with those of other leaves on the
// same disk. The share starts low, grows while the disk is responsive, and falls when it is not.
// Reads no clock.
class ChecksumPacer {
 public:
  static constexpr double kMinShare = 1.0 / 32;
  static constexpr double kInitialShare = 1.0 / 8;
  static constexpr double kBusyShare = 1.0 / 4;  // The limit while the shard serves requests.
  // A sync or a step that takes longer shows that the disk is congested.
  static constexpr Duration kMaxSyncDuration = std::chrono::milliseconds(20);
  static constexpr Duration kMaxStepDuration = std::chrono::milliseconds(50);

  // Returns the pause after a step that has read one chunk in `duration`.
  Duration FinishStep(Duration duration) {
    has_run_step_ = true;
    is_congested_ |= duration > kMaxStepDuration;
    const auto pause = std::chrono::duration_cast<Duration>(duration * (1 / share_ - 1));
    return std::min(pause, kMaxPause);
  }

  void RecordLogSync(Duration duration) { is_congested_ |= duration > kMaxSyncDuration; }

  // Call it every kTickPeriod. `is_running` states that a checksum is unfinished.
  void HandleTick(bool is_running, bool is_shard_busy) {
    const bool has_run_step = std::exchange(has_run_step_, false);
    if (std::exchange(is_congested_, false)) {
      share_ /= 2;
    } else if (has_run_step) {
      share_ *= kGrowthFactor;
    } else if (!is_running) {
      // The next partition follows within a tick or two, and the next check starts afresh.
      share_ += (kInitialShare - share_) / 8;
    }
    share_ = std::clamp(share_, kMinShare, is_shard_busy ? kBusyShare : 1);
  }

 private:
  static constexpr double kGrowthFactor = 1.25;
  static constexpr Duration kMaxPause = std::chrono::milliseconds(500);

  double share_ = kInitialShare;
  bool has_run_step_ = false;  // These two are about the present tick.
  bool is_congested_ = false;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CHECKSUM_PACER_H_
