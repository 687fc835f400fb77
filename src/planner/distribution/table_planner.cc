#include "planner/distribution/table_planner.h"

#include <algorithm>
#include <utility>

#include "optimizer/join_order/row_estimates.h"
#include "optimizer/rewrite/ambiguous_keys.h"
#include "planner/distribution/expression_planner.h"
#include "planner/distribution/fulltext_access.h"
#include "planner/distribution/stream_operations.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;
using expression::kUsesSubqueries;
using expression::kVolatile;

// The rows that an ordered scan is taken to return before a limit above it is reached.
constexpr double kRowCountBeforeLimit = 1e3;
constexpr double kMinResidualSelectivity = 0.01;
// With statistics, a scan that reads more rows of each partition leaves the leaf's event loop.
constexpr double kMaxShortScanCost = 1000;
// The rows of more values than this are in most partitions.
constexpr size_t kMaxLookupKeyCount = 256;

// Returns the slots of the columns that locate a row: its primary key and its shard key.
SlotSet GetLocatorSlots(const Source& source) {
  SlotSet slots;
  for (const catalog::IndexColumn& column : source.table->GetPrimaryIndex().columns) {
    slots.insert(source.first_slot + column.position);
  }
  for (const uint32_t position : source.table->shard_key)
    slots.insert(source.first_slot + position);
  return slots;
}

// A lookup index that no foreign key needs is from ANALYZE TABLE.
bool IsMeasuredSelective(const catalog::Table& table, const catalog::Index& index) {
  return index.lookup_part_count != 0 &&
         std::ranges::none_of(table.foreign_keys, [&](const catalog::ForeignKey& key) {
           return index.StartsWith(key.columns);
         });
}

// Returns whether the locking `scan` may lock its ranges of the lookup index of index `position`,
// which keeps rows out of the other partitions. A scan that locks only a part of those ranges would
// then block further writers: those of few rows if the index is selective, and otherwise all
// writers of a frequent value.
bool CanLockLookup(const plan::Scan& scan, uint32_t position) {
  if (scan.lock->wait == plan::RowLock::Wait::kSkipLocked) return false;
  const catalog::Index& index = scan.table->indexes[position];
  const bool locks_same_ranges = scan.lock->is_acquired && !scan.stops_early &&
                                 position == scan.index && scan.alternatives.empty() &&
                                 index.CountWholeParts() == index.columns.size();
  return locks_same_ranges || IsMeasuredSelective(*scan.table, index);
}

}  // namespace

std::vector<plan::ColumnSlot> ListColumns(const Source& source, const SlotSet& slots) {
  std::vector<plan::ColumnSlot> columns;
  for (const Slot slot : slots) columns.push_back({slot - source.first_slot, slot});
  return columns;
}

StatusOr<Stream> TablePlanner::PlanTable(const Source& source, ExpressionList conjuncts,
                                         const optimizer::OrderRequest& order) {
  if (source.counted_search) return PlanDocumentCounts(source, expressions_);
  TL_ASSIGN_OR_RETURN(conjuncts, optimizer::ExpandAmbiguousKeys(
                                     source, conjuncts, statement_,
                                     has_repeated_times_ ? nullptr : &assumed_local_times_));
  Stream stream{.is_open = true,
                .route = optimizer::FindRoute(source, conjuncts),
                .produced_slots = source.slots};
  for (const uint32_t position : source.table->shard_key) {
    stream.partition_key.push_back({statement_.slots.MakeReference(source.first_slot + position)});
  }
  stream.AddEqualities(conjuncts);
  const std::optional<plan::RowLock> lock = source.lock ? source.lock : statement_.default_lock;
  // This decides which subqueries TryLower() may run in the same fragment.
  (lock ? stream.reads_latest_rows : stream.reads_snapshot) = true;
  ExpressionList filters;
  for (const Expression& conjunct : conjuncts) {
    TL_ASSIGN_OR_RETURN(const Expression lowered, expressions_.TryLower(conjunct, stream));
    (lowered ? filters : stream.residual).push_back(lowered ? lowered : conjunct);
  }
  stream.AddEqualities(filters);
  const bool locks_ranges = lock && lock->wait != plan::RowLock::Wait::kSkipLocked;
  optimizer::Estimator* const estimator = GetEstimator(costs_);
  optimizer::OrderRequest scan_order{order.keys, order.has_limit, locks_ranges,
                                     order.needed_row_count};
  if (estimator != nullptr) {
    scan_order.needed_row_count /= std::max(
        kMinResidualSelectivity, estimator->EstimateSelectivity(stream.residual, source.slots));
  }
  optimizer::AccessPath path = optimizer::ChooseAccessPath(source, filters, scan_order, estimator);
  has_index_choice_ |= path.has_competitor && !lock;
  auto fulltext_searches = ChooseFulltextSearches(source, filters, path);
  stream.route = std::move(path.route);
  stream.is_ordered = path.is_ordered;
  if (path.is_ordered) stream.ordered_direction = path.direction;
  stream.row_count = path.row_count;
  if (estimator != nullptr) {
    EstimateScan(path, scan_order, lock.has_value(), stream);
  } else {
    if (path.is_ordered && order.has_limit && !locks_ranges)
      stream.row_count = std::min(stream.row_count, kRowCountBeforeLimit);
    stream.cost = path.cost + stream.cost * stream.row_count;
  }
  plan::Scan scan{source.table, path.index, std::move(path.ranges), path.direction};
  scan.lock = lock;
  if (scan.lock) scan.lock->is_acquired = source.acquires_locks;
  scan.alternatives = std::move(path.alternatives);
  scan.stops_early = order.has_limit && (order.keys.empty() || path.is_ordered);
  scan.key_slot = source.key_slot;
  scan.last_key = source.last_key;
  scan.fulltext_searches = std::move(fulltext_searches);
  if (!scan.fulltext_searches.empty()) stream.needed_row_count.reset();
  if (source.table->indexes[path.index].is_global) {
    SlotSet entry_slots = GetLocatorSlots(source);
    if (stream.route.keys.empty()) {
      // Saves the fetches of rows that the entries rule out.
      const plan::Slots key = optimizer::GetOrderedKeySlots(source, path.index);
      entry_slots.insert(key.begin(), key.end());
      scan.filter = expression::MakeConjunction(optimizer::FindUsableConjuncts(
          filters, Subtract(source.slots, {key.begin(), key.end()})));
      if (scan.filter && scan.filter->HasAny(kUsesSubqueries | kVolatile)) scan.filter = nullptr;
    }
    // The lock of an entry keeps its row from moving before it is fetched. But a unique key names
    // one row, whose lock comes first: see access::LockRetention.
    SlotSet unique_key;
    if (locks_ranges && source.acquires_locks && source.table->indexes[path.index].is_unique &&
        !stream.route.keys.empty()) {
      const plan::Slots key = optimizer::GetOrderedKeySlots(source, path.index);
      unique_key.insert(key.begin(), key.end());
      AddAll(unique_key, &entry_slots);
      scan.lock->retention = access::LockRetention::kIfAbsent;
    }
    scan.columns = ListColumns(source, entry_slots);
    stream.node = MakeNode(std::move(scan));
    ApplyPagination(statement_.slots, stream);
    stream.residual.clear();
    TL_RETURN_IF_ERROR(FetchRows(source, conjuncts, unique_key, stream));
    return stream;
  }
  if (stream.route.kind == plan::Route::Kind::kAll) {
    stream.route.lookup = PlanPartitionLookup(source, scan, filters);
  }
  scan.columns = ListColumns(source, source.slots);
  scan.filter = expression::MakeConjunction(std::move(filters));
  stream.node = MakeNode(std::move(scan));
  return stream;
}

void TablePlanner::EstimateScan(const optimizer::AccessPath& path,
                                const optimizer::OrderRequest& order, bool is_locking,
                                Stream& stream) const {
  const double partition_count =
      path.route.kind == plan::Route::Kind::kAll ? costs_->estimator().partition_count() : 1;
  double cost = path.cost;
  stream.row_count = std::max(1.0, path.row_count);
  if (order.has_limit && (path.is_ordered || order.keys.empty())) {
    // Each partition reads up to its first match.
    if (order.keys.empty()) {
      cost *= std::min(1.0, (order.needed_row_count + partition_count) / stream.row_count);
    }
    if (!is_locking && (path.is_ordered || order.needed_row_count < stream.row_count)) {
      stream.needed_row_count = order.needed_row_count;
    }
    stream.row_count = std::min(stream.row_count, order.needed_row_count);
  }
  // A table can grow after it was sampled.
  const bool reads_whole_table =
      path.ranges.empty() && path.alternatives.empty() && !order.has_limit;
  stream.has_long_scan |=
      cost > kMaxShortScanCost * partition_count || (reads_whole_table && partition_count > 1);
  // So far, the cost is that of the subqueries for one row.
  stream.cost = cost + stream.cost * stream.row_count;
}

std::shared_ptr<const plan::PartitionLookup> TablePlanner::PlanPartitionLookup(
    const Source& source, const plan::Scan& scan, const ExpressionList& filters) {
  const catalog::Table& table = *source.table;
  const auto find_path = [&](uint32_t position) {
    return !scan.lock || CanLockLookup(scan, position)
               ? optimizer::FindLookupPath(source, position, filters)
               : std::nullopt;
  };
  std::optional<optimizer::AccessPath> path = find_path(scan.index);
  bool is_selective = path && IsMeasuredSelective(table, table.indexes[scan.index]);
  for (const uint32_t position : source.usable_indexes) {
    const bool is_other_selective = IsMeasuredSelective(table, table.indexes[position]);
    if (path && (is_selective || !is_other_selective)) continue;
    if (auto other = find_path(position)) {
      path = std::move(other);
      is_selective = is_other_selective;
    }
  }
  if (!path || path->route.keys.size() > kMaxLookupKeyCount) return nullptr;

  SlotTable& slots = statement_.slots;
  auto lookup = std::make_shared<plan::PartitionLookup>();
  plan::Scan entries{source.table, path->index, std::move(path->ranges)};
  entries.lock = scan.lock;
  entries.stops_early = true;
  for (const uint32_t position : table.shard_key) {
    const Slot slot =
        slots.Add(table.columns[position].type, "entry." + table.columns[position].name);
    entries.columns.push_back({position, slot});
    lookup->shard_key.push_back(slots.MakeReference(slot));
  }
  lookup->max_entry_count = slots.Add(DataType::BigInt(true), "max entry count");
  const plan::RowLimit limit{slots.MakeReference(lookup->max_entry_count)};
  lookup->entries = {
      .fragment =
          MakeNode(plan::EachPartition{MakeNode(plan::Limit{MakeNode(std::move(entries)), limit})}),
      .route = std::move(path->route),
      .is_short = true};
  return lookup;
}

StatusOr<ExpressionList> TablePlanner::PinRow(const Source& source, bool is_nullable,
                                              plan::Project* copies) {
  return PinSlots(GetLocatorSlots(source), is_nullable, copies);
}

StatusOr<ExpressionList> TablePlanner::PinSlots(const SlotSet& slots, bool is_nullable,
                                                plan::Project* copies) {
  ExpressionList conditions;
  for (const Slot slot : slots) {
    Expression column = statement_.slots.MakeReference(slot);
    if (is_nullable) {
      column = expression::MakeColumn(slot, column->type().WithNullable(true), column->label());
    }
    const Slot copy = statement_.slots.Add(column->type(), "found " + column->label());
    copies->computations.push_back({copy, column});
    TL_ASSIGN_OR_RETURN(conditions.emplace_back(),
                        expression::MakeCall(column->type().nullable ? FunctionId::kNullSafeEqual
                                                                     : FunctionId::kEqual,
                                             {column, statement_.slots.MakeReference(copy)}));
  }
  return conditions;
}

Status TablePlanner::FetchRows(const Source& source, const ExpressionList& conjuncts,
                               const SlotSet& unique_key, Stream& rows) {
  rows.Close();
  plan::Project copies;
  TL_ASSIGN_OR_RETURN(ExpressionList key_conditions,
                      PinRow(source, /*is_nullable=*/false, &copies));
  TL_ASSIGN_OR_RETURN(
      const ExpressionList unique_conditions,
      PinSlots(Subtract(unique_key, GetLocatorSlots(source)), /*is_nullable=*/false, &copies));
  rows.Push(std::move(copies));

  // The other conjuncts only filter, so that they cannot change the index or the route.
  Source by_key = source;
  by_key.usable_indexes = {0};
  by_key.key_slot.reset();
  by_key.last_key = nullptr;
  TL_ASSIGN_OR_RETURN(Stream lookup, PlanTable(by_key, key_conditions, {}));
  plan::Scan scan = std::get<plan::Scan>(lookup.node->operation);
  if (!unique_key.empty()) {
    scan.lock->retention = access::LockRetention::kIfPresent;
    rows.residual = conjuncts;
  }
  for (const Expression& conjunct : unique_key.empty() ? conjuncts : unique_conditions) {
    TL_ASSIGN_OR_RETURN(const Expression lowered, expressions_.TryLower(conjunct, lookup));
    (lowered ? key_conditions : rows.residual).push_back(lowered ? lowered : conjunct);
  }
  scan.filter = expression::MakeConjunction(std::move(key_conditions));
  lookup.node = MakeNode(std::move(scan));
  lookup.Close();
  plan::Join join{.left = std::move(rows.node), .right = std::move(lookup.node)};
  join.repeats_until_matched = !unique_key.empty();
  join.first_batch_size = GetFirstBatchSize(rows);
  join.batched_left_slots.emplace();
  rows.node = MakeNode(std::move(join));
  if (unique_key.empty()) return OkStatus();
  return expressions_.ApplyFilter(std::exchange(rows.residual, {}), rows);
}

}  // namespace twinleaf::planner
