#include "io/linux/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace twinleaf::io {

void ThreadPool::Submit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    tasks_.push_back(std::move(task));
    AddThreadIfNeeded();
  }
  condition_.notify_one();
}

void ThreadPool::AddThreadIfNeeded() {
  // Beyond `max_thread_count_`, one spare thread waits until a running task has become long.
  const bool is_needed = threads_.size() < max_thread_count_
                             ? tasks_.size() > idle_thread_count_
                             : !tasks_.empty() && start_times_.size() == threads_.size();
  if (is_needed && threads_.size() < max_thread_count_ + max_long_task_count_) {
    threads_.emplace_back([this] { RunTasks(); });
  }
}

ThreadPool::TimePoint ThreadPool::GetNextStartTime() const {
  constexpr auto kMinLongTaskDuration = std::chrono::milliseconds(200);
  if (start_times_.size() < max_thread_count_) return {};
  return start_times_[start_times_.size() - max_thread_count_] + kMinLongTaskDuration;
}

void ThreadPool::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_all();
  threads_.clear();
  tasks_.clear();
}

void ThreadPool::RunTasks() {
  pthread_setname_np(pthread_self(), thread_name_);
  // A thread inherits the niceness of its creator, which can be another thread of this pool.
  if (niceness_ != 0) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) + niceness_);
  for (std::unique_lock lock(mutex_);;) {
    ++idle_thread_count_;
    condition_.wait(lock, [this] { return is_stopped_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopped_) return;
    const TimePoint now = std::chrono::steady_clock::now();
    if (const TimePoint start_time = GetNextStartTime(); now < start_time) {
      condition_.wait_until(lock, start_time);
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    start_times_.push_back(now);
    if (threads_.size() >= max_thread_count_) AddThreadIfNeeded();
    // This thread may have taken the notifications of several tasks while it waited for its time.
    if (!tasks_.empty()) condition_.notify_one();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    start_times_.erase(std::ranges::find(start_times_, now));
  }
}

}  // namespace twinleaf::io
