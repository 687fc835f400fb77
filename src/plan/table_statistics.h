#ifndef TWINLEAF_PLAN_TABLE_STATISTICS_H_
#define TWINLEAF_PLAN_TABLE_STATISTICS_H_

#include <cstddef>
#include <span>
#include <string>
#include <vector>

namespace twinleaf::plan {

// A random sample of the rows of one table in one partition.
struct PartitionSample {
  struct Column {
    std::vector<std::string> keys;  // One for each of `weights`, or none. Empty for NULL.
    // If an index starts with the column: the mean number of rows in the partition that have a
    // row's value, with that row's shard key and with others. NULL counts as 0.
    double same_shard_key_count = 0;
    double other_shard_key_count = 0;
  };

  std::vector<double> weights;  // The number of rows that each sampled row stands for.
  std::vector<Column> columns;  // By position in the table.
};

struct ColumnStatistics {
  double non_null_row_count = 0;  // Also 0 if the column was not sampled.
  double rows_per_value = 1;      // For the value of a random row without NULL.
};

// Estimates. No answer depends on them.
struct TableStatistics {
  double row_count = 0;
  std::vector<ColumnStatistics> columns;  // By position in the table.
};

// `samples`, at least one, come from different ones of the `partition_count` partitions among which
// the rows are divided.
TableStatistics BuildStatistics(std::span<const PartitionSample> samples, size_t partition_count);

}  // namespace twinleaf::plan

#endif  // TWINLEAF_PLAN_TABLE_STATISTICS_H_
