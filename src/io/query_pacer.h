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
  // From this rate for each thread, long queries get their least share. It grows in inverse
  // proportion below that, and has no limit below an eighth of it.
  static constexpr double kFullRequestsPerSecond = 400;
  // A query is long once it has run for this time.
  static constexpr Duration kMaxShortQueryDuration = std::chrono::milliseconds(2);

  // Long queries always get `min_share` of a core for each of the `thread_count` threads. A query
  // runs in up to `part_count` parts for each thread, which divide kMaxShortQueryDuration.
  QueryPacer(size_t thread_count, double min_share, uint32_t part_count = 1)
      : thread_count_(static_cast<double>(thread_count)),
        min_share_(min_share),
        max_short_duration_(kMaxShortQueryDuration / part_count) {}

  void CountShortRequests(size_t count) {
    request_count_.fetch_add(count, std::memory_order_relaxed);
  }

  // Adds the time slice that ends `now` to `*query_duration`. Returns how long the query pauses.
  Duration EndTimeSlice(MonotonicTime now, Duration slice_duration, Duration* query_duration);

 private:
  const double thread_count_;
  const double min_share_;
  const Duration max_short_duration_;
  std::atomic<uint64_t> request_count_ = 0;  // Since `window_start_time_`.
  std::mutex mutex_;
  MonotonicTime window_start_time_;
  double load_ = 0;  // The rate of the previous window over kFullRequestsPerSecond, at most 1.
  MonotonicTime resume_time_;  // When the share has paid for all slices so far.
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
