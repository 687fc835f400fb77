#include "planner/access_path.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <tuple>

#include "planner/key_ranges.h"

namespace twinleaf::planner {
namespace {

constexpr double kRowsPerShardKey = 100;     // A shard key has many values by design.
constexpr double kSecondaryIndexFactor = 2;  // Each entry leads to a read of its row.
constexpr double kOrderedFactor = 0.4;
constexpr double kOrderedLimitFactor = 0.01;  // Without statistics.
constexpr double kGlobalIndexFactor = 5;
constexpr double kAlternativeFactor = 2;  // The scan reads about as much before it changes over.
constexpr size_t kMaxAlternativeCount = 4;
constexpr size_t kMaxUnionTermCount = 16;
constexpr size_t kMaxEstimatedRangeCount = 16;  // Of a longer list, so many stand for all.
constexpr size_t kMaxSortedConjunctCount = 16;
constexpr double kMinTableCost = 16;
constexpr double kMaxGuessedFraction = 0.25;
constexpr double kSkipCost = 4;  // Of finding the next value of an index's first column.
constexpr double kProbeMargin = 4;
constexpr double kMaxFirstProbeSize = 4096;
// Each row of a range of a global index is fetched from another partition.
constexpr double kMaxGlobalRangeRowCount = 1e4;

// A route is evaluated before a call, from values that are plain data.
constexpr unsigned kUnroutableProperties = expression::kUsesSubqueries | expression::kNeedsSession;

plan::Slots GetKeySlots(const Source& source, uint32_t position) {
  plan::Slots slots;
  for (const auto& column : plan::GetKeyColumns(*source.table, source.table->indexes[position])) {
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

double EstimateRangeRows(const Source& source, const AccessPath& path) {
  const catalog::Index& index = source.table->indexes[path.index];
  const double table_rows = source.estimator->EstimateTableRows(*source.table);
  if (path.ranges.empty()) return table_rows;
  const plan::Slots key = GetKeySlots(source, path.index);
  const size_t count = std::min(path.ranges.size(), kMaxEstimatedRangeCount);
  double row_count = 0;
  for (size_t i = 0; i < count; ++i) {
    plan::IndexRange range = path.ranges[i * path.ranges.size() / count];
    if (range.prefix.size() < index.columns.size() &&
        index.columns[range.prefix.size()].prefix_length != 0) {
      range.excluded.clear();
      if (range.lower) range.lower->is_inclusive = true;
      if (range.upper) range.upper->is_inclusive = true;
    }
    const double rows = table_rows * source.estimator->EstimateRangeSelectivity(range, key);
    if (index.is_unique && range.prefix.size() == index.columns.size() &&
        !(source.estimator->has_statistics() &&
          std::ranges::any_of(range.prefix, &plan::KeyValue::matches_null))) {
      row_count += 1;
    } else if (rows > 0) {
      // Of two short ranges, that with more equalities wins.
      row_count += std::max(rows, 1.5 + 1.0 / static_cast<double>(1 + range.prefix.size()));
    }
  }
  return row_count * static_cast<double>(path.ranges.size()) / static_cast<double>(count);
}

// Returns the part of its ranges that a scan with the requested order reads.
double EstimateOrderedFraction(const Source& source, const plan::Route& route,
                               const ExpressionList& conjuncts, const OrderRequest& order) {
  Estimator& estimator = *source.estimator;
  if (!order.limit) return kOrderedFactor;
  if (!estimator.has_statistics()) return kOrderedLimitFactor;
  const double row_count = estimator.EstimateTableRows(*source.table) *
                           estimator.EstimateSelectivity(conjuncts, source.slots);
  double needed_row_count = order.needed_row_count;
  if (route.kind == plan::Route::Kind::kAll) {
    // Each partition reads up to its first match, and some up to the limit.
    needed_row_count =
        estimator.partition_count() + needed_row_count * std::sqrt(estimator.partition_count());
  }
  return needed_row_count / std::max(row_count, needed_row_count);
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

// Returns nothing unless the conjuncts, or the limit of `order`, select few entries.
std::optional<AccessPath> EvaluateGlobalIndex(const Source& source, uint32_t position,
                                              const ExpressionList& conjuncts,
                                              const OrderRequest& order) {
  const plan::Slots key = GetKeySlots(source, position);
  if (GetOrderedKeySlots(source, position) != key) return std::nullopt;
  AccessPath path{.index = position,
                  .ranges = FindIndexRanges(source, position, conjuncts, kUnroutableProperties),
                  .route = FindKeyRoute(source, key, conjuncts)};
  path.row_count = EstimateRangeRows(source, path);
  path.cost = path.row_count * kGlobalIndexFactor;
  if (!path.route.keys.empty()) return path;

  // A condition on another column could reject any number of fetched rows.
  const bool has_statistics = source.estimator->has_statistics();
  const SlotSet other_slots = Subtract(source.slots, {key.begin(), key.end()});
  const bool has_order =
      order.limit && !order.keys.empty() && MatchOrder(source, position, conjuncts, order.keys);
  if (has_order || !path.ranges.empty()) source.estimator->NoteChoice();
  if (has_order && (has_statistics || FindUsableConjuncts(conjuncts, other_slots) == conjuncts)) {
    const std::optional<ScanDirection> direction =
        MatchOrder(source, position, conjuncts, order.keys);
    path.is_ordered = direction.has_value();
    path.direction = direction.value_or(ScanDirection::kForward);
  }
  if (!path.is_ordered && !has_statistics && path.row_count > kMaxGlobalRangeRowCount)
    return std::nullopt;
  if (path.is_ordered) path.cost *= EstimateOrderedFraction(source, path.route, conjuncts, order);
  path.cost += source.estimator->GetFanOutCost();
  return path;
}

AccessPath EvaluateLocalIndex(const Source& source, uint32_t position, const plan::Route& route,
                              const ExpressionList& conjuncts, const OrderRequest& order) {
  AccessPath path{.index = position, .route = route};
  if (std::ranges::find(source.usable_indexes, position) != source.usable_indexes.end()) {
    path.ranges = FindIndexRanges(source, position, conjuncts);
  }
  const Estimator& estimator = *source.estimator;
  const double table_rows = estimator.EstimateTableRows(*source.table);
  const double routed_fraction =
      route.keys.empty() ? 1 : static_cast<double>(route.keys.size()) / estimator.partition_count();
  // A table can grow after it was sampled, so a short range always beats the whole table.
  const double reachable_rows =
      std::max(kMinTableCost, table_rows * std::min(1.0, routed_fraction));
  path.row_count =
      path.ranges.empty() || (!estimator.has_statistics() && HasOnlyExclusions(path.ranges))
          ? reachable_rows
          : std::min(EstimateRangeRows(source, path),
                     reachable_rows * (estimator.has_statistics() ? 1 : kMaxGuessedFraction));
  path.cost = path.row_count;
  if (position != 0) {
    // A true guard would cost a lookup for every row, so such an index serves as an alternative.
    const auto can_select_all = [](const plan::IndexRange& range) {
      return range.guard && range.prefix.empty();
    };
    if (!estimator.has_statistics() && std::ranges::any_of(path.ranges, can_select_all))
      path.cost = reachable_rows;
    path.cost *= kSecondaryIndexFactor;
  }
  if (!order.keys.empty()) {
    const std::optional<ScanDirection> direction =
        MatchOrder(source, position, conjuncts, order.keys);
    path.is_ordered = direction.has_value();
    path.direction = direction.value_or(ScanDirection::kForward);
    if (path.is_ordered) {
      path.cost =
          std::max(1.0, path.cost * EstimateOrderedFraction(source, path.route, conjuncts, order));
    }
  }
  if (route.kind == plan::Route::Kind::kAll) path.cost += estimator.GetFanOutCost();
  return path;
}

// An element of plan::Scan::alternatives.
struct Alternative {
  plan::IndexUnion searches;
  double row_count = 0;
};

// Returns the best local index for each term of `disjunction`, if all have one and they differ.
std::optional<Alternative> FindIndexUnion(const Source& source, const plan::Route& route,
                                          const Expression& disjunction) {
  if (!disjunction->IsCall("or") || disjunction->arguments().size() > kMaxUnionTermCount)
    return std::nullopt;
  Alternative result;
  for (const Expression& term : disjunction->arguments()) {
    std::optional<AccessPath> best;
    for (const uint32_t position : source.usable_indexes) {
      if (source.table->indexes[position].is_global) continue;
      AccessPath path = EvaluateLocalIndex(source, position, route, {term}, {});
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
                     const std::vector<AccessPath>& paths, AccessPath& chosen) {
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
    if (auto found = FindIndexUnion(source, chosen.route, conjunct))
      alternatives.push_back(*std::move(found));
  }
  if (alternatives.empty()) return;
  std::ranges::stable_sort(alternatives, {}, &Alternative::row_count);
  alternatives.resize(std::min(alternatives.size(), kMaxAlternativeCount));
  for (Alternative& alternative : alternatives)
    chosen.alternatives.push_back(std::move(alternative.searches));
  const double row_count = alternatives[0].row_count;
  chosen.row_count = std::min(chosen.row_count, row_count);
  const Estimator& estimator = *source.estimator;
  const double fan_out_cost =
      chosen.route.kind == plan::Route::Kind::kAll ? estimator.GetFanOutCost() : 0;
  double cost = row_count * kSecondaryIndexFactor;
  if (!estimator.has_statistics()) {
    cost *= kAlternativeFactor;
  } else if (cost + fan_out_cost < chosen.cost) {
    chosen.first_probe_size =
        1 + static_cast<uint32_t>(std::min(kMaxFirstProbeSize,
                                           kProbeMargin * row_count / std::max(1.0, fan_out_cost)));
  }
  chosen.cost = std::min(chosen.cost, cost + fan_out_cost);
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
  const bool is_routed = !cheapest.route.keys.empty();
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

AccessPath ChooseIndex(const Source& source, const ExpressionList& conjuncts,
                       const OrderRequest& order) {
  const plan::Route route = FindRoute(source, conjuncts);
  std::vector<AccessPath> paths = {EvaluateLocalIndex(source, 0, route, conjuncts, order)};
  for (const uint32_t position : source.usable_indexes) {
    if (position == 0) continue;
    if (!source.table->indexes[position].is_global) {
      paths.push_back(EvaluateLocalIndex(source, position, route, conjuncts, order));
    } else if (auto path = EvaluateGlobalIndex(source, position, conjuncts, order);
               path && (route.keys.empty() || !path->route.keys.empty())) {
      paths.push_back(*std::move(path));
    }
  }
  const AccessPath& cheapest = *std::ranges::min_element(paths, {}, &AccessPath::cost);
  const bool prefers_order = order.limit && !order.keys.empty() && !order.locks_ranges;
  AccessPath best = prefers_order ? PreferOrderedPath(source, paths, cheapest) : cheapest;
  if (!source.table->indexes[best.index].is_global && !IsPointLookup(source, best)) {
    AddAlternatives(source, conjuncts, paths, best);
  }
  Estimator& estimator = *source.estimator;
  const auto is_candidate = [](const AccessPath& path) {
    return path.is_ordered || !path.ranges.empty();
  };
  if (!IsPointLookup(source, best) &&
      (!best.alternatives.empty() || std::ranges::count_if(paths, is_candidate) > 1))
    estimator.NoteChoice();
  double row_count = best.row_count;
  if (!route.keys.empty() && !estimator.has_statistics())
    row_count = std::min(row_count, kRowsPerShardKey * static_cast<double>(route.keys.size()));
  for (const AccessPath& path : paths) row_count = std::min(row_count, path.row_count);
  best.row_count = std::min(row_count, estimator.EstimateTableRows(*source.table) *
                                           estimator.EstimateSelectivity(conjuncts, source.slots));
  if (!estimator.has_statistics()) best.row_count = std::max(1.0, best.row_count);
  return best;
}

// Replaces `best` by a skip scan of index `position`, if that costs much less.
void TrySkipScan(const Source& source, uint32_t position, const ExpressionList& conjuncts,
                 AccessPath& best) {
  const catalog::Index& index = source.table->indexes[position];
  const DataType& type = source.table->columns[index.columns[0].position].type;
  if (index.is_global || index.columns.size() < 2 || index.columns[0].prefix_length != 0 ||
      !plan::IsEqualityOfKeys(type, type))
    return;
  const plan::Slots key = GetKeySlots(source, position);
  AccessPath path{.index = position,
                  .ranges = FindKeyRanges({key.begin() + 1, key.end()}, conjuncts, source.slots, 0),
                  .route = FindRoute(source, conjuncts),
                  .is_skip_scan = true,
                  .row_count = best.row_count};
  if (path.ranges.empty() || path.ranges.size() > kMaxEstimatedRangeCount) return;
  Estimator& estimator = *source.estimator;
  estimator.NoteChoice();
  const std::optional<double> value_count = estimator.CountFewValues(key[0]);
  if (!value_count) return;
  double selectivity = 0;
  for (const plan::IndexRange& range : path.ranges)
    selectivity += estimator.EstimateRangeSelectivity(range, {key.begin() + 1, key.end()});
  path.cost = estimator.EstimateTableRows(*source.table) * selectivity * kSecondaryIndexFactor +
              *value_count * estimator.GetFanOutCost() *
                  (kSkipCost + static_cast<double>(path.ranges.size()));
  if (path.cost * kAlternativeFactor < best.cost) best = std::move(path);
}

// The alternatives of a scan cover the unions of local indexes.
bool CanSplitDisjunction(const Source& source, const Expression& conjunct) {
  return conjunct->IsCall("or") && conjunct->arguments().size() <= kMaxUnionTermCount &&
         !conjunct->HasAny(kUnroutableProperties | expression::kVolatile) && !source.key_slot &&
         std::ranges::any_of(source.usable_indexes, [&](uint32_t position) {
           const catalog::Index& index = source.table->indexes[position];
           return index.is_global &&
                  ReadsAny(conjunct, {source.first_slot + index.columns[0].position});
         });
}

}  // namespace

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
  ExpressionList sorted = conjuncts;
  if (source.estimator->has_statistics() && sorted.size() <= kMaxSortedConjunctCount) {
    // A range takes the first bound that it finds for a column.
    std::ranges::stable_sort(sorted, {}, [&](const Expression& conjunct) {
      return source.estimator->EstimateSelectivity({conjunct}, source.slots);
    });
  }
  AccessPath best = ChooseIndex(source, sorted, order);
  for (const uint32_t position : source.usable_indexes) {
    if (source.lock || order.locks_ranges || (!best.is_skip_scan && IsPointLookup(source, best)))
      break;
    if (position != best.index || best.ranges.empty() || best.ranges[0].prefix.empty())
      TrySkipScan(source, position, sorted, best);
  }
  for (const Expression& conjunct : conjuncts) {
    if (!CanSplitDisjunction(source, conjunct)) continue;
    source.estimator->NoteChoice();
    double cost = 0;
    for (const Expression& term : conjunct->arguments()) {
      cost += plan::kCallCost + ChooseIndex(source, expression::SplitConjunction(term), {}).cost;
    }
    if (cost * kAlternativeFactor < best.cost) {
      best = {.split_disjunction = conjunct, .row_count = best.row_count, .cost = cost};
    }
  }
  return best;
}

}  // namespace twinleaf::planner
