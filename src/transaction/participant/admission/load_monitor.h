#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_LOAD_MONITOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_LOAD_MONITOR_H_

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace twinleaf::transaction {

// Derives the number of requests that each coordinator may have in flight from the shard's
// queueing delay. A shard's queue is in its socket buffers, which each loop iteration empties, so
// the delay of a request is about the duration of its iteration. Reads no clock.
class LoadMonitor {
 public:
  // Notes a loop iteration that handled `request_count` requests in `duration`.
  void AddIteration(size_t request_count, Duration duration);

  // Notes statements that coordinators have shed.
  void AddRefusals(size_t count) { recent_refusal_count_ += count; }

  // Adjusts the limit to the iterations since the last call, in which `peer_count` coordinators
  // sent requests. At least `period` has passed.
  void UpdateLimit(size_t peer_count, Duration period);

  // Zero means no limit.
  uint32_t request_limit() const { return request_limit_; }

  // Returns the sum of all iterations' durations. Thread-safe.
  Duration GetTotalBusyDuration() const {
    return total_busy_duration_.load(std::memory_order_relaxed);
  }

 private:
  std::atomic<Duration> total_busy_duration_{};

  // Since the last update.
  size_t request_count_ = 0;
  size_t max_batch_size_ = 0;
  Duration total_delay_{};
  Duration busy_duration_{};

  // Sums that decay with each update.
  size_t recent_request_count_ = 0;
  size_t recent_refusal_count_ = 0;

  int slow_period_count_ = 0;
  uint32_t request_limit_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_LOAD_MONITOR_H_
