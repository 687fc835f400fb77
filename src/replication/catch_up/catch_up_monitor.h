#ifndef TWINLEAF_REPLICATION_CATCH_UP_CATCH_UP_MONITOR_H_
#define TWINLEAF_REPLICATION_CATCH_UP_CATCH_UP_MONITOR_H_

#include <algorithm>
#include <cstddef>

namespace twinleaf::replication {

// Detects that the copies which replay a shard's log get less than twice the bytes that their
// primaries append. They might then never reach its end.
class CatchUpMonitor {
 public:
  // For the records of streams that are open and not required.
  void CountAppendedRecord(size_t size) { deficit_ = std::min(deficit_ + 2 * size, kMaxDeficit); }
  void CountSentRecord(size_t size) {
    deficit_ -= std::min(deficit_, size);
    idle_tick_count_ = 0;
  }
  void HandleTick() {
    if (++idle_tick_count_ > kMaxIdleTickCount) deficit_ = 0;
  }

  bool IsTooSlow() const {
    return deficit_ > kToleratedDeficit && idle_tick_count_ <= kMaxIdleTickCount;
  }

 private:
  static constexpr size_t kToleratedDeficit = size_t{4} << 20;
  static constexpr size_t kMaxDeficit = size_t{512} << 20;
  // After this, the copies have caught up or have failed.
  static constexpr size_t kMaxIdleTickCount = 10;

  size_t deficit_ = 0;
  size_t idle_tick_count_ = 0;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_CATCH_UP_MONITOR_H_
