#include "plan/table_statistics.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <string_view>
#include <utility>

namespace twinleaf::plan {
namespace {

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
      if (keys[row].empty()) continue;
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
  for (const auto& [key, value] : values) {
    const double weight = value.weight * totals.partition_scale;
    // The first occurrence stands for the values that the sample has missed. A value in only one
    // partition may depend on the shard key, so it says nothing about the others.
    const double equal_count = is_complete ? weight
                                           : (value.partition_count > 1 ? weight : value.weight) *
                                                 (1 - 1 / value.occurrence_count);
    column.non_null_row_count += weight;
    column.rows_per_value += std::max(1.0, equal_count) * weight;
  }
  column.rows_per_value /= column.non_null_row_count;
  // An index shows repetitions that are too rare for the sample.
  double indexed_count = 0;
  for (const PartitionSample& sample : samples) {
    indexed_count += sample.columns[position].same_shard_key_count +
                     sample.columns[position].other_shard_key_count * totals.partition_count;
  }
  if (!is_complete) {
    column.rows_per_value =
        std::max(column.rows_per_value, indexed_count / static_cast<double>(samples.size()) *
                                            totals.row_count / column.non_null_row_count);
  }
  return column;
}

}  // namespace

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
