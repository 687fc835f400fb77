#ifndef TWINLEAF_PLAN_TABLE_STATISTICS_H_
#define TWINLEAF_PLAN_TABLE_STATISTICS_H_

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"

namespace twinleaf::plan {

// The prefix of a result of EncodeValueKey() that statistics keep.
inline constexpr size_t kMaxSampledKeySize = 48;

// A random sample of the rows of one table in one partition.
struct PartitionSample {
  struct Column {
    std::vector<std::string> keys;  // One for each of `weights`, or none.
    // If an index starts with the column: the mean number of rows in the partition that have a
    // row's value, with that row's shard key and with others.
    double same_shard_key_count = 0;
    double other_shard_key_count = 0;
  };

  std::vector<double> weights;  // The number of rows that each sampled row stands for.
  std::vector<Column> columns;  // By position in the table.
};

// An equi-depth histogram whose bounds include the frequent values.
struct ColumnStatistics {
  struct Bucket {
    std::string last_key;
    // In the whole table.
    double lower_row_count = 0;
    double equal_row_count = 0;
  };

  // `range` comes from EvaluateConstraint(). Requires buckets.
  double EstimateRows(const KeyRange& range) const;

  std::vector<Bucket> buckets;
  double rows_per_value = 1;       // For the value of a random row.
  double rows_per_rare_value = 1;  // For a value that is not the last key of a bucket.
};

// Estimates for planning. No answer depends on them.
struct TableStatistics {
  double row_count = 0;
  std::vector<ColumnStatistics> columns;  // By position in the table.
};

using StatisticsPointer = std::shared_ptr<const TableStatistics>;

// `samples`, at least one, come from different ones of the `partition_count` partitions among which
// the rows are divided.
TableStatistics BuildStatistics(std::span<const PartitionSample> samples, size_t partition_count);

}  // namespace twinleaf::plan

#endif  // TWINLEAF_PLAN_TABLE_STATISTICS_H_
