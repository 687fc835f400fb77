#include "planner/distribution/clause_planner.h"

#include <algorithm>
#include <set>
#include <utility>

#include "logical/volatile_tables.h"
#include "optimizer/rewrite/evaluation_order.h"
#include "planner/distribution/eager_aggregation.h"
#include "planner/distribution/stream_operations.h"

namespace twinleaf::planner {
namespace {

using plan::Computation;

constexpr double kGroupSize = 10;

// Returns `value` with the volatile expressions of `computed` replaced by their slots, so that an
// alias of RAND() has one value in all clauses.
StatusOr<Expression> ReuseVolatileValues(const Expression& value,
                                         const std::vector<Computation>& computed,
                                         const LogicalStatement& statement) {
  if (!IsVolatile(value, statement)) return value;
  return expression::Rewrite(value, [&](const Expression& node) {
    const auto found = std::ranges::find(computed, node, &Computation::value);
    return found == computed.end()
               ? nullptr
               : expression::MakeColumn(found->slot, node->type(), {}, node->coercibility());
  });
}

// Returns the volatile outputs that an expression of ORDER BY uses through their aliases.
ExpressionList ListVolatileSortOperands(const LogicalQuery& query,
                                        const LogicalStatement& statement) {
  ExpressionList operands;
  // MySQL runs an assignment again for each use.
  if (statement.volatile_call_count == 0 || statement.assigns_variables) return operands;
  std::set<const expression::Expression*> nodes;
  for (const OrderKey& key : query.order) {
    for (const Expression& argument : key.value->arguments())
      VisitNodes(*argument, [&](const expression::Expression& node) { nodes.insert(&node); });
  }
  for (const Output& output : query.outputs) {
    if (nodes.contains(output.value.get()) && IsVolatile(output.value, statement))
      operands.push_back(output.value);
  }
  return operands;
}

void ListArguments(expression::AggregateCall& call, std::vector<Expression*>* values) {
  for (Expression& argument : call.arguments) values->push_back(&argument);
  for (auto& key : call.order_by) values->push_back(&key.expression);
}

ExpressionList MakeGroupKeys(ExpressionList values) {
  std::ranges::transform(values, values.begin(), MakeGroupKey);
  return values;
}

}  // namespace

Status ClausePlanner::ApplyClauses(const LogicalQuery& query) {
  if (query.is_grouped) TL_RETURN_IF_ERROR(ApplyGrouping(query));
  if (query.having != nullptr) TL_RETURN_IF_ERROR(ApplyHaving(query));
  if (const auto order = optimizer::GetWindowInputOrder(query); !order.empty()) {
    TL_ASSIGN_OR_RETURN(const auto keys, ComputeSortKeys(order));
    ApplyOrderAndLimit(keys, std::nullopt, stream_);
  }
  for (const LogicalWindow& window : query.windows) TL_RETURN_IF_ERROR(ApplyWindow(window));
  if (query.is_distinct) TL_RETURN_IF_ERROR(ApplyDistinct(query));
  TL_RETURN_IF_ERROR(ComputeSlots(ListVolatileSortOperands(query, statement_)).status());
  TL_ASSIGN_OR_RETURN(const auto keys, ComputeSortKeys(query.order));
  const double row_count = stream_.row_count;
  ApplyOrderAndLimit(keys, query.limit, stream_);
  if (optimizer::Estimator* estimator = expressions_.GetEstimator();
      estimator != nullptr && query.limit) {
    stream_.row_count = std::min(row_count, estimator->EstimateLimit(*query.limit));
  }
  if (query.counting_limit) {
    stream_.Close();
    stream_.node = MakeNode(plan::Limit{stream_.node, *query.counting_limit});
  }
  if (query.is_distinct) return OkStatus();
  return ComputeOutputs(query);
}

StatusOr<ExpressionList> ClausePlanner::ApplyGroupingSets(const LogicalQuery& query) {
  if (!query.rollup) return query.group_keys;
  const logical::Rollup& rollup = *query.rollup;
  TL_RETURN_IF_ERROR(expressions_.ApplyProjection(rollup.inputs, stream_));
  plan::GroupingSets grouping{.keys = rollup.keys, .sets = {0}, .set_index = rollup.level};
  TL_ASSIGN_OR_RETURN(grouping.values, ComputeSlots(query.group_keys));
  ExpressionList keys;
  for (const Slot slot : rollup.keys) {
    grouping.sets.push_back(grouping.sets.back() << 1 | 1);
    keys.push_back(statement_.slots.MakeReference(slot));
  }
  keys.push_back(statement_.slots.MakeReference(rollup.level));
  for (const Expression& key : keys) stream_.produced_slots.insert(key->index());
  stream_.row_count *= static_cast<double>(grouping.sets.size());
  stream_.is_ordered = false;
  stream_.Push(std::move(grouping));
  return keys;
}

Status ClausePlanner::ApplyGrouping(const LogicalQuery& query) {
  TL_ASSIGN_OR_RETURN(ExpressionList keys, ApplyGroupingSets(query));
  plan::Aggregate aggregate{.aggregates = query.aggregates, .has_default_row = keys.empty()};
  TL_ASSIGN_OR_RETURN(aggregate.keys, ComputeSlots(MakeGroupKeys(std::move(keys))));
  return ApplyGroupKeys(query, std::move(aggregate));
}

Status ClausePlanner::ApplyGroupKeys(const LogicalQuery& query, plan::Aggregate aggregate) {
  // A key has the text of the group's first row, which depends on the plan. The text with the
  // lowest bytes replaces it. That is an equal value, so the stream keeps its properties.
  std::vector<Computation> replacements;
  for (const Slot key : aggregate.keys) {
    const Expression value = statement_.slots.MakeReference(key);
    if (!query.has_reproducible_keys || !logical::HasEqualTexts(value->type())) continue;
    const DataType bytes_type = DataType::Varchar(kLongTextLength, Collation::kUtf8mb4NoPadBin);
    TL_ASSIGN_OR_RETURN(
        expression::AggregatePtr lowest,
        expression::MakeAggregate({.function = expression::FunctionId::kMin,
                                   .arguments = {expression::MakeCast(value, bytes_type)}}));
    const Slot slot = statement_.slots.Add(value->type(), "lowest key");
    aggregate.aggregates.push_back({slot, std::move(lowest)});
    replacements.push_back({key, statement_.slots.MakeReference(slot)});
  }
  TL_RETURN_IF_ERROR(ApplyAggregate(std::move(aggregate)));
  return expressions_.ApplyProjection(std::move(replacements), stream_);
}

Status ClausePlanner::ApplyHaving(const LogicalQuery& query) {
  if (IsVolatile(query.having, statement_))
    TL_RETURN_IF_ERROR(ComputeOutputs(query, /*only_volatile=*/true));
  TL_ASSIGN_OR_RETURN(const Expression condition,
                      ReuseVolatileValues(query.having, computed_, statement_));
  stream_.residual = expression::SplitConjunction(condition);
  return expressions_.ApplyResidual(stream_);
}

Status ClausePlanner::ApplyDistinct(const LogicalQuery& query) {
  TL_RETURN_IF_ERROR(ComputeOutputs(query));
  ExpressionList outputs;
  for (const Output& output : query.outputs)
    outputs.push_back(statement_.slots.MakeReference(output.slot));
  TL_ASSIGN_OR_RETURN(const plan::Slots slots, ComputeSlots(MakeGroupKeys(std::move(outputs))));
  const SlotSet keys(slots.begin(), slots.end());
  return ApplyGroupKeys(query, {.keys = {keys.begin(), keys.end()}});
}

StatusOr<plan::Slots> ClausePlanner::ComputeSlots(const ExpressionList& values) {
  plan::Slots slots;
  std::vector<Computation> added;
  for (const Expression& value : values) {
    const auto found = std::ranges::find_if(
        computed_, [&](const Computation& other) { return IsSameValue(other.value, value); });
    if (IsColumn(value) || found != computed_.end()) {
      slots.push_back(IsColumn(value) ? value->index() : found->slot);
      continue;
    }
    slots.push_back(
        statement_.slots.Add(value->type(), fmt::format("key{}", computed_.size() + 1)));
    TL_ASSIGN_OR_RETURN(Expression reusing, ReuseVolatileValues(value, computed_, statement_));
    added.push_back({slots.back(), std::move(reusing)});
    computed_.push_back({slots.back(), value});
  }
  TL_RETURN_IF_ERROR(expressions_.ApplyProjection(std::move(added), stream_));
  return slots;
}

StatusOr<std::vector<plan::SortKey>> ClausePlanner::ComputeSortKeys(
    const std::vector<OrderKey>& keys) {
  ExpressionList values;
  values.reserve(keys.size());
  for (const OrderKey& key : keys) values.push_back(key.value);
  TL_ASSIGN_OR_RETURN(const plan::Slots slots, ComputeSlots(values));
  std::vector<plan::SortKey> sort_keys;
  for (const Slot slot : slots) {
    sort_keys.push_back({slot, keys[sort_keys.size()].is_descending});
  }
  return sort_keys;
}

Status ClausePlanner::ComputeOutputs(const LogicalQuery& query, bool only_volatile) {
  std::vector<Computation> added;
  const size_t earlier_count = computed_.size();
  for (const Output& output : query.outputs) {
    const Expression& value = output.value;
    if ((IsColumn(value) && value->index() == output.slot) ||
        (only_volatile && !IsVolatile(value, statement_))) {
      continue;
    }
    const auto earlier_end = computed_.begin() + earlier_count;
    const auto found = std::find_if(computed_.begin(), earlier_end, [&](const Computation& other) {
      return IsSameValue(other.value, value);
    });
    if (found == earlier_end) {
      added.push_back({output.slot, value});
      computed_.push_back(added.back());
    } else if (found->slot != output.slot) {
      added.push_back({output.slot, statement_.slots.MakeReference(found->slot)});
    }
  }
  return expressions_.ApplyProjection(std::move(added), stream_);
}

Status ClausePlanner::ApplyAggregate(plan::Aggregate aggregate) {
  std::vector<expression::AggregateCall> calls;
  calls.reserve(aggregate.aggregates.size());
  for (const plan::AggregateOutput& output : aggregate.aggregates) {
    calls.push_back(output.function->call());
  }
  std::vector<Expression*> arguments;
  for (expression::AggregateCall& call : calls) ListArguments(call, &arguments);
  TL_RETURN_IF_ERROR(expressions_.Lower(arguments, stream_));
  for (size_t i = 0; i < calls.size(); ++i) {
    TL_ASSIGN_OR_RETURN(aggregate.aggregates[i].function,
                        expression::MakeAggregate(std::move(calls[i])));
  }
  const bool has_partial_states = std::exchange(stream_.has_partial_states, false);
  if (aggregate.has_default_row ? stream_.IsSplit() : !stream_.IsPartitionedBy(aggregate.keys)) {
    plan::Aggregate partial = aggregate;
    partial.phase = plan::Aggregate::Phase::kPartial;
    partial.has_default_row = false;
    if (has_partial_states) {
      partial.phase = plan::Aggregate::Phase::kAfterJoin;
    } else if (plan::NodePointer input = statement_.volatile_call_count == 0
                                             ? AggregateBeforeJoins(stream_.node, aggregate)
                                             : nullptr) {
      stream_.node = std::move(input);
      partial.phase = plan::Aggregate::Phase::kAfterJoin;
    }
    stream_.EndPartition();
    stream_.Push(std::move(partial));
    stream_.Gather();
    aggregate.phase = plan::Aggregate::Phase::kFinal;
  } else if (has_partial_states) {
    aggregate.phase = plan::Aggregate::Phase::kFinal;
  } else if (!stream_.is_open && statement_.volatile_call_count == 0) {
    if (plan::NodePointer input = AggregateBeforeJoins(stream_.node, aggregate)) {
      stream_.node = std::move(input);
      aggregate.phase = plan::Aggregate::Phase::kFinal;
    }
  }
  if (aggregate.has_default_row) {
    // The columns of the default row are NULL, whatever its partition.
    for (ExpressionList& values : stream_.partition_key) {
      std::erase_if(
          values, [&](const Expression& value) { return ReadsAny(value, stream_.produced_slots); });
    }
  }
  for (const plan::AggregateOutput& output : aggregate.aggregates) {
    stream_.produced_slots.insert(output.slot);
  }
  const optimizer::Estimator* estimator = expressions_.GetEstimator();
  const double group_count =
      estimator == nullptr
          ? stream_.row_count / kGroupSize
          : estimator->EstimateGroupCount(
                statement_.slots.MakeReferences({aggregate.keys.begin(), aggregate.keys.end()}),
                stream_.row_count);
  stream_.row_count = aggregate.keys.empty() ? 1 : std::max(1.0, group_count);
  stream_.is_ordered &= aggregate.aggregates.empty();
  stream_.Push(std::move(aggregate));
  return OkStatus();
}

Status ClausePlanner::ApplyWindow(const LogicalWindow& window) {
  plan::Window node{.functions = window.functions};
  TL_ASSIGN_OR_RETURN(node.partition_keys, ComputeSlots(MakeGroupKeys(window.partition_keys)));
  TL_ASSIGN_OR_RETURN(node.order_keys, ComputeSortKeys(window.order_keys));
  std::vector<expression::AggregateCall> calls(node.functions.size());
  std::vector<Expression*> arguments;
  for (size_t i = 0; i < calls.size(); ++i) {
    plan::WindowFunction& function = node.functions[i];
    if (function.aggregate) calls[i] = function.aggregate->call();
    ListArguments(calls[i], &arguments);
    for (Expression& argument : function.arguments) arguments.push_back(&argument);
    arguments.push_back(&function.start.value);
    arguments.push_back(&function.end.value);
  }
  std::vector<plan::SortKey> keys;
  for (const Slot slot : node.partition_keys) keys.push_back({slot});
  keys.insert(keys.end(), node.order_keys.begin(), node.order_keys.end());
  TL_ASSIGN_OR_RETURN(const plan::Slots tie_breakers, ComputeSlots(window.tie_breakers));
  for (const Slot slot : tie_breakers) keys.push_back({slot});
  stream_.is_ordered = false;
  // The leaves sort in any case. A sort that ends on the aggregator closes the stream.
  const bool may_need_aggregator = std::ranges::any_of(arguments, [](const Expression* value) {
    return *value && (*value)->HasAny(expression::kUsesSubqueries | expression::kNeedsSession);
  });
  if (stream_.IsPartitionedBy(node.partition_keys) && !may_need_aggregator) {
    if (!keys.empty()) stream_.Push(plan::Sort{.keys = std::move(keys)});
  } else {
    ApplyOrderAndLimit(keys, std::nullopt, stream_);
    stream_.Close();
  }
  TL_RETURN_IF_ERROR(expressions_.Lower(arguments, stream_));
  for (size_t i = 0; i < calls.size(); ++i) {
    plan::WindowFunction& function = node.functions[i];
    stream_.produced_slots.insert(function.slot);
    if (!function.aggregate) continue;
    TL_ASSIGN_OR_RETURN(function.aggregate, expression::MakeAggregate(std::move(calls[i])));
  }
  stream_.Push(std::move(node));
  return OkStatus();
}

}  // namespace twinleaf::planner
