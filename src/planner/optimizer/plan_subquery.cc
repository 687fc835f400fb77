// Decides where subqueries and session functions are evaluated.

#include <algorithm>

#include "expression/function.h"
#include "planner/optimizer/optimizer.h"

namespace twinleaf::planner {
namespace {

using expression::kNeedsSession;
using expression::kUsesSubqueries;
using expression::MakeCall;
using expression::MakeConstant;
using SubqueryKind = plan::Subquery::Kind;

// A repeated query above this total cost reads its tables once instead of for each outer row.
constexpr double kMaxRepeatedCost = 1e7;
// Unless each run costs at most this much.
constexpr double kMaxLookupCost = 100;

bool ShouldReadOnce(const Stream& query, double run_count) {
  return query.cost > kMaxLookupCost && run_count > 1 && query.cost * run_count > kMaxRepeatedCost;
}

bool IsSessionCall(const Expression& value) {
  return value->HasAny(kNeedsSession) &&
         std::ranges::none_of(value->arguments(), [](const Expression& argument) {
           return argument->HasAny(kNeedsSession);
         });
}

// Adds the indexes of the subqueries of `value` that a function can skip, or of all if
// `is_skippable`.
void CollectSkippableSubqueries(const Expression& value, bool is_skippable, SlotSet* indexes) {
  if (!value->HasAny(kUsesSubqueries)) return;
  if (value->kind() == ExpressionKind::kSubquery && is_skippable) indexes->insert(value->index());
  const bool is_conditional = expression::IsOneOf(
      value->GetFunctionName(), {"if", "case", "simple_case", "coalesce", "ifnull", "and", "or"});
  for (const Expression& argument : value->arguments()) {
    CollectSkippableSubqueries(argument, is_skippable, indexes);
    is_skippable |= is_conditional;
  }
}

bool CanReturnExcessRows(const BoundSubquery& subquery) {
  return subquery.kind == SubqueryKind::kScalar &&
         (!subquery.query->is_grouped || !subquery.query->group_keys.empty());
}

// Returns a test for a NULL among `values`, or null if none of them is nullable.
StatusOr<Expression> MakeNullTest(const ExpressionList& values) {
  ExpressionList tests;
  for (const Expression& value : values) {
    if (!value->type().nullable) continue;
    TL_ASSIGN_OR_RETURN(tests.emplace_back(), MakeCall("is_null", {value}));
  }
  if (tests.size() > 1) return MakeCall("or", std::move(tests));
  return tests.empty() ? nullptr : tests[0];
}

}  // namespace

Expression Optimizer::Unwrap(StatusOr<Expression> result) {
  status_.Update(result.status());
  return result.ok() ? *std::move(result) : MakeConstant(Value::Null());
}

bool Optimizer::ChargeWork(size_t units) {
  if (status_.ok()) status_ = state_.ChargeWork(units);
  return status_.ok();
}

Expression Optimizer::LowerForAggregator(const Expression& value) {
  if (!value->HasAny(kUsesSubqueries)) return value;
  Stream stream;
  return TryLower(value, stream);
}

Expression Optimizer::TryLower(const Expression& value, Stream& stream) {
  const unsigned properties = kUsesSubqueries | (stream.is_open ? kNeedsSession : 0);
  if (!value->HasAny(properties)) return value;
  bool has_failed = false;
  const auto bind_on_aggregator = [&](const Expression& node) {
    const Slot slot = state_.slots.Add(node->type(), fmt::format("bound{}", state_.slots.size()),
                                       node->coercibility());
    stream.bindings.push_back({slot, node});
    return state_.slots.MakeReference(slot);
  };
  SlotSet skippable_indexes;
  if (stream.is_open) CollectSkippableSubqueries(value, /*is_skippable=*/false, &skippable_indexes);
  const Expression lowered = Unwrap(expression::Rewrite(value, [&](const Expression& node) {
    if (has_failed || !node->HasAny(properties)) return node;
    if (stream.is_open && node->IsCall("alias_operand")) return bind_on_aggregator(node);
    const bool is_subquery = node->kind() == ExpressionKind::kSubquery;
    if (!is_subquery && !(stream.is_open && IsSessionCall(node))) return Expression();
    const bool is_fixed =
        stream.is_open && !ReadsAny(node, stream.produced_slots) &&
        (is_subquery ? state_.subqueries[node->index()].is_deterministic
                     : !node->HasAny(expression::kVolatile) && !state_.assigns_variables);
    // In a single partition, a local subquery saves a call. Otherwise its value can route one.
    if (is_subquery && !(is_fixed && stream.IsSplit())) {
      if (Expression local = LowerSubquery(node, stream)) return local;
    }
    has_failed = !is_fixed;
    if (is_fixed && is_subquery && skippable_indexes.contains(node->index()) &&
        CanReturnExcessRows(state_.subqueries[node->index()])) {
      const Expression subquery = LowerForAggregator(node);
      return Unwrap(MakeCall("single_row",
                             {bind_on_aggregator(Unwrap(MakeCall("first_row", {subquery}))),
                              bind_on_aggregator(Unwrap(MakeCall("has_second_row", {subquery})))}));
    }
    return is_fixed ? bind_on_aggregator(LowerForAggregator(node)) : node;
  }));
  return has_failed || (stream.is_open && lowered->HasAny(kNeedsSession)) ? nullptr : lowered;
}

void Optimizer::Lower(const std::vector<Expression*>& values, Stream& stream) {
  ExpressionList lowered;
  for (const Expression* value : values) {
    lowered.push_back(*value == nullptr ? nullptr : TryLower(*value, stream));
    if (*value != nullptr && lowered.back() == nullptr) {
      stream.Close();
      Lower(values, stream);
      return;
    }
  }
  for (size_t i = 0; i < values.size(); ++i) *values[i] = std::move(lowered[i]);
}

const Stream& Optimizer::PlanOnce(const BoundQuery& query, const Request& request) {
  const std::pair key(&query, request.run_count.has_value());
  const auto found = planned_queries_.find(key);
  if (found != planned_queries_.end()) return found->second;
  return planned_queries_.emplace(key, PlanQuery(query, request)).first->second;
}

Stream Optimizer::PlanRepeatedQuery(const BoundQuery& query, const SlotSet& outer_slots,
                                    double run_count) {
  Stream stream = PlanOnce(query, {});
  if (!outer_slots.empty() && ShouldReadOnce(stream, run_count)) {
    stream = PlanOnce(query, {.run_count = run_count, .outer_slots = outer_slots});
  }
  stream.Close();
  return stream;
}

bool Optimizer::TryApplyAsJoin(const Expression& conjunct, Stream& stream) {
  const bool is_negated = conjunct->IsCall("not");
  const Expression& node = is_negated ? conjunct->arguments()[0] : conjunct;
  if (node->kind() != ExpressionKind::kSubquery || state_.volatile_call_count != 0 ||
      !ReadsAny(node, stream.produced_slots)) {
    return false;
  }
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  // Without outputs, the only limit is the binder's LIMIT 1, which each partition can apply.
  if (subquery.kind != SubqueryKind::kExists || !subquery.query->outputs.empty()) return false;
  BoundQuery query = *subquery.query;
  const std::optional<plan::RowLimit> limit = std::exchange(query.limit, std::nullopt);
  // Planning nested subqueries once more would multiply the work at each level.
  if (std::ranges::any_of(query.from.conditions, [](const Expression& condition) {
        return condition->HasAny(kUsesSubqueries);
      })) {
    return false;
  }
  Stream lookup = PlanQuery(query, {});
  if (!lookup.is_open || ShouldReadOnce(lookup, stream.row_count)) return false;
  lookup.Push(plan::Limit{.limit = *limit});
  ApplyBatchedFilter(is_negated ? plan::Join::Kind::kAnti : plan::Join::Kind::kSemi,
                     std::move(lookup), stream);
  return true;
}

Expression Optimizer::LowerSubquery(const Expression& node, Stream& stream) {
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  if (!stream.is_open) {
    const auto build = [&] {
      return BuildSubquery(
          node, PlanRepeatedQuery(*subquery.query, subquery.outer_slots, stream.row_count).node,
          stream);
    };
    if (!subquery.is_deterministic || !node->arguments().empty()) return build();
    // A second run of a locking subquery could have another result.
    Expression& lowered = uncorrelated_subqueries_[node->index()];
    if (lowered == nullptr) {
      lowered = build();
      if (subquery.is_read_in_advance) state_.advance_reads.push_back(lowered);
    }
    return lowered;
  }
  const Stream& inner = PlanOnce(*subquery.query, {});
  if (!stream.IsColocatedWith(inner) || inner.IsSplit()) return nullptr;
  stream.Absorb(inner);
  stream.cost += stream.row_count * inner.cost;
  return BuildSubquery(node, inner.node, stream);
}

Expression Optimizer::AddSubquery(plan::Subquery subquery, const Expression& node) {
  subquery.is_deterministic = state_.subqueries[node->index()].is_deterministic &&
                              !(subquery.value && subquery.value->HasAny(expression::kVolatile));
  subqueries_.push_back(std::move(subquery));
  return expression::MakeSubquery(subqueries_.size() - 1, node->type(), node->arguments(),
                                  node->coercibility());
}

Expression Optimizer::BuildSubquery(const Expression& node, const plan::NodePointer& root,
                                    Stream& stream) {
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  if (subquery.kind != SubqueryKind::kAny) {
    return AddSubquery({subquery.kind, root, subquery.value}, node);
  }
  // The left operand is lowered several times, which multiplies the work at each level of nesting.
  constexpr size_t kNestedOperandWork = 64;
  if (subquery.value->HasAny(kUsesSubqueries) && !ChargeWork(kNestedOperandWork))
    return MakeConstant(Value::Null());
  const Expression condition = TryLower(subquery.value, stream);
  if (condition == nullptr) return nullptr;
  if (!subquery.outer_slots.empty() || !subquery.is_deterministic || node->arguments().empty()) {
    return AddSubquery({SubqueryKind::kAny, root, condition}, node);
  }
  const auto compare_with_rows = [&](plan::NodePointer rows) {
    return AddSubquery(
        {SubqueryKind::kAny, MakeNode(plan::Materialize{.input = std::move(rows)}), condition},
        node);
  };
  SlotSet output_slots;
  ExpressionList outputs;
  for (const Output& output : subquery.query->outputs) {
    output_slots.insert(output.slot);
    outputs.push_back(MakeOutputReference(output));
  }
  std::vector<plan::HashKey> keys;
  if (!subquery.in_operands.empty()) {
    keys = FindHashKeys(expression::SplitConjunction(condition), output_slots, GetSlots(node));
  }
  if (keys.empty()) return compare_with_rows(root);

  // IN probes a hash table. Without a match, only the rows that can give NULL are compared.
  const plan::NodePointer table =
      MakeNode(plan::Materialize{.input = root, .keys = std::move(keys)});
  Expression has_match =
      AddSubquery({SubqueryKind::kExists, MakeNode(plan::Filter{table, condition})}, node);
  const auto compare_with_nulls = [&](plan::NodePointer rows) {
    if (outputs.size() > 1) return compare_with_rows(std::move(rows));
    return compare_with_rows(MakeNode(plan::Limit{std::move(rows), {MakeConstant(Value::Int(1))}}));
  };
  const Expression operand_is_null = Unwrap(MakeNullTest(subquery.in_operands));
  const Expression output_is_null = Unwrap(MakeNullTest(outputs));
  if (!operand_is_null && !output_is_null) return has_match;
  Expression fallback = output_is_null
                            ? compare_with_nulls(MakeNode(plan::Filter{root, output_is_null}))
                            : MakeConstant(Value::Int(0));
  if (operand_is_null) {
    const Expression test = TryLower(operand_is_null, stream);
    if (test == nullptr) return nullptr;
    fallback = Unwrap(MakeCall("case", {test, compare_with_nulls(root), fallback}));
  }
  return Unwrap(MakeCall("or", {has_match, fallback}));
}

}  // namespace twinleaf::planner
