#ifndef TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_PACER_H_
#define TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_PACER_H_

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/time.h"

namespace twinleaf::replication {

// Limits the rate of one shard's outgoing snapshots while it is busy with writes. Otherwise their
// workers take the cores of both leaves from the statements. Reads no clock.
class SnapshotPacer {
 public:
  static constexpr int kBusyRecordsPerTick = 100;
  // About 43 MB/s.
  static constexpr Duration kChunkPeriod = std::chrono::milliseconds(6);

  void CountRecord() { ++record_count_; }
  void HandleTick() { is_busy_ = std::exchange(record_count_, 0) >= kBusyRecordsPerTick; }

  // Returns how long the read of one more chunk must wait.
  Duration ReserveChunk(MonotonicTime now) {
    if (!is_busy_) return Duration::zero();
    const MonotonicTime start_time = std::max(now, next_chunk_time_);
    next_chunk_time_ = start_time + kChunkPeriod;
    return start_time - now;
  }

 private:
  int record_count_ = 0;
  bool is_busy_ = false;
  MonotonicTime next_chunk_time_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_PACER_H_
