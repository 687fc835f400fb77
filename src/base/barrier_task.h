#ifndef TWINLEAF_BASE_BARRIER_TASK_H_
#define TWINLEAF_BASE_BARRIER_TASK_H_

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "base/task.h"

namespace twinleaf {

// Runs a callback inside the last of `call_count` calls of its copies. Thread-safe.
class BarrierTask {
 public:
  BarrierTask(size_t call_count, Task callback)
      : state_(new State{call_count, std::move(callback)}) {}

  void operator()() const {
    if (--state_->remaining_count == 0) state_->callback();
  }

 private:
  struct State {
    std::atomic<size_t> remaining_count;
    Task callback;
  };

  std::shared_ptr<State> state_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_BARRIER_TASK_H_
