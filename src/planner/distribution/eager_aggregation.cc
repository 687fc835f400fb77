#include "planner/distribution/eager_aggregation.h"

#include <algorithm>
#include <utility>
#include <variant>

#include "planner/distribution/stream.h"
#include "planner/logical_names.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

// Returns whether `value` reads only `columns`, and cannot fail or warn for a row that a join would
// have dropped.
bool IsSafeArgument(const Expression& value, const SlotSet& columns) {
  if (IsColumn(value)) return columns.contains(value->index());
  if (value->kind() == ExpressionKind::kConstant || value->kind() == ExpressionKind::kParameter) {
    return true;
  }
  return (value->IsCall(FunctionId::kAdd) || value->IsCall(FunctionId::kSubtract) ||
          value->IsCall(FunctionId::kMultiply)) &&
         value->type().id == TypeId::kDecimal && value->type().length < kMaxDecimalPrecision &&
         std::ranges::all_of(value->arguments(), [&](const Expression& operand) {
           return operand->type().IsNumeric() && IsSafeArgument(operand, columns);
         });
}

bool CanRunEarly(const expression::AggregateCall& call, const SlotSet& columns) {
  const bool is_sum = call.function == FunctionId::kSum || call.function == FunctionId::kAvg;
  return (is_sum || call.function == FunctionId::kCount || call.function == FunctionId::kMin ||
          call.function == FunctionId::kMax) &&
         !call.distinct && std::ranges::all_of(call.arguments, [&](const Expression& argument) {
           return (!is_sum || argument->type().IsNumeric()) && IsSafeArgument(argument, columns);
         });
}

// Returns `input` below a kBeforeJoin aggregate, or null unless `scan`, which gives its rows, can
// run `aggregate`.
plan::NodePointer CombineRows(plan::NodePointer input, const plan::Scan& scan,
                              const plan::Aggregate& aggregate) {
  if (scan.lock) return nullptr;
  SlotSet columns;
  for (const plan::ColumnSlot& column : scan.columns) columns.insert(column.slot);
  for (const plan::AggregateOutput& output : aggregate.aggregates) {
    if (!CanRunEarly(output.function->call(), columns)) return nullptr;
  }
  return MakeNode(plan::Aggregate{.input = std::move(input),
                                  .phase = plan::Aggregate::Phase::kBeforeJoin,
                                  .aggregates = aggregate.aggregates});
}

// Returns null unless `remote` is a long scan of one table that can run `aggregate`.
plan::NodePointer AddPartialAggregate(plan::Remote remote, const plan::Aggregate& aggregate) {
  const auto* partitions = std::get_if<plan::EachPartition>(&remote.fragment->operation);
  if (partitions == nullptr || remote.is_short) return nullptr;
  const auto* scan = std::get_if<plan::Scan>(&partitions->input->operation);
  if (scan == nullptr) return nullptr;
  remote.fragment = CombineRows(remote.fragment, *scan, aggregate);
  return remote.fragment == nullptr ? nullptr : MakeNode(std::move(remote));
}

plan::NodePointer RewriteLeftInputs(plan::Node node, const plan::Aggregate& aggregate,
                                    bool is_below_join, bool has_only_hash_joins) {
  plan::NodePointer* input = nullptr;
  if (auto* remote = std::get_if<plan::Remote>(&node.operation)) {
    return is_below_join ? AddPartialAggregate(std::move(*remote), aggregate) : nullptr;
  }
  if (const auto* scan = std::get_if<plan::Scan>(&node.operation)) {
    // A lookup within a partition is by the shard key, which leaves few rows to combine.
    const bool is_long =
        scan->ranges.empty() && scan->alternatives.empty() && !scan->table->is_reference;
    return is_below_join && has_only_hash_joins && is_long
               ? CombineRows(MakeNode(*scan), *scan, aggregate)
               : nullptr;
  }
  if (auto* join = std::get_if<plan::Join>(&node.operation)) {
    has_only_hash_joins &= std::holds_alternative<plan::Materialize>(join->right->operation);
    input = &join->left;
    is_below_join = true;
  } else if (auto* grouping = std::get_if<plan::GroupingSets>(&node.operation)) {
    input = &grouping->input;
    is_below_join = true;  // It multiplies the rows as a join does.
  } else if (auto* filter = std::get_if<plan::Filter>(&node.operation)) {
    input = &filter->input;
  } else if (auto* project = std::get_if<plan::Project>(&node.operation)) {
    input = &project->input;
  } else {
    return nullptr;
  }
  *input = RewriteLeftInputs(**input, aggregate, is_below_join, has_only_hash_joins);
  return *input == nullptr ? nullptr : MakeNode(std::move(node.operation));
}

}  // namespace

plan::NodePointer AggregateBeforeJoins(const plan::NodePointer& input,
                                       const plan::Aggregate& aggregate) {
  if (aggregate.aggregates.empty()) return nullptr;
  return RewriteLeftInputs(*input, aggregate, /*is_below_join=*/false,
                           /*has_only_hash_joins=*/true);
}

}  // namespace twinleaf::planner
