#ifndef TWINLEAF_IO_LINUX_THREAD_POOL_H_
#define TWINLEAF_IO_LINUX_THREAD_POOL_H_

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "io/event_loop.h"

namespace twinleaf::io {

// Starts a thread whenever a task finds none idle, up to `max_thread_count`. Up to
// `max_long_task_count` tasks that have run for long do not count, so they block no others.
class ThreadPool final : public WorkerPool {
 public:
  explicit ThreadPool(size_t max_thread_count, const char* thread_name = "worker", int niceness = 0,
                      size_t max_long_task_count = 0)
      : max_thread_count_(max_thread_count),
        max_long_task_count_(max_long_task_count),
        thread_name_(thread_name),
        niceness_(niceness) {}
  ~ThreadPool() override { Stop(); }

  void Submit(Task task) override;

  // Waits for the running tasks and drops all others, later ones too.
  void Stop();

 private:
  using TimePoint = std::chrono::steady_clock::time_point;

  // These two require the mutex.
  void AddThreadIfNeeded();
  // Returns the earliest time at which another task may start.
  TimePoint GetNextStartTime() const;
  void RunTasks();

  const size_t max_thread_count_;
  const size_t max_long_task_count_;
  const char* const thread_name_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Task> tasks_;
  std::vector<std::jthread> threads_;
  std::vector<TimePoint> start_times_;  // Of the running tasks, ascending.
  size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_THREAD_POOL_H_
