#ifndef TWINLEAF_STORAGE_LSM_QUEUED_MUTEX_H_
#define TWINLEAF_STORAGE_LSM_QUEUED_MUTEX_H_

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <utility>

namespace twinleaf::storage {

// A mutex for long critical sections, which unlock() passes to the first waiter. With std::mutex,
// a thread that locks again at once can overtake the waiters any number of times.
class QueuedMutex {
 public:
  void lock() { Acquire(/*has_priority=*/false); }
  // Overtakes the waiters. They do not starve if only one thread calls this.
  void LockWithPriority() { Acquire(/*has_priority=*/true); }

  void unlock() {
    const std::lock_guard guard(mutex_);
    is_locked_ = !waiters_.empty();
    if (!is_locked_) return;
    *waiters_.front() = true;
    waiters_.pop_front();
    condition_.notify_all();
  }

  size_t CountWaiters() const {
    const std::lock_guard guard(mutex_);
    return waiters_.size();
  }

 private:
  void Acquire(bool has_priority) {
    std::unique_lock guard(mutex_);
    if (!std::exchange(is_locked_, true)) return;
    bool is_granted = false;
    waiters_.insert(has_priority ? waiters_.begin() : waiters_.end(), &is_granted);
    condition_.wait(guard, [&] { return is_granted; });
  }

  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<bool*> waiters_;
  bool is_locked_ = false;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_QUEUED_MUTEX_H_
