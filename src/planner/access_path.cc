#include "planner/access_path.h"

#include <algorithm>
#include <cmath>

#include "planner/key_ranges.h"

namespace twinleaf::planner {
namespace {

constexpr double kReferenceRowCount = 1e5;
constexpr double kPartitionRowCount = 1e4;
constexpr double kEqualitySelectivity = 1e-3;
// A join column is assumed to be a foreign key with few rows for each value.
constexpr double kJoinSelectivity = 1e-5;
constexpr double kBoundSelectivity = 0.1;
constexpr double kOtherSelectivity = 0.3;
constexpr double kSecondaryIndexFactor = 2;  // Each entry leads to a read of its row.
constexpr double kOrderedFactor = 0.4;
constexpr double kOrderedLimitFactor = 0.01;
constexpr double kGlobalIndexFactor = 5;

// A route is evaluated before a call, from values that are plain data.
constexpr unsigned kUnroutableProperties = expression::kUsesSubqueries | expression::kNeedsSession;

// Returns the slots of the leading columns of `index` that it holds in full.
plan::Slots GetFullKeySlots(const Source& source, const catalog::Index& index) {
  plan::Slots slots;
  for (const catalog::IndexColumn& column : index.columns) {
    if (column.prefix_length != 0) break;
    slots.push_back(source.first_slot + column.position);
  }
  return slots;
}

plan::Route FindKeyRoute(const Source& source, const plan::Slots& key,
                         const ExpressionList& conjuncts) {
  plan::Route route;
  for (const Slot slot : key) {
    route.key_types.push_back(source.table->columns[slot - source.first_slot].type);
  }
  for (const plan::IndexRange& range :
       FindKeyRanges(key, conjuncts, source.slots, kUnroutableProperties)) {
    if (range.prefix.size() < key.size()) {
      route.keys.clear();
      break;
    }
    ExpressionList values;
    for (const plan::KeyValue& part : range.prefix) values.push_back(part.value);
    if (route.keys.empty() || !std::ranges::equal(values, route.keys.back(), IsSameValue)) {
      route.keys.push_back(std::move(values));
    }
  }
  if (!route.keys.empty()) route.kind = plan::Route::Kind::kKeys;
  return route;
}

double EstimateRangeRows(const plan::IndexRange& range, const catalog::Index& index,
                         double table_rows) {
  if (index.is_unique && range.prefix.size() == index.columns.size()) return 1;
  double rows = table_rows;
  if (!range.prefix.empty()) {
    const bool is_join = std::ranges::any_of(range.prefix, [](const plan::KeyValue& part) {
      return part.value->HasAny(expression::kUsesColumns);
    });
    rows *= (is_join ? kJoinSelectivity : kEqualitySelectivity) *
            std::pow(kBoundSelectivity, range.prefix.size() - 1);
  }
  if (range.lower) rows *= kBoundSelectivity;
  if (range.upper) rows *= kBoundSelectivity;
  return std::max(rows, 1.5 + 1.0 / (1 + range.prefix.size()));
}

// Returns whether all rows that pass `conjuncts` are equal in `slot`.
bool IsFixed(Slot slot, const Source& source, const ExpressionList& conjuncts) {
  const std::vector<plan::IndexRange> ranges = FindKeyRanges({slot}, conjuncts, source.slots, 0);
  return ranges.size() == 1 && !ranges[0].prefix.empty();
}

// Returns the direction in which the index has the requested order, if there is one.
std::optional<ScanDirection> MatchOrder(const Source& source, const catalog::Index& index,
                                        const ExpressionList& conjuncts,
                                        const std::vector<plan::SortKey>& order) {
  plan::Slots columns = GetFullKeySlots(source, index);
  if (columns.size() == index.columns.size() && !index.is_unique) {
    for (const Slot slot : GetFullKeySlots(source, source.table->GetPrimaryIndex())) {
      if (std::ranges::find(columns, slot) == columns.end()) columns.push_back(slot);
    }
  }
  std::optional<bool> is_descending;
  auto column = columns.begin();
  for (const plan::SortKey& key : order) {
    if (!source.slots.contains(key.slot)) return std::nullopt;
    if (IsFixed(key.slot, source, conjuncts)) continue;
    while (column != columns.end() && IsFixed(*column, source, conjuncts)) ++column;
    if (column == columns.end() || *column != key.slot ||
        is_descending.value_or(key.is_descending) != key.is_descending) {
      return std::nullopt;
    }
    is_descending = key.is_descending;
    ++column;
  }
  return is_descending.value_or(false) ? ScanDirection::kBackward : ScanDirection::kForward;
}

// Returns nothing for a global index unless the conjuncts fix all of its columns.
std::optional<AccessPath> EvaluateIndex(const Source& source, uint32_t position,
                                        const plan::Route& route, const ExpressionList& conjuncts,
                                        const OrderRequest& order) {
  const catalog::Index& index = source.table->indexes[position];
  plan::Slots key;
  for (const catalog::IndexColumn& column : index.columns)
    key.push_back(source.first_slot + column.position);
  AccessPath path{.index = position, .route = route};
  if (index.is_global) {
    if (GetFullKeySlots(source, index) != key) return std::nullopt;
    path.route = FindKeyRoute(source, key, conjuncts);
    if (path.route.keys.empty()) return std::nullopt;
  }
  if (std::ranges::find(source.usable_indexes, position) != source.usable_indexes.end()) {
    path.ranges =
        FindKeyRanges(key, conjuncts, source.slots, index.is_global ? kUnroutableProperties : 0);
  }
  const double table_rows = source.table->is_reference ? kReferenceRowCount : kTableRowCount;
  for (const plan::IndexRange& range : path.ranges) {
    path.row_count += EstimateRangeRows(range, index, table_rows);
  }
  const double reachable_rows = route.keys.empty()
                                    ? table_rows
                                    : std::min(table_rows, kPartitionRowCount * route.keys.size());
  path.row_count =
      path.ranges.empty() ? reachable_rows : std::min(path.row_count, reachable_rows / 4);
  path.cost = path.row_count;
  if (index.is_global) {
    path.cost *= kGlobalIndexFactor;
    return path;
  }
  if (position != 0) path.cost *= kSecondaryIndexFactor;
  if (!order.keys.empty()) {
    const std::optional<ScanDirection> direction = MatchOrder(source, index, conjuncts, order.keys);
    path.is_ordered = direction.has_value();
    path.direction = direction.value_or(ScanDirection::kForward);
    if (path.is_ordered) {
      path.cost =
          std::max(1.0, path.cost * (order.has_limit ? kOrderedLimitFactor : kOrderedFactor));
    }
  }
  if (route.kind == plan::Route::Kind::kAll) path.cost += kFanOutCost;
  return path;
}

}  // namespace

double EstimateSelectivity(const ExpressionList& conjuncts, const SlotSet& own_slots) {
  double selectivity = 1;
  for (const Expression& conjunct : conjuncts) {
    if (!ReadsAny(conjunct, own_slots)) continue;
    if (conjunct->IsCall("=")) {
      const bool is_join = !Subtract(GetSlots(conjunct), own_slots).empty();
      selectivity *= is_join ? kJoinSelectivity : kEqualitySelectivity;
    } else if (conjunct->IsCall("in") || conjunct->IsCall("or")) {
      selectivity *=
          std::min(kBoundSelectivity,
                   kEqualitySelectivity * static_cast<double>(conjunct->arguments().size()));
    } else {
      selectivity *= kOtherSelectivity;
    }
  }
  return selectivity;
}

plan::Route FindRoute(const Source& source, const ExpressionList& conjuncts) {
  if (source.table->is_reference) {
    if (!source.lock) return {.kind = plan::Route::Kind::kAny};
    // Locking clauses meet in the first copy. Foreign key checks and the reads of write statements
    // lock the copy that is nearest, so an exclusive lock needs them all.
    return {.kind = plan::Route::Kind::kFirst,
            .locks_all_copies = source.acquires_locks &&
                                source.lock->mode == access::LockMode::kExclusive &&
                                source.lock->wait != plan::RowLock::Wait::kSkipLocked};
  }
  plan::Slots key;
  for (const uint32_t position : source.table->shard_key)
    key.push_back(source.first_slot + position);
  return FindKeyRoute(source, key, conjuncts);
}

AccessPath ChooseAccessPath(const Source& source, const ExpressionList& conjuncts,
                            const OrderRequest& order) {
  const plan::Route route = FindRoute(source, conjuncts);
  AccessPath best = *EvaluateIndex(source, 0, route, conjuncts, order);
  double row_count = best.row_count;
  for (const uint32_t position : source.usable_indexes) {
    if (position == 0) continue;
    std::optional<AccessPath> path = EvaluateIndex(source, position, route, conjuncts, order);
    if (!path) continue;
    row_count = std::min(row_count, path->row_count);
    if (path->cost < best.cost) best = *std::move(path);
  }
  best.row_count = std::max(
      1.0, std::min(row_count, kTableRowCount * EstimateSelectivity(conjuncts, source.slots)));
  return best;
}

}  // namespace twinleaf::planner
