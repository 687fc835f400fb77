#include "plan/table_statistics.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

namespace twinleaf::plan {
namespace {

constexpr double kBucketCount = 128;
constexpr size_t kInterpolatedByteCount = 6;

// Returns the position of `key` between `lower` and `upper`, from 0 to 1.
double InterpolateKey(std::string_view key, std::string_view lower, std::string_view upper) {
  const size_t offset = std::ranges::mismatch(lower, upper).in1 - lower.begin();
  const auto convert_to_number = [&](std::string_view bytes) {
    double number = 0;
    for (size_t i = offset; i < offset + kInterpolatedByteCount; ++i) {
      number = 256 * number + (i < bytes.size() ? static_cast<uint8_t>(bytes[i]) : 0);
    }
    return number;
  };
  const double start = convert_to_number(lower);
  return (convert_to_number(key) - start) / std::max(1.0, convert_to_number(upper) - start);
}

double EstimateLowerRows(const ColumnStatistics& column, const std::string& key) {
  const auto next =
      std::ranges::lower_bound(column.buckets, key, {}, &ColumnStatistics::Bucket::last_key);
  if (next == column.buckets.begin()) return next->last_key == key ? next->lower_row_count : 0;
  const ColumnStatistics::Bucket& previous = *std::prev(next);
  const double row_count = previous.lower_row_count + previous.equal_row_count;
  if (next == column.buckets.end()) return row_count;
  return row_count + (next->lower_row_count - row_count) *
                         InterpolateKey(key, previous.last_key, next->last_key);
}

// The occurrences of one value in the samples.
struct ValueSummary {
  double weight = 0;
  double occurrence_count = 0;
  size_t partition_count = 0;
  const PartitionSample* last_partition = nullptr;
};

struct SampleTotals {
  double row_count = 0;  // Of the table.
  double sampled_row_count = 0;
  double partition_count = 0;
  double partition_scale = 0;  // The partitions for each sampled one.
};

std::map<std::string_view, ValueSummary> SummarizeValues(std::span<const PartitionSample> samples,
                                                         size_t position) {
  std::map<std::string_view, ValueSummary> values;
  for (const PartitionSample& sample : samples) {
    const std::vector<std::string>& keys = sample.columns[position].keys;
    for (size_t row = 0; row < keys.size(); ++row) {
      ValueSummary& value = values[keys[row]];
      value.weight += sample.weights[row];
      ++value.occurrence_count;
      if (std::exchange(value.last_partition, &sample) != &sample) ++value.partition_count;
    }
  }
  return values;
}

ColumnStatistics BuildColumn(std::span<const PartitionSample> samples, size_t position,
                             const SampleTotals& totals) {
  const std::map<std::string_view, ValueSummary> values = SummarizeValues(samples, position);
  if (values.empty()) return {};
  const bool is_complete = totals.sampled_row_count == totals.row_count;
  ColumnStatistics column{.rows_per_value = 0};
  double row_count = 0;
  double bucket_end = 0;
  double rare_row_count = 0;
  for (const auto& [key, value] : values) {
    const double weight = value.weight * totals.partition_scale;
    // The first occurrence stands for the values that the sample has missed. A value in only one
    // partition may depend on the shard key, so it says nothing about the others.
    const double equal_count = is_complete ? weight
                                           : (value.partition_count > 1 ? weight : value.weight) *
                                                 (1 - 1 / value.occurrence_count);
    row_count += weight;
    column.rows_per_value += std::max(1.0, equal_count) * weight / totals.row_count;
    if (row_count < bucket_end && key != values.rbegin()->first) {
      rare_row_count += equal_count;
      continue;
    }
    column.buckets.push_back({std::string(key), row_count - equal_count, equal_count});
    bucket_end = row_count + totals.row_count / kBucketCount;
  }
  // An index shows repetitions that are too rare for the sample.
  double indexed_count = 0;
  for (const PartitionSample& sample : samples) {
    indexed_count += sample.columns[position].same_shard_key_count +
                     sample.columns[position].other_shard_key_count * totals.partition_count;
  }
  if (!is_complete) {
    column.rows_per_value =
        std::max(column.rows_per_value, indexed_count / static_cast<double>(samples.size()));
  }
  const auto rare_value_count = static_cast<double>(values.size() - column.buckets.size());
  column.rows_per_rare_value =
      std::max(rare_row_count / std::max(1.0, rare_value_count),
               std::min(column.rows_per_value, totals.row_count / totals.sampled_row_count / 2));
  return column;
}

}  // namespace

double ColumnStatistics::EstimateRows(const KeyRange& range) const {
  const std::string end = range.end.size() > kMaxSampledKeySize
                              ? GetPrefixSuccessor(range.end.substr(0, kMaxSampledKeySize))
                              : range.end;
  return std::max(rows_per_rare_value,
                  EstimateLowerRows(*this, end) -
                      EstimateLowerRows(*this, range.begin.substr(0, kMaxSampledKeySize)));
}

TableStatistics BuildStatistics(std::span<const PartitionSample> samples, size_t partition_count) {
  SampleTotals totals{.partition_count = static_cast<double>(partition_count)};
  totals.partition_scale = totals.partition_count / static_cast<double>(samples.size());
  for (const PartitionSample& sample : samples) {
    totals.row_count +=
        std::reduce(sample.weights.begin(), sample.weights.end()) * totals.partition_scale;
    totals.sampled_row_count += static_cast<double>(sample.weights.size());
  }
  TableStatistics statistics{.row_count = totals.row_count};
  for (size_t position = 0; position < samples[0].columns.size(); ++position) {
    statistics.columns.push_back(BuildColumn(samples, position, totals));
  }
  return statistics;
}

}  // namespace twinleaf::plan
