#ifndef TWINLEAF_IO_PHASED_LOOP_H_
#define TWINLEAF_IO_PHASED_LOOP_H_

#include <utility>
#include <vector>

#include "io/cpu_scheduler.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// The order of the phases that end an iteration, shared by the real and the simulated loop.
class PhasedLoop : public EventLoop {
 public:
  explicit PhasedLoop(const Clock* clock)
      : cpu_scheduler_(clock, [this] { MarkIterationUnfinished(); }) {}

  CpuScheduler& GetScheduler() override { return cpu_scheduler_; }
  void Defer(Task task) override { AddTask(deferred_tasks_, std::move(task)); }
  void DeferFlush(Task task) override { AddTask(flush_tasks_, std::move(task)); }

  // Runs `task` after the flush tasks. Streams send their output here.
  void DeferSend(Task task) { AddTask(send_tasks_, std::move(task)); }

 protected:
  // Runs the scheduler's turn, and the three phases until none has a task left. `is_idle` states
  // that the iteration has had no event and no task.
  void FinishIteration(bool is_idle) {
    const auto run_deferred_tasks = [this] {
      while (RunTasks(deferred_tasks_)) {
      }
      return !is_abandoned_;
    };
    if (run_deferred_tasks()) cpu_scheduler_.RunTurn(is_idle, run_deferred_tasks);
    while (RunTasks(deferred_tasks_) || RunTasks(flush_tasks_) || RunTasks(send_tasks_)) {
    }
    is_iteration_unfinished_ = false;
  }

  // See CpuScheduler::next_turn_time().
  MonotonicTime GetNextTurnTime() const { return cpu_scheduler_.next_turn_time(); }
  // While this holds after FinishIteration(), the next iteration must follow at once.
  bool HasScheduledWork() const { return GetNextTurnTime() == MonotonicTime::min(); }

  // Makes FinishIteration() run no further task, now or later.
  void AbandonIteration() { is_abandoned_ = true; }

  void DropPhaseTasks() {
    cpu_scheduler_.DropTasks();
    std::exchange(deferred_tasks_, {}).clear();
    std::exchange(flush_tasks_, {}).clear();
    std::exchange(send_tasks_, {}).clear();
  }

  // Runs when the first task since FinishIteration() is added.
  virtual void HandleFirstPhaseTask() {}

 private:
  void AddTask(std::vector<Task>& tasks, Task task) {
    tasks.push_back(std::move(task));
    MarkIterationUnfinished();
  }

  void MarkIterationUnfinished() {
    if (!std::exchange(is_iteration_unfinished_, true)) HandleFirstPhaseTask();
  }

  bool RunTasks(std::vector<Task>& tasks) {
    if (tasks.empty() || is_abandoned_) return false;
    running_tasks_.swap(tasks);
    for (Task& task : running_tasks_) {
      if (!is_abandoned_) task();
    }
    running_tasks_.clear();
    return true;
  }

  CpuScheduler cpu_scheduler_;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> flush_tasks_;
  std::vector<Task> send_tasks_;
  std::vector<Task> running_tasks_;
  bool is_iteration_unfinished_ = false;
  bool is_abandoned_ = false;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_PHASED_LOOP_H_
