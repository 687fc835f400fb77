#include "io/linux/core_monitor.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <fstream>
#include <numeric>
#include <sstream>
#include <utility>

namespace twinleaf::io {
namespace {

// Somewhat below the period of the callers, so that each of their calls gets a new sample.
constexpr Duration kCoreSamplePeriod = std::chrono::milliseconds(90);

}  // namespace

CoreStatistics ReadCoreStatistics(const std::string& root_directory) {
  CoreStatistics statistics;
  cpu_set_t cores;
  if (sched_getaffinity(getpid(), sizeof(cores), &cores) != 0) return statistics;
  const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  std::ifstream file(root_directory + "/proc/stat");
  std::string line;
  std::getline(file, line);  // The sums over all cores.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    int core_id = 0;
    if (!(fields >> core_id) || !CPU_ISSET(core_id, &cores)) continue;
    // user, nice, system, idle, iowait, irq, softirq and steal.
    std::array<int64_t, 8> counts{};
    for (int64_t& count : counts) fields >> count;
    statistics.total_time += std::reduce(counts.begin(), counts.end()) * tick;
    statistics.idle_time += (counts[3] + counts[4]) * tick;
    statistics.low_priority_time += counts[1] * tick;
  }
  return statistics;
}

double CoreMonitor::GetUtilization(MonotonicTime now) {
  MonotonicTime sample_time = next_sample_time_;
  if (now >= sample_time &&
      next_sample_time_.compare_exchange_strong(sample_time, MonotonicTime::max())) {
    workers_->Submit([this, now] { TakeSample(now); });
  }
  return utilization_;
}

void CoreMonitor::TakeSample(MonotonicTime now) {
  const CoreStatistics sample = ReadCoreStatistics();
  const CoreStatistics previous = std::exchange(last_sample_, sample);
  const std::chrono::duration<double> total_time = sample.total_time - previous.total_time;
  const Duration spare_time =
      sample.idle_time - previous.idle_time + sample.low_priority_time - previous.low_priority_time;
  utilization_ = total_time > Duration::zero() ? 1 - spare_time / total_time : 0;
  next_sample_time_ = now + kCoreSamplePeriod;
}

}  // namespace twinleaf::io
