#include "optimizer/access_path/access_path.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <span>
#include <tuple>

#include "optimizer/access_path/key_ranges.h"
#include "optimizer/access_path/path_cost.h"
#include "optimizer/statistics/estimator.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;

constexpr double kSmallTableRowCount = 1e5;  // Of a reference table or an unsharded one.
constexpr double kPartitionRowCount = 1e4;
constexpr double kKeyEqualitySelectivity = 1e-3;
// A join column is assumed to be a foreign key with few rows for each value.
constexpr double kJoinSelectivity = 1e-5;
constexpr double kBoundSelectivity = 0.1;
// These two only rank the conditions. Applications give both bounds to select few rows, and columns
// other than integers often hold one of few states.
constexpr double kClosedRangeSelectivity = 1.2e-3;
constexpr double kCategorySelectivity = 1.5e-3;
constexpr double kRowsPerShardKey = 100;  // A shard key has many values by design.
constexpr double kResidualSelectivity = 0.3;

constexpr double kOrderedLimitFactor = 0.01;
constexpr double kProbeCost = 2;          // Of changing over to an alternative in one partition.
constexpr double kAlternativeFactor = 2;  // The scan reads about as much before it changes over.
constexpr size_t kMaxAlternativeCount = 4;
constexpr size_t kMaxUnionTermCount = 16;
// Each row of a range of a global index is fetched from another partition.
constexpr double kMaxGlobalRangeRowCount = 1e4;

// A route is evaluated before a call, from values that are plain data.
constexpr unsigned kUnroutableProperties = expression::kUsesSubqueries | expression::kNeedsSession;

// `key` has the leading columns of the index of `ranges`.
plan::Route RouteRanges(const Source& source, const plan::Slots& key,
                        const std::vector<plan::IndexRange>& ranges) {
  plan::Route route;
  for (const Slot slot : key) {
    route.key_types.push_back(source.table->columns[slot - source.first_slot].type);
  }
  for (const plan::IndexRange& range : ranges) {
    if (range.prefix.size() < key.size()) {
      route.keys.clear();
      break;
    }
    ExpressionList values;
    for (size_t i = 0; i < key.size(); ++i) values.push_back(range.prefix[i].value);
    if (route.keys.empty() || !std::ranges::equal(values, route.keys.back(), IsSameValue)) {
      route.keys.push_back(std::move(values));
    }
  }
  if (!route.keys.empty()) route.kind = plan::Route::Kind::kKeys;
  return route;
}

plan::Route FindKeyRoute(const Source& source, const plan::Slots& key,
                         const ExpressionList& conjuncts) {
  return RouteRanges(source, key,
                     FindKeyRanges(key, conjuncts, source.slots, kUnroutableProperties));
}

// Returns whether `route` selects some values of a shard key.
bool HasKeyValues(const plan::Route& route) { return !route.keys.empty() && !route.IsUnsharded(); }

double EstimateEqualitySelectivity(const DataType& column, bool is_join) {
  if (is_join) return kJoinSelectivity;
  return column.IsInteger() && column.id != TypeId::kTinyInt ? kKeyEqualitySelectivity
                                                             : kCategorySelectivity;
}

double EstimateRangeRows(const plan::IndexRange& range, const catalog::Table& table,
                         uint32_t position, double table_rows) {
  const catalog::Index& index = table.indexes[position];
  if (index.is_unique && range.prefix.size() == index.columns.size()) return 1;
  // A guard is expected to be false: the statement has a condition for that case.
  if (range.guard) return 0;
  double rows = table_rows;
  if (!range.prefix.empty()) {
    const bool is_join = std::ranges::any_of(range.prefix, [](const plan::KeyValue& part) {
      return part.value->HasAny(expression::kUsesColumns);
    });
    rows *= EstimateEqualitySelectivity(table.columns[index.columns[0].position].type, is_join) *
            std::pow(kBoundSelectivity, range.prefix.size() - 1);
  }
  if (range.lower && range.upper) {
    rows *= range.prefix.empty() ? kClosedRangeSelectivity : kBoundSelectivity * kBoundSelectivity;
  } else if (range.lower || range.upper) {
    rows *= kBoundSelectivity;
  }
  return std::max(rows, 1.5 + 1.0 / (1 + range.prefix.size()));
}

// Returns whether one of `ranges` only excludes values, which usually leaves most rows.
bool HasOnlyExclusions(const std::vector<plan::IndexRange>& ranges) {
  return std::ranges::any_of(ranges, [](const plan::IndexRange& range) {
    return range.prefix.empty() && !range.lower && !range.upper && !range.guard;
  });
}

// Returns whether each range of `path` has at most one row.
bool IsPointLookup(const Source& source, const AccessPath& path) {
  const catalog::Index& index = source.table->indexes[path.index];
  return index.is_unique && !path.ranges.empty() &&
         std::ranges::all_of(path.ranges, [&](const plan::IndexRange& range) {
           return range.prefix.size() == index.columns.size() &&
                  std::ranges::none_of(range.prefix, &plan::KeyValue::matches_null);
         });
}

// Returns the direction in which the index has the requested order, if there is one.
std::optional<ScanDirection> MatchOrder(const Source& source, uint32_t position,
                                        const ExpressionList& conjuncts,
                                        const std::vector<plan::SortKey>& order) {
  plan::Slots columns;
  for (const Slot slot : GetOrderedKeySlots(source, position)) {
    if (std::ranges::find(columns, slot) == columns.end()) columns.push_back(slot);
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

// Without statistics, returns nothing unless the conjuncts, or the limit of `order`, select few
// entries.
std::optional<AccessPath> EvaluateGlobalIndex(const Source& source, uint32_t position,
                                              const ExpressionList& conjuncts,
                                              const OrderRequest& order, bool has_statistics) {
  const plan::Slots key = GetKeySlots(source, position);
  AccessPath path{.index = position,
                  .ranges = FindIndexRanges(source, position, conjuncts, kUnroutableProperties),
                  .route = FindKeyRoute(source, key, conjuncts)};
  for (const plan::IndexRange& range : path.ranges) {
    path.row_count += EstimateRangeRows(range, *source.table, position, kTableRowCount);
  }
  if (path.ranges.empty()) path.row_count = kTableRowCount;
  path.cost = path.row_count * kGlobalIndexFactor;
  if (GetOrderedKeySlots(source, position) != key) {
    if (path.route.keys.empty()) return std::nullopt;
    // Equal texts can have different prefixes. execution::IntervalRouter routes the other values.
    path.route = {};
    path.cost += kFanOutCost;
    return path;
  }
  if (!path.route.keys.empty()) return path;
  if (source.lock || order.locks_ranges) return std::nullopt;

  // A condition on another column could reject any number of fetched rows.
  const SlotSet other_slots = Subtract(source.slots, {key.begin(), key.end()});
  if (order.has_limit && !order.keys.empty() &&
      (has_statistics || std::ranges::none_of(conjuncts, [&](const Expression& conjunct) {
         return ReadsAny(conjunct, other_slots);
       }))) {
    const std::optional<ScanDirection> direction =
        MatchOrder(source, position, conjuncts, order.keys);
    path.is_ordered = direction.has_value();
    path.direction = direction.value_or(ScanDirection::kForward);
  }
  if (!path.is_ordered &&
      (has_statistics ? path.ranges.empty() : path.row_count > kMaxGlobalRangeRowCount)) {
    return std::nullopt;
  }
  path.cost = kFanOutCost + path.cost * (path.is_ordered ? kOrderedLimitFactor : 1);
  return path;
}

AccessPath EvaluateLocalIndex(const Source& source, uint32_t position, const plan::Route& route,
                              const ExpressionList& conjuncts, const OrderRequest& order) {
  AccessPath path{.index = position, .route = route};
  if (std::ranges::find(source.usable_indexes, position) != source.usable_indexes.end()) {
    path.ranges = FindIndexRanges(source, position, conjuncts);
  }
  const double table_rows = source.table->IsSharded() ? kTableRowCount : kSmallTableRowCount;
  for (const plan::IndexRange& range : path.ranges) {
    path.row_count += EstimateRangeRows(range, *source.table, position, table_rows);
  }
  const double reachable_rows = !HasKeyValues(route)
                                    ? table_rows
                                    : std::min(table_rows, kPartitionRowCount * route.keys.size());
  path.row_count = path.ranges.empty() || HasOnlyExclusions(path.ranges)
                       ? reachable_rows
                       : std::min(path.row_count, reachable_rows / 4);
  path.cost = path.row_count;
  if (position != 0) {
    // A true guard would cost a lookup for every row, so such an index serves as an alternative.
    const auto can_select_all = [](const plan::IndexRange& range) {
      return range.guard && range.prefix.empty();
    };
    if (std::ranges::any_of(path.ranges, can_select_all)) path.cost = reachable_rows;
    path.cost *= kSecondaryIndexFactor;
  }
  if (!order.keys.empty()) {
    const std::optional<ScanDirection> direction =
        MatchOrder(source, position, conjuncts, order.keys);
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

// An element of plan::Scan::alternatives.
struct Alternative {
  plan::IndexUnion searches;
  double row_count = 0;
};

// Returns the best local index for each term of `disjunction`, if all have one and they differ.
std::optional<Alternative> FindIndexUnion(const Source& source, const plan::Route& route,
                                          const Expression& disjunction, Estimator* estimator) {
  if (!disjunction->IsCall(FunctionId::kOr) || disjunction->arguments().size() > kMaxUnionTermCount)
    return std::nullopt;
  Alternative result;
  for (const Expression& term : disjunction->arguments()) {
    std::optional<AccessPath> best;
    for (const uint32_t position : source.usable_indexes) {
      if (source.table->indexes[position].is_global) continue;
      AccessPath path = EvaluateLocalIndex(source, position, route, {term}, {});
      if (estimator != nullptr) EstimatePath(source, {}, {}, *estimator, path);
      if (!path.ranges.empty() && (!best || path.cost < best->cost)) best = std::move(path);
    }
    if (!best) return std::nullopt;
    result.row_count += best->row_count;
    auto search = std::ranges::find(result.searches, best->index, &plan::IndexSearch::index);
    if (search == result.searches.end())
      search = result.searches.insert(search, plan::IndexSearch{best->index});
    std::ranges::move(best->ranges, std::back_inserter(search->ranges));
  }
  return result.searches.size() > 1 ? std::optional(std::move(result)) : std::nullopt;
}

// Returns each column that the ranges of `path` restrict, with each value that they use for it.
std::set<std::pair<Slot, Expression>> CollectRestrictions(const Source& source,
                                                          const AccessPath& path) {
  const plan::Slots key = GetKeySlots(source, path.index);
  std::set<std::pair<Slot, Expression>> restrictions;
  for (const plan::IndexRange& range : path.ranges) {
    const size_t size = range.prefix.size();
    for (size_t i = 0; i < size; ++i) restrictions.emplace(key[i], range.prefix[i].value);
    if (range.lower) restrictions.emplace(key[size], range.lower->value);
    if (range.upper) restrictions.emplace(key[size], range.upper->value);
    for (const Expression& value : range.excluded) restrictions.emplace(key[size], value);
  }
  return restrictions;
}

// Gives `chosen` the other local `paths` that use further conditions, and the index unions, as its
// alternatives.
void AddAlternatives(const Source& source, const ExpressionList& conjuncts,
                     const std::vector<AccessPath>& paths, Estimator* estimator,
                     AccessPath& chosen) {
  std::vector<Alternative> alternatives;
  for (const AccessPath& path : paths) {
    if (path.index != chosen.index && !path.ranges.empty() &&
        !source.table->indexes[path.index].is_global &&
        !std::ranges::includes(CollectRestrictions(source, chosen),
                               CollectRestrictions(source, path))) {
      alternatives.push_back({{{path.index, path.ranges}}, path.row_count});
    }
  }
  for (const Expression& conjunct : conjuncts) {
    if (auto found = FindIndexUnion(source, chosen.route, conjunct, estimator))
      alternatives.push_back(*std::move(found));
  }
  if (alternatives.empty()) return;
  std::ranges::stable_sort(alternatives, {}, &Alternative::row_count);
  alternatives.resize(std::min(alternatives.size(), kMaxAlternativeCount));
  for (Alternative& alternative : alternatives)
    chosen.alternatives.push_back(std::move(alternative.searches));
  const double row_count = alternatives[0].row_count;
  chosen.row_count = std::min(chosen.row_count, row_count);
  const double fan_out_cost =
      estimator != nullptr ? estimator->partition_count() * kProbeCost : kFanOutCost;
  chosen.cost =
      std::min(chosen.cost, row_count * kSecondaryIndexFactor * kAlternativeFactor +
                                (chosen.route.kind == plan::Route::Kind::kAll ? fan_out_cost : 0));
}

// Returns the path that a scan with a limit should start with, given the cheapest of `paths`. One
// with the requested order ends at the limit if many rows match, and changes over to `cheapest` if
// few do.
AccessPath PreferOrderedPath(const Source& source, const std::vector<AccessPath>& paths,
                             const AccessPath& cheapest) {
  const AccessPath* best = &cheapest;
  if (source.table->indexes[cheapest.index].is_global || IsPointLookup(source, cheapest))
    return *best;
  // The rows of a shard key value are a small part of their partition.
  const bool is_routed = HasKeyValues(cheapest.route);
  const auto has_equality = [](const AccessPath& path) {
    return !path.ranges.empty() && !path.ranges[0].prefix.empty();
  };
  const auto get_rank = [&](const AccessPath& path) {
    return std::tuple(is_routed && !has_equality(path), !path.is_ordered, path.cost);
  };
  for (const AccessPath& path : paths) {
    if (!source.table->indexes[path.index].is_global &&
        std::ranges::count(source.usable_indexes, path.index) != 0 &&
        get_rank(path) < get_rank(*best)) {
      best = &path;
    }
  }
  return *best;
}

}  // namespace

plan::Slots GetKeySlots(const Source& source, uint32_t position) {
  plan::Slots slots;
  for (const auto& column : plan::GetKeyColumns(*source.table, source.table->indexes[position])) {
    slots.push_back(source.first_slot + column.position);
  }
  return slots;
}

plan::Slots GetOrderedKeySlots(const Source& source, uint32_t position) {
  plan::Slots slots;
  for (const auto& column : plan::GetKeyColumns(*source.table, source.table->indexes[position])) {
    if (column.prefix_length != 0) break;
    slots.push_back(source.first_slot + column.position);
  }
  return slots;
}

std::vector<plan::IndexRange> FindIndexRanges(const Source& source, uint32_t position,
                                              const ExpressionList& conjuncts,
                                              unsigned excluded_properties) {
  return FindKeyRanges(GetKeySlots(source, position), conjuncts, source.slots, excluded_properties);
}

bool IsFixed(Slot slot, const Source& source, const ExpressionList& conjuncts) {
  const std::vector<plan::IndexRange> ranges = FindKeyRanges({slot}, conjuncts, source.slots, 0);
  return ranges.size() == 1 && !ranges[0].prefix.empty();
}

bool IsUniqueKeyFixed(const catalog::Index& index, const Source& source,
                      const ExpressionList& conjuncts) {
  return index.is_unique && index.state == catalog::SchemaState::kPublic &&
         std::ranges::all_of(index.columns, [&](const catalog::IndexColumn& column) {
           return IsFixed(source.first_slot + column.position, source, conjuncts);
         });
}

double EstimateSelectivity(const ExpressionList& conjuncts, const SlotSet& own_slots,
                           Estimator* estimator) {
  if (estimator != nullptr) return estimator->EstimateSelectivity(conjuncts, own_slots);
  double selectivity = 1;
  for (const Expression& conjunct : conjuncts) {
    if (!ReadsAny(conjunct, own_slots)) continue;
    if (conjunct->IsCall(FunctionId::kEqual)) {
      const bool is_join = !Subtract(GetSlots(conjunct), own_slots).empty();
      const ExpressionList& operands = conjunct->arguments();
      selectivity *= EstimateEqualitySelectivity(
          operands[ReadsAny(operands[0], own_slots) ? 0 : 1]->type(), is_join);
    } else if (conjunct->IsCall(FunctionId::kIn) || conjunct->IsCall(FunctionId::kOr)) {
      selectivity *=
          std::min(kBoundSelectivity,
                   kKeyEqualitySelectivity * static_cast<double>(conjunct->arguments().size()));
    } else {
      selectivity *= kResidualSelectivity;
    }
  }
  return selectivity;
}

plan::Route FindRoute(const Source& source, const ExpressionList& conjuncts) {
  if (source.table->is_reference) {
    if (!source.lock) return {.kind = plan::Route::Kind::kAny};
    // Exclusive locks meet in the first copy. A shared lock is on any one copy, so an exclusive one
    // needs them all.
    return {.kind = plan::Route::Kind::kFirst,
            .locks_all_copies = source.acquires_locks &&
                                source.lock->mode == access::LockMode::kExclusive &&
                                source.lock->wait != plan::RowLock::Wait::kSkipLocked,
            .uses_transaction_copy = source.lock->mode == access::LockMode::kShared};
  }
  if (source.table->IsUnsharded()) return plan::Route::MakeUnsharded();
  plan::Slots key;
  for (const uint32_t position : source.table->shard_key)
    key.push_back(source.first_slot + position);
  return FindKeyRoute(source, key, conjuncts);
}

std::optional<AccessPath> FindLookupPath(const Source& source, uint32_t position,
                                         const ExpressionList& conjuncts) {
  const catalog::Table& table = *source.table;
  const catalog::Index* lookup = table.FindLookupIndex(table.indexes[position]);
  if (lookup == nullptr) return std::nullopt;
  AccessPath path{.index = static_cast<uint32_t>(lookup - table.indexes.data())};
  path.ranges = FindIndexRanges(source, path.index, conjuncts, kUnroutableProperties);
  plan::Slots key = GetKeySlots(source, path.index);
  key.resize(lookup->routing_part_count);
  path.route = RouteRanges(source, key, path.ranges);
  if (path.route.keys.empty()) return std::nullopt;
  path.route.can_fan_out = true;
  for (const plan::IndexRange& range : path.ranges) {
    // Entries with NULL are in all partitions.
    if (std::ranges::any_of(std::span(range.prefix).first(key.size()),
                            &plan::KeyValue::matches_null)) {
      return std::nullopt;
    }
    path.row_count += EstimateRangeRows(range, table, path.index, kTableRowCount);
  }
  path.cost = path.row_count * kGlobalIndexFactor;
  return path;
}

AccessPath ChooseAccessPath(const Source& source, const ExpressionList& conjuncts,
                            const OrderRequest& order, Estimator* estimator) {
  const plan::Route route = FindRoute(source, conjuncts);
  std::vector<AccessPath> paths = {EvaluateLocalIndex(source, 0, route, conjuncts, order)};
  bool has_unused_global_index = false;
  for (const uint32_t position : source.usable_indexes) {
    if (position == 0) continue;
    if (!source.table->indexes[position].is_global) {
      paths.push_back(EvaluateLocalIndex(source, position, route, conjuncts, order));
      continue;
    }
    std::optional<AccessPath> path =
        EvaluateGlobalIndex(source, position, conjuncts, order, estimator != nullptr);
    if (route.keys.empty() && (!path || (path->route.keys.empty() && !path->is_ordered))) {
      if (auto lookup = FindLookupPath(source, position, conjuncts)) path = std::move(lookup);
    }
    has_unused_global_index |= !path && !FindIndexRanges(source, position, conjuncts).empty();
    if (path && (route.keys.empty() || !path->route.keys.empty()))
      paths.push_back(*std::move(path));
  }
  if (estimator != nullptr) {
    for (AccessPath& path : paths) EstimatePath(source, conjuncts, order, *estimator, path);
  }
  const AccessPath& cheapest = *std::ranges::min_element(paths, {}, &AccessPath::cost);
  const bool prefers_order = order.has_limit && !order.keys.empty() && !order.locks_ranges;
  AccessPath best = prefers_order ? PreferOrderedPath(source, paths, cheapest) : cheapest;
  if (estimator != nullptr && best.cost > kAlternativeFactor * cheapest.cost) best = cheapest;
  if (!source.table->indexes[best.index].is_global && !IsPointLookup(source, best)) {
    AddAlternatives(source, conjuncts, paths, estimator, best);
  }
  const auto is_candidate = [](const AccessPath& path) {
    return path.is_ordered || !path.ranges.empty();
  };
  // A wide range of a secondary index costs more than a scan of the table. Only the
  // histograms can show that, and they say nothing about the values of a join.
  const auto reads_columns = [](const auto& restriction) {
    return restriction.second->HasAny(expression::kUsesColumns);
  };
  const bool competes_with_scan =
      best.index != 0 && !order.has_limit && !source.has_forced_index &&
      best.route.kind == plan::Route::Kind::kAll &&
      std::ranges::none_of(CollectRestrictions(source, best), reads_columns);
  best.has_competitor =
      !IsPointLookup(source, best) && (std::ranges::count_if(paths, is_candidate) > 1 ||
                                       has_unused_global_index || competes_with_scan);
  double row_count = best.row_count;

  for (const AccessPath& path : paths) row_count = std::min(row_count, path.row_count);
  if (estimator != nullptr) {
    best.row_count =
        std::min(row_count, estimator->EstimateTableRows(source.table->id) *
                                estimator->EstimateSelectivity(conjuncts, source.slots));
    return best;
  }
  if (HasKeyValues(route)) row_count = std::min(row_count, kRowsPerShardKey * route.keys.size());
  best.row_count = std::max(
      1.0, std::min(row_count, kTableRowCount * EstimateSelectivity(conjuncts, source.slots)));
  return best;
}

}  // namespace twinleaf::optimizer
