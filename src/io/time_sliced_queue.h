#ifndef TWINLEAF_IO_TIME_SLICED_QUEUE_H_
#define TWINLEAF_IO_TIME_SLICED_QUEUE_H_

#include <algorithm>
#include <array>
#include <deque>

#include "base/task.h"
#include "base/time.h"
#include "base/weak_pointer.h"
#include "io/clock.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// Spreads a burst of expensive tasks over the iterations of a loop, so that the delay of the loop's
// other work does not grow with the burst. The tasks get about half of a busy loop's time, and all
// of an idle loop's. Used only on that loop. Destruction drops the pending tasks.
class TimeSlicedQueue {
 public:
  enum class Priority { kHigh, kMedium, kLow };

  TimeSlicedQueue(EventLoop* loop, const Clock* clock) : loop_(loop), clock_(clock) {}

  // Runs `task` in a later iteration, in FIFO order within `priority`. `task` must not destroy the
  // queue.
  void Push(Priority priority, Task task);

  bool empty() const { return std::ranges::all_of(tasks_, std::ranges::empty); }

 private:
  void ScheduleSlice();
  void RunSlice(MonotonicTime schedule_time);

  EventLoop* loop_;
  const Clock* clock_;
  std::array<std::deque<Task>, 3> tasks_;  // By priority.
  bool is_slice_pending_ = false;
  WeakPointerFactory<TimeSlicedQueue> weak_factory_{this};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_TIME_SLICED_QUEUE_H_
