#include "io/linux/busy_poll_controller.h"

#include <algorithm>
#include <chrono>

namespace twinleaf::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollDuration = 200us;
// A client that allows no more delay than this notices a wake-up.
constexpr Duration kWakeUpLatency = 50us;
constexpr int kMaxScore = 16;
// A thread that has yielded cannot preempt another as a woken one does. After a longer yield, the
// loop does not poll for a multiple of it, which bounds the lost share of time.
constexpr Duration kMaxYieldDuration = 1ms;
constexpr int kPauseFactor = 50;
constexpr Duration kMaxPause = 1s;

}  // namespace

Duration BusyPollController::ChoosePollDuration(Duration allowed_delay, MonotonicTime now) const {
  const bool has_sequential_clients = allowed_delay > 0us && allowed_delay <= kWakeUpLatency;
  return has_sequential_clients && short_wait_score_ > kMaxScore / 2 && now >= resume_time_
             ? kPollDuration
             : 0us;
}

void BusyPollController::RecordWait(Duration duration) {
  short_wait_score_ =
      std::clamp(short_wait_score_ + (duration < kPollDuration ? 1 : -1), 0, kMaxScore);
}

void BusyPollController::RecordYield(MonotonicTime start_time, MonotonicTime end_time) {
  const Duration duration = end_time - start_time;
  if (duration > kMaxYieldDuration)
    resume_time_ = end_time + std::min(kPauseFactor * duration, kMaxPause);
}

}  // namespace twinleaf::io
