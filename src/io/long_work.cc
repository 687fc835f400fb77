#include "io/long_work.h"

#include <atomic>
#include <chrono>
#include <utility>

#include "base/interruption.h"

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSliceDuration = 500us;
constexpr size_t kSlicesPerIteration = 2;
// A thread that reports share with short statements delays those by one slice at most, so reports
// may use much of its idle time.
constexpr QueryPacer::Options kQueryPacing{
    .full_requests_per_second = 6000, .min_share = 0.08, .max_share = 0.8};
constexpr Duration kInterruptCheckPeriod = 20ms;

constexpr Duration kMemoryPollPeriod = 5ms;
constexpr int kProgressCheckPollCount = 1s / kMemoryPollPeriod;
constexpr int kMaxPollCount = 30s / kMemoryPollPeriod;

}  // namespace

LongWorkScheduler::LongWorkScheduler(const Environment& environment)
    : environment_(environment), query_pacer_(kQueryPacing) {}

uint64_t LongWorkScheduler::GetTaskNumber() {
  if (!std::exchange(is_task_watched_, true)) {
    ++task_number_;
    environment_.loop->Defer([this] { is_task_watched_ = false; });
  }
  return task_number_;
}

void LongWorkScheduler::Yield() {
  FiberEvent event;
  if (waiters_.empty()) environment_.loop->Post([this] { ResumeFibers(); });
  waiters_.push_back(&event);
  event.Wait();
}

void LongWorkScheduler::ResumeFibers() {
  for (size_t i = 0; i < kSlicesPerIteration && !waiters_.empty(); ++i) {
    waiters_.front()->Notify();
    waiters_.pop_front();
  }
  if (!waiters_.empty()) environment_.loop->Post([this] { ResumeFibers(); });
}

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

MonotonicTime TimeSlice::YieldIfExpired(LongWorkScheduler& scheduler) {
  const MonotonicTime now = scheduler.GetTime();
  if (!start_time_) start_time_ = now;
  if (now - *start_time_ < kSliceDuration) return now;
  scheduler.Yield();
  return start_time_.emplace(scheduler.GetTime());
}

MonotonicTime TimeSlice::PaceQuery(LongWorkScheduler& scheduler) {
  const MonotonicTime now = scheduler.GetTime();
  if (task_number_ != scheduler.GetTaskNumber()) paced_query_.EstimateRunTime(now);
  if (const Duration pause = paced_query_.ChoosePause(now, scheduler.query_pacer_); pause > 0us) {
    SleepFiber(pause);
    start_time_.reset();
  }
  const MonotonicTime resume_time = YieldIfExpired(scheduler);
  paced_query_.Resume(resume_time);
  task_number_ = scheduler.GetTaskNumber();
  return resume_time;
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
