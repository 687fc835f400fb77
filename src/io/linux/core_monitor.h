#ifndef TWINLEAF_IO_LINUX_CORE_MONITOR_H_
#define TWINLEAF_IO_LINUX_CORE_MONITOR_H_

#include <atomic>
#include <string>

#include "base/time.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// The sums over the cores on which the process may run, since the boot and for all processes.
struct CoreStatistics {
  Duration total_time{};
  Duration idle_time{};
  Duration low_priority_time{};  // Of threads with a positive niceness, in user mode.
};

// Returns zeros without /proc/stat. Can take a millisecond on a large machine.
CoreStatistics ReadCoreStatistics(const std::string& root_directory = "");

// Measures how busy those cores are, only while it is asked. Thread-safe.
class CoreMonitor {
 public:
  // `workers` must stop before this object is destroyed.
  explicit CoreMonitor(WorkerPool* workers) : workers_(workers) {}

  // Returns the share of the cores' time that was neither idle nor of a low priority, between the
  // last two samples. Starts another sample on a worker if the last one is old at `now`.
  double GetUtilization(MonotonicTime now);

 private:
  void TakeSample(MonotonicTime now);

  WorkerPool* workers_;
  std::atomic<MonotonicTime> next_sample_time_{};  // MonotonicTime::max() during a sample.
  std::atomic<double> utilization_ = 0;
  CoreStatistics last_sample_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_CORE_MONITOR_H_
