#ifndef TWINLEAF_IO_LINUX_THREAD_POOL_H_
#define TWINLEAF_IO_LINUX_THREAD_POOL_H_

#include <semaphore.h>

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
      : max_thread_count_(max_thread_count), thread_name_(thread_name), niceness_(niceness) {
    sem_init(&semaphore_, /*pshared=*/0, 0);
  }
  ~ThreadPool() override {
    Stop();
    sem_destroy(&semaphore_);
  }

  void Submit(Task task) override;

  // Waits for the running tasks and drops all others, later ones too.
  void Stop();

 private:
  void RunTasks();

  const size_t max_thread_count_;
  const char* const thread_name_;
  const int niceness_;
  std::mutex mutex_;
  // Counts `tasks_`. In glibc, signalling a condition variable can wait until an earlier waiter has
  // run, and one with a low priority would then stall the caller's loop.
  sem_t semaphore_{};
  std::deque<Task> tasks_;
  std::vector<std::jthread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_THREAD_POOL_H_
