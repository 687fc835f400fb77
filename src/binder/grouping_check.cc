#include "binder/grouping_check.h"

#include <algorithm>

#include "base/errors.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

// Rows that agree in `determinants` agree in `dependents`.
struct Dependency {
  SlotSet determinants;
  SlotSet dependents;
};

void CollectDependencies(const JoinGroup& group, const SlotSet* nullable_slots,
                         std::vector<Dependency>* dependencies);

void CollectTableDependencies(const Source& source, const SlotSet& compared_slots,
                              std::vector<Dependency>* dependencies) {
  for (const catalog::Index& index : source.table->indexes) {
    if (!index.is_unique || index.state != catalog::SchemaState::kPublic) continue;
    SlotSet key;
    for (const catalog::IndexColumn& column : index.columns) {
      const Slot slot = source.first_slot + column.position;
      if (!source.table->columns[column.position].type.nullable || compared_slots.contains(slot)) {
        key.insert(slot);
      }
    }
    if (key.size() == index.columns.size()) dependencies->push_back({key, source.slots});
  }
}

void CollectDerivedDependencies(const Source& source, std::vector<Dependency>* dependencies) {
  const LogicalQuery& query = *source.query;
  CollectDependencies(query.from, nullptr, dependencies);
  SlotSet key;
  size_t selected_key_count = 0;
  for (const Expression& value : query.group_keys) {
    const auto output = std::ranges::find_if(
        query.outputs, [&](const Output& item) { return IsSameValue(item.value, value); });
    if (output == query.outputs.end()) continue;
    key.insert(output->slot);
    ++selected_key_count;
  }
  if (query.is_grouped && selected_key_count == query.group_keys.size()) {
    dependencies->push_back({key, source.slots});
  }
  for (const Output& output : query.outputs) {
    if (!output.value->HasAny(expression::kVolatile)) {
      dependencies->push_back({GetSlots(output.value), {output.slot}});
    }
  }
}

// `nullable_slots` is set if `group` is the nullable side of an outer join.
void CollectDependencies(const JoinGroup& group, const SlotSet* nullable_slots,
                         std::vector<Dependency>* dependencies) {
  // Whether a row of the preserved side has a match depends on all its columns that ON reads.
  SlotSet preserved_slots;
  if (nullable_slots != nullptr) {
    for (const Expression& condition : group.conditions) CollectSlots(condition, &preserved_slots);
    preserved_slots = Subtract(preserved_slots, *nullable_slots);
  }
  SlotSet compared_slots;
  for (const Expression& condition : group.conditions) {
    if (!condition->IsCall(FunctionId::kEqual) || condition->HasAny(expression::kVolatile))
      continue;
    for (size_t side = 0; side < 2; ++side) {
      const Expression& column = condition->arguments()[side];
      if (!IsColumn(column) || preserved_slots.contains(column->index())) continue;
      compared_slots.insert(column->index());
      dependencies->push_back({preserved_slots, {column->index()}});
      CollectSlots(condition->arguments()[1 - side], &dependencies->back().determinants);
    }
  }
  for (const SourcePointer& source : group.sources) {
    if (source->kind == Source::Kind::kTable) {
      CollectTableDependencies(*source, compared_slots, dependencies);
    } else if (source->kind == Source::Kind::kDerived) {
      CollectDerivedDependencies(*source, dependencies);
    } else if (source->kind == Source::Kind::kOuterJoin) {
      CollectDependencies(source->group, &source->slots, dependencies);
    }
  }
}

// Adds the slots of `group` and of its derived tables. Those of enclosing queries are constant.
void CollectOwnSlots(const JoinGroup& group, SlotSet* slots) {
  AddAll(group.GetSlots(), slots);
  for (const SourcePointer& source : group.sources) {
    CollectOwnSlots(source->group, slots);
    if (source->query == nullptr) continue;
    CollectOwnSlots(source->query->from, slots);
    AddAll(GetComputedSlots(*source->query), slots);
    if (const auto& rollup = source->query->rollup) {
      slots->insert(rollup->keys.begin(), rollup->keys.end());
      slots->insert(rollup->level);
    }
  }
}

// Returns the slots of the FROM clause that can differ within a group.
SlotSet FindVaryingSlots(const LogicalQuery& query, bool has_rollup) {
  std::vector<Dependency> dependencies;
  CollectDependencies(query.from, nullptr, &dependencies);
  SlotSet varying;
  CollectOwnSlots(query.from, &varying);
  for (const Expression& key : query.group_keys) {
    if (IsColumn(key)) varying.erase(key->index());
  }
  if (has_rollup) return varying;
  for (size_t previous_size = 0; previous_size != varying.size();) {
    previous_size = varying.size();
    for (const Dependency& dependency : dependencies) {
      if (Intersect(dependency.determinants, varying).empty()) {
        for (const Slot slot : dependency.dependents) varying.erase(slot);
      }
    }
  }
  return varying;
}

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
                       i + 1, clause_name, column->label());
    }
    return MakeError(errors::kColumnNotGrouped,
                     "Expression #{} of {} is not in GROUP BY clause and contains nonaggregated "
                     "column '{}' which is not functionally dependent on columns in GROUP BY "
                     "clause; this is incompatible with sql_mode=only_full_group_by",
                     i + 1, clause_name, column->label());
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
