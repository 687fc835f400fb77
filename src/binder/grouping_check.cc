#include "binder/grouping_check.h"

#include <algorithm>

#include "base/errors.h"
#include "logical/functional_dependence.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

// Returns a column of `varying` that `value` reads outside the expressions `fixed`, or null.
Expression FindVaryingColumn(const Expression& value, const SlotSet& varying,
                             const ExpressionList& fixed, const SlotSet& fixed_in_subqueries = {}) {
  if (!ReadsAny(value, varying) || value->IsCall(FunctionId::kAnyValue) ||
      std::ranges::any_of(fixed, [&](const Expression& key) { return IsSameValue(key, value); })) {
    return nullptr;
  }
  for (const Expression& argument : value->arguments()) {
    if (value->kind() == ExpressionKind::kSubquery && ReadsAny(argument, fixed_in_subqueries))
      continue;
    if (Expression column = FindVaryingColumn(argument, varying, fixed, fixed_in_subqueries))
      return column;
  }
  return IsColumn(value) ? value : nullptr;
}

// Returns the slots that subqueries read only through computed group keys.
SlotSet FindGroupedSubqueryInputs(const LogicalQuery& query, const SlotSet& varying) {
  SlotSet grouped;
  SlotSet ungrouped;
  for (const Expression& input : query.subquery_inputs) {
    CollectSlots(input,
                 FindVaryingColumn(input, varying, query.group_keys) ? &ungrouped : &grouped);
  }
  return Subtract(grouped, ungrouped);
}

// The reader of a merged view may have no privilege on the table that `column` belongs to.
std::string GetVisibleLabel(const Expression& column, const JoinGroup& from) {
  for (const SourcePointer& source : from.sources) {
    if (!ReadsAny(column, source->slots)) continue;
    if (source->is_view && !source->merged_alias.empty()) return source->merged_alias + ".*";
    if (source->kind == Source::Kind::kOuterJoin) return GetVisibleLabel(column, source->group);
  }
  return std::string(column->label());
}

Status CheckClause(const LogicalQuery& query, const SlotSet& varying, const ExpressionList& values,
                   std::string_view clause_name) {
  const SlotSet grouped_inputs = FindGroupedSubqueryInputs(query, varying);
  for (size_t i = 0; i < values.size(); ++i) {
    const Expression column =
        FindVaryingColumn(values[i], varying, query.group_keys, grouped_inputs);
    if (column == nullptr) continue;
    if (query.group_keys.empty()) {
      return MakeError(errors::kColumnNotAggregated,
                       "In aggregated query without GROUP BY, expression #{} of {} contains "
                       "nonaggregated column '{}'; this is incompatible with "
                       "sql_mode=only_full_group_by",
                       i + 1, clause_name, GetVisibleLabel(column, query.from));
    }
    return MakeError(errors::kColumnNotGrouped,
                     "Expression #{} of {} is not in GROUP BY clause and contains nonaggregated "
                     "column '{}' which is not functionally dependent on columns in GROUP BY "
                     "clause; this is incompatible with sql_mode=only_full_group_by",
                     i + 1, clause_name, GetVisibleLabel(column, query.from));
  }
  return OkStatus();
}

ExpressionList GetWindowInputs(const LogicalQuery& query) {
  ExpressionList inputs;
  for (const LogicalWindow& window : query.windows) {
    inputs.insert(inputs.end(), window.partition_keys.begin(), window.partition_keys.end());
    for (const OrderKey& key : window.order_keys) inputs.push_back(key.value);
    for (const plan::WindowFunction& function : window.functions) {
      const ExpressionList& arguments =
          function.aggregate ? function.aggregate->call().arguments : function.arguments;
      inputs.insert(inputs.end(), arguments.begin(), arguments.end());
    }
  }
  return inputs;
}

}  // namespace

Status CheckGrouping(const LogicalQuery& query, bool has_rollup) {
  if (!query.is_grouped && !query.is_distinct) return OkStatus();
  ExpressionList selected;
  for (const Output& output : query.outputs) selected.push_back(output.value);
  ExpressionList ordered;
  for (const OrderKey& key : query.order) ordered.push_back(key.value);
  if (query.is_grouped) {
    const SlotSet varying = FindVaryingSlots(query, has_rollup);
    TL_RETURN_IF_ERROR(CheckClause(query, varying, selected, "SELECT list"));
    TL_RETURN_IF_ERROR(CheckClause(query, varying, GetWindowInputs(query), "a window"));
    TL_RETURN_IF_ERROR(CheckClause(query, varying, ordered, "ORDER BY clause"));
    if (query.having) TL_RETURN_IF_ERROR(CheckClause(query, varying, {query.having}, "HAVING"));
  }
  if (!query.is_distinct) return OkStatus();
  SlotSet varying = query.from.GetSlots();
  AddAll(GetComputedSlots(query), &varying);
  for (size_t i = 0; i < ordered.size(); ++i) {
    if (const Expression column = FindVaryingColumn(ordered[i], varying, selected)) {
      return MakeError(errors::kOrderNotInDistinct,
                       "Expression #{} of ORDER BY clause is not in SELECT list, references column "
                       "'{}' which is not in SELECT list; this is incompatible with DISTINCT",
                       i + 1, column->label());
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::binder
