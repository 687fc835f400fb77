#ifndef TWINLEAF_BENCH_STATISTICS_H_
#define TWINLEAF_BENCH_STATISTICS_H_

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/time.h"

namespace twinleaf::bench {

// Zero-initialized elements that the processes of one run share across fork().
template <typename T>
class SharedArray : public std::span<T> {
 public:
  explicit SharedArray(size_t count)
      : std::span<T>(static_cast<T*>(mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
                                          MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
                     count) {
    TL_CHECK(this->data() != MAP_FAILED, "cannot map {} bytes", this->size_bytes());
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes()); }
};

// Reads and writes are single statements, those of checkouts and their commits included.
enum class LatencyKind { kRead, kWrite, kCheckout, kDashboard };
inline constexpr std::array kLatencyKindNames = {"reads", "writes", "checkouts", "dashboards"};

enum class Event {
  kRetryableError,
  kUnknownOutcome,
  kConnectionLost,
  kOtherError,
  kWrongAnswer,
  // An open-loop operation that was still queued, or an operation that was still running, when the
  // run ended.
  kUnfinished,
  kSoldOut,
};
inline constexpr std::array kEventNames = {"retryable", "outcome_unknown", "connection_lost",
                                           "other",     "wrong_answer",    "unfinished",
                                           "sold_out"};

enum class OperationCategory { kPointRead, kHistory, kUpdate, kCheckout, kDashboard };
inline constexpr std::array kOperationCategoryNames = {"point_reads", "histories", "updates",
                                                       "checkouts", "dashboards"};

// kRefused and kRetried count attempts, and the others count operations.
enum class OperationResult {
  kOffered,
  kSucceeded,  // Includes sold-out checkouts.
  kFailed,
  kTimedOut,  // While it waited for a connection.
  kRefused,   // With an overload error.
  kRetried,
};
inline constexpr std::array kOperationResultNames = {"offered",   "succeeded", "failed",
                                                     "timed_out", "refused",   "retried"};

// Bucket `i` holds latencies up to 1.02 to the power of `i` microseconds.
inline constexpr size_t kBucketCount = 1024;

// The counters of one worker process. One process writes them, and another reads them meanwhile.
class Counters {
 public:
  void RecordLatency(LatencyKind kind, Duration latency);
  void RecordEvent(Event event, uint64_t count = 1);
  void RecordOperation(OperationCategory category, OperationResult result);

 private:
  friend class Totals;

  static constexpr size_t kFirstEventIndex = kLatencyKindNames.size() * kBucketCount;
  static constexpr size_t kFirstOperationIndex = kFirstEventIndex + kEventNames.size();
  static constexpr size_t kValueCount =
      kFirstOperationIndex + kOperationCategoryNames.size() * kOperationResultNames.size();

  static size_t GetOperationIndex(OperationCategory category, OperationResult result);

  std::array<std::atomic<uint64_t>, kValueCount> values_;
};

// The sum of all workers' counters at one time, or the difference of two such sums.
class Totals {
 public:
  explicit Totals(std::span<const Counters> workers = {});
  Totals operator-(const Totals& earlier) const;

  uint64_t GetCount(LatencyKind kind) const;
  uint64_t GetCount(Event event) const;
  uint64_t GetCount(OperationCategory category, OperationResult result) const;
  // Returns the upper bound of the bucket that holds the quantile, or zero without samples.
  double GetQuantileMilliseconds(LatencyKind kind, double quantile) const;

 private:
  std::span<const uint64_t> GetBuckets(LatencyKind kind) const;

  std::vector<uint64_t> values_;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_STATISTICS_H_
