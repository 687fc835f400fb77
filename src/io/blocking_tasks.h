#ifndef TWINLEAF_IO_BLOCKING_TASKS_H_
#define TWINLEAF_IO_BLOCKING_TASKS_H_

#include <absl/functional/any_invocable.h>

#include <list>
#include <utility>

#include "base/status.h"
#include "base/task.h"
#include "io/environment.h"

namespace twinleaf::io {

// Runs blocking work for one loop. It owns the closures, so what they capture is destroyed on the
// loop or with this object, and not later with the runtime. Must live until the runtime stops.
class BlockingTasks {
 public:
  using Work = absl::AnyInvocable<Status()>;

  explicit BlockingTasks(const Environment& environment)
      : loop_(environment.loop),
        workers_(environment.workers),
        compute_workers_(environment.compute_workers) {}
  BlockingTasks(const BlockingTasks&) = delete;
  BlockingTasks& operator=(const BlockingTasks&) = delete;

  // Runs `work` on a worker thread, and then `callback` with its result on the loop.
  void Run(Work work, StatusCallback callback,
           Runtime::Priority priority = Runtime::Priority::kNormal) {
    WorkerPool& workers = priority == Runtime::Priority::kNormal ? *workers_ : *compute_workers_;
    const auto entry = entries_.emplace(entries_.end(), std::move(work), std::move(callback));
    workers.Submit([this, entry] {
      loop_->Post([this, entry, status = entry->first()] {
        entry->second(status);
        entries_.erase(entry);
      });
    });
  }

 private:
  EventLoop* loop_;
  WorkerPool* workers_;
  WorkerPool* compute_workers_;
  std::list<std::pair<Work, StatusCallback>> entries_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_BLOCKING_TASKS_H_
