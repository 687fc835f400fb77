#include "optimizer/rewrite/subquery_rewriter.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "optimizer/join_order/row_estimates.h"
#include "types/key_encoding.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;
using expression::kUsesSubqueries;
using expression::kVolatile;
using SubqueryKind = plan::Subquery::Kind;

constexpr size_t kMaxSourceCount = 8;
constexpr double kMaxIndexLookupCost = 2 * kFanOutCost;
// A query with a limit may stop after few rows, so only so small a subquery is read in full for it.
constexpr double kMaxRowCountBeforeLimit = 100;
// The rows that a condition is taken to test for each row of a limit.
constexpr double kLimitMargin = 4;

// Returns whether `query`, apart from its DISTINCT and LIMIT, only filters and joins tables.
bool IsPlainJoin(const LogicalQuery& query) {
  return !query.is_grouped && !query.having && query.windows.empty() && !query.is_volatile &&
         !query.from.sources.empty() &&
         std::ranges::all_of(query.from.sources, [](const SourcePointer& source) {
           return source->kind == Source::Kind::kTable && !source->lock;
         });
}

// Returns `inner` if `condition` is `inner = outer`, for two columns that compare as keys.
Expression FindCorrelationKey(const Expression& condition, const SlotSet& inner_slots,
                              const SlotSet& outer_slots) {
  if (!condition->IsCall(FunctionId::kEqual)) return nullptr;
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

void SubqueryRewriter::RewriteConditions(JoinGroup& group, const OrderRequest& order) {
  if (statement_.volatile_call_count != 0 || group.sources.size() > kMaxSourceCount ||
      std::ranges::none_of(group.conditions, [](const Expression& condition) {
        return condition->HasAny(kUsesSubqueries);
      })) {
    return;
  }
  const double row_count = EstimateGroupRows(group);
  const double max_key_count = std::min(
      row_count / 10, order.has_limit ? kMaxRowCountBeforeLimit : kTableRowCount / kFanOutCost);
  for (const Expression& condition : ExpressionList(group.conditions)) {
    if (!condition->HasAny(kUsesSubqueries) ||
        !statement_.ChargeWork(group.conditions.size() / 16).ok()) {
      continue;
    }
    JoinGroup rest = group;
    std::erase(rest.conditions, condition);
    if (IsSubquery(condition)) {
      if (group.sources.size() < kMaxSourceCount &&
          TryDecorrelate(statement_.subqueries[condition->index()], max_key_count, order, rest)) {
        group = std::move(rest);
      }
      continue;
    }
    const auto correlate = [&](const Expression& node) -> Expression {
      if (!IsSubquery(node) || statement_.subqueries[node->index()].in_operands.empty())
        return nullptr;
      double run_count = row_count;
      if (costs_ != nullptr) {
        run_count = costs_->ChooseOrder(rest, order).total.row_count;
        if (order.has_limit) run_count = std::min(run_count, kLimitMargin * order.needed_row_count);
      }
      return TryCorrelate(node, run_count);
    };
    std::ranges::replace(group.conditions, condition,
                         expression::Rewrite(condition, correlate).value_or(condition));
  }
}

LogicalQueryPointer SubqueryRewriter::RemoveDistinct(const Source& source) {
  if (!IsPlainJoin(*source.query) || source.query->limit) return nullptr;
  auto query = std::make_shared<LogicalQuery>(*source.query);
  query->is_distinct = false;
  return query;
}

bool SubqueryRewriter::TryDecorrelate(const LogicalSubquery& subquery, double max_row_count,
                                      const OrderRequest& order, JoinGroup& group) {
  // The outputs of EXISTS remain only if the statement gave it a LIMIT.
  const LogicalQuery& query = *subquery.query;
  if (subquery.kind != SubqueryKind::kExists || !query.outputs.empty() || !IsPlainJoin(query))
    return false;

  auto keys = std::make_shared<LogicalQuery>(
      LogicalQuery{.from = {query.from.sources}, .is_distinct = true});
  const SlotSet inner_slots = query.from.GetSlots();
  const SlotSet outer_slots = group.GetSlots();
  ExpressionList links;
  for (const Expression& condition : query.from.conditions) {
    if (Subtract(GetSlots(condition), inner_slots).empty()) {
      keys->from.conditions.push_back(condition);
      continue;
    }
    const Expression key = FindCorrelationKey(condition, inner_slots, outer_slots);
    if (key == nullptr) return false;
    keys->outputs.push_back({key, key->index(), {.name = key->label(), .type = key->type()}});
    links.push_back(condition);
  }
  // Without an index, reading the keys would scan a table that lookups might hardly touch.
  const auto has_short_path = [&](const SourcePointer& table) {
    const AccessPath path = ChooseAccessPath(
        *table, FindUsableConjuncts(keys->from.conditions, Subtract(inner_slots, table->slots)),
        {});
    return path.row_count <= max_row_count && path.cost < kTableRowCount / 100;
  };
  const auto has_lookup = [&](const SourcePointer& table) {
    return table->kind == Source::Kind::kTable &&
           ChooseAccessPath(*table, links, {}).cost <= kMaxIndexLookupCost;
  };
  if (costs_ != nullptr ? links.empty()
                        : std::ranges::none_of(group.sources, has_lookup) ||
                              std::ranges::none_of(keys->from.sources, has_short_path)) {
    return false;
  }

  const SourcePointer& source = sources_.emplace_back(MakeDerivedSource(std::move(keys)));
  source->is_subquery = true;
  group.Append({{source}, std::move(links)});
  if (costs_ == nullptr) return true;
  const JoinEstimate estimate = costs_->ChooseOrder(group, order);
  return !estimate.steps.empty() && estimate.steps[0].source == source;
}

Expression SubqueryRewriter::TryCorrelate(const Expression& node, double run_count) {
  const LogicalSubquery& subquery = statement_.subqueries[node->index()];
  const LogicalQuery& query = *subquery.query;
  const auto is_never_null = [](const Expression& value) {
    return IsColumn(value) && !value->type().nullable;
  };
  if (subquery.in_operands.empty() || !subquery.outer_slots.empty() || !IsPlainJoin(query) ||
      query.limit || query.from.sources.size() != 1 || subquery.value->HasAny(kVolatile) ||
      !std::ranges::all_of(subquery.in_operands, is_never_null) ||
      !std::ranges::all_of(query.outputs, [&](const Output& output) {
        return is_never_null(output.value) && output.value->index() == output.slot;
      })) {
    return nullptr;
  }
  auto lookup = std::make_shared<LogicalQuery>(LogicalQuery{.from = query.from});
  lookup->from.Append({.conditions = expression::SplitConjunction(subquery.value)});
  lookup->limit = {expression::MakeConstant(Value::Int(1)), nullptr};
  const Source& table = *query.from.sources[0];
  const AccessPath search =
      ChooseAccessPath(table, lookup->from.conditions, {}, GetEstimator(costs_));
  const double scan_cost =
      ChooseAccessPath(table, query.from.conditions, {}, GetEstimator(costs_)).cost;
  if (costs_ != nullptr) {
    // EXISTS stops at the first match in each partition.
    const double fraction = costs_->estimator().partition_count() / std::max(1.0, search.row_count);
    if (run_count * search.cost * std::min(1.0, fraction) >= scan_cost) return nullptr;
  } else if (run_count * kFanOutCost >= kTableRowCount || search.cost > kMaxIndexLookupCost ||
             scan_cost < kTableRowCount / 10) {
    return nullptr;
  }
  statement_.subqueries.push_back({.kind = SubqueryKind::kExists,
                                   .query = std::move(lookup),
                                   .outer_slots = GetSlots(node),
                                   .is_deterministic = subquery.is_deterministic});
  return expression::MakeSubquery(statement_.subqueries.size() - 1,
                                  DataType::Boolean().WithNullable(false), node->arguments());
}

}  // namespace twinleaf::optimizer
