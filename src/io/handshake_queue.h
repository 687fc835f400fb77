#ifndef TWINLEAF_IO_HANDSHAKE_QUEUE_H_
#define TWINLEAF_IO_HANDSHAKE_QUEUE_H_

#include <algorithm>
#include <array>
#include <deque>
#include <utility>

#include "base/task.h"
#include "io/cpu_scheduler.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// Orders the steps of new connections, which run in the loop's scheduler. In one FIFO queue, no
// handshake of a burst would finish before all had started. Destruction drops the pending steps.
class HandshakeQueue final : public WorkQueue {
 public:
  enum class Step { kLaterMessage, kFirstMessage, kGreeting };  // From the most urgent.

  explicit HandshakeQueue(EventLoop* loop)
      : WorkQueue(&loop->GetScheduler(), WorkClass::kStatement, CpuScheduler::kSliceDuration) {}

  // Tasks of one `step` run in FIFO order.
  void Push(Step step, Task task) {
    tasks_[static_cast<size_t>(step)].push_back(std::move(task));
    SetReady(true);
  }

  bool empty() const { return std::ranges::all_of(tasks_, std::ranges::empty); }

 private:
  void RunNextUnit() override {
    std::deque<Task>& tasks = *std::ranges::find_if_not(tasks_, std::ranges::empty);
    Task task = std::move(tasks.front());
    tasks.pop_front();
    SetReady(!empty());
    task();
  }

  std::array<std::deque<Task>, 3> tasks_;  // By step.
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_HANDSHAKE_QUEUE_H_
