#include "optimizer/access_path/input_requirements.h"

#include <algorithm>

#include "optimizer/statistics/estimator.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;

// Returns the keys of the GROUP BY of `query`, or else of its DISTINCT. Returns none if other
// clauses see the rows of several groups, or single rows.
ExpressionList GetGroupKeys(const LogicalQuery& query) {
  if (!query.windows.empty() || query.rollup || query.is_volatile) return {};
  if (query.is_grouped) return query.group_keys;
  ExpressionList keys;
  if (query.is_distinct && !query.having) {
    for (const Output& output : query.outputs) keys.push_back(output.value);
  }
  return keys;
}

// Returns how many columns of `key` have one value in each group of `group_slots`, and tell the
// groups apart. `extremum` must order the rows of a group. Returns 0 if `key` has no such prefix.
uint32_t MatchGroupPrefix(const Source& table, const ExpressionList& conjuncts,
                          const plan::Slots& key, const SlotSet& group_slots,
                          std::optional<Slot> extremum) {
  const auto end = std::ranges::find_if(key, [&](Slot slot) {
    return !group_slots.contains(slot) && !IsFixed(slot, table, conjuncts);
  });
  const bool is_match = end != key.end() && extremum.value_or(*end) == *end &&
                        Subtract(group_slots, {key.begin(), end}).empty();
  return is_match ? end - key.begin() : 0;
}

}  // namespace

bool NeedsOnlyFirstGroups(const LogicalQuery& query) {
  const ExpressionList keys = GetGroupKeys(query);
  return query.limit && !query.order.empty() && !query.having &&
         !(query.is_grouped && query.is_distinct) &&
         std::ranges::all_of(query.order, [&](const OrderKey& order) {
           return std::ranges::any_of(
               keys, [&](const Expression& key) { return IsSameValue(key, order.value); });
         });
}

OrderRequest GetOrderRequest(const LogicalQuery& query, Estimator* estimator) {
  if ((query.is_grouped && !NeedsOnlyFirstGroups(query)) || !query.windows.empty()) return {};
  OrderRequest request{.has_limit = query.limit.has_value()};
  for (const OrderKey& key : query.order) {
    if (!IsColumn(key.value)) return {};
    request.keys.push_back({key.value->index(), key.is_descending});
  }
  if (query.limit && estimator != nullptr) {
    request.needed_row_count = estimator->EstimateLimit(*query.limit);
  }
  return request;
}

std::vector<plan::SortKey> GetExtremumOrders(const LogicalQuery& query) {
  std::vector<plan::SortKey> orders;
  for (const plan::AggregateOutput& aggregate : query.aggregates) {
    const expression::AggregateCall& call = aggregate.function->call();
    if ((call.function != FunctionId::kMin && call.function != FunctionId::kMax) ||
        !IsColumn(call.arguments[0]) || call.arguments[0]->type().HasMembers()) {
      return {};
    }
    const plan::SortKey order{call.arguments[0]->index(), call.function == FunctionId::kMax};
    if (std::ranges::count(orders, order) == 0) orders.push_back(order);
  }
  return orders;
}

std::optional<plan::Scan> ChooseLooseScan(const LogicalQuery& query, const plan::Scan& scan,
                                          bool is_ordered) {
  const ExpressionList keys = GetGroupKeys(query);
  if (scan.lock || query.from.sources.size() != 1 ||
      query.from.sources[0]->kind != Source::Kind::kTable || keys.empty() ||
      !std::ranges::all_of(keys, IsColumn)) {
    return std::nullopt;
  }
  const Source& table = *query.from.sources[0];
  ScanDirection direction = scan.direction;
  std::optional<Slot> extremum;
  if (!query.aggregates.empty()) {
    const std::vector<plan::SortKey> orders = GetExtremumOrders(query);
    if (orders.size() != 1 || !table.slots.contains(orders[0].slot)) return std::nullopt;
    extremum = orders[0].slot;
    direction = orders[0].is_descending ? ScanDirection::kBackward : ScanDirection::kForward;
    // NULL sorts first, but is not the minimum.
    if (!orders[0].is_descending &&
        table.table->columns[*extremum - table.first_slot].type.nullable)
      return std::nullopt;
    if (is_ordered && direction != scan.direction) return std::nullopt;
  }

  SlotSet group_slots;
  for (const Expression& key : keys) group_slots.insert(key->index());
  const ExpressionList conjuncts = expression::SplitConjunction(scan.filter);
  const bool is_full_scan = scan.ranges.empty() && scan.alternatives.empty() && !is_ordered;
  for (const uint32_t index : is_full_scan ? table.usable_indexes : std::vector{scan.index}) {
    const plan::Slots key = GetOrderedKeySlots(table, index);
    const uint32_t part_count = MatchGroupPrefix(table, conjuncts, key, group_slots, extremum);
    // A condition on another column could need a lookup for each entry, or have a better index.
    if (part_count == 0 || table.table->indexes[index].is_global ||
        (scan.filter && ReadsAny(scan.filter, Subtract(table.slots, {key.begin(), key.end()})))) {
      continue;
    }
    plan::Scan loose = scan;
    loose.index = index;
    loose.direction = direction;
    loose.alternatives.clear();
    loose.distinct_part_count = part_count;
    return loose;
  }
  return std::nullopt;
}

}  // namespace twinleaf::optimizer
