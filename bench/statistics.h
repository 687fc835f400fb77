#ifndef TWINLEAF_BENCH_STATISTICS_H_
#define TWINLEAF_BENCH_STATISTICS_H_

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>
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

// Bucket `i` holds latencies up to 1.02 to the power of `i` microseconds.
inline constexpr size_t kBucketCount = 1024;

// Stands for an error that names no partition. It is above every partition id.
inline constexpr size_t kNoPartition = 16384;

// The counters of one worker process. One process writes them, and another reads them meanwhile.
class Counters {
 public:
  void RecordLatency(LatencyKind kind, Duration latency);
  void RecordEvent(Event event, uint64_t count = 1);
  // Adds a retryable error to the count of the partition that its `message` names.
  void RecordErrorPartition(std::string_view message);
  uint32_t GetErrorCount(size_t partition) const { return error_counts_[partition]; }

 private:
  friend class Totals;

  static constexpr size_t kFirstEventIndex = kLatencyKindNames.size() * kBucketCount;
  static constexpr size_t kValueCount = kFirstEventIndex + kEventNames.size();

  std::array<std::atomic<uint64_t>, kValueCount> values_;
  std::array<std::atomic<uint32_t>, kNoPartition + 1> error_counts_;
};

// The sum of all workers' counters at one time, or the difference of two such sums.
class Totals {
 public:
  explicit Totals(std::span<const Counters> workers = {});
  Totals operator-(const Totals& earlier) const;

  uint64_t GetCount(LatencyKind kind) const;
  uint64_t GetCount(Event event) const;
  // Returns the upper bound of the bucket that holds the quantile, or zero without samples.
  double GetQuantileMilliseconds(LatencyKind kind, double quantile) const;

 private:
  std::span<const uint64_t> GetBuckets(LatencyKind kind) const;

  std::vector<uint64_t> values_;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_STATISTICS_H_
