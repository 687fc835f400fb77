#include "plan/table_statistics.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <string_view>
#include <utility>

#include "types/key_encoding.h"

namespace twinleaf::plan {
namespace {

constexpr double kBucketCount = 128;
constexpr size_t kInterpolatedByteCount = 6;
// A hash replaces the rest of a longer key.
constexpr size_t kMaxKeySize = 48;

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

// An index shows repetitions that are too rare for the sample.
double CountIndexedRepetitions(std::span<const PartitionSample> samples, size_t position,
                               const SampleTotals& totals) {
  double count = 0;
  for (const PartitionSample& sample : samples) {
    count += sample.columns[position].same_shard_key_count +
             sample.columns[position].other_shard_key_count * totals.partition_count;
  }
  return count / static_cast<double>(samples.size());
}

ColumnStatistics BuildColumn(std::span<const PartitionSample> samples, size_t position,
                             const SampleTotals& totals) {
  const std::map<std::string_view, ValueSummary> values = SummarizeValues(samples, position);
  if (values.empty()) return {};
  const bool is_complete = totals.sampled_row_count == totals.row_count;
  ColumnStatistics column;
  double row_count = 0;
  double bucket_end = 0;
  double pair_count = 0;        // Of rows with equal values.
  double unique_row_count = 0;  // With values that the sample has once.
  for (const auto& [key, value] : values) {
    const double weight = value.weight * totals.partition_scale;
    // The first occurrence stands for the values that the sample has missed. A value in only one
    // partition may depend on the shard key, so it says nothing about the others.
    const double equal_count = is_complete ? weight
                                           : (value.partition_count > 1 ? weight : value.weight) *
                                                 (1 - 1 / value.occurrence_count);
    row_count += weight;
    if (!key.empty()) {
      column.non_null_row_count += weight;
      pair_count += std::max(1.0, equal_count) * weight;
    }
    if (value.occurrence_count == 1) {
      unique_row_count += weight;
    } else {
      column.distinct_count += value.partition_count > 1 ? 1 : totals.partition_scale;
    }
    if (row_count < bucket_end && key != values.rbegin()->first) continue;
    column.buckets.push_back({std::string(key), row_count - equal_count, equal_count});
    // The lowest value after NULL is a bound too.
    if (!key.empty()) bucket_end = row_count + totals.row_count / kBucketCount;
  }
  if (column.non_null_row_count > 0) {
    if (!is_complete) {
      pair_count = std::max(pair_count,
                            CountIndexedRepetitions(samples, position, totals) * totals.row_count);
    }
    column.rows_per_value = pair_count / column.non_null_row_count;
  }
  if (!is_complete) column.tail_row_count = totals.row_count / totals.sampled_row_count / 2;
  column.rows_per_rare_value =
      std::max(1.0, std::min(column.rows_per_value, column.tail_row_count));
  column.distinct_count += unique_row_count / column.rows_per_rare_value;
  return column;
}

}  // namespace

std::string EncodeSampledKey(const Value& value, const DataType& type) {
  std::string key;
  if (!value.is_null()) AppendKeyPart(value, type, SortOrder::kAscending, &key);
  if (key.size() > kMaxKeySize) {
    const uint64_t hash = HashShardKey(key);
    key.resize(kMaxKeySize);
    ByteWriter(&key).WriteFixed(hash);
    key.shrink_to_fit();
  }
  return key;
}

double ColumnStatistics::EstimateRows(const KeyRange& range) const {
  const bool is_point =
      range.end.size() == range.begin.size() + 1 && range.end.starts_with(range.begin);
  const bool has_tail = !is_point && range.end > buckets.back().last_key;
  return std::max({rows_per_rare_value, has_tail ? tail_row_count : 0,
                   EstimateLowerRows(*this, range.end) - EstimateLowerRows(*this, range.begin)});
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
  statistics.index_sizes.resize(samples[0].index_sizes.size());
  for (const PartitionSample& sample : samples) {
    for (size_t position = 0; position < sample.index_sizes.size(); ++position) {
      statistics.index_sizes[position] += sample.index_sizes[position] * totals.partition_scale;
    }
  }
  return statistics;
}

}  // namespace twinleaf::plan
