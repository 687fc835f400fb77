#include "tests/support/simulated_io/simulated_loop.h"

#include <algorithm>
#include <utility>

#include "tests/support/simulated_io/turn_work.h"

namespace twinleaf::simulated_io {
namespace {

using std::chrono::microseconds;

// Tasks that become due within this delay share an iteration, and time passes between iterations.
constexpr Duration kMaxIterationDelay = microseconds(20);
constexpr Duration kMaxTimerDelay = std::chrono::hours(24 * 365);

}  // namespace

void SimulatedLoop::Post(Task task) {
  tasks_.emplace(++last_id_, std::move(task));
  if (is_running_) return MarkDue(last_id_);
  scheduler_->Publish([self = weak_factory_.GetPointer(), id = last_id_] {
    if (self) self->MarkDue(id);
  });
}

io::EventLoop::TimerId SimulatedLoop::StartTimer(Duration delay, Task task) {
  tasks_.emplace(++last_id_, std::move(task));
  scheduler_->Schedule(std::clamp(delay, Duration::zero(), kMaxTimerDelay),
                       [self = weak_factory_.GetPointer(), id = last_id_] {
                         if (self && self->tasks_.contains(id)) self->MarkDue(id);
                       });
  return last_id_;
}

void SimulatedLoop::CancelTimer(TimerId id) { const auto task = tasks_.extract(id); }

void SimulatedLoop::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  ScheduleIteration();
}

void SimulatedLoop::Halt() {
  is_halted_ = true;
  AbandonIteration();
}

void SimulatedLoop::DropTasks() {
  std::exchange(tasks_, {}).clear();
  DropPhaseTasks();
}

void SimulatedLoop::HandleFirstPhaseTask() {
  if (!is_running_) ScheduleIteration();
}

void SimulatedLoop::MarkDue(TimerId id) {
  if (due_ids_.empty()) first_due_time_ = scheduler_->now();
  due_ids_.push_back(id);
  ScheduleIteration();
}

void SimulatedLoop::ScheduleIteration() {
  if (std::exchange(is_iteration_scheduled_, true)) return;
  scheduler_->Schedule(scheduler_->DrawDuration(microseconds(1), kMaxIterationDelay),
                       [self = weak_factory_.GetPointer()] {
                         if (self) self->RunIteration();
                       });
}

void SimulatedLoop::RunIteration() {
  if (const Duration busy_time = iteration_end_time_ - scheduler_->now();
      busy_time > Duration::zero()) {
    return scheduler_->Schedule(busy_time, [self = weak_factory_.GetPointer()] {
      if (self) self->RunIteration();
    });
  }
  is_iteration_scheduled_ = false;
  if (is_paused_ || is_halted_) return;
  is_running_ = true;
  iteration_delay_ = due_ids_.empty() ? Duration() : scheduler_->now() - first_due_time_;
  const auto run_tasks = [this] {
    const bool is_idle = due_ids_.empty();
    for (const TimerId id : std::exchange(due_ids_, {})) {
      if (is_halted_) break;
      if (auto task = tasks_.extract(id)) task.mapped()();
    }
    FinishIteration(is_idle);
  };
  const ServiceTimeScope scope(scheduler_, service_times_ ? *service_times_ : ServiceTimes{});
  has_bounded_turns_ ? RunBoundedTurn(run_tasks) : run_tasks();
  cpu_time_ += scheduler_->thread_time();
  iteration_end_time_ = scheduler_->now();
  is_running_ = false;
  if (HasScheduledWork()) ScheduleIteration();
}

}  // namespace twinleaf::simulated_io
