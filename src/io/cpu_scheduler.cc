#include "io/cpu_scheduler.h"

#include <algorithm>
#include <chrono>

namespace twinleaf::io {
namespace {

constexpr std::array<int, kWorkClassCount> kLeastSharePercents{20, 20, 20, 10, 10};
constexpr size_t kForegroundClassCount = static_cast<size_t>(WorkClass::kLongQuery);
// A class cannot save up for a burst that would delay the others by more than this.
constexpr Duration kMaxClassCredit = CpuScheduler::kTurnDuration / 2;

}  // namespace

void WorkQueue::SetReady(bool is_ready) {
  if (!is_ready) return unlink();
  if (is_linked()) return;
  CpuScheduler::ClassState& state = scheduler_->GetClass(work_class_);
  virtual_time_ = std::max(virtual_time_, state.virtual_time);
  state.ready_queues.push_back(*this);
  scheduler_->RequestTurn();
}

void CpuScheduler::TaskQueue::Push(Task task) {
  tasks.push_back(std::move(task));
  SetReady(true);
}

void CpuScheduler::TaskQueue::RunNextUnit() {
  Task task = std::move(tasks.front());
  tasks.pop_front();
  SetReady(!tasks.empty());
  task();
}

CpuScheduler::ClassState::ClassState(CpuScheduler* scheduler, WorkClass work_class)
    : task_queue(scheduler, work_class),
      slice_queue(scheduler, work_class,
                  work_class < WorkClass::kLongQuery ? kTurnDuration / 2 : kSliceDuration) {}

CpuScheduler::CpuScheduler(const Clock* clock, Task request_turn)
    : clock_(clock),
      request_turn_(std::move(request_turn)),
      classes_{{{this, WorkClass::kControl},
                {this, WorkClass::kTransaction},
                {this, WorkClass::kStatement},
                {this, WorkClass::kLongQuery},
                {this, WorkClass::kBackground}}} {}

void CpuScheduler::Submit(WorkClass work_class, Task task) {
  GetClass(work_class).task_queue.Push(std::move(task));
}

void CpuScheduler::SubmitSlice(WorkClass work_class, Task task) {
  slices_after_poll_.emplace_back(work_class, std::move(task));
  RequestTurn();
}

void CpuScheduler::RequestTurn() {
  if (std::exchange(next_turn_time_, MonotonicTime::min()) != MonotonicTime::min()) request_turn_();
}

void CpuScheduler::RunTurn(bool is_loop_idle, absl::FunctionRef<bool()> finish_unit) {
  if (next_turn_time_ == MonotonicTime::max()) return;
  RunUnits(is_loop_idle, finish_unit);
  for (auto& [work_class, task] : slices_after_poll_) {
    GetClass(work_class).slice_queue.Push(std::move(task));
  }
  slices_after_poll_.clear();
  next_turn_time_ = MonotonicTime::max();
  for (ClassState& state : classes_) {
    state.was_ready = !state.ready_queues.empty();
    if (state.was_ready) next_turn_time_ = std::min(next_turn_time_, state.resume_time);
  }
}

void CpuScheduler::RunUnits(bool is_loop_idle, absl::FunctionRef<bool()> finish_unit) {
  MonotonicTime now = clock_->GetMonotonicTime();
  AddCredits(now);
  for (Duration turn_cost{}; turn_cost < kTurnDuration;) {
    const size_t index = ChooseClass(now, is_loop_idle && turn_cost < kSliceDuration);
    if (index == kWorkClassCount) return;
    is_loop_idle &= index >= kForegroundClassCount;
    ClassState& state = classes_[index];
    WorkQueue& queue = *std::ranges::min_element(state.ready_queues, {}, &WorkQueue::virtual_time_);
    state.virtual_time = queue.virtual_time_;
    queue.RunNextUnit();
    if (!finish_unit()) return;

    const MonotonicTime start_time = std::exchange(now, clock_->GetMonotonicTime());
    queue.HandleUnitCost(now - start_time);
    state.used_time += now - start_time;
    if (throttle_ && index >= kForegroundClassCount) {
      state.resume_time = now + throttle_(queue.work_class_, now, now - start_time);
    }
    const Duration cost = std::max(now - start_time, queue.min_unit_cost_);
    queue.virtual_time_ += cost;
    // Spare time leaves no debt beyond its last unit, so a least share applies at once.
    state.credit = std::max(state.credit, Duration::zero()) - cost;
    turn_cost += cost;
    AddCredits(now);
  }
}

void CpuScheduler::AddCredits(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(credit_time_, now);
  for (size_t i = 0; i < kWorkClassCount; ++i) {
    ClassState& state = classes_[i];
    // A class without work only pays off its debt.
    const Duration limit = state.was_ready ? kMaxClassCredit : Duration::zero();
    state.credit = std::min(state.credit + elapsed / 100 * kLeastSharePercents[i], limit);
    state.was_ready = !state.ready_queues.empty();
  }
}

size_t CpuScheduler::ChooseClass(MonotonicTime now, bool has_spare_time) const {
  size_t chosen_index = kWorkClassCount;
  for (size_t i = 0; i < kWorkClassCount; ++i) {
    if (classes_[i].ready_queues.empty() || now < classes_[i].resume_time) continue;
    if (classes_[i].credit > Duration::zero()) return i;
    if (i < kForegroundClassCount || has_spare_time) chosen_index = std::min(chosen_index, i);
  }
  return chosen_index;
}

void CpuScheduler::DropTasks() {
  for (ClassState& state : classes_) {
    state.ready_queues.clear();
    std::exchange(state.task_queue.tasks, {}).clear();
    std::exchange(state.slice_queue.tasks, {}).clear();
  }
  std::exchange(slices_after_poll_, {}).clear();
}

}  // namespace twinleaf::io
