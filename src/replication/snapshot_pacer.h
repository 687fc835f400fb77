#ifndef TWINLEAF_REPLICATION_SNAPSHOT_PACER_H_
#define TWINLEAF_REPLICATION_SNAPSHOT_PACER_H_

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace twinleaf::replication {

// Delay-based congestion control for the outgoing snapshots of a shard that is busy with writes. A
// chunk's round trip includes its read, the link and its write, so it grows with any queue that
// statements would wait in too. Reads no clock. See journal/copy-rate.md.
class SnapshotPacer {
 public:
  static constexpr int kBusyRecordsPerTick = 50;
  // About 130 MB/s, and the guaranteed 65 MB/s: a second copy matters more than latency.
  static constexpr Duration kMinChunkPeriod = std::chrono::milliseconds(2);
  static constexpr Duration kMaxChunkPeriod = std::chrono::milliseconds(4);
  // Above the shortest round trip. Poll intervals alone can add 4 ms.
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(6);

  void CountRecord() { ++record_count_; }
  void HandleTick() {
    is_busy_ = std::exchange(record_count_, 0) >= kBusyRecordsPerTick;
    if (++idle_tick_count_ == kResetTickCount) min_round_trip_ = Duration::max();
  }
  // The chunks must then get their cores even if statements want them all.
  bool IsAtMinimumRate() const { return chunk_period_ == kMaxChunkPeriod; }
  bool is_busy() const { return is_busy_; }

  // For a full chunk, from the start of its read until its credit.
  void HandleRoundTrip(Duration round_trip) {
    idle_tick_count_ = 0;
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    const Duration delay = round_trip - min_round_trip_;
    chunk_period_ += delay > kTargetDelay ? chunk_period_ / 16 : -chunk_period_ / 16;
    chunk_period_ = std::clamp(chunk_period_, kMinChunkPeriod, kMaxChunkPeriod);
  }

  // Returns how long the read of one more chunk must wait.
  Duration ReserveChunk(MonotonicTime now) {
    if (!is_busy_) return Duration::zero();
    // A late chunk lets the next one start early, since the loop may poll at intervals.
    const MonotonicTime start_time = std::max(now - chunk_period_, next_chunk_time_);
    next_chunk_time_ = start_time + chunk_period_;
    return std::max(start_time - now, Duration::zero());
  }

 private:
  // After such a pause, the next snapshot may go to another leaf.
  static constexpr uint64_t kResetTickCount = 50;

  int record_count_ = 0;
  bool is_busy_ = false;
  uint64_t idle_tick_count_ = 0;
  Duration min_round_trip_ = Duration::max();
  Duration chunk_period_ = kMaxChunkPeriod;
  MonotonicTime next_chunk_time_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_SNAPSHOT_PACER_H_
