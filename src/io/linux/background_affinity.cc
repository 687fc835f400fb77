#include "io/linux/background_affinity.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <system_error>
#include <utility>

namespace twinleaf::io {
namespace {

constexpr size_t kCoresPerBackgroundCore = 8;
constexpr size_t kMaxCoresPerBusyLoop = 4;
constexpr double kMinRunningShare = 0.3;
constexpr double kMinQueuedShare = 0.05;
// A restriction ends the waits that have caused it, so it must outlast them.
constexpr Duration kRestrictionDuration = std::chrono::seconds(10);

// The process id varies the choice between the nodes of one machine.
cpu_set_t ChooseBackgroundCores(const cpu_set_t& allowed_cores) {
  std::vector<int> core_ids;
  for (int id = 0; id < CPU_SETSIZE; ++id) {
    if (CPU_ISSET(id, &allowed_cores)) core_ids.push_back(id);
  }
  cpu_set_t cores{};
  for (size_t i = 0; i * kCoresPerBackgroundCore < core_ids.size(); ++i) {
    CPU_SET(core_ids[(getpid() + i) % core_ids.size()], &cores);
  }
  return cores;
}

}  // namespace

ThreadTimes ReadThreadTimes(pid_t thread_id) {
  int64_t running_nanoseconds = 0;
  int64_t queued_nanoseconds = 0;
  std::ifstream file(fmt::format("/proc/self/task/{}/schedstat", thread_id));
  file >> running_nanoseconds >> queued_nanoseconds;
  return {std::chrono::nanoseconds(running_nanoseconds),
          std::chrono::nanoseconds(queued_nanoseconds)};
}

void SetBackgroundAffinity(bool is_restricted) {
  cpu_set_t cores{};
  if (sched_getaffinity(getpid(), sizeof(cores), &cores) != 0) return;
  if (is_restricted) cores = ChooseBackgroundCores(cores);
  const int main_niceness = getpriority(PRIO_PROCESS, getpid());
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    pid_t thread_id = 0;
    if (absl::SimpleAtoi(entry->path().filename().string(), &thread_id) &&
        getpriority(PRIO_PROCESS, thread_id) > main_niceness) {
      sched_setaffinity(thread_id, sizeof(cores), &cores);
    }
  }
}

bool BackgroundAffinityController::ShouldRestrict(std::vector<ThreadTimes> loop_times,
                                                  MonotonicTime now) {
  const Duration elapsed = now - std::exchange(sample_time_, now);
  const std::vector<ThreadTimes> previous_times = std::exchange(loop_times_, std::move(loop_times));
  int busy_count = 0;
  Duration queued{};
  for (size_t i = 0; i < previous_times.size(); ++i) {
    if (loop_times_[i].running - previous_times[i].running < kMinRunningShare * elapsed) continue;
    ++busy_count;
    queued += loop_times_[i].queued - previous_times[i].queued;
  }
  if (busy_count * kMaxCoresPerBusyLoop < core_count_) return false;
  if (queued > kMinQueuedShare * busy_count * elapsed) {
    restriction_end_time_ = now + kRestrictionDuration;
  }
  return now < restriction_end_time_;
}

}  // namespace twinleaf::io
