#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_LATENCY_HISTOGRAM_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_LATENCY_HISTOGRAM_H_

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/time.h"

namespace twinleaf::aggregator {

// Counts durations in buckets whose width is at most an eighth of their lower bound, or 1 µs. It
// stores only the range of buckets that it has used.
class LatencyHistogram {
 public:
  // The last bucket starts at 67 minutes, and has all longer durations.
  static constexpr size_t kBucketCount = 240;

  static size_t FindBucket(Duration duration) {
    const auto microseconds = static_cast<uint32_t>(
        std::clamp<int64_t>(duration / std::chrono::microseconds(1), 0, UINT32_MAX));
    const int shift = std::max(static_cast<int>(std::bit_width(microseconds)) - 4, 0);
    return 8 * shift + (microseconds >> shift);
  }

  // `bucket` can be kBucketCount.
  static Duration GetLowerBound(size_t bucket) {
    return std::chrono::microseconds(bucket < 8 ? bucket : (8 + bucket % 8) << (bucket / 8 - 1));
  }

  void Record(Duration duration) { ++GetCount(FindBucket(duration)); }

  // Adds the `counts` of the buckets from `first_bucket` on, as far as those exist.
  void AddCounts(size_t first_bucket, std::span<const uint64_t> counts);

  // Returns the middle of the bucket of the duration that `fraction` of all do not exceed, or zero
  // if there are none.
  Duration GetQuantile(double fraction) const;

  size_t first_bucket() const { return first_bucket_; }
  std::span<const uint64_t> counts() const { return counts_; }

 private:
  uint64_t& GetCount(size_t bucket) {
    if (bucket - first_bucket_ >= counts_.size()) [[unlikely]]
      ExtendRange(bucket);
    return counts_[bucket - first_bucket_];
  }
  void ExtendRange(size_t bucket);

  size_t first_bucket_ = 0;
  std::vector<uint64_t> counts_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_LATENCY_HISTOGRAM_H_
