#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SCHEDULER_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SCHEDULER_H_

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <random>
#include <utility>

#include "base/task.h"
#include "base/time.h"

namespace twinleaf::simulated_io {

// Simulated true time, its pending events, and the source of all randomness of a run.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // The time since the start of the run, including the thread time of the current event.
  Duration now() const { return now_ + thread_time_; }
  std::mt19937_64& random() { return random_; }

  // Returns a uniformly random duration from `minimum` to `maximum`.
  Duration DrawDuration(Duration minimum, Duration maximum) {
    return minimum + Duration(random_() % ((maximum - minimum).count() + 1));
  }

  // Runs `task` after `delay`, outside every process. Events of equal time run in order.
  void Schedule(Duration delay, Task task) {
    events_.emplace(std::pair(now() + delay, ++event_count_), std::move(task));
  }

  // Runs events until `condition`, which is tested after each, holds or `timeout` has passed.
  // Returns whether it holds.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
    const Duration deadline = now_ + timeout;
    while (!condition()) {
      if (events_.empty() || events_.begin()->first.first > deadline) {
        now_ = std::max(now_, deadline);
        return condition();
      }
      auto event = events_.extract(events_.begin());
      now_ = std::max(now_, event.key().first);
      clock_read_count_ = 0;
      event.mapped()();
      thread_time_ = {};
    }
    return true;
  }

  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }

  // An event that reads a clock many times stands for a long computation: each further read takes
  // `cost`, for all hosts, so that time slices expire. By default an event takes no time.
  void SetComputationCost(Duration cost) { computation_cost_ = cost; }
  void RecordClockRead() {
    if (++clock_read_count_ > kFreeClockReadCount) now_ += computation_cost_;
  }

  // Advances now() for the rest of the current event only, since other threads run meanwhile.
  void AddThreadTime(Duration duration) { thread_time_ += duration; }
  Duration thread_time() const { return thread_time_; }

  // Runs `effect`, which other threads can observe, once they have reached now(). That is inside
  // this call if the current event has no thread time.
  template <typename Effect>
  void Publish(Effect effect) {
    thread_time_ == Duration::zero() ? effect() : Schedule({}, std::move(effect));
  }

  // Equal for two runs of one seed, which makes it a cheap test of determinism.
  uint64_t event_count() const { return event_count_; }

 private:
  static constexpr int kFreeClockReadCount = 8;

  Duration now_{};
  Duration thread_time_{};
  Duration computation_cost_{};
  int clock_read_count_ = 0;  // In the current event.
  std::mt19937_64 random_;
  uint64_t event_count_ = 0;
  absl::btree_map<std::pair<Duration, uint64_t>, Task> events_;
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SCHEDULER_H_
