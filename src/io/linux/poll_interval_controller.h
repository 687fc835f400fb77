#ifndef TWINLEAF_IO_LINUX_POLL_INTERVAL_CONTROLLER_H_
#define TWINLEAF_IO_LINUX_POLL_INTERVAL_CONTROLLER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// Chooses the least time between two polls of one event loop, as interrupt moderation does for a
// network card. Events that are handled together share a wake-up, sends and a sync. The clients'
// allowance is the upper limit, and the loop uses only as much of it as keeps its thread and its
// cores below saturation. See journal/design/poll-interval.md.
class PollIntervalController {
 public:
  struct Load {
    Duration busy_time{};         // For how long foreground work has needed a core so far.
    double core_utilization = 0;  // Of the cores that the thread shares with others.
  };

  Duration GetInterval() const { return is_suspended_ ? Duration::zero() : interval_; }
  DelayAllowance GetAllowance() const {
    return is_suspended_ ? DelayAllowance{allowance_.client_delay} : allowance_;
  }

  // As EventLoop::AllowPollInterval() and EventLoop::SuspendDelays().
  void RecordRequest(Duration allowed_interval, bool is_sender_saturated);
  void SuspendDelays(MonotonicTime end_time);

  // May change the interval and the allowance. Calls `read_load` only if there are many requests,
  // and ten times a second at most.
  void AdvanceTime(MonotonicTime now, absl::FunctionRef<Load()> read_load);

 private:
  bool AreSendersSaturated() const { return 2 * saturated_sender_request_count_ > request_count_; }
  int GetMinRequestsPerSecond() const;
  void AdjustDelayLevel(Duration elapsed, const Load& load);
  void ChooseDelays(int64_t requests_per_second);

  Duration interval_{};
  DelayAllowance allowance_;
  int delay_level_ = 0;  // The used part of the allowance, from 0 to kMaxDelayLevel.
  bool is_suspended_ = false;
  MonotonicTime suspension_end_time_;
  // The present measurement window.
  MonotonicTime window_start_time_;
  std::optional<Duration> window_start_busy_time_;
  int64_t request_count_ = 0;
  int64_t saturated_sender_request_count_ = 0;
  Duration allowed_interval_sum_{};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_POLL_INTERVAL_CONTROLLER_H_
