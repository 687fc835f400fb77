#include "io/linux/thread_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <tuple>
#include <utility>

namespace twinleaf::io {

void ThreadPool::Submit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    tasks_.push_back(std::move(task));
    if (tasks_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this] { RunTasks(); });
    }
  }
  sem_post(&semaphore_);
}

void ThreadPool::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  for (size_t i = 0; i < threads_.size(); ++i) sem_post(&semaphore_);
  threads_.clear();
  tasks_.clear();
}

void ThreadPool::RunTasks() {
  pthread_setname_np(pthread_self(), thread_name_);
  std::ignore = nice(niceness_);
  for (;;) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    lock.unlock();
    while (sem_wait(&semaphore_) != 0) {
    }
    lock.lock();
    --idle_thread_count_;
    if (is_stopped_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace twinleaf::io
