#include "optimizer/access_path/path_cost.h"

#include <algorithm>
#include <cmath>

#include "optimizer/statistics/estimator.h"

namespace twinleaf::optimizer {
namespace {

constexpr size_t kMaxEstimatedRangeCount = 16;  // Of a longer list, so many stand for all.
// A table can grow after it was sampled, so a short range always beats the whole table.
constexpr double kMinTableCost = 64;
// A scan that locks the whole table loses against any range of a secondary index.
constexpr double kTableLockFactor = 8;
// The rows that a filter rejects are often adjacent, so a limit prefers ranges without such rows.
constexpr double kRejectionFactor = 2.5;
// An entry that has all columns of the query costs little more than a row of a scan.
constexpr double kCoveringIndexFactor = 1.2;
// Many fetched rows do not stay in the processor's cache, while a long scan runs in batches. Each
// row beyond kMaxCheapFetchCount then costs as much as this many scanned rows.
constexpr double kLongFetchFactor = 14;
constexpr double kMaxCheapFetchCount = 1000;

// Returns whether the entries of the local index `position` have all of `slots`.
bool CoversSlots(const Source& source, uint32_t position, SlotSet slots) {
  for (const uint32_t index : {position, 0U}) {
    for (const catalog::IndexColumn& column : source.table->indexes[index].columns) {
      if (column.prefix_length == 0) slots.erase(source.first_slot + column.position);
    }
  }
  for (const uint32_t column : source.table->shard_key) slots.erase(source.first_slot + column);
  return slots.empty();
}

// Returns the cost of reading `entry_count` entries of a local secondary index, with their rows.
double EstimateSecondaryIndexCost(const Source& source, uint32_t position, double entry_count,
                                  bool takes_locks, const Estimator& estimator) {
  if (takes_locks) return entry_count * kSecondaryIndexFactor;
  if (CoversSlots(source, position, estimator.FindReadSlots(source.slots))) {
    return entry_count * kCoveringIndexFactor;
  }
  const double cheap_count = std::min(entry_count, kMaxCheapFetchCount);
  return cheap_count * kSecondaryIndexFactor + (entry_count - cheap_count) * kLongFetchFactor;
}

double EstimateEntries(const Source& source, const AccessPath& path, const Estimator& estimator) {
  const catalog::Index& index = source.table->indexes[path.index];
  const double table_rows = estimator.EstimateTableRows(source.table->id);
  const plan::Slots key = GetKeySlots(source, path.index);
  const size_t count = std::min(path.ranges.size(), kMaxEstimatedRangeCount);
  double row_count = 0;
  for (size_t i = 0; i < count; ++i) {
    const plan::IndexRange& range = path.ranges[i * path.ranges.size() / count];
    if (index.is_unique && range.prefix.size() == index.columns.size() &&
        std::ranges::none_of(range.prefix, &plan::KeyValue::matches_null)) {
      row_count += 1;
    } else if (const double rows = table_rows * estimator.EstimateRangeSelectivity(range, key);
               rows > 0) {
      // Of two short ranges, that with more equalities wins.
      row_count += std::max(rows, 1.5 + 1.0 / static_cast<double>(1 + range.prefix.size()));
    }
  }
  return std::min(table_rows,
                  row_count * static_cast<double>(path.ranges.size()) / static_cast<double>(count));
}

// Returns the partitions that a scan with `path` searches, and the cost of finding them.
double EstimateSearchCount(const Source& source, const ExpressionList& conjuncts,
                           const AccessPath& path, const Estimator& estimator) {
  if (path.route.kind != plan::Route::Kind::kAll) return 0;
  if (source.table->indexes[path.index].is_global ||
      !FindLookupPath(source, path.index, conjuncts)) {
    return estimator.partition_count();
  }
  // Each entry of the lookup index names a partition.
  return std::min(estimator.partition_count(), 1 + 2 * path.row_count);
}

}  // namespace

void EstimatePath(const Source& source, const ExpressionList& conjuncts, const OrderRequest& order,
                  Estimator& estimator, AccessPath& path) {
  const double table_rows = estimator.EstimateTableRows(source.table->id);
  const bool is_global = source.table->indexes[path.index].is_global;
  const double match_count = table_rows * estimator.EstimateSelectivity(conjuncts, source.slots);
  path.row_count = path.ranges.empty() ? table_rows : EstimateEntries(source, path, estimator);
  if (!is_global && !path.route.keys.empty() && !path.route.IsUnsharded()) {
    // A partition has the rows of the keys, and its share of all others.
    const double share = static_cast<double>(path.route.keys.size()) / estimator.partition_count();
    path.row_count = std::min(path.row_count, match_count + path.row_count * share);
  }
  const bool takes_locks = source.lock || order.locks_ranges;
  double entry_count = path.row_count;
  if (path.ranges.empty()) {
    entry_count = (entry_count + kMinTableCost) * (takes_locks ? kTableLockFactor : 1);
  }
  const double search_count = EstimateSearchCount(source, conjuncts, path, estimator);
  if (path.is_ordered && order.has_limit) {
    // Each partition reads up to its first match, and some up to the limit.
    double read_count = search_count + order.needed_row_count * std::sqrt(1 + search_count);
    if (path.row_count > match_count + 1) read_count *= kRejectionFactor;
    entry_count *= read_count / std::max(match_count, read_count + 1);
  }
  if (path.index == 0) {
    path.cost = entry_count;
  } else if (is_global) {
    path.cost = entry_count * kGlobalIndexFactor;
  } else {
    path.cost = EstimateSecondaryIndexCost(source, path.index, entry_count, takes_locks, estimator);
  }
  if (path.is_ordered)
    path.cost = std::max(1.0, path.cost * (order.has_limit ? 1 : kOrderedFactor));
  path.cost += search_count;
}

}  // namespace twinleaf::optimizer
