#ifndef TWINLEAF_IO_CORE_BUDGET_H_
#define TWINLEAF_IO_CORE_BUDGET_H_

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <utility>

#include "base/time.h"
#include "io/work_class.h"

namespace twinleaf::io {

// The cores that the low-priority loops of a process may use together for long queries and
// background work. Each of the two classes has a least share, and they get the idle cores beyond a
// reserve for short requests. A low priority alone is not enough: Linux wakes no thread on a core
// that a scan occupies. Thread-safe, and reads no clock. See journal/design/cpu-scheduler.md.
class CoreBudget {
 public:
  // Totals since some start.
  struct CoreTimes {
    Duration idle_time{};     // Of the cores on which the process may run.
    Duration process_time{};  // That the process has used.
  };

  // The process can use at most `core_count` cores, by its affinity or its quota.
  CoreBudget(size_t core_count, std::function<CoreTimes()> read_core_times)
      : core_count_(static_cast<double>(core_count)),
        read_core_times_(std::move(read_core_times)) {}

  // States how many threads serve short requests. Call it before the loops start.
  void set_request_thread_count(uint32_t count) { request_thread_count_ = count; }

  // There is no limit while these are rare.
  void CountShortRequests(size_t count) {
    request_count_.fetch_add(count, std::memory_order_relaxed);
  }

  // Charges a unit of kLongQuery or kBackground that has ended `now`. Returns for how long the
  // calling loop must not run that class.
  Duration ChargeTime(WorkClass work_class, MonotonicTime now, Duration cost);

 private:
  void StartWindow(MonotonicTime now);

  const double core_count_;
  const std::function<CoreTimes()> read_core_times_;
  uint32_t request_thread_count_ = 1;
  std::atomic<uint64_t> request_count_ = 0;  // Since `window_start_time_`.

  std::mutex mutex_;
  MonotonicTime window_start_time_;
  CoreTimes window_start_core_times_;
  Duration window_cost_{};
  bool has_limit_ = false;
  double spare_core_count_ = 0;
  // For each class, when its cores have paid for all of its units so far.
  std::array<MonotonicTime, kWorkClassCount> resume_times_{};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_CORE_BUDGET_H_
