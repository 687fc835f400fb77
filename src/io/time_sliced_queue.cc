#include "io/time_sliced_queue.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinleaf::io {
namespace {

constexpr Duration kMinSliceDuration = std::chrono::microseconds(500);
constexpr Duration kMaxSliceDuration = std::chrono::milliseconds(10);

}  // namespace

void TimeSlicedQueue::Push(Priority priority, Task task) {
  tasks_[static_cast<size_t>(priority)].push_back(std::move(task));
  if (!std::exchange(is_slice_pending_, true)) ScheduleSlice();
}

void TimeSlicedQueue::ScheduleSlice() {
  loop_->Post([self = weak_factory_.GetPointer(), now = clock_->GetMonotonicTime()] {
    if (self) self->RunSlice(now);
  });
}

// The loop does not sleep while a task is posted, so other work took the time since
// `schedule_time`.
void TimeSlicedQueue::RunSlice(MonotonicTime schedule_time) {
  const MonotonicTime start_time = clock_->GetMonotonicTime();
  const MonotonicTime deadline =
      start_time +
      std::clamp<Duration>(start_time - schedule_time, kMinSliceDuration, kMaxSliceDuration);
  do {
    std::deque<Task>& tasks = *std::ranges::find_if_not(tasks_, std::ranges::empty);
    Task task = std::move(tasks.front());
    tasks.pop_front();
    task();
  } while (!empty() && clock_->GetMonotonicTime() < deadline);
  is_slice_pending_ = !empty();
  if (is_slice_pending_) ScheduleSlice();
}

}  // namespace twinleaf::io
