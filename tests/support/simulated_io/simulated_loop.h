#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_LOOP_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_LOOP_H_

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/weak_pointer.h"
#include "io/phased_loop.h"
#include "tests/support/simulated_io/scheduler.h"
#include "tests/support/simulated_io/service_times.h"

namespace twinleaf::simulated_io {

// An event loop whose iterations are events of a Scheduler.
class SimulatedLoop final : public io::PhasedLoop {
 public:
  // With `has_bounded_turns`, each iteration runs in RunBoundedTurn(). Without `service_times`,
  // which must outlive the loop, work takes no time.
  SimulatedLoop(Scheduler* scheduler, const io::Clock* clock, bool has_bounded_turns = false,
                const ServiceTimes* service_times = nullptr)
      : PhasedLoop(clock),
        scheduler_(scheduler),
        has_bounded_turns_(has_bounded_turns),
        service_times_(service_times) {}
  ~SimulatedLoop() override { DropTasks(); }

  void Post(Task task) override;
  TimerId StartTimer(Duration delay, Task task) override;
  void CancelTimer(TimerId id) override;
  io::PollWindow GetPollWindow(const io::Clock& clock) const override {
    return {clock.GetMonotonicTime(), iteration_delay_};
  }
  io::DelayAllowance GetDelayAllowance() const override { return delay_allowance_; }
  void set_delay_allowance(io::DelayAllowance allowance) { delay_allowance_ = allowance; }
  void SuspendDelays(MonotonicTime end_time) override { suspension_end_time_ = end_time; }
  MonotonicTime suspension_end_time() const { return suspension_end_time_; }

  // A paused loop keeps the tasks that become due, and runs them in order when it resumes.
  void SetPaused(bool is_paused);
  // Nothing runs after the current task, not even the rest of its iteration.
  void Halt();
  void DropTasks();

  bool is_halted() const { return is_halted_; }
  // The sum of the service times of the finished iterations.
  Duration cpu_time() const { return cpu_time_; }

 private:
  void HandleFirstPhaseTask() override;
  void MarkDue(TimerId id);
  void ScheduleIteration();
  void RunIteration();

  Scheduler* scheduler_;
  const bool has_bounded_turns_;
  const ServiceTimes* service_times_;
  Duration cpu_time_{};
  Duration iteration_end_time_{};
  io::DelayAllowance delay_allowance_;
  MonotonicTime suspension_end_time_ = MonotonicTime::min();
  absl::btree_map<TimerId, Task> tasks_;
  std::vector<TimerId> due_ids_;
  Duration first_due_time_{};   // Of `due_ids_`.
  Duration iteration_delay_{};  // Of the first task of the present iteration.
  TimerId last_id_ = 0;
  bool is_paused_ = false;
  bool is_halted_ = false;
  bool is_running_ = false;
  bool is_iteration_scheduled_ = false;
  WeakPointerFactory<SimulatedLoop> weak_factory_{this};
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_LOOP_H_
