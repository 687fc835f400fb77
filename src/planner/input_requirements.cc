#include "planner/input_requirements.h"

#include <algorithm>
#include <map>
#include <utility>

#include "planner/key_ranges.h"

namespace twinleaf::planner {
namespace {

// Returns the keys of the GROUP BY of `query`, or else of its DISTINCT. Returns none if other
// clauses see the rows of several groups, or single rows.
ExpressionList GetGroupKeys(const BoundQuery& query) {
  if (!query.windows.empty() || query.has_rollup || query.is_volatile) return {};
  if (query.is_grouped) return query.group_keys;
  ExpressionList keys;
  if (query.is_distinct && !query.having) {
    for (const Output& output : query.outputs) keys.push_back(output.value);
  }
  return keys;
}

// Returns whether the result of `query` comes from the input rows with the first offset + count
// values of its sort keys.
bool NeedsOnlyFirstGroups(const BoundQuery& query) {
  const ExpressionList keys = GetGroupKeys(query);
  return query.limit && !query.order.empty() && !query.having &&
         !(query.is_grouped && query.is_distinct) &&
         std::ranges::all_of(query.order, [&](const OrderKey& order) {
           return std::ranges::any_of(
               keys, [&](const Expression& key) { return IsSameValue(key, order.value); });
         });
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

// Returns whether `condition` compares with NULL, or requires it in a NOT NULL column of `group`.
bool IsNeverTrue(const Expression& condition, const JoinGroup& group) {
  if (condition->IsCall("=") || condition->IsCall("<>"))
    return condition->arguments()[1]->type().id == TypeId::kNull;
  if (!condition->IsCall("is_null") || !IsColumn(condition->arguments()[0])) return false;
  const Slot slot = condition->arguments()[0]->index();
  return std::ranges::any_of(group.sources, [&](const SourcePointer& source) {
    return source->kind == Source::Kind::kTable && source->slots.contains(slot) &&
           !source->table->columns[slot - source->first_slot].type.nullable;
  });
}

// A lower and an upper bound are common, and an index range notices if they leave no value.
bool MayBeContradictory(const plan::ValueConstraint& constraint) {
  return constraint.terms.size() > 2 ||
         (constraint.terms.size() == 2 &&
          std::ranges::any_of(constraint.terms, [](const std::vector<plan::IndexRange>& term) {
            return term.size() > 1 || term[0].lower.has_value() == term[0].upper.has_value();
          }));
}

}  // namespace

bool ReadsPrefix(const BoundQuery& query) {
  return query.limit && !query.is_grouped && !query.having && query.windows.empty() &&
         !query.is_distinct;
}

std::optional<BoundQuery> PushLimitIntoDerived(const BoundQuery& query, const JoinGroup& group) {
  if (!ReadsPrefix(query) || group.sources.size() != 1 ||
      group.sources[0]->kind != Source::Kind::kDerived)
    return std::nullopt;
  BoundQuery inner = *group.sources[0]->query;
  if (inner.limit || inner.is_volatile ||
      !std::ranges::all_of(group.conditions, [&](const Expression& condition) {
        return CanPushIntoQuery(condition, inner);
      }))
    return std::nullopt;
  if (!query.order.empty()) inner.order.clear();
  for (const OrderKey& key : query.order) {
    const auto output = std::ranges::find(inner.outputs, key.value->index(), &Output::slot);
    // A computed value can have more digits than its slot.
    if (!IsColumn(key.value) || output == inner.outputs.end() || !IsColumn(output->value))
      return std::nullopt;
    inner.order.push_back({output->value, key.is_descending});
  }
  inner.from.Append({.conditions = group.conditions});
  inner.limit = query.limit;
  inner.has_partial_limit = true;
  return inner;
}

OrderRequest GetOrderRequest(const BoundQuery& query, Estimator& estimator) {
  if ((query.is_grouped && !NeedsOnlyFirstGroups(query)) || !query.windows.empty()) return {};
  OrderRequest request{.limit = query.limit};
  for (const OrderKey& key : query.order) {
    if (!IsColumn(key.value)) return {};
    request.keys.push_back({key.value->index(), key.is_descending});
  }
  if (query.limit) request.needed_row_count = estimator.EstimateLimit(*query.limit);
  return request;
}

std::vector<plan::SortKey> GetExtremumOrders(const BoundQuery& query) {
  std::vector<plan::SortKey> orders;
  for (const plan::AggregateOutput& aggregate : query.aggregates) {
    const expression::AggregateCall& call = aggregate.function->call();
    if ((call.name != "min" && call.name != "max") || !IsColumn(call.arguments[0]) ||
        call.arguments[0]->type().HasMembers()) {
      return {};
    }
    const plan::SortKey order{call.arguments[0]->index(), call.name == "max"};
    if (std::ranges::count(orders, order) == 0) orders.push_back(order);
  }
  return orders;
}

void ApplyGroupLimit(const BoundQuery& query, Stream& input) {
  if (!NeedsOnlyFirstGroups(query)) return;
  plan::Limit limit{.limit = *query.limit, .is_partial = true};
  for (const OrderKey& key : query.order) limit.group_keys.push_back(key.value->index());
  input.Push(std::move(limit));
}

void ApplyLooseScan(const BoundQuery& query, Stream& input) {
  const auto* scan = std::get_if<plan::Scan>(&input.node->operation);
  const ExpressionList keys = GetGroupKeys(query);
  if (scan == nullptr || scan->lock || scan->first_probe_size != 0 ||
      query.from.sources.size() != 1 || query.from.sources[0]->kind != Source::Kind::kTable ||
      keys.empty() || !std::ranges::all_of(keys, IsColumn)) {
    return;
  }
  const Source& table = *query.from.sources[0];
  ScanDirection direction = scan->direction;
  std::optional<Slot> extremum;
  if (!query.aggregates.empty()) {
    const std::vector<plan::SortKey> orders = GetExtremumOrders(query);
    if (orders.size() != 1 || !table.slots.contains(orders[0].slot)) return;
    extremum = orders[0].slot;
    direction = orders[0].is_descending ? ScanDirection::kBackward : ScanDirection::kForward;
    // NULL sorts first, but is not the minimum.
    if (!orders[0].is_descending &&
        table.table->columns[*extremum - table.first_slot].type.nullable)
      return;
    if (input.is_ordered && direction != scan->direction) return;
  }

  SlotSet group_slots;
  for (const Expression& key : keys) group_slots.insert(key->index());
  const ExpressionList conjuncts = expression::SplitConjunction(scan->filter);
  const bool is_full_scan = scan->ranges.empty() && scan->alternatives.empty() && !input.is_ordered;
  for (const uint32_t index : is_full_scan ? table.usable_indexes : std::vector{scan->index}) {
    const plan::Slots key = GetOrderedKeySlots(table, index);
    const uint32_t part_count = MatchGroupPrefix(table, conjuncts, key, group_slots, extremum);
    // A condition on another column could need a lookup for each entry, or have a better index.
    if (part_count == 0 || table.table->indexes[index].is_global ||
        (scan->filter && ReadsAny(scan->filter, Subtract(table.slots, {key.begin(), key.end()})))) {
      continue;
    }
    plan::Scan loose = *scan;
    loose.index = index;
    loose.direction = direction;
    loose.alternatives.clear();
    loose.distinct_part_count = part_count;
    input.node = MakeNode(std::move(loose));
    return;
  }
}

void ApplyPrecondition(const JoinGroup& group, const SlotTable& slots, Stream& input) {
  constexpr size_t kMaxConditionCount = 64;
  if (input.cost <= 1 || group.conditions.size() > kMaxConditionCount) return;
  const SlotSet own_slots = group.GetSlots();
  ExpressionList constants;
  std::map<Slot, plan::ValueConstraint> constraints;
  for (const Expression& condition : group.conditions) {
    if (!IsSimpleExpression(condition, own_slots)) continue;
    if (IsNeverTrue(condition, group)) constants.push_back(expression::MakeConstant(Value::Int(0)));
    const bool is_true = condition->kind() == ExpressionKind::kConstant &&
                         condition->constant() == Value::Bool(true);
    if (!is_true && !ReadsAny(condition, own_slots)) constants.push_back(condition);
    for (const Slot slot : GetSlots(condition)) {
      std::vector<plan::IndexRange> ranges = FindKeyRanges({slot}, {condition}, own_slots, 0);
      if (ranges.empty()) continue;
      constraints[slot].type = slots.GetType(slot);
      constraints[slot].terms.push_back(std::move(ranges));
    }
  }
  plan::Precondition precondition{.condition = expression::MakeConjunction(std::move(constants))};
  for (auto& [slot, constraint] : constraints) {
    if (MayBeContradictory(constraint)) precondition.constraints.push_back(std::move(constraint));
  }
  if (precondition.condition || !precondition.constraints.empty())
    input.Push(std::move(precondition));
}

void ApplyPagination(SlotTable& slots, Stream& stream) {
  const auto* scan = std::get_if<plan::Scan>(&stream.node->operation);
  if (scan == nullptr || !stream.IsSplit() || !stream.row_goal ||
      (scan->lock && scan->lock->is_acquired)) {
    return;
  }
  const DataType key_type = DataType::Text(kLongTextLength, Collation::kBinary);
  const plan::Pagination pagination{
      .key = scan->key_slot ? *scan->key_slot : slots.Add(key_type, "index key"),
      .previous_key = slots.Add(key_type, "previous index key"),
      .page_size = slots.Add(DataType::BigInt(), "page size"),
      .row_goal = *stream.row_goal};
  const bool is_ordered = stream.is_ordered;
  const std::vector<plan::SortKey> order = {
      {pagination.key, scan->direction == ScanDirection::kBackward}};
  const plan::RowLimit page{slots.MakeReference(pagination.page_size)};

  plan::Scan page_scan = *scan;
  page_scan.key_slot = pagination.key;
  page_scan.previous_key = slots.MakeReference(pagination.previous_key);
  stream.node = MakeNode(std::move(page_scan));
  stream.Push(plan::Limit{.limit = page});
  stream.EndPartition();
  stream.Push(plan::Sort{.keys = order, .top = page, .has_sorted_partitions = true});
  stream.Gather(order, pagination);
  stream.is_ordered = is_ordered;
}

}  // namespace twinleaf::planner
