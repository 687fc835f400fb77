#ifndef TWINLEAF_IO_EVENT_LOOP_H_
#define TWINLEAF_IO_EVENT_LOOP_H_

#include <cstdint>

#include "base/task.h"
#include "base/time.h"
#include "io/clock.h"

namespace twinleaf::io {

class CpuScheduler;

// The delay of requests that saves CPU time, and that their clients would hardly notice.
struct DelayAllowance {
  Duration client_delay{};  // What the clients allow, as the mean for each request.
  Duration delay{};  // The part of that which is in use. Zero while the thread has idle time.
  // The requests that arrive within `delay`. By Little's law, this many may be held back at any
  // time, whichever they are.
  int request_count = 0;
  bool is_saturated = false;  // The thread needs all the delay that its clients allow.
};

// When the input of a loop's present iteration has arrived.
struct PollWindow {
  MonotonicTime end;  // When the poll returned.
  // How long before `end` the input may have been waiting in its socket, because the loop was busy,
  // stopped or between two polls.
  Duration length{};
};

// Runs tasks one at a time on one thread. An iteration handles the ready I/O, timers and posted
// tasks, then the deferred tasks, then a turn of its CpuScheduler, then the flush tasks, and then
// sends the output of all streams.
// Only Post() may be called from another thread. A stopped loop drops its pending tasks.
class EventLoop {
 public:
  using TimerId = uint64_t;

  virtual ~EventLoop() = default;

  // Runs `task` in a later iteration. Tasks from one thread run in order. Thread-safe.
  virtual void Post(Task task) = 0;

  // Runs `task` in this iteration, after the current task has returned.
  virtual void Defer(Task task) = 0;

  // Runs `task` once this iteration has no other work left. This is where batches are cut.
  virtual void DeferFlush(Task task) = 0;

  // Runs `task` after `delay` or later. Returns a nonzero id. Prefer the Timer class.
  virtual TimerId StartTimer(Duration delay, Task task) = 0;

  // Does nothing if the timer has fired.
  virtual void CancelTimer(TimerId id) = 0;

  // Returns the scheduler for work that is long, or that may queue up.
  virtual CpuScheduler& GetScheduler() = 0;

  // Reports a request whose client would hardly notice if this loop polled only every `interval`.
  // Call it for each request. Near saturation, or if most senders are saturated, the loop then
  // collects events for up to about the mean of these intervals.
  virtual void AllowPollInterval(Duration /*interval*/, bool /*is_sender_saturated*/) {}

  // Until `end_time`, the loop has no poll interval and allows no delay.
  virtual void SuspendDelays(MonotonicTime /*end_time*/) {}

  // Returns the present least time between two polls. I/O, timers and the tasks of other threads
  // can wait for that long.
  virtual Duration GetPollInterval() const { return {}; }

  // `clock` is that of the loop's node.
  virtual PollWindow GetPollWindow(const Clock& clock) const { return {clock.GetMonotonicTime()}; }

  // Summarizes the recent calls of AllowPollInterval().
  virtual DelayAllowance GetDelayAllowance() const { return {}; }
};

// A restartable timer that is cancelled when it is destroyed.
class Timer {
 public:
  explicit Timer(EventLoop* loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces any pending task. `task` may destroy or restart this timer.
  void Start(Duration delay, Task task);

  // Runs `task` repeatedly, `period` after each run. `task` must not destroy or restart the timer.
  void StartPeriodic(Duration period, Task task);

  void Cancel();
  bool is_pending() const { return id_ != 0; }

 private:
  void SchedulePeriodicRun(Duration period);

  EventLoop* loop_;
  EventLoop::TimerId id_ = 0;
  Task task_;
};

// Runs tasks that may block, in any order and on any of several threads. Thread-safe.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  // `task` reports its result with EventLoop::Post().
  virtual void Submit(Task task) = 0;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_EVENT_LOOP_H_
