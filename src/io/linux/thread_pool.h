#ifndef TWINLEAF_IO_LINUX_THREAD_POOL_H_
#define TWINLEAF_IO_LINUX_THREAD_POOL_H_

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "io/event_loop.h"

namespace twinleaf::io {

// Starts a thread whenever a task finds none idle, up to `max_thread_count`.
class ThreadPool final : public WorkerPool {
 public:
  explicit ThreadPool(size_t max_thread_count, const char* thread_name = "worker", int niceness = 0)
      : max_thread_count_(max_thread_count), thread_name_(thread_name), niceness_(niceness) {}
  ~ThreadPool() override { Stop(); }

  void Submit(Task task) override;

  // Waits for the running tasks and drops all others, later ones too.
  void Stop();

 private:
  void RunTasks();

  const size_t max_thread_count_;
  const char* const thread_name_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Task> tasks_;
  std::vector<std::jthread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_THREAD_POOL_H_
