#include "planner/subquery_rewriter.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "planner/stream.h"
#include "types/key_encoding.h"

namespace twinleaf::planner {
namespace {

using expression::kUsesSubqueries;
using expression::kVolatile;
using SubqueryKind = plan::Subquery::Kind;

constexpr size_t kMaxSourceCount = 8;

// Returns whether `query`, apart from its DISTINCT and LIMIT, only filters and joins tables.
bool IsPlainJoin(const BoundQuery& query) {
  return !query.is_grouped && !query.having && query.windows.empty() && !query.is_volatile &&
         !query.from.sources.empty() &&
         std::ranges::all_of(query.from.sources, [](const SourcePointer& source) {
           return source->kind == Source::Kind::kTable && !source->lock;
         });
}

// Returns `inner` if `condition` is `inner = outer`, for two columns that compare as keys.
Expression FindCorrelationKey(const Expression& condition, const SlotSet& inner_slots,
                              const SlotSet& outer_slots) {
  if (!condition->IsCall("=")) return nullptr;
  for (size_t side = 0; side < 2; ++side) {
    const Expression& inner = condition->arguments()[side];
    const Expression& outer = condition->arguments()[1 - side];
    if (IsColumn(inner) && IsColumn(outer) && inner_slots.contains(inner->index()) &&
        outer_slots.contains(outer->index()) && HaveSameKeyEncoding(inner->type(), outer->type())) {
      return inner;
    }
  }
  return nullptr;
}

bool IsSubquery(const Expression& value) { return value->kind() == ExpressionKind::kSubquery; }

}  // namespace

bool SubqueryRewriter::TryConvertToJoin(const Expression& conjunct, PlanningState& state,
                                        JoinGroup& group) {
  constexpr size_t kMaxJoinedSourceCount = 32;
  if (conjunct->kind() != ExpressionKind::kSubquery ||
      group.sources.size() >= kMaxJoinedSourceCount) {
    return false;
  }
  const BoundSubquery& subquery = state.subqueries[conjunct->index()];
  if (subquery.in_operands.empty() || !subquery.outer_slots.empty()) return false;
  const std::vector<Output>& outputs = subquery.query->outputs;
  for (size_t i = 0; i < outputs.size(); ++i) {
    const Expression& operand = subquery.in_operands[i];
    if (!IsColumn(operand) || !HaveSameKeyEncoding(operand->type(), outputs[i].column.type)) {
      return false;
    }
  }
  BoundQueryPointer rows = subquery.query;
  if (rows->limit) {
    rows = std::make_shared<BoundQuery>();
    rows->from.sources.push_back(MakeDerivedSource(subquery.query));
    for (const Output& output : outputs) {
      rows->outputs.push_back({state.slots.MakeReference(output.slot), output.slot, output.column});
    }
  }
  rows->is_distinct = true;
  group.Append(
      {{MakeDerivedSource(std::move(rows))}, expression::SplitConjunction(subquery.value)});
  group.sources.back()->is_subquery = true;
  return true;
}

void SubqueryRewriter::RewriteConditions(JoinGroup& group, const OrderRequest& order) {
  if (state_.volatile_call_count != 0 || group.sources.size() > kMaxSourceCount ||
      !HasSubqueryCondition(group))
    return;
  SimplifyGroup(group);
  for (const Expression& condition : ExpressionList(group.conditions)) {
    const bool is_negated = condition->IsCall("not") && IsSubquery(condition->arguments()[0]);
    if ((!is_negated && !IsSubquery(condition)) ||
        !state_.TryChargeWork(1 + group.conditions.size() / 16))
      continue;
    JoinGroup rewritten = group;
    std::erase(rewritten.conditions, condition);
    if (is_negated) {
      double run_count = orderer_.ChooseOrder(rewritten, order).total.row_count;
      if (order.limit && state_.AllowsSwitch())
        run_count = std::min(run_count, order.needed_row_count);
      const ExpressionList tests = TryCorrelate(condition->arguments()[0], run_count);
      if (tests.empty()) continue;
      for (const Expression& test : tests) rewritten.conditions.push_back(MakeCall("not", {test}));
    } else if (const ExpressionList tests = TryCorrelate(condition, kTableRowCount);
               !tests.empty()) {
      rewritten.conditions.push_back(tests[0]);
    } else if (group.sources.size() == kMaxSourceCount ||
               !TryDecorrelate(condition, order, rewritten)) {
      continue;
    }
    group = std::move(rewritten);
  }
}

BoundQueryPointer SubqueryRewriter::RemoveDistinct(const Source& source) {
  if (!IsPlainJoin(*source.query) || source.query->limit) return nullptr;
  auto query = std::make_shared<BoundQuery>(*source.query);
  query->is_distinct = false;
  return query;
}

bool SubqueryRewriter::TryDecorrelate(const Expression& node, const OrderRequest& order,
                                      JoinGroup& group) {
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  // The outputs of EXISTS remain only if its LIMIT matters.
  const BoundQuery& query = *subquery.query;
  if (subquery.kind != SubqueryKind::kExists || !query.outputs.empty() || !IsPlainJoin(query))
    return false;

  auto keys =
      std::make_shared<BoundQuery>(BoundQuery{.from = {query.from.sources}, .is_distinct = true});
  const SlotSet inner_slots = query.from.GetSlots();
  const SlotSet outer_slots = group.GetSlots();
  ExpressionList links;
  bool needs_recheck = false;
  for (const Expression& condition : query.from.conditions) {
    if (Subtract(GetSlots(condition), inner_slots).empty()) {
      keys->from.conditions.push_back(condition);
      continue;
    }
    const Expression key = FindCorrelationKey(condition, inner_slots, outer_slots);
    needs_recheck |= key == nullptr;
    if (key == nullptr) continue;
    keys->outputs.push_back({key, key->index(), {.name = key->label(), .type = key->type()}});
    links.push_back(condition);
  }
  if (links.empty()) return false;
  if (needs_recheck) links.push_back(node);
  const SourcePointer& source = sources_.emplace_back(MakeDerivedSource(std::move(keys)));
  source->is_subquery = true;
  group.Append({{source}, std::move(links)});
  SimplifyGroup(group);
  const JoinOrder join_order = orderer_.ChooseOrder(group, order);
  // Without an index, reading the keys would scan a table that lookups might hardly touch.
  return !join_order.steps.empty() && join_order.steps[0].source == source &&
         (state_.estimator.has_statistics() ||
          join_order.steps[0].scan.cost < kTableRowCount / 100);
}

Expression SubqueryRewriter::TryConvertToExists(const Expression& node, double run_count) {
  const ExpressionList tests = TryCorrelate(node, run_count);
  if (tests.empty()) return nullptr;
  Expression result = tests[0];
  for (const Expression& test : std::span(tests).subspan(1)) {
    result =
        MakeCall("or", {result, MakeCall("and", {test, expression::MakeConstant(Value::Null())})});
  }
  return result;
}

ExpressionList SubqueryRewriter::TryCorrelate(const Expression& node, double run_count) {
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  const BoundQuery& query = *subquery.query;
  const ExpressionList& operands = subquery.in_operands;
  // The comparison of rows with some NULL fields can be false or NULL.
  const auto is_suitable = [&](const Expression& value) {
    return !value->HasAny(kUsesSubqueries | kVolatile) &&
           (!value->type().nullable || operands.size() == 1);
  };
  if (operands.empty() || !IsPlainJoin(query) || query.limit || !subquery.is_deterministic ||
      HasSubqueryCondition(query.from) || !std::ranges::all_of(operands, is_suitable) ||
      !std::ranges::all_of(query.outputs, [&](const Output& output) {
        return IsColumn(output.value) && is_suitable(output.value) &&
               output.value->index() == output.slot;
      })) {
    return {};
  }
  const auto estimate_cost = [&](ExpressionList conjuncts) {
    JoinGroup group = query.from;
    group.Append({.conditions = std::move(conjuncts)});
    return orderer_.ChooseOrder(group, {}).total.cost;
  };
  const ExpressionList links = expression::SplitConjunction(subquery.value);
  const Expression& output = query.outputs[0].value;
  const Expression has_null = output->type().nullable ? MakeCall("is_null", {output}) : nullptr;
  // A correlated query runs for each row in either form.
  const double lookup_count = subquery.outer_slots.empty() ? std::max(2.0, run_count) : 2;
  const double scan_cost = estimate_cost({});
  double lookup_cost = estimate_cost(links);
  // If an index serves the only condition, EXISTS stops at the first entry, however frequent the
  // value is. So each partition costs one seek, one entry and one row.
  if (state_.estimator.has_statistics() && 2 * lookup_cost < scan_cost && links.size() == 1 &&
      query.from.conditions.empty() && query.from.sources.size() == 1 &&
      query.from.sources[0]->kind == Source::Kind::kTable) {
    lookup_cost = std::min(lookup_cost, 3 * state_.estimator.GetFanOutCost());
  }
  if (lookup_count * lookup_cost + (has_null ? estimate_cost({has_null}) : 0) >= scan_cost)
    return {};

  ExpressionList& tests = correlated_tests_[node->index()];
  if (!tests.empty()) return tests;
  const ExpressionList outer_values = state_.slots.MakeReferences(subquery.outer_slots);
  tests.push_back(MakeExists(query, links, node->arguments()));
  if (has_null) tests.push_back(MakeExists(query, {has_null}, outer_values));
  if (operands[0]->type().nullable) {
    tests.push_back(
        MakeCall("and", {MakeCall("is_null", {operands[0]}), MakeExists(query, {}, outer_values)}));
  }
  return tests;
}

Expression SubqueryRewriter::MakeExists(const BoundQuery& query, ExpressionList conjuncts,
                                        const ExpressionList& outer_values) {
  auto rows =
      std::make_shared<BoundQuery>(BoundQuery{.from = query.from, .limit = MakeSingleRowLimit()});
  rows->from.Append({.conditions = std::move(conjuncts)});
  Expression exists = expression::MakeSubquery(
      state_.subqueries.size(), DataType::Boolean().WithNullable(false), outer_values);
  state_.subqueries.push_back(
      {.kind = SubqueryKind::kExists, .query = std::move(rows), .outer_slots = GetSlots(exists)});
  return exists;
}

}  // namespace twinleaf::planner
