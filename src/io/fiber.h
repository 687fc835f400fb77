#ifndef TWINLEAF_IO_FIBER_H_
#define TWINLEAF_IO_FIBER_H_

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "base/task.h"
#include "io/clock.h"
#include "io/event_loop.h"
#include "io/work_class.h"

namespace twinleaf::io {

class Fiber;

// Owns fibers: tasks with their own stack, which can wait without blocking their event loop. SQL
// statements and leaf programs run on fibers, so they are ordinary sequential code. A fiber stays
// on its loop's thread. Stacks are pooled per thread; a start costs about as much as an allocation.
class FiberGroup {
 public:
  // Address space per fiber. Only touched pages take memory; a guard page follows.
  static constexpr size_t kStackSize = size_t{1} << 20;

  // `max_size` applies only to StartOrQueue().
  explicit FiberGroup(EventLoop* loop, size_t max_size = SIZE_MAX)
      : loop_(loop), max_size_(max_size) {}
  FiberGroup(const FiberGroup&) = delete;
  FiberGroup& operator=(const FiberGroup&) = delete;

  // Unwinds the stacks of waiting fibers, so declare a group after the members that they use.
  ~FiberGroup();

  // Runs `task` on a new fiber at once, and returns when it has finished or first waits.
  void Start(Task task);

  // Like Start(), but while the group or the process is at its limit, `task` waits in a FIFO queue
  // for the end of another fiber of this group. A group can always have one fiber.
  void StartOrQueue(Task task);
  bool CanStartAtOnce() const { return queued_tasks_.empty() && HasCapacity(); }

  size_t size() const { return size_; }

 private:
  friend class Fiber;

  bool HasCapacity() const;
  void StartQueuedTasks();

  EventLoop* loop_;
  size_t max_size_;
  Fiber* first_ = nullptr;
  size_t size_ = 0;
  std::list<Task> queued_tasks_;
  Timer queue_timer_{loop_};
};

// Limits the stacks of the process, each of which takes two memory mappings. FiberGroup::Start()
// ignores the limit, so whoever starts fibers for clients calls CanStartFibers() first.
void SetFiberLimit(size_t count);
bool CanStartFibers(size_t count);

// Lets one fiber wait for a notification from its own thread. A notification that arrives first
// is kept for the next Wait(); several notifications count as one.
class FiberEvent {
 public:
  // Must be called on a fiber, and not from a destructor or a catch block.
  void Wait();

  // The fiber continues as a deferred task of its loop, never inside this call.
  void Notify();

 private:
  friend class Fiber;

  Fiber* waiter_ = nullptr;
  bool is_notified_ = false;
};

// Suspends the current fiber until its loop has polled for I/O once.
void YieldFiber();
// The same, but the fiber continues as a slice of `work_class` in its loop's CpuScheduler.
void YieldFiber(WorkClass work_class);

// From now on, the current fiber continues after every wait as a unit of `work_class`, or without
// the scheduler if that is empty, as a new fiber does. Returns the previous class.
std::optional<WorkClass> SetFiberWorkClass(std::optional<WorkClass> work_class);

// Returns for how long the current fiber has run, from its first call until `now`. From that call
// on, the fiber reads `clock` whenever it waits and continues.
Duration MeasureFiberRunTime(const Clock& clock, MonotonicTime now);

// Suspends the current fiber for `delay`.
void SleepFiber(Duration delay);

// Runs `task` in `pool` and suspends the current fiber until it has finished. The fiber's group
// must not be destroyed meanwhile, unless the runtime has been stopped.
void RunOnWorker(WorkerPool& pool, Task task);

// Returns the unused bytes of the current fiber's stack, or SIZE_MAX outside a fiber. Recursion
// over user input tests this and returns errors::kNestingTooDeep.
size_t GetRemainingStackSize();
// Returns the used bytes of that stack. The address sanitizer enlarges it beyond kStackSize.
size_t GetUsedStackSize();

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_FIBER_H_
