#ifndef TWINLEAF_IO_LINUX_BACKGROUND_AFFINITY_H_
#define TWINLEAF_IO_LINUX_BACKGROUND_AFFINITY_H_

#include <sys/types.h>

#include <cstddef>
#include <vector>

#include "base/time.h"

// Linux wakes no thread on a core that a low-priority thread occupies, so scans and compactions
// make busy event loops share cores. While that happens, they are restricted to an eighth of the
// cores. See journal/design/background-affinity.md.
namespace twinleaf::io {

// The totals of one thread since its start.
struct ThreadTimes {
  Duration running{};
  Duration queued{};  // Runnable, but without a core.
};

// Returns zeros if `thread_id` is no thread of this process, or the kernel has no such statistics.
ThreadTimes ReadThreadTimes(pid_t thread_id);

// Sets the affinity of each thread whose niceness exceeds the main thread's: to an eighth of the
// main thread's cores, rounded up, if `is_restricted`, and otherwise to all of them. May block.
void SetBackgroundAffinity(bool is_restricted);

// Decides when background threads are restricted. Performs no I/O.
class BackgroundAffinityController {
 public:
  explicit BackgroundAffinityController(size_t core_count) : core_count_(core_count) {}

  // Call it periodically with the times of the same foreground loops. Returns true while at least
  // one loop for every four cores is busy, and the busy loops have recently waited for cores.
  bool ShouldRestrict(std::vector<ThreadTimes> loop_times, MonotonicTime now);

 private:
  size_t core_count_;
  std::vector<ThreadTimes> loop_times_;
  MonotonicTime sample_time_;
  MonotonicTime restriction_end_time_ = MonotonicTime::min();
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_BACKGROUND_AFFINITY_H_
