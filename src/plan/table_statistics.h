#ifndef TWINLEAF_PLAN_TABLE_STATISTICS_H_
#define TWINLEAF_PLAN_TABLE_STATISTICS_H_

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "base/time.h"
#include "catalog/table.h"
#include "types/time_zone.h"
#include "types/value.h"

namespace twinleaf::plan {

// Returns the bytes that stand for `value` in statistics. They have the order of the values, except
// among long ones with a common prefix. NULL gives an empty key.
std::string EncodeSampledKey(const Value& value, const DataType& type);

// A random sample of the rows of one table in one partition.
struct PartitionSample {
  struct Column {
    std::vector<std::string> keys;  // One EncodeSampledKey() for each of `weights`, or none.
    // If an index starts with the column: the mean number of rows in the partition that have a
    // row's value, with that row's shard key and with others. NULL counts as 0.
    double same_shard_key_count = 0;
    double other_shard_key_count = 0;
  };

  std::vector<double> weights;      // The number of rows that each sampled row stands for.
  std::vector<Column> columns;      // By position in the table.
  std::vector<double> index_sizes;  // See TableStatistics. For the rows of this partition.
};

// An equi-depth histogram whose bounds include the frequent values. All counts are those of the
// whole table.
struct ColumnStatistics {
  struct Bucket {
    std::string last_key;
    double lower_row_count = 0;  // With a key below `last_key`.
    double equal_row_count = 0;
  };

  // `range` is one of EncodeSampledKey(), with an end. Requires buckets.
  double EstimateRows(const KeyRange& range) const;

  std::vector<Bucket> buckets;     // None if the column was not sampled.
  double non_null_row_count = 0;   // Also 0 if the column was not sampled.
  double distinct_count = 0;       // NULL counts as a value.
  double rows_per_value = 1;       // For the value of a random row without NULL.
  double rows_per_rare_value = 1;  // For a value that is not the last key of a bucket.
  double tail_row_count = 0;       // Expected beyond each end of the histogram.
};

// Estimates. They decide between plans with the same result.
struct TableStatistics {
  double row_count = 0;
  std::vector<ColumnStatistics> columns;  // By position in the table.
  // By position in the table: the bytes of all keys and values, before compression.
  std::vector<double> index_sizes;
};

using StatisticsPointer = std::shared_ptr<const TableStatistics>;

// What the estimates for one execution of a statement are computed from.
struct StatementStatistics {
  std::map<TableId, StatisticsPointer> tables;
  TimeZone time_zone;
  WallTime statement_time;
  RowView parameters;
  uint32_t partition_count = 1;
};

// `samples`, at least one, come from different ones of the `partition_count` partitions among which
// the rows are divided.
TableStatistics BuildStatistics(std::span<const PartitionSample> samples, size_t partition_count);

}  // namespace twinleaf::plan

#endif  // TWINLEAF_PLAN_TABLE_STATISTICS_H_
