#ifndef TWINLEAF_IO_CPU_SCHEDULER_H_
#define TWINLEAF_IO_CPU_SCHEDULER_H_

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "base/task.h"
#include "base/time.h"
#include "io/clock.h"
#include "io/work_class.h"

namespace twinleaf::io {

class CpuScheduler;

// A source of work that chooses the order of its own units. Used only on its scheduler's loop.
class WorkQueue : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // A unit counts as at least `min_unit_cost`, which bounds the turns of a simulated clock.
  WorkQueue(CpuScheduler* scheduler, WorkClass work_class,
            Duration min_unit_cost = std::chrono::microseconds(1))
      : scheduler_(scheduler), work_class_(work_class), min_unit_cost_(min_unit_cost) {}
  WorkQueue(const WorkQueue&) = delete;
  WorkQueue& operator=(const WorkQueue&) = delete;
  virtual ~WorkQueue() = default;

  // The scheduler calls RunNextUnit() while the queue is ready, never inside this call. Idempotent.
  void SetReady(bool is_ready);

 private:
  friend class CpuScheduler;

  // Runs one unit of work, and calls SetReady(false) if that was the last. Neither the unit nor the
  // tasks that it defers may destroy the queue.
  virtual void RunNextUnit() = 0;
  // Reports the measured time of the unit that has just run, with the tasks that it has deferred.
  virtual void HandleUnitCost(Duration /*cost*/) {}

  CpuScheduler* scheduler_;
  WorkClass work_class_;
  Duration min_unit_cost_;
  Duration virtual_time_{};  // Grows by the cost of each unit. The lowest in a class goes next.
};

// Divides the time of one event loop among the classes of work. Each iteration of the loop has one
// turn, after its event handlers and before its flush tasks. A turn runs units of work:
// - The most urgent class that has work goes first, except that each class with work gets its least
//   share of the elapsed time. The queues of one class get equal time.
// - A turn ends after kTurnDuration, and the loop polls. A unit cannot be preempted, so long work
//   divides itself into units of about kSliceDuration.
// - Beyond their least shares, long queries and background work run only in iterations that have
//   nothing else to do, for kSliceDuration at a time.
// Event handlers, timers and posted tasks are not queued, and so precede all classes. They must be
// short, or submit their work. Used only on the loop. See docs/internals/scheduling.md.
class CpuScheduler {
 public:
  static constexpr Duration kTurnDuration = std::chrono::milliseconds(1);
  static constexpr Duration kSliceDuration = std::chrono::microseconds(100);

  // Gets each unit of long queries and background work: its class, its end and its duration.
  // Returns for how long that class must pause.
  using Throttle = absl::AnyInvocable<Duration(WorkClass, MonotonicTime, Duration)>;

  // `request_turn` runs when work arrives outside a turn.
  CpuScheduler(const Clock* clock, Task request_turn);

  // Runs `task` as one unit, in this iteration at the earliest. A class's tasks run in FIFO order.
  void Submit(WorkClass work_class, Task task);
  // Runs the next slice of long work, after the loop has polled. A class's slices run in FIFO
  // order, and only a few in one turn.
  void SubmitSlice(WorkClass work_class, Task task);

  // Returns the measured time of all units of `work_class` so far.
  Duration GetUsedTime(WorkClass work_class) const { return GetClass(work_class).used_time; }

  // The remaining functions are for the loop.

  void set_throttle(Throttle throttle) { throttle_ = std::move(throttle); }
  // Returns the time until which the loop may sleep: MonotonicTime::min() if a unit is ready, and
  // MonotonicTime::max() without work.
  MonotonicTime next_turn_time() const { return next_turn_time_; }
  // `is_loop_idle` states that this iteration has run no other task. `finish_unit` runs the tasks
  // that a unit has deferred, and returns false if the turn must end.
  void RunTurn(bool is_loop_idle, absl::FunctionRef<bool()> finish_unit);
  void DropTasks();

 private:
  friend class WorkQueue;

  class TaskQueue final : public WorkQueue {
   public:
    using WorkQueue::WorkQueue;
    void Push(Task task);

    std::deque<Task> tasks;

   private:
    void RunNextUnit() override;
  };

  struct ClassState {
    ClassState(CpuScheduler* scheduler, WorkClass work_class);

    boost::intrusive::list<WorkQueue, boost::intrusive::constant_time_size<false>> ready_queues;
    TaskQueue task_queue;
    TaskQueue slice_queue;
    Duration virtual_time{};  // That of the queue that was chosen last, before its unit.
    // The time that the least share owes to the class. Negative after a unit that exceeded it.
    Duration credit{};
    Duration used_time{};
    MonotonicTime resume_time = MonotonicTime::min();  // The end of the throttle's pause.
    bool was_ready = false;                            // At `credit_time_`.
  };

  ClassState& GetClass(WorkClass work_class) { return classes_[static_cast<size_t>(work_class)]; }
  const ClassState& GetClass(WorkClass work_class) const {
    return classes_[static_cast<size_t>(work_class)];
  }
  void RequestTurn();
  void AddCredits(MonotonicTime now);
  // Returns the index of the class of the next unit, or kWorkClassCount if the turn ends.
  size_t ChooseClass(MonotonicTime now, bool has_spare_time) const;
  void RunUnits(bool is_loop_idle, absl::FunctionRef<bool()> finish_unit);

  const Clock* clock_;
  Task request_turn_;
  Throttle throttle_;
  std::array<ClassState, kWorkClassCount> classes_;
  std::vector<std::pair<WorkClass, Task>> slices_after_poll_;
  MonotonicTime credit_time_;
  MonotonicTime next_turn_time_ = MonotonicTime::max();
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_CPU_SCHEDULER_H_
