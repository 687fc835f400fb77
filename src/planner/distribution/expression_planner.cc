#include "planner/distribution/expression_planner.h"

#include <algorithm>
#include <utility>

#include "planner/distribution/hash_keys.h"
#include "planner/distribution/query_planner.h"
#include "planner/distribution/stream_operations.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;
using expression::kNeedsSession;
using expression::kUsesSubqueries;
using expression::MakeCall;
using expression::MakeConstant;
using SubqueryKind = plan::Subquery::Kind;

// Without statistics, a repeated query above this total cost reads its tables once instead of for
// each outer row.
constexpr double kMaxRepeatedCost = 1e7;
// Each one buffers the rows again, and deepens the stack.
constexpr int kMaxBatchedSubqueryCount = 16;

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
  const bool is_conditional = value->IsCall(
      {FunctionId::kIf, FunctionId::kCase, FunctionId::kSimpleCase, FunctionId::kCoalesce,
       FunctionId::kIfnull, FunctionId::kAnd, FunctionId::kOr});
  for (const Expression& argument : value->arguments()) {
    CollectSkippableSubqueries(argument, is_skippable, indexes);
    is_skippable |= is_conditional;
  }
}

bool CanReturnExcessRows(const LogicalSubquery& subquery) {
  return subquery.kind == SubqueryKind::kScalar &&
         (!subquery.query->is_grouped || !subquery.query->group_keys.empty());
}

// Returns a test for a NULL among `values`, or null if none of them is nullable.
StatusOr<Expression> MakeNullTest(const ExpressionList& values) {
  ExpressionList tests;
  for (const Expression& value : values) {
    if (!value->type().nullable) continue;
    TL_ASSIGN_OR_RETURN(tests.emplace_back(), MakeCall(FunctionId::kIsNull, {value}));
  }
  if (tests.size() > 1) return MakeCall(FunctionId::kOr, std::move(tests));
  return tests.empty() ? nullptr : tests[0];
}

}  // namespace

StatusOr<Expression> ExpressionPlanner::LowerForAggregator(const Expression& value) {
  if (!value->HasAny(kUsesSubqueries)) return value;
  Stream stream;
  return TryLower(value, stream);
}

StatusOr<Expression> ExpressionPlanner::TryLower(const Expression& value, Stream& stream) {
  const unsigned properties = kUsesSubqueries | (stream.is_open ? kNeedsSession : 0);
  if (!value->HasAny(properties)) return value;
  SlotSet skippable_indexes;
  if (stream.is_open) CollectSkippableSubqueries(value, /*is_skippable=*/false, &skippable_indexes);
  StatusOr<Expression> last_result = value;
  const auto has_failed = [&] { return !last_result.ok() || *last_result == nullptr; };
  const auto lower_node = [&](const Expression& node) {
    if (has_failed() || !node->HasAny(properties)) return node;
    if (stream.is_open && node->IsCall(FunctionId::kAliasOperand))
      return BindOnAggregator(node, stream);
    const bool is_subquery = node->kind() == ExpressionKind::kSubquery;
    if (!is_subquery && !(stream.is_open && IsSessionCall(node))) return Expression();
    last_result =
        TryLowerNode(node, is_subquery && skippable_indexes.contains(node->index()), stream);
    return has_failed() ? node : *last_result;
  };
  TL_ASSIGN_OR_RETURN(const Expression lowered, expression::Rewrite(value, lower_node));
  if (has_failed()) return last_result;
  return stream.is_open && lowered->HasAny(kNeedsSession) ? nullptr : lowered;
}

StatusOr<Expression> ExpressionPlanner::TryLowerNode(const Expression& node, bool is_skippable,
                                                     Stream& stream) {
  const bool is_subquery = node->kind() == ExpressionKind::kSubquery;
  const bool is_fixed =
      stream.is_open && !ReadsAny(node, stream.produced_slots) &&
      (is_subquery ? statement_.subqueries[node->index()].is_deterministic
                   : !node->HasAny(expression::kVolatile) && !statement_.assigns_variables);
  // In a single partition, a local subquery saves a call. Otherwise its value can route one.
  if (is_subquery && !(is_fixed && stream.IsSplit())) {
    TL_ASSIGN_OR_RETURN(Expression local, LowerSubquery(node, stream));
    if (local != nullptr) return local;
  }
  if (!is_fixed) return nullptr;
  TL_ASSIGN_OR_RETURN(const Expression value, LowerForAggregator(node));
  if (!is_skippable || !CanReturnExcessRows(statement_.subqueries[node->index()]))
    return BindOnAggregator(value, stream);
  TL_ASSIGN_OR_RETURN(const Expression first_row, MakeCall(FunctionId::kFirstRow, {value}));
  TL_ASSIGN_OR_RETURN(const Expression has_second_row,
                      MakeCall(FunctionId::kHasSecondRow, {value}));
  return MakeCall(FunctionId::kSingleRow,
                  {BindOnAggregator(first_row, stream), BindOnAggregator(has_second_row, stream)});
}

Expression ExpressionPlanner::BindOnAggregator(const Expression& value, Stream& stream) {
  SlotTable& slots = statement_.slots;
  const Slot slot =
      slots.Add(value->type(), fmt::format("bound{}", slots.size()), value->coercibility());
  stream.bindings.push_back({slot, value});
  return slots.MakeReference(slot);
}

Status ExpressionPlanner::Lower(const std::vector<Expression*>& values, Stream& stream) {
  ExpressionList lowered(values.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (*values[i] == nullptr) continue;
    TL_RETURN_IF_ERROR(BatchSubqueries(*values[i], stream));
    TL_ASSIGN_OR_RETURN(lowered[i], TryLower(*values[i], stream));
    if (lowered[i] == nullptr) {
      stream.Close();
      return Lower(values, stream);
    }
  }
  for (size_t i = 0; i < values.size(); ++i) *values[i] = std::move(lowered[i]);
  return OkStatus();
}

Status ExpressionPlanner::ApplyFilter(const ExpressionList& conjuncts, Stream& stream) {
  ExpressionList filters;
  for (const Expression& conjunct : conjuncts) {
    TL_ASSIGN_OR_RETURN(const Expression lowered, TryLower(conjunct, stream));
    (lowered ? filters : stream.residual).push_back(lowered ? lowered : conjunct);
  }
  if (filters.empty()) return OkStatus();
  stream.AddEqualities(filters);
  stream.row_count =
      std::max(1.0, stream.row_count * optimizer::EstimateSelectivity(
                                           filters, stream.produced_slots, GetEstimator()));
  stream.Push(plan::Filter{.condition = expression::MakeConjunction(std::move(filters))});
  return OkStatus();
}

Status ExpressionPlanner::ApplyResidual(Stream& stream) {
  TL_RETURN_IF_ERROR(ApplyFilter(std::exchange(stream.residual, {}), stream));
  if (stream.residual.empty()) return OkStatus();
  stream.Close();
  ExpressionList filters;
  for (Expression& conjunct : std::exchange(stream.residual, {})) {
    TL_ASSIGN_OR_RETURN(const bool is_applied, TryApplyAsJoin(conjunct, stream));
    if (is_applied) continue;
    // An earlier conjunct can keep a subquery from running.
    if (filters.empty()) TL_RETURN_IF_ERROR(BatchSubqueries(conjunct, stream));
    filters.push_back(std::move(conjunct));
  }
  return ApplyFilter(filters, stream);
}

Status ExpressionPlanner::ApplyProjection(std::vector<plan::Computation> computations,
                                          Stream& stream) {
  if (computations.empty()) return OkStatus();
  std::vector<Expression*> values;
  for (plan::Computation& computation : computations) {
    values.push_back(&computation.value);
    stream.produced_slots.insert(computation.slot);
    stream.pending_slots.insert(computation.slot);
  }
  TL_RETURN_IF_ERROR(Lower(values, stream));
  stream.pending_slots.clear();
  stream.Push(plan::Project{.computations = std::move(computations)});
  return OkStatus();
}

StatusOr<const Stream*> ExpressionPlanner::PlanOnce(const LogicalQuery& query,
                                                    const QueryRequest& request) {
  const std::pair key(&query, request.run_count.has_value());
  const auto found = planned_queries_.find(key);
  if (found != planned_queries_.end()) return &found->second;
  TL_ASSIGN_OR_RETURN(Stream stream, queries_.PlanQuery(query, request));
  return &planned_queries_.emplace(key, std::move(stream)).first->second;
}

StatusOr<Stream> ExpressionPlanner::PlanRepeatedQuery(const LogicalQuery& query,
                                                      const SlotSet& outer_slots,
                                                      double run_count) {
  TL_ASSIGN_OR_RETURN(const Stream* planned, PlanOnce(query, {}));
  TL_ASSIGN_OR_RETURN(
      const bool should_read_once,
      ShouldReadOnce(query, outer_slots, run_count,
                     planned->cost + (costs_ != nullptr ? optimizer::kCallCost : 0)));
  if (should_read_once) {
    TL_ASSIGN_OR_RETURN(planned,
                        PlanOnce(query, {.run_count = run_count, .outer_slots = outer_slots}));
  }
  Stream stream = *planned;
  stream.Close();
  return stream;
}

StatusOr<bool> ExpressionPlanner::ShouldReadOnce(const LogicalQuery& query,
                                                 const SlotSet& outer_slots, double run_count,
                                                 double run_cost) {
  if (outer_slots.empty() || run_count <= 1) return false;
  if (costs_ == nullptr) {
    return run_cost > optimizer::kMaxLookupCost && run_cost * run_count > kMaxRepeatedCost;
  }
  TL_ASSIGN_OR_RETURN(const Stream* buffered,
                      PlanOnce(query, {.run_count = run_count, .outer_slots = outer_slots}));
  // The rows are also sent and inserted into hash tables.
  return 2 * buffered->cost < run_cost * run_count;
}

double ExpressionPlanner::EstimateFirstRowCost(const Stream& rows) const {
  if (costs_ == nullptr) return rows.cost;
  const double partition_count = rows.IsSplit() ? costs_->estimator().partition_count() : 1;
  return rows.cost * std::min(1.0, partition_count / rows.row_count);
}

bool ExpressionPlanner::TryMakeBatchable(Stream& lookup) const {
  if (statement_.volatile_call_count != 0 || statement_.assigns_variables ||
      lookup.reads_latest_rows) {
    return false;
  }
  plan::NodePointer node = MakeBatchable(lookup.node);
  if (node == nullptr) return false;
  lookup.node = std::move(node);
  return true;
}

Status ExpressionPlanner::BatchSubqueries(Expression& value, Stream& stream) {
  if (stream.is_open || stream.node == nullptr || !value->HasAny(kUsesSubqueries)) {
    return OkStatus();
  }
  SlotSet skippable_indexes;
  CollectSkippableSubqueries(value, /*is_skippable=*/false, &skippable_indexes);
  StatusOr<Expression> result = value;
  const auto batch_node = [&](const Expression& node) {
    if (!result.ok() || !node->HasAny(kUsesSubqueries)) return node;
    if (node->kind() != ExpressionKind::kSubquery) return Expression();
    if (skippable_indexes.contains(node->index())) return node;
    result = BatchSubquery(node, stream);
    return result.value_or(node);
  };
  TL_ASSIGN_OR_RETURN(value, expression::Rewrite(value, batch_node));
  return result.status();
}

StatusOr<Expression> ExpressionPlanner::BatchSubquery(const Expression& node, Stream& stream) {
  const LogicalSubquery& subquery = statement_.subqueries[node->index()];
  if (subquery.kind == SubqueryKind::kAny || !subquery.is_deterministic ||
      !ReadsAny(node, stream.produced_slots) || ReadsAny(node, stream.pending_slots) ||
      stream.batched_subquery_count == kMaxBatchedSubqueryCount) {
    return node;
  }
  TL_ASSIGN_OR_RETURN(const Stream* planned, PlanOnce(*subquery.query, {}));
  Stream lookup = *planned;
  lookup.Close();
  if (!TryMakeBatchable(lookup)) return node;
  TL_ASSIGN_OR_RETURN(
      const bool should_read_once,
      ShouldReadOnce(*subquery.query, subquery.outer_slots, stream.row_count, lookup.cost));
  if (should_read_once) return node;

  const bool is_scalar = subquery.kind == SubqueryKind::kScalar;
  SlotTable& slots = statement_.slots;
  const Slot slot =
      slots.Add(node->type().WithNullable(true),
                fmt::format("subquery{}", ++stream.batched_subquery_count), node->coercibility());
  lookup.Push(plan::Project{
      .computations = {{slot, is_scalar ? subquery.value : MakeConstant(Value::Int(1))}}});
  if (!is_scalar) lookup.Push(plan::Limit{.limit = {MakeConstant(Value::Int(1))}});
  ApplyBatchedJoin(plan::Join::Kind::kSingle, std::move(lookup), stream);
  stream.produced_slots.insert(slot);
  if (is_scalar) return slots.MakeReference(slot);
  TL_ASSIGN_OR_RETURN(const Expression is_null,
                      MakeCall(FunctionId::kIsNull, {slots.MakeReference(slot)}));
  return MakeCall(FunctionId::kNot, {is_null});
}

StatusOr<bool> ExpressionPlanner::TryApplyAsJoin(const Expression& conjunct, Stream& stream) {
  const bool is_negated = conjunct->IsCall(FunctionId::kNot);
  const Expression& node = is_negated ? conjunct->arguments()[0] : conjunct;
  if (node->kind() != ExpressionKind::kSubquery || statement_.volatile_call_count != 0 ||
      !ReadsAny(node, stream.produced_slots)) {
    return false;
  }
  const LogicalSubquery& subquery = statement_.subqueries[node->index()];
  // Without outputs, the only limit is the binder's LIMIT 1, which each partition can apply.
  if (subquery.kind != SubqueryKind::kExists || !subquery.query->outputs.empty()) return false;
  LogicalQuery query = *subquery.query;
  const std::optional<plan::RowLimit> limit = std::exchange(query.limit, std::nullopt);
  // Planning nested subqueries once more would multiply the work at each level.
  if (std::ranges::any_of(query.from.conditions, [](const Expression& condition) {
        return condition->HasAny(kUsesSubqueries);
      })) {
    return false;
  }
  TL_ASSIGN_OR_RETURN(Stream lookup, queries_.PlanQuery(query, {}));
  if (!lookup.is_open) return false;
  lookup.cost = EstimateFirstRowCost(lookup);
  TL_ASSIGN_OR_RETURN(
      const bool should_read_once,
      ShouldReadOnce(*subquery.query, subquery.outer_slots, stream.row_count, lookup.cost));
  if (should_read_once) return false;
  lookup.Push(plan::Limit{.limit = *limit});
  ApplyBatchedJoin(is_negated ? plan::Join::Kind::kAnti : plan::Join::Kind::kSemi,
                   std::move(lookup), stream);
  return true;
}

StatusOr<Expression> ExpressionPlanner::LowerSubquery(const Expression& node, Stream& stream) {
  const LogicalSubquery& subquery = statement_.subqueries[node->index()];
  if (stream.is_open) {
    TL_ASSIGN_OR_RETURN(const Stream* inner, PlanOnce(*subquery.query, {}));
    if (!stream.IsColocatedWith(*inner) || inner->IsSplit()) return nullptr;
    stream.Absorb(*inner);
    stream.cost += stream.row_count * inner->cost;
    return BuildSubquery(node, inner->node, stream);
  }
  // A second run of a locking subquery could have another result.
  const bool runs_once = subquery.is_deterministic && node->arguments().empty();
  if (const auto found = uncorrelated_subqueries_.find(node->index());
      runs_once && found != uncorrelated_subqueries_.end()) {
    return found->second;
  }
  TL_ASSIGN_OR_RETURN(const Stream rows,
                      PlanRepeatedQuery(*subquery.query, subquery.outer_slots, stream.row_count));
  TL_ASSIGN_OR_RETURN(Expression lowered, BuildSubquery(node, rows.node, stream));
  if (runs_once) {
    uncorrelated_subqueries_[node->index()] = lowered;
    if (subquery.is_read_in_advance) advance_reads_.push_back(lowered);
  }
  return lowered;
}

Expression ExpressionPlanner::AddSubquery(plan::Subquery subquery, const Expression& node) {
  subquery.is_deterministic = statement_.subqueries[node->index()].is_deterministic &&
                              !(subquery.value && subquery.value->HasAny(expression::kVolatile));
  subqueries_.push_back(std::move(subquery));
  return expression::MakeSubquery(subqueries_.size() - 1, node->type(), node->arguments(),
                                  node->coercibility());
}

StatusOr<Expression> ExpressionPlanner::BuildSubquery(const Expression& node,
                                                      const plan::NodePointer& root,
                                                      Stream& stream) {
  const LogicalSubquery& subquery = statement_.subqueries[node->index()];
  if (subquery.kind != SubqueryKind::kAny) {
    return AddSubquery({subquery.kind, root, subquery.value}, node);
  }
  // The left operand is lowered several times, which multiplies the work at each level of nesting.
  constexpr size_t kNestedOperandWork = 64;
  if (subquery.value->HasAny(kUsesSubqueries))
    TL_RETURN_IF_ERROR(statement_.ChargeWork(kNestedOperandWork));
  TL_ASSIGN_OR_RETURN(const Expression condition, TryLower(subquery.value, stream));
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
  TL_ASSIGN_OR_RETURN(const Expression operand_is_null, MakeNullTest(subquery.in_operands));
  TL_ASSIGN_OR_RETURN(const Expression output_is_null, MakeNullTest(outputs));
  if (!operand_is_null && !output_is_null) return has_match;
  Expression fallback = output_is_null
                            ? compare_with_nulls(MakeNode(plan::Filter{root, output_is_null}))
                            : MakeConstant(Value::Int(0));
  if (operand_is_null) {
    TL_ASSIGN_OR_RETURN(const Expression test, TryLower(operand_is_null, stream));
    if (test == nullptr) return nullptr;
    TL_ASSIGN_OR_RETURN(fallback,
                        MakeCall(FunctionId::kCase, {test, compare_with_nulls(root), fallback}));
  }
  return MakeCall(FunctionId::kOr, {has_match, fallback});
}

}  // namespace twinleaf::planner
