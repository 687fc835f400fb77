#include "planner/expression_planner.h"

#include <algorithm>

#include "planner/hash_keys.h"
#include "planner/query_planner.h"

namespace twinleaf::planner {
namespace {

using expression::kNeedsSession;
using expression::kUsesSubqueries;
using expression::MakeCall;
using expression::MakeConstant;
using SubqueryKind = plan::Subquery::Kind;

// Without statistics, a query with at most this cost runs for each outer row.
constexpr double kMaxLookupCost = 100;
// A query that reads its tables once is planned for at least so many runs.
constexpr double kMinRunCount = 1000;

bool IsSessionCall(const Expression& value) {
  return value->HasAny(kNeedsSession) &&
         std::ranges::none_of(value->arguments(), [](const Expression& argument) {
           return argument->HasAny(kNeedsSession);
         });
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

Expression ExpressionPlanner::LowerForAggregator(const Expression& value) {
  if (!value->HasAny(kUsesSubqueries)) return value;
  Stream stream;
  return TryLower(value, stream);
}

Expression ExpressionPlanner::TryLower(const Expression& value, Stream& stream) {
  const unsigned properties = kUsesSubqueries | (stream.is_open ? kNeedsSession : 0);
  if (!value->HasAny(properties)) return value;
  bool has_failed = false;
  const auto bind_on_aggregator = [&](const Expression& node) {
    const Slot slot = state_.slots.Add(node->type(), fmt::format("bound{}", state_.slots.size()));
    stream.bindings.push_back({slot, LowerForAggregator(node)});
    return state_.slots.MakeReference(slot);
  };
  const Expression lowered = state_.Unwrap(expression::Rewrite(value, [&](const Expression& node) {
    if (has_failed || !node->HasAny(properties)) return node;
    const bool is_subquery = node->kind() == ExpressionKind::kSubquery;
    if (!is_subquery && !(stream.is_open && IsSessionCall(node))) return Expression();
    if (Expression tests =
            is_subquery ? rewriter_.TryConvertToExists(node, stream.row_count) : nullptr) {
      tests = TryLower(tests, stream);
      has_failed = tests == nullptr;
      return has_failed ? node : tests;
    }
    const bool is_fixed =
        stream.is_open && !ReadsAny(node, stream.produced_slots) &&
        (is_subquery ? state_.subqueries[node->index()].is_deterministic
                     : !node->HasAny(expression::kVolatile) && !state_.assigns_variables);
    // In a single partition, a local subquery saves a call. Otherwise its value can route one.
    if (is_subquery && !(is_fixed && stream.IsSplit())) {
      if (Expression local = LowerSubquery(node, stream)) return local;
    }
    has_failed = !is_fixed;
    return is_fixed ? bind_on_aggregator(node) : node;
  }));
  return has_failed || (stream.is_open && lowered->HasAny(kNeedsSession)) ? nullptr : lowered;
}

void ExpressionPlanner::Lower(const std::vector<Expression*>& values, Stream& stream) {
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

void ExpressionPlanner::ApplyFilter(const ExpressionList& conjuncts, Stream& stream) {
  ExpressionList filters;
  for (const Expression& conjunct : conjuncts) {
    const Expression lowered = TryLower(conjunct, stream);
    (lowered ? filters : stream.residual).push_back(lowered ? lowered : conjunct);
  }
  if (filters.empty()) return;
  stream.AddEqualities(filters);
  stream.row_count = std::max(
      1.0, stream.row_count * state_.estimator.EstimateSelectivity(filters, stream.produced_slots));
  stream.Push(plan::Filter{.condition = expression::MakeConjunction(std::move(filters))});
}

void ExpressionPlanner::ApplyResidual(Stream& stream) {
  ApplyFilter(std::exchange(stream.residual, {}), stream);
  if (stream.residual.empty()) return;
  stream.Close();
  ExpressionList filters;
  for (Expression& conjunct : std::exchange(stream.residual, {})) {
    if (!TryApplyAsJoin(conjunct, stream)) filters.push_back(std::move(conjunct));
  }
  ApplyFilter(filters, stream);
}

const Stream& ExpressionPlanner::PlanOnce(const BoundQuery& query, const QueryRequest& request) {
  const std::pair key(&query, request.run_count.has_value());
  const auto found = planned_queries_.find(key);
  if (found != planned_queries_.end()) return found->second;
  return planned_queries_.emplace(key, queries_.PlanQuery(query, request)).first->second;
}

Stream ExpressionPlanner::PlanRepeatedQuery(const BoundQuery& query, const SlotSet& outer_slots,
                                            double run_count) {
  Stream stream = PlanOnce(query, {});
  ReduceRepetition(query, outer_slots, run_count, stream);
  return stream;
}

bool ExpressionPlanner::ReduceRepetition(const BoundQuery& query, const SlotSet& outer_slots,
                                         double run_count, Stream& stream) {
  stream.Close();
  const bool can_switch = state_.AllowsSwitch() && !HasSubqueryCondition(query.from) &&
                          std::ranges::all_of(query.from.sources, [](const SourcePointer& source) {
                            return source->kind == Source::Kind::kTable;
                          });
  const bool is_cheap =
      run_count <= 1 || (stream.cost <= kMaxLookupCost && !state_.estimator.has_statistics());
  if (outer_slots.empty() || query.from.sources.empty() || (is_cheap && !can_switch)) return false;
  Stream buffered =
      PlanOnce(query, {.run_count = std::max(run_count, kMinRunCount), .outer_slots = outer_slots});
  buffered.Close();
  if (!is_cheap &&
      (!IsIndexedLookup(stream, buffered) ||
       (!can_switch && stream.cost > kMaxLookupCost + state_.estimator.GetFanOutCost() &&
        stream.cost * run_count > buffered.cost))) {
    stream = std::move(buffered);
    return true;
  }
  if (can_switch) stream.Push(plan::Switch{.fallback = buffered.node, .max_cost = buffered.cost});
  return false;
}

bool ExpressionPlanner::TryApplyAsJoin(const Expression& conjunct, Stream& stream) {
  const bool is_negated = conjunct->IsCall("not");
  const Expression& node = is_negated ? conjunct->arguments()[0] : conjunct;
  if (node->kind() != ExpressionKind::kSubquery || state_.volatile_call_count != 0 ||
      !ReadsAny(node, stream.produced_slots)) {
    return false;
  }
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  // Without outputs, the limit has no offset, so each partition can apply it.
  if (subquery.kind != SubqueryKind::kExists || !subquery.query->outputs.empty()) return false;
  BoundQuery query = *subquery.query;
  const std::optional<plan::RowLimit> limit = std::exchange(query.limit, std::nullopt);
  // Planning nested subqueries once more would multiply the work at each level.
  if (HasSubqueryCondition(query.from)) return false;
  Stream lookup = queries_.PlanQuery(query, {});
  if (!lookup.is_open) return false;
  lookup.Push(plan::Limit{.limit = *limit});
  if (ReduceRepetition(*subquery.query, subquery.outer_slots, std::max(2.0, stream.row_count),
                       lookup))
    return false;
  stream.cost += stream.row_count * lookup.cost;
  ApplyBatchedFilter(is_negated ? plan::Join::Kind::kAnti : plan::Join::Kind::kSemi,
                     std::move(lookup), stream);
  return true;
}

Expression ExpressionPlanner::LowerSubquery(const Expression& node, Stream& stream) {
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  if (!stream.is_open) {
    return BuildSubquery(
        node, PlanRepeatedQuery(*subquery.query, subquery.outer_slots, stream.row_count).node,
        stream);
  }
  const Stream& inner = PlanOnce(*subquery.query, {});
  if (!stream.IsColocatedWith(inner) || inner.IsSplit()) return nullptr;
  // Without an index, it would scan its partition for each row.
  if (inner.starts_with_full_scan && !inner.IsReplicated() && state_.estimator.has_statistics() &&
      stream.row_count > state_.estimator.partition_count())
    return nullptr;
  stream.Absorb(inner);
  stream.cost += stream.row_count * inner.cost;
  return BuildSubquery(node, inner.node, stream);
}

Expression ExpressionPlanner::AddSubquery(plan::Subquery subquery, const Expression& node) {
  subquery.is_deterministic = state_.subqueries[node->index()].is_deterministic &&
                              !(subquery.value && subquery.value->HasAny(expression::kVolatile));
  subqueries_.push_back(std::move(subquery));
  return expression::MakeSubquery(subqueries_.size() - 1, node->type(), node->arguments());
}

Expression ExpressionPlanner::BuildSubquery(const Expression& node, const plan::NodePointer& root,
                                            Stream& stream) {
  const BoundSubquery& subquery = state_.subqueries[node->index()];
  if (subquery.kind != SubqueryKind::kAny) {
    return AddSubquery({subquery.kind, root, subquery.value}, node);
  }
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
    outputs.push_back(expression::MakeColumn(output.slot, output.column.type, output.column.name));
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
  const Expression operand_is_null = state_.Unwrap(MakeNullTest(subquery.in_operands));
  const Expression output_is_null = state_.Unwrap(MakeNullTest(outputs));
  if (!operand_is_null && !output_is_null) return has_match;
  Expression fallback = output_is_null
                            ? compare_with_nulls(MakeNode(plan::Filter{root, output_is_null}))
                            : MakeConstant(Value::Int(0));
  if (operand_is_null) {
    const Expression test = TryLower(operand_is_null, stream);
    if (test == nullptr) return nullptr;
    fallback = state_.Unwrap(MakeCall("case", {test, compare_with_nulls(root), fallback}));
  }
  return state_.Unwrap(MakeCall("or", {has_match, fallback}));
}

}  // namespace twinleaf::planner
