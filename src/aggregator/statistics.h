#ifndef TWINLEAF_AGGREGATOR_STATISTICS_H_
#define TWINLEAF_AGGREGATOR_STATISTICS_H_

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "aggregator/diagnostics/latency_histogram.h"
#include "base/phase_times.h"
#include "base/status.h"
#include "base/time.h"

namespace twinleaf::aggregator {

// A number that one thread changes, without a locked instruction, and any thread reads.
class Counter {
 public:
  Counter() = default;
  Counter(const Counter& other) : value_(other.value()) {}

  void Set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void Add(int64_t amount = 1) { Set(value() + amount); }
  uint64_t value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct DurationHistogram {
  // The last bucket has no upper bound.
  static constexpr std::array<int64_t, 13> kUpperBoundsMicroseconds = {
      100,    250,    500,     1'000,   2'500,     5'000,     10'000,
      20'000, 50'000, 100'000, 250'000, 1'000'000, 10'000'000};

  void Record(Duration duration);
  void Add(const DurationHistogram& other);
  uint64_t GetCount() const;

  std::array<Counter, kUpperBoundsMicroseconds.size() + 1> buckets;
  Counter total_nanoseconds;
};

// The time by phase of statements, in buckets by their duration. So it tells where a typical
// statement spends its time, and where the slowest ones do.
struct PhaseHistogram {
  struct Bucket {
    void Add(const Bucket& other);
    PhaseTimes GetTimes() const;

    Counter count;
    std::array<Counter, kPhaseCount> nanoseconds;
  };

  // Each bucket covers this many of a LatencyHistogram, which is half a power of two.
  static constexpr size_t kBucketWidth = 4;

  // `index` can be the number of buckets.
  static Duration GetLowerBound(size_t index) {
    return LatencyHistogram::GetLowerBound(index * kBucketWidth);
  }

  void Record(const PhaseTimes& times, Duration duration);
  void Add(const PhaseHistogram& other);
  Bucket SumBuckets() const;

  std::array<Bucket, LatencyHistogram::kBucketCount / kBucketWidth> buckets;
};

enum class StatementClass : uint8_t { kRead, kWrite, kOther, kCommit };
inline constexpr auto kStatementClassNames =
    std::to_array<std::string_view>({"read", "write", "other", "commit"});

// By StatementClass.
using PhaseHistograms = std::array<PhaseHistogram, kStatementClassNames.size()>;

// The totals of one SQL thread since the start, or their sum over the threads.
struct ServerStatistics {
  void RecordStatement(StatementClass statement_class, Duration duration, const Status& status);
  uint64_t GetStatementCount() const;
  void Add(const ServerStatistics& other);

  // By StatementClass. A commit counts as kOther.
  std::array<DurationHistogram, static_cast<size_t>(StatementClass::kCommit)> statements;
  Counter retryable_error_count;
  Counter unknown_outcome_count;
  Counter other_error_count;
  Counter planned_statement_count;  // Misses of the plan cache.
  Counter open_connection_count;
  Counter accepted_connection_count;
  Counter refused_connection_count;
  Counter failed_login_count;
  // From a commit until a reader of the binary log is sent it, or the index has passed it.
  DurationHistogram binary_log_lag;
  DurationHistogram binary_log_index_lag;
  Counter binary_log_reader_count;
  Counter standby_lag_microseconds;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATISTICS_H_
