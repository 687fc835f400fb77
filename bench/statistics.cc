#include "bench/statistics.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace twinleaf::bench {
namespace {

constexpr double kBucketRatio = 1.02;

}  // namespace

void Counters::RecordLatency(LatencyKind kind, Duration latency) {
  const double microseconds = std::max(1.0, static_cast<double>(latency.count()) / 1000);
  const auto bucket =
      static_cast<size_t>(std::ceil(std::log(microseconds) / std::log(kBucketRatio)));
  ++values_[static_cast<size_t>(kind) * kBucketCount + std::min(bucket, kBucketCount - 1)];
}

void Counters::RecordEvent(Event event, uint64_t count) {
  values_[kFirstEventIndex + static_cast<size_t>(event)] += count;
}

void Counters::RecordOperation(OperationCategory category, OperationResult result) {
  ++values_[GetOperationIndex(category, result)];
}

size_t Counters::GetOperationIndex(OperationCategory category, OperationResult result) {
  return kFirstOperationIndex + static_cast<size_t>(category) * kOperationResultNames.size() +
         static_cast<size_t>(result);
}

Totals::Totals(std::span<const Counters> workers) : values_(Counters::kValueCount) {
  for (const Counters& worker : workers) {
    for (size_t i = 0; i < values_.size(); ++i) values_[i] += worker.values_[i];
  }
}

Totals Totals::operator-(const Totals& earlier) const {
  Totals difference = *this;
  for (size_t i = 0; i < values_.size(); ++i) difference.values_[i] -= earlier.values_[i];
  return difference;
}

uint64_t Totals::GetCount(LatencyKind kind) const {
  const auto buckets = GetBuckets(kind);
  return std::accumulate(buckets.begin(), buckets.end(), uint64_t{0});
}

uint64_t Totals::GetCount(Event event) const {
  return values_[Counters::kFirstEventIndex + static_cast<size_t>(event)];
}

uint64_t Totals::GetCount(OperationCategory category, OperationResult result) const {
  return values_[Counters::GetOperationIndex(category, result)];
}

double Totals::GetQuantileMilliseconds(LatencyKind kind, double quantile) const {
  const auto rank =
      static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(GetCount(kind))));
  if (rank == 0) return 0;
  const auto buckets = GetBuckets(kind);
  size_t bucket = 0;
  for (uint64_t count = buckets[0]; count < rank; count += buckets[bucket]) ++bucket;
  return std::round(std::pow(kBucketRatio, bucket)) / 1000;
}

std::span<const uint64_t> Totals::GetBuckets(LatencyKind kind) const {
  return std::span(values_).subspan(static_cast<size_t>(kind) * kBucketCount, kBucketCount);
}

}  // namespace twinleaf::bench
