#ifndef TWINLEAF_IO_LINUX_EPOLL_LOOP_H_
#define TWINLEAF_IO_LINUX_EPOLL_LOOP_H_

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "io/clock.h"
#include "io/linux/busy_poll_controller.h"
#include "io/linux/file_descriptor.h"
#include "io/linux/poll_interval_controller.h"
#include "io/phased_loop.h"

namespace twinleaf::io {

class CoreMonitor;
class DurableWriter;

// The production event loop, on edge-triggered epoll.
class EpollLoop final : public PhasedLoop {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    // `events` is an epoll event mask. Calls can be spurious.
    virtual void HandleEvents(uint32_t events) = 0;
  };

  // Fails if the kernel or a seccomp filter refuses a system call that loops need.
  static Status CheckKernelSupport();

  EpollLoop(const Clock* clock, CoreMonitor* core_monitor);
  ~EpollLoop() override;

  void Post(Task task) override;
  TimerId StartTimer(Duration delay, Task task) override;
  void CancelTimer(TimerId id) override;
  void AllowPollInterval(Duration interval, bool is_sender_saturated) override {
    poll_controller_.RecordRequest(interval, is_sender_saturated);
  }
  void SuspendDelays(MonotonicTime end_time) override { poll_controller_.SuspendDelays(end_time); }
  Duration GetPollInterval() const override { return poll_controller_.GetInterval(); }
  DelayAllowance GetDelayAllowance() const override { return poll_controller_.GetAllowance(); }
  PollWindow GetPollWindow(const Clock& /*clock*/) const override {
    return {poll_time_, poll_time_ - std::min(unpolled_start_time_, poll_time_)};
  }

  // Runs iterations on the calling thread until RequestStop(), which is thread-safe.
  void Run();
  void RequestStop();

  // Destroys the pending tasks of a loop that is not running.
  void DropTasks();

  // Reports each time that `descriptor` becomes readable or writable.
  void Watch(int descriptor, Watcher* watcher);
  // Like Watch(), for connections, whose number can exceed fs.epoll.max_user_watches.
  Status TryWatch(int descriptor, Watcher* watcher);
  void Unwatch(int descriptor);

  DurableWriter& GetDurableWriter();

 private:
  void WaitForPollInterval();
  bool HasReadyTasks() const { return has_posted_tasks_ || HasScheduledWork(); }
  // Returns the number of events that it has handled.
  int WaitForEvents();
  // These two return the number of events that they have stored.
  int PollBusily(std::span<epoll_event> events, MonotonicTime now, Duration timeout);
  int SleepUntilEvent(std::span<epoll_event> events, MonotonicTime now);
  Duration GetTimeout(MonotonicTime now) const;
  PollIntervalController::Load ReadLoad();
  void RunExpiredTimers();
  void RunPostedTasks();

  const Clock* clock_;
  CoreMonitor* core_monitor_;
  FileDescriptor epoll_;
  FileDescriptor wake_up_event_;
  std::vector<Watcher*> watchers_;  // Indexed by descriptor.
  std::unique_ptr<DurableWriter> durable_writer_;
  bool is_stopped_ = false;
  PollIntervalController poll_controller_;
  BusyPollController busy_poll_controller_;
  MonotonicTime poll_time_ = clock_->GetMonotonicTime();  // When the last poll returned.
  // The events of the last poll were not ready before this.
  MonotonicTime unpolled_start_time_ = MonotonicTime::max();
  bool was_last_poll_full_ = false;

  absl::btree_map<std::pair<MonotonicTime, TimerId>, Task> timers_;
  absl::flat_hash_map<TimerId, MonotonicTime> timer_deadlines_;
  TimerId last_timer_id_ = 0;

  std::mutex posted_mutex_;
  std::vector<Task> posted_tasks_;
  std::vector<Task> running_posted_tasks_;
  // A poster writes the first flag and then reads the second, and the loop does the reverse, so
  // the loop never sleeps on a posted task and a busy loop costs posters no system call.
  std::atomic<bool> has_posted_tasks_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_EPOLL_LOOP_H_
