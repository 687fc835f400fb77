#include "io/long_work.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <utility>

#include "base/interruption.h"
#include "io/cpu_scheduler.h"

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kForegroundSliceDuration = CpuScheduler::kTurnDuration / 2;
constexpr Duration kInterruptCheckPeriod = 20ms;

constexpr Duration kMemoryPollPeriod = 5ms;
constexpr int kProgressCheckPollCount = 1s / kMemoryPollPeriod;
constexpr int kMaxPollCount = 30s / kMemoryPollPeriod;

}  // namespace

Status LongWorkScheduler::RunStep(std::string_view subject, size_t memory_size,
                                  absl::FunctionRef<void()> step) const {
  MemoryReservation memory;
  TL_RETURN_IF_ERROR(WaitForMemory(subject, memory_size, memory));
  RunOnWorker(*environment_.compute_workers, step);
  return OkStatus();
}

Status LongWorkScheduler::RunInterruptibleStep(std::string_view subject, size_t memory_size,
                                               absl::FunctionRef<void()> step,
                                               absl::FunctionRef<Status()> check_interrupt) const {
  MemoryReservation memory;
  TL_RETURN_IF_ERROR(WaitForMemory(subject, memory_size, memory, check_interrupt));
  std::atomic<bool> is_interrupted = false;
  std::optional<bool> is_complete;
  FiberEvent event;
  environment_.compute_workers->Submit([&] {
    const bool result = RunInterruptibly(step, [&] { return is_interrupted.load(); });
    environment_.loop->Post([&, result] {
      is_complete = result;
      event.Notify();
    });
  });
  Timer timer(environment_.loop);
  timer.StartPeriodic(kInterruptCheckPeriod, [&] { event.Notify(); });
  Status interruption;
  for (event.Wait(); !is_complete.has_value(); event.Wait()) {
    if (interruption.ok()) interruption = check_interrupt();
    is_interrupted = !interruption.ok();
  }
  return *is_complete ? OkStatus() : interruption;
}

MonotonicTime TimeSlice::YieldIfExpired(const Clock& clock, WorkClass long_class) {
  const MonotonicTime now = clock.GetMonotonicTime();
  const Duration run_time = MeasureFiberRunTime(clock, now);
  // A longer time between two calls has probably been a wait for the disk or for a core.
  const Duration duration = std::clamp(run_time - last_run_time_.value_or(run_time),
                                       Duration::zero(), kForegroundSliceDuration);
  last_run_time_ = run_time;
  slice_duration_ += duration;
  remaining_short_duration_ -= duration;
  const bool is_foreground = GetClass(long_class) < WorkClass::kLongQuery;
  if (slice_duration_ < (is_foreground ? kForegroundSliceDuration : CpuScheduler::kSliceDuration)) {
    return now;
  }
  Yield(long_class);
  return clock.GetMonotonicTime();
}

void TimeSlice::Yield(WorkClass long_class) {
  slice_duration_ = {};
  YieldFiber(GetClass(long_class));
}

Status WaitForMemory(std::string_view subject, size_t size, MemoryReservation& reservation) {
  return WaitForMemory(subject, size, reservation, [] { return OkStatus(); });
}

Status WaitForMemory(std::string_view subject, size_t size, MemoryReservation& reservation,
                     absl::FunctionRef<Status()> check_interrupt) {
  uint64_t released_size = GetReleasedMemory();
  for (int poll_count = 1; !reservation.TryResize(size); ++poll_count) {
    if (size > GetMemoryBudget() || poll_count == kMaxPollCount)
      return MakeMemoryError(subject, size);
    if (poll_count % kProgressCheckPollCount == 0) {
      const uint64_t previous_size = std::exchange(released_size, GetReleasedMemory());
      if (released_size - previous_size < (size - reservation.size()) / 2) {
        return MakeMemoryError(subject, size);
      }
    }
    SleepFiber(kMemoryPollPeriod);
    TL_RETURN_IF_ERROR(check_interrupt());
  }
  return OkStatus();
}

}  // namespace twinleaf::io
