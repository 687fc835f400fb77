#ifndef TWINLEAF_IO_LINUX_POLL_INTERVAL_CONTROLLER_H_
#define TWINLEAF_IO_LINUX_POLL_INTERVAL_CONTROLLER_H_

#include <cstdint>

#include "base/time.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// Chooses the least time between two polls of one event loop, as interrupt moderation does for a
// network card. Events that are handled together share a wake-up, sends and a sync. The interval
// is zero unless the loop has many requests and they, on average, allow a delay.
class PollIntervalController {
 public:
  Duration interval() const { return interval_; }
  DelayAllowance allowance() const { return allowance_; }

  // As EventLoop::AllowPollInterval().
  void RecordRequest(Duration allowed_interval, int min_requests_per_second);

  // May change interval().
  void AdvanceTime(MonotonicTime now);

 private:
  Duration interval_{};
  DelayAllowance allowance_;
  int min_requests_per_second_ = 0;
  // The present measurement window.
  MonotonicTime window_start_time_;
  int64_t request_count_ = 0;
  Duration allowed_interval_sum_{};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_POLL_INTERVAL_CONTROLLER_H_
