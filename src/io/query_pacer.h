#ifndef TWINLEAF_IO_QUERY_PACER_H_
#define TWINLEAF_IO_QUERY_PACER_H_

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace twinleaf::io {

// Limits the CPU time of all long queries together while some threads serve short requests. A low
// priority is not enough: Linux wakes no thread on a core that a query occupies. Thread-safe, and
// reads no clock. See journal/design/query-pacing.md.
class QueryPacer {
 public:
  // A query is long once it has run for this time.
  static constexpr Duration kMaxShortQueryDuration = std::chrono::milliseconds(2);

  // The shares of a core and the rate are for each thread.
  struct Options {
    uint32_t thread_count = 1;
    // From this rate of short requests on, long queries get `min_share`. Below it, their share
    // grows in inverse proportion. From `max_share` on, they have no limit.
    double full_requests_per_second = 0;
    double min_share = 0;
    double max_share = 1;
    // A query runs in up to this many parts, which divide kMaxShortQueryDuration.
    uint32_t part_count = 1;
  };

  explicit QueryPacer(const Options& options) : options_(options) {}

  void CountShortRequests(size_t count) {
    request_count_.fetch_add(count, std::memory_order_relaxed);
  }

  // Adds the time slice that ends `now` to `*query_duration`. Returns how long the query pauses.
  Duration EndTimeSlice(MonotonicTime now, Duration slice_duration, Duration* query_duration);

 private:
  const Options options_;
  std::atomic<uint64_t> request_count_ = 0;  // Since `window_start_time_`.
  std::mutex mutex_;
  MonotonicTime window_start_time_;
  double requests_per_second_ = 0;  // In the previous window, for each thread.
  MonotonicTime resume_time_;       // When the share has paid for all slices so far.
};

// Measures the time for which one query runs, and divides it into time slices.
class PacedQuery {
 public:
  // The query has run from the previous call until `now`.
  void AddRunTime(MonotonicTime now);
  // The query has waited from the previous call until `now`.
  void Resume(MonotonicTime now) { last_time_ = now; }
  // The query has done both, and is taken to have run as long as before the previous call.
  void EstimateRunTime(MonotonicTime now) { last_time_ = now - last_run_duration_; }

  // Calls AddRunTime(), and returns how long the query pauses.
  Duration ChoosePause(MonotonicTime now, QueryPacer& pacer);

  bool IsLong() const { return query_duration_ >= QueryPacer::kMaxShortQueryDuration; }

 private:
  std::optional<MonotonicTime> last_time_;
  Duration last_run_duration_{};
  Duration slice_duration_{};
  Duration query_duration_{};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_QUERY_PACER_H_
