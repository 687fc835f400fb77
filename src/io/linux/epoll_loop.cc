#include "io/linux/epoll_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <thread>

#include "base/check.h"
#include "io/linux/background_affinity.h"
#include "io/linux/core_monitor.h"
#include "io/linux/durable_writer.h"

namespace twinleaf::io {
namespace {

constexpr int kMaxEventsPerIteration = 256;
// A poll that takes longer has slept, so no event was ready at its start.
constexpr Duration kMaxImmediatePollDuration = std::chrono::microseconds(100);
constexpr Duration kMaxSleep = std::chrono::hours(1);
constexpr Duration kMaxTimerDelay = std::chrono::hours(24 * 365 * 100);

}  // namespace

Status EpollLoop::CheckKernelSupport() {
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{};
  const timespec timeout{};
  if (epoll_pwait2(epoll.get(), &event, 1, &timeout, nullptr) == 0) return OkStatus();
  return MakeSystemError(errno, "cannot use epoll_pwait2, which needs Linux 5.11 or later");
}

EpollLoop::EpollLoop(const Clock* clock, CoreMonitor* core_monitor)
    : PhasedLoop(clock),
      clock_(clock),
      core_monitor_(core_monitor),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_up_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  TL_CHECK(epoll_.is_valid() && wake_up_event_.is_valid(), "errno is {}", errno);
  // Every write is a new edge, so the counter is never read.
  Watch(wake_up_event_.get(), nullptr);
}

EpollLoop::~EpollLoop() { DropTasks(); }

void EpollLoop::Post(Task task) {
  {
    const std::lock_guard lock(posted_mutex_);
    posted_tasks_.push_back(std::move(task));
  }
  has_posted_tasks_ = true;
  if (is_sleeping_ && is_sleeping_.exchange(false)) eventfd_write(wake_up_event_.get(), 1);
}

EventLoop::TimerId EpollLoop::StartTimer(Duration delay, Task task) {
  const MonotonicTime deadline = clock_->GetMonotonicTime() + std::min(delay, kMaxTimerDelay);
  timers_.emplace(std::pair(deadline, ++last_timer_id_), std::move(task));
  timer_deadlines_.emplace(last_timer_id_, deadline);
  return last_timer_id_;
}

void EpollLoop::CancelTimer(TimerId id) {
  if (const auto deadline = timer_deadlines_.extract(id)) {
    // The task is destroyed after the map is consistent, since its captures may own timers.
    const auto timer = timers_.extract(std::pair(deadline.mapped(), id));
  }
}

void EpollLoop::Run() {
  for (bool is_idle = false; !is_stopped_;) {
    FinishIteration(is_idle);
    WaitForPollInterval();
    is_idle = WaitForEvents() == 0 && !has_posted_tasks_;
    if (durable_writer_) durable_writer_->RunCompletions();
    RunExpiredTimers();
    RunPostedTasks();
  }
}

void EpollLoop::RequestStop() {
  Post([this] { is_stopped_ = true; });
}

void EpollLoop::DropTasks() {
  durable_writer_.reset();
  timer_deadlines_.clear();
  std::exchange(timers_, {}).clear();
  std::exchange(posted_tasks_, {}).clear();
  DropPhaseTasks();
}

void EpollLoop::Watch(int descriptor, Watcher* watcher) {
  const Status status = TryWatch(descriptor, watcher);
  TL_CHECK(status.ok(), "{}", GetMessage(status));
}

Status EpollLoop::TryWatch(int descriptor, Watcher* watcher) {
  watchers_.resize(std::max<size_t>(watchers_.size(), descriptor + 1));
  watchers_[descriptor] = watcher;
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = descriptor}};
  if (watcher != nullptr) event.events |= EPOLLOUT | EPOLLRDHUP;
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return OkStatus();
  watchers_[descriptor] = nullptr;
  return MakeSystemError(errno, "cannot add a descriptor to the epoll set");
}

void EpollLoop::Unwatch(int descriptor) {
  watchers_[descriptor] = nullptr;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

DurableWriter& EpollLoop::GetDurableWriter() {
  if (!durable_writer_) durable_writer_ = DurableWriter::Create(this);
  return *durable_writer_;
}

// Senders find no waiter on the sockets meanwhile, which saves them the wake-up.
void EpollLoop::WaitForPollInterval() {
  const Duration interval = poll_controller_.GetInterval();
  if (interval == Duration::zero() || HasReadyTasks()) return;
  std::this_thread::sleep_for(poll_time_ + interval - clock_->GetMonotonicTime());
}

Duration EpollLoop::GetTimeout(MonotonicTime now) const {
  if (HasReadyTasks()) return Duration::zero();
  MonotonicTime deadline = std::min(GetNextTurnTime(), now + kMaxSleep);
  if (!timers_.empty()) deadline = std::min(deadline, timers_.begin()->first.first);
  return std::max(deadline - now, Duration::zero());
}

int EpollLoop::PollBusily(std::span<epoll_event> events, MonotonicTime now, Duration timeout) {
  for (const MonotonicTime deadline = now + timeout; now < deadline;) {
    const int event_count =
        epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), 0);
    if (event_count != 0 || GetTimeout(now) == Duration::zero()) return event_count;
    unpolled_start_time_ = now;
    // The thread that this one waits for may be on the same core.
    std::this_thread::yield();
    const MonotonicTime start_time = std::exchange(now, clock_->GetMonotonicTime());
    busy_poll_controller_.RecordYield(start_time, now);
  }
  return SleepUntilEvent(events, now);
}

int EpollLoop::SleepUntilEvent(std::span<epoll_event> events, MonotonicTime now) {
  is_sleeping_ = true;
  const Duration timeout = GetTimeout(now);
  const timespec timeout_spec{.tv_sec = timeout / std::chrono::seconds(1),
                              .tv_nsec = (timeout % std::chrono::seconds(1)).count()};
  const auto capacity = static_cast<int>(events.size());
  const int event_count =
      epoll_pwait2(epoll_.get(), events.data(), capacity, &timeout_spec, nullptr);
  is_sleeping_.store(false, std::memory_order_relaxed);
  // After SIGCONT the wait fails with EINTR. Input that arrived meanwhile precedes the timers.
  if (event_count < 0) return epoll_wait(epoll_.get(), events.data(), capacity, 0);
  // An event ends a sleep at once, unless the thread cannot run, which shows after the timeout.
  if (event_count < capacity && clock_->GetMonotonicTime() - now > kMaxImmediatePollDuration) {
    unpolled_start_time_ = now + timeout;
  }
  return event_count;
}

int EpollLoop::WaitForEvents() {
  const MonotonicTime start_time = clock_->GetMonotonicTime();
  const Duration poll_duration =
      busy_poll_controller_.ChoosePollDuration(GetDelayAllowance().client_delay, start_time);
  if (!was_last_poll_full_) unpolled_start_time_ = poll_time_;
  std::array<epoll_event, kMaxEventsPerIteration> events;
  const int event_count = poll_duration == Duration::zero()
                              ? SleepUntilEvent(events, start_time)
                              : PollBusily(events, start_time, poll_duration);
  poll_time_ = clock_->GetMonotonicTime();
  was_last_poll_full_ = event_count == kMaxEventsPerIteration;
  busy_poll_controller_.RecordWait(poll_time_ - start_time);
  poll_controller_.AdvanceTime(poll_time_, [this] { return ReadLoad(); });
  for (int i = 0; i < event_count; ++i) {
    if (Watcher* watcher = watchers_[events[i].data.fd]) watcher->HandleEvents(events[i].events);
  }
  return event_count;
}

PollIntervalController::Load EpollLoop::ReadLoad() {
  const ThreadTimes times = ReadThreadTimes(gettid());
  const Duration long_work_time = GetScheduler().GetUsedTime(WorkClass::kLongQuery) +
                                  GetScheduler().GetUsedTime(WorkClass::kBackground);
  return {times.running + times.queued - long_work_time, core_monitor_->GetUtilization(poll_time_)};
}

void EpollLoop::RunExpiredTimers() {
  if (timers_.empty()) return;
  const MonotonicTime now = clock_->GetMonotonicTime();
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    auto timer = timers_.extract(timers_.begin());
    timer_deadlines_.erase(timer.key().second);
    timer.mapped()();
  }
}

void EpollLoop::RunPostedTasks() {
  if (!has_posted_tasks_) return;
  has_posted_tasks_ = false;
  {
    const std::lock_guard lock(posted_mutex_);
    running_posted_tasks_.swap(posted_tasks_);
  }
  for (Task& task : running_posted_tasks_) task();
  running_posted_tasks_.clear();
}

}  // namespace twinleaf::io
