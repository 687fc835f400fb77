#ifndef TWINLEAF_IO_LINUX_BUSY_POLL_CONTROLLER_H_
#define TWINLEAF_IO_LINUX_BUSY_POLL_CONTROLLER_H_

#include "base/time.h"

namespace twinleaf::io {

// Decides how long an idle event loop keeps polling before it sleeps. Wake-ups are most of the
// latency of a sequential client. A loop polls only while it has such clients, most of its waits
// are short, and no other thread needs its core for long. See journal/design/busy-polling.md.
class BusyPollController {
 public:
  // `allowed_delay` is DelayAllowance::client_delay, which is zero for a loop without requests.
  Duration ChoosePollDuration(Duration allowed_delay, MonotonicTime now) const;

  // Reports the time from the start of a wait, polling included, to its end.
  void RecordWait(Duration duration);

  // Reports that the polling thread offered its core to others from `start_time` to `end_time`.
  void RecordYield(MonotonicTime start_time, MonotonicTime end_time);

 private:
  int short_wait_score_ = 0;  // A saturating counter.
  MonotonicTime resume_time_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_BUSY_POLL_CONTROLLER_H_
