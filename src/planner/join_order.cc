#include "planner/join_order.h"

#include <algorithm>

#include "planner/input_requirements.h"
#include "planner/key_ranges.h"

namespace twinleaf::planner {
namespace {

using expression::kUsesSubqueries;
using expression::kVolatile;

// Trying each source as the first multiplies the work by their number.
constexpr size_t kMaxSearchedSourceCount = 8;
// Conditions multiply the estimates of nested sources at each level.
constexpr int kMaxPushdownDepth = 2;
constexpr size_t kMaxDerivingConditionCount = 32;
constexpr double kHashInsertionCost = 0.5;
constexpr double kHashProbeCost = 0.1;
constexpr double kMaxLimitMargin = 16;
constexpr double kMaxRowCount = 1e15;
// Estimates of zero would make all later steps free.
constexpr double kMinRowCount = 0.1;

// Returns whether `conjunct` cannot be true if all of `slots` are NULL.
bool RejectsNulls(const Expression& conjunct, const SlotSet& slots) {
  const auto is_null = [&](const Expression& value) {
    return IsColumn(value) && slots.contains(value->index());
  };
  const std::string_view name = conjunct->GetFunctionName();
  const ExpressionList& arguments = conjunct->arguments();
  if (name == "=" || name == "<>" || name == "<" || name == "<=" || name == ">" || name == ">=") {
    return is_null(arguments[0]) || is_null(arguments[1]);
  }
  const auto rejects_nulls = [&](const Expression& term) { return RejectsNulls(term, slots); };
  if (name == "and") return std::ranges::any_of(arguments, rejects_nulls);
  if (name == "or") return std::ranges::all_of(arguments, rejects_nulls);
  if (name == "in" || name == "between" || name == "like") return is_null(arguments[0]);
  return name == "not" && arguments[0]->IsCall("is_null") && is_null(arguments[0]->arguments()[0]);
}

// Turns the outer joins whose unmatched rows would be filtered out into inner joins.
void SimplifyOuterJoins(JoinGroup& group) {
  for (size_t i = 0; i < group.sources.size();) {
    const SourcePointer source = group.sources[i];
    if (source->kind != Source::Kind::kOuterJoin ||
        std::ranges::none_of(group.conditions, [&](const Expression& conjunct) {
          return RejectsNulls(conjunct, source->slots);
        })) {
      ++i;
      continue;
    }
    const JoinGroup& inner = source->group;
    group.sources.insert(group.sources.erase(group.sources.begin() + i), inner.sources.begin(),
                         inner.sources.end());
    group.conditions.insert(group.conditions.end(), inner.conditions.begin(),
                            inner.conditions.end());
    i = 0;
  }
}

// Given `a = b` and `a = constant`, adds `b = constant`, so that either table can be read first.
void PropagateConstants(ExpressionList& conjuncts, const SlotSet& own_slots) {
  std::map<Slot, Expression> constants;
  std::vector<std::pair<Expression, Expression>> equal_columns;
  for (const Expression& conjunct : conjuncts) {
    if (!conjunct->IsCall("=") || conjunct->HasAny(kVolatile | kUsesSubqueries)) continue;
    for (size_t side = 0; side < 2; ++side) {
      const Expression& column = conjunct->arguments()[side];
      const Expression& value = conjunct->arguments()[1 - side];
      if (!IsColumn(column) || !own_slots.contains(column->index())) continue;
      if (!ReadsAny(value, own_slots)) {
        if (CanCompareByKey(column, value, false)) constants.emplace(column->index(), value);
      } else if (IsColumn(value) && HaveSameKeyEncoding(column->type(), value->type())) {
        equal_columns.emplace_back(column, value);
      }
    }
  }
  for (size_t previous_size = 0; previous_size != constants.size();) {
    previous_size = constants.size();
    for (const auto& [known, column] : equal_columns) {
      const auto constant = constants.find(known->index());
      if (constant == constants.end() || constants.contains(column->index()) ||
          !CanCompareByKey(column, constant->second, false)) {
        continue;
      }
      constants.emplace(column->index(), constant->second);
      if (auto equality = expression::MakeCall("=", {column, constant->second}); equality.ok()) {
        conjuncts.push_back(*std::move(equality));
      }
    }
  }
}

bool OnlyComparesColumns(const Expression& value) {
  return IsColumn(value) || !value->HasAny(expression::kUsesColumns) ||
         (value->type().WithNullable(true) == DataType::Boolean() &&
          std::ranges::all_of(value->arguments(), OnlyComparesColumns));
}

// Replaces the columns in `value` by those of `table` that `conditions` make equal to them.
Expression SubstituteEqualColumns(const Expression& value, const Source& table,
                                  const ExpressionList& conditions) {
  const auto find_substitute = [&](const Expression& node) -> Expression {
    if (!IsColumn(node) || !node->type().IsInteger() || ReadsAny(node, table.slots)) return nullptr;
    for (const Expression& condition : conditions) {
      for (size_t side = 0; side < 2 && condition->IsCall("="); ++side) {
        const Expression& other = condition->arguments()[1 - side];
        if (IsSameValue(condition->arguments()[side], node) && IsColumn(other) &&
            ReadsAny(other, table.slots) &&
            other->type().WithNullable(true) == node->type().WithNullable(true)) {
          return other;
        }
      }
    }
    return nullptr;
  };
  return expression::Rewrite(value, find_substitute).value_or(value);
}

// Returns a condition on only `table` that `disjunction` implies, or null.
Expression ExtractTableCondition(const Expression& disjunction, const Source& table) {
  ExpressionList terms;
  for (const Expression& term : disjunction->arguments()) {
    ExpressionList parts = expression::SplitConjunction(term);
    // Arithmetic on a column could fail for a row that the join drops.
    std::erase_if(parts, [&](const Expression& part) {
      return !IsSimpleExpression(part, table.slots) || !OnlyComparesColumns(part);
    });
    if (parts.empty()) return nullptr;
    Expression implied = expression::MakeConjunction(std::move(parts));
    if (!terms.empty() && IsSameValue(terms.back(), implied)) continue;
    if (implied->IsCall("or")) {
      terms.insert(terms.end(), implied->arguments().begin(), implied->arguments().end());
    } else {
      terms.push_back(std::move(implied));
    }
  }
  return terms.size() == 1 ? terms[0]
                           : expression::MakeCall("or", std::move(terms)).value_or(nullptr);
}

// Given `a.x = 1 AND b.y = 2 OR a.x = 3`, adds `a.x = 1 OR a.x = 3`, which an index can serve.
void DeriveTableConditions(JoinGroup& group) {
  for (const Expression& condition : ExpressionList(group.conditions)) {
    if (!condition->IsCall("or") || !IsSimpleExpression(condition, group.GetSlots())) continue;
    const SlotSet slots = GetSlots(condition);
    for (const SourcePointer& table : group.sources) {
      if (table->kind != Source::Kind::kTable || !ReadsAny(condition, table->slots) ||
          Subtract(slots, table->slots).empty())
        continue;
      const Expression implied = ExtractTableCondition(
          SubstituteEqualColumns(condition, *table, group.conditions), *table);
      const auto is_implied = [&](const Expression& other) { return IsSameValue(other, implied); };
      if (implied && std::ranges::none_of(group.conditions, is_implied))
        group.conditions.push_back(implied);
    }
  }
}

double MultiplyRows(double row_count, const JoinOrder::Step& step) {
  return std::clamp(row_count * step.lookup.row_count, 1 / kMaxRowCount, kMaxRowCount);
}

// Returns the cost of the cheaper method of joining `row_count` rows with the source of `step`.
double GetJoinCost(double row_count, const JoinOrder::Step& step) {
  return std::min(std::max(row_count, kMinRowCount) * step.lookup.cost,
                  step.scan.cost + step.scan.row_count * kHashInsertionCost +
                      (row_count + MultiplyRows(row_count, step)) * kHashProbeCost);
}

// The rows that pass the filter of a later step are seldom spread evenly, and there may be none. So
// a limit is assumed to need more rows than estimated, by this factor.
double GetLimitMargin(const JoinOrder::Step& step) {
  const Source& source = *step.source;
  const double fraction =
      source.kind == Source::Kind::kTable
          ? step.scan.row_count / source.estimator->EstimateTableRows(*source.table)
          : step.lookup.row_count;
  return 1 + kMaxLimitMargin * (1 - std::min(1.0, fraction));
}

bool CanBeNext(const Source& source, const SlotSet& unread_slots) {
  // The levels of ROLLUP come last, so that the tables are read once.
  return source.kind != Source::Kind::kOuterJoin && source.kind != Source::Kind::kValues &&
         Intersect(source.earlier_slots, unread_slots).empty();
}

}  // namespace

void SimplifyGroup(JoinGroup& group) {
  SimplifyOuterJoins(group);
  if (group.sources.size() < 2) return;
  PropagateConstants(group.conditions, group.GetSlots());
  if (group.sources.size() <= kMaxSearchedSourceCount &&
      group.conditions.size() <= kMaxDerivingConditionCount)
    DeriveTableConditions(group);
}

JoinOrder JoinOrderer::ChooseOrder(const JoinGroup& group, const OrderRequest& order,
                                   std::optional<double> run_count) {
  JoinOrder best = CompleteOrder(group, nullptr, run_count.value_or(1));
  ComputeTotal(group, order, best);
  if (run_count || best.steps.empty() || group.sources.size() > kMaxSearchedSourceCount)
    return best;
  // Guesses only rank the conditions, so sums of them mean little.
  const auto get_rank = [&](const JoinOrder& candidate) {
    return std::pair(state_.estimator.has_statistics() ? 0 : candidate.first_row_count,
                     candidate.total.cost);
  };
  const SourcePointer greedy_first = best.steps[0].source;
  for (const SourcePointer& source : group.sources) {
    if (source == greedy_first || !CanBeNext(*source, group.GetSlots())) continue;
    JoinOrder candidate = CompleteOrder(group, source, 1);
    ComputeTotal(group, order, candidate);
    if (get_rank(candidate) < get_rank(best)) best = std::move(candidate);
  }
  return best;
}

JoinOrder JoinOrderer::CompleteOrder(const JoinGroup& group, const SourcePointer& first,
                                     double run_count) {
  JoinOrder result;
  std::vector<SourcePointer> remaining = group.sources;
  SlotSet unread_slots = group.GetSlots();
  double row_count = run_count;
  const auto get_rank = [&](const JoinOrder::Step& step) {
    return GetJoinCost(row_count, step) +
           MultiplyRows(row_count, step) * state_.estimator.GetFanOutCost();
  };
  while (!remaining.empty() &&
         state_.TryChargeWork(remaining.size() * (2 + group.conditions.size() / 64))) {
    std::optional<JoinOrder::Step> best;
    for (const SourcePointer& source : remaining) {
      if (!CanBeNext(*source, unread_slots) || (first && result.steps.empty() && source != first))
        continue;
      JoinOrder::Step step = EstimateStep(group, source, unread_slots);
      if (!best || get_rank(step) < get_rank(*best)) best = std::move(step);
    }
    const JoinOrder::Step& step =
        result.steps.emplace_back(best ? *best : EstimateStep(group, remaining[0], unread_slots));
    row_count = MultiplyRows(row_count, step);
    unread_slots = Subtract(unread_slots, step.source->slots);
    std::erase(remaining, step.source);
  }
  return result;
}

JoinOrder::Step JoinOrderer::EstimateStep(const JoinGroup& group, const SourcePointer& source,
                                          const SlotSet& unread_slots) {
  const bool is_outer = source->kind == Source::Kind::kOuterJoin;
  ExpressionList conjuncts;
  for (const Expression& conjunct : is_outer ? source->group.conditions : group.conditions) {
    if (ReadsAny(conjunct, source->slots)) conjuncts.push_back(conjunct);
  }
  conjuncts = FindUsableConjuncts(conjuncts, Subtract(unread_slots, source->slots));
  JoinOrder::Step step{source, EstimateSource(*source, conjuncts)};
  const size_t link_count = std::erase_if(conjuncts, [&](const Expression& conjunct) {
    return std::ranges::any_of(group.sources, [&](const SourcePointer& other) {
      return other != source && ReadsAny(conjunct, other->slots);
    });
  });
  step.scan = EstimateSource(*source, conjuncts);
  if (is_outer) step.lookup.row_count = std::max(1.0, step.lookup.row_count);
  if (source->is_subquery && link_count > 0)
    step.lookup.row_count = std::min(1.0, step.lookup.row_count);
  return step;
}

void JoinOrderer::ComputeTotal(const JoinGroup& group, const OrderRequest& order,
                               JoinOrder& result) {
  result.total = {.row_count = 1};
  if (result.steps.empty()) return;
  for (const JoinOrder::Step& step : result.steps)
    result.total.row_count = MultiplyRows(result.total.row_count, step);
  const Source& first = *result.steps[0].source;
  double row_count = MultiplyRows(1, result.steps[0]);
  result.total.cost = result.steps[0].lookup.cost;
  result.first_row_count = row_count;
  if (order.limit) {
    const double fraction = std::min(1.0, order.needed_row_count / result.total.row_count);
    double step_row_count = 1;
    double margin = 1;
    for (JoinOrder::Step& step : result.steps) {
      step_row_count = MultiplyRows(step_row_count, step);
      step.needed_row_count = std::max(1.0, step_row_count * fraction);
      if (step.source.get() != &first)
        margin = std::min(kMaxLimitMargin, margin * GetLimitMargin(step));
    }
    const double assumed_row_count = result.steps[0].needed_row_count * margin;
    if (order.keys.empty()) {
      result.total.cost *=
          first.kind == Source::Kind::kTable ? std::min(1.0, assumed_row_count / row_count) : 1;
      row_count = std::min(row_count, assumed_row_count);
    } else if (first.kind == Source::Kind::kTable && first.slots.contains(order.keys[0].slot)) {
      const AccessPath path = ChooseAccessPath(
          first, FindUsableConjuncts(group.conditions, Subtract(group.GetSlots(), first.slots)),
          {order.keys, order.limit, assumed_row_count});
      result.total.cost = path.cost;
      if (path.is_ordered)
        result.first_row_count = std::max(1.0, row_count / order.needed_row_count);
      if (path.is_ordered) row_count = std::min(row_count, assumed_row_count);
    }
  }
  for (const JoinOrder::Step& step : std::span(result.steps).subspan(1)) {
    result.total.cost += GetJoinCost(row_count, step);
    row_count = MultiplyRows(row_count, step);
  }
}

CostEstimate JoinOrderer::EstimateSource(const Source& source, const ExpressionList& conjuncts) {
  std::pair key(&source, conjuncts);
  if (const auto found = estimates_.find(key); found != estimates_.end()) return found->second;
  CostEstimate estimate;
  if (source.kind == Source::Kind::kTable) {
    const AccessPath path = ChooseAccessPath(source, conjuncts, {});
    estimate = {path.row_count, std::max(1.0, path.cost)};
  } else if (depth_ < kMaxPushdownDepth || conjuncts.empty()) {
    ++depth_;
    estimate = EstimateNestedSource(source, conjuncts);
    --depth_;
  } else {
    estimate = EstimateSource(source, {});
    estimate.row_count *= state_.estimator.EstimateSelectivity(conjuncts, source.slots);
  }
  return estimates_[std::move(key)] = estimate;
}

CostEstimate JoinOrderer::EstimateNestedSource(const Source& source,
                                               const ExpressionList& conjuncts) {
  const auto estimate_query = [&](const BoundQuery& query) {
    JoinGroup group = query.from;
    ExpressionList filters;
    for (const Expression& conjunct : conjuncts) {
      (source.query && CanPushIntoQuery(conjunct, query) ? group.conditions : filters)
          .push_back(conjunct);
    }
    SimplifyGroup(group);
    CostEstimate estimate = ChooseOrder(group, GetOrderRequest(query, state_.estimator)).total;
    if (query.is_grouped && query.group_keys.empty()) estimate.row_count = 1;
    if (query.limit)
      estimate.row_count =
          std::min(estimate.row_count, state_.estimator.EstimateLimit(*query.limit));
    estimate.row_count *= state_.estimator.EstimateSelectivity(filters, source.slots);
    return estimate;
  };
  if (source.kind == Source::Kind::kDerived) return estimate_query(*source.query);
  if (source.kind == Source::Kind::kOuterJoin)
    return ChooseOrder({source.group.sources, conjuncts}, {}).total;
  if (source.kind == Source::Kind::kValues) {
    const auto row_count = static_cast<double>(source.rows.size());
    return {row_count, row_count};
  }
  CostEstimate total;
  for (const Branch& branch : source.branches) {
    const CostEstimate estimate = estimate_query(*branch.query);
    // Conditions that move into a branch are expected to find an index.
    const double fraction =
        source.steps.empty() ? state_.estimator.EstimateSelectivity(conjuncts, source.slots) : 1;
    total = {total.row_count + estimate.row_count,
             total.cost + estimate.cost * fraction + state_.estimator.GetFanOutCost()};
  }
  if (!source.branches.empty()) return total;
  return {
      std::max(1.0, kTableRowCount * state_.estimator.EstimateSelectivity(conjuncts, source.slots)),
      kTableRowCount};
}

}  // namespace twinleaf::planner
