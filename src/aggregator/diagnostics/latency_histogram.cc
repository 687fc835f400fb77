#include "aggregator/diagnostics/latency_histogram.h"

#include <cmath>
#include <numeric>

namespace twinleaf::aggregator {

void LatencyHistogram::AddCounts(size_t first_bucket, std::span<const uint64_t> counts) {
  for (size_t i = 0; i < counts.size() && first_bucket + i < kBucketCount; ++i) {
    GetCount(first_bucket + i) += counts[i];
  }
}

Duration LatencyHistogram::GetQuantile(double fraction) const {
  const uint64_t total_count = std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
  const double rank = std::max(std::ceil(fraction * static_cast<double>(total_count)), 1.0);
  uint64_t count = 0;
  for (size_t i = 0; i < counts_.size(); ++i) {
    count += counts_[i];
    if (static_cast<double>(count) < rank) continue;
    return (GetLowerBound(first_bucket_ + i) + GetLowerBound(first_bucket_ + i + 1)) / 2;
  }
  return {};
}

void LatencyHistogram::ExtendRange(size_t bucket) {
  if (counts_.empty()) first_bucket_ = bucket;
  if (bucket < first_bucket_) {
    counts_.insert(counts_.begin(), first_bucket_ - bucket, 0);
    first_bucket_ = bucket;
  } else {
    counts_.resize(bucket - first_bucket_ + 1);
  }
}

}  // namespace twinleaf::aggregator
