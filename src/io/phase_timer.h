#ifndef TWINLEAF_IO_PHASE_TIMER_H_
#define TWINLEAF_IO_PHASE_TIMER_H_

#include <optional>
#include <utility>

#include "base/identifiers.h"
#include "base/phase_times.h"
#include "io/clock.h"

namespace twinleaf::io {

// Divides the time since its start among phases, so their total is always the elapsed time. It
// measures one statement on an aggregator, or one request on a leaf. Not thread-safe.
class PhaseTimer {
 public:
  // The longest wait of a statement for a leaf, or the last partition of a request to finish.
  struct SlowestTarget {
    Duration wait{};
    NodeId leaf_id = 0;  // Zero if there is none.
    std::optional<PartitionId> partition;
  };

  // Starts in `queue_phase`, which is that of the node's tier. `clock` must outlive this object.
  PhaseTimer(const Clock* clock, Phase queue_phase, MonotonicTime start_time)
      : clock_(clock),
        queue_phase_(queue_phase),
        phase_(queue_phase),
        phase_start_time_(start_time) {}

  // Also the phase of a fiber that waits for its loop's CpuScheduler.
  Phase queue_phase() const { return queue_phase_; }

  MonotonicTime GetTime() const { return clock_->GetMonotonicTime(); }

  // Ends the present phase at `now`, and returns it.
  Phase SwitchPhase(Phase phase, MonotonicTime now) {
    times_[phase_] += now - std::exchange(phase_start_time_, now);
    return std::exchange(phase_, phase);
  }

  // Counts `duration` of the time that `source` has already received for `destination` instead.
  void MoveTime(Phase source, Phase destination, Duration duration) {
    times_[source] -= duration;
    times_[destination] += duration;
  }

  PhaseTimes GetTimes(MonotonicTime now) const {
    PhaseTimes times = times_;
    times[phase_] += now - phase_start_time_;
    return times;
  }

  SlowestTarget slowest_target;

 private:
  const Clock* clock_;
  Phase queue_phase_;
  Phase phase_;
  MonotonicTime phase_start_time_;
  PhaseTimes times_;
};

// Returns the timer of the current fiber, or null if it has none or there is no such fiber.
PhaseTimer* FindPhaseTimer();

// Sets the timer of the current fiber, and returns its previous one. A fiber starts without one.
// Does nothing outside a fiber.
PhaseTimer* ExchangePhaseTimer(PhaseTimer* timer);

// Makes `timer` that of the current fiber for its lifetime.
class PhaseTimerScope {
 public:
  explicit PhaseTimerScope(PhaseTimer* timer) : previous_timer_(ExchangePhaseTimer(timer)) {}
  PhaseTimerScope(const PhaseTimerScope&) = delete;
  PhaseTimerScope& operator=(const PhaseTimerScope&) = delete;
  ~PhaseTimerScope() { ExchangePhaseTimer(previous_timer_); }

 private:
  PhaseTimer* previous_timer_;
};

// Counts its lifetime for `phase` in the timer of the current fiber, if there is one. The innermost
// scope wins. It reads the clock twice, so put it around a wait and not around the test before it.
class PhaseScope {
 public:
  explicit PhaseScope(Phase phase) {
    if (timer_ != nullptr) previous_phase_ = timer_->SwitchPhase(phase, timer_->GetTime());
  }
  PhaseScope(const PhaseScope&) = delete;
  PhaseScope& operator=(const PhaseScope&) = delete;
  ~PhaseScope() {
    if (timer_ != nullptr) timer_->SwitchPhase(previous_phase_, timer_->GetTime());
  }

 private:
  PhaseTimer* const timer_ = FindPhaseTimer();
  Phase previous_phase_{};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_PHASE_TIMER_H_
