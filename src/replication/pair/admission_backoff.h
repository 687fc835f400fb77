#ifndef TWINLEAF_REPLICATION_PAIR_ADMISSION_BACKOFF_H_
#define TWINLEAF_REPLICATION_PAIR_ADMISSION_BACKOFF_H_

#include <algorithm>
#include <chrono>

#include "base/identifiers.h"
#include "base/time.h"

namespace twinleaf::replication {

// Delays the return to the in-sync set of the copies of a peer that is dropped again and again,
// because each drop has first blocked commits. The copies catch up meanwhile. Reads no clock.
class AdmissionBackoff {
 public:
  // Call it with each request to drop an in-sync copy of the peer's boot `boot_id`.
  void RecordDrop(BootId boot_id, MonotonicTime now) {
    if (boot_id != boot_id_ || now - drop_time_ >= kResetTime) {
      delay_ = {};
    } else if (now - drop_time_ >= kMinDropInterval) {
      delay_ = std::clamp(2 * delay_, kMinDelay, kMaxDelay);
    }
    boot_id_ = boot_id;
    drop_time_ = now;
  }

  // The first drop causes no delay, and a restart of the peer ends it.
  bool IsDelayed(BootId boot_id, MonotonicTime now) const {
    return boot_id == boot_id_ && now < drop_time_ + delay_;
  }

 private:
  // Closer requests belong to one failure: they are repetitions, or concern other partitions.
  static constexpr Duration kMinDropInterval = std::chrono::seconds(1);
  static constexpr Duration kMinDelay = std::chrono::seconds(1);
  static constexpr Duration kMaxDelay = std::chrono::seconds(8);
  static constexpr Duration kResetTime = std::chrono::seconds(30);

  BootId boot_id_ = 0;
  MonotonicTime drop_time_;
  Duration delay_{};
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PAIR_ADMISSION_BACKOFF_H_
