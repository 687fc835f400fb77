#include "binder/write_binder.h"

#include <algorithm>

#include "base/errors.h"
#include "binder/transitional_value.h"
#include "binder/zoned_column.h"
#include "expression/coercion/coercion.h"

namespace twinleaf::binder {
namespace {

// Returns the stored table that `column` belongs to.
StatusOr<Source*> GetTargetSource(const ScopeColumn& column, std::string_view statement_name) {
  if (column.source != nullptr && column.source->kind == Source::Kind::kTable) return column.source;
  if (column.source == nullptr && !column.database.empty()) {
    return MakeUnsupportedError("changing rows through a view");
  }
  return MakeError(errors::kTableNotUpdatable, "The target table {} of the {} is not updatable",
                   column.table_alias, statement_name);
}

// Puts the targets that share a table into the order of FROM. Fails if one of them assigns to a key
// by which another finds its row. `sources` has an element for each of `targets`.
Status OrderAliasesOfOneTable(std::vector<Source*>& sources,
                              std::vector<plan::WriteTarget>& targets) {
  const auto assigns_key = [](const plan::WriteTarget& target) {
    // As in MySQL, an automatic assignment does not count. The update follows a row that it moves.
    const auto is_assigned = [&](uint32_t position) {
      return std::ranges::count(target.assignments, position, &plan::Assignment::column) > 0;
    };
    return std::ranges::any_of(target.table->shard_key, is_assigned) ||
           std::ranges::any_of(target.table->GetPrimaryIndex().columns, is_assigned,
                               &catalog::IndexColumn::position);
  };
  for (size_t i = 0; i < sources.size(); ++i) {
    for (size_t j = i + 1; j < sources.size(); ++j) {
      if (sources[i]->table != sources[j]->table) continue;
      if (assigns_key(targets[i]) || assigns_key(targets[j])) {
        return MakeError(errors::kKeyUpdatedUnderTwoAliases,
                         "Primary key/shard key update is not allowed since the table is updated "
                         "both as '{}' and '{}'.",
                         sources[i]->alias, sources[j]->alias);
      }
      if (sources[i]->first_slot < sources[j]->first_slot) continue;
      std::swap(sources[i], sources[j]);
      std::swap(targets[i], targets[j]);
    }
  }
  return OkStatus();
}

}  // namespace

Status CheckAssignable(const catalog::Table& table, uint32_t position) {
  if (!table.columns[position].IsGenerated()) return OkStatus();
  return MakeError(errors::kValueForGeneratedColumn,
                   "The value specified for generated column '{}' in table '{}' is not allowed.",
                   table.columns[position].name, table.name);
}

StatusOr<std::vector<plan::Assignment>> WriteBinder::BindGeneratedValues(const Source& source,
                                                                         SlotSet changed_slots) {
  const std::vector<catalog::Column>& columns = source.table->columns;
  std::vector<plan::Assignment> assignments;
  if (std::ranges::none_of(columns, &catalog::Column::IsGenerated)) return assignments;
  Scope row = MakeRowScope(source, binder_.state().statement.slots);
  for (uint32_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].IsGenerated()) continue;
    TL_ASSIGN_OR_RETURN(Expression value, binder_.expressions().BindStoredExpression(
                                              *columns[position].default_expression, row));
    const Slot slot = source.first_slot + position;
    if (ReadsAny(value, changed_slots)) changed_slots.insert(slot);
    if (changed_slots.contains(slot)) assignments.push_back({position, std::move(value)});
  }
  return assignments;
}

Status WriteBinder::BindRowRules(const Source& source, plan::WriteTarget& target) {
  const catalog::Table& table = *source.table;
  target.table = source.table;
  target.row.assign(source.slots.begin(), source.slots.end());
  Scope row = MakeRowScope(source, binder_.state().statement.slots);
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    if (!table.columns[position].generation_expression) continue;
    TL_ASSIGN_OR_RETURN(
        Expression value,
        BindTransitionalValue(table.columns[position], [&](const std::string& text) {
          return binder_.expressions().BindStoredExpression(text, row);
        }));
    target.generated_columns.push_back({position, std::move(value)});
  }
  for (const catalog::CheckConstraint& check : table.checks) {
    if (!check.is_enforced || check.state == catalog::SchemaState::kDeleteOnly) continue;
    TL_ASSIGN_OR_RETURN(Expression condition,
                        binder_.expressions().BindStoredExpression(check.expression, row));
    target.checks.push_back({check.name, std::move(condition)});
  }
  return OkStatus();
}

StatusOr<plan::Assignment> WriteBinder::BindAssignment(const Source& source, uint32_t position,
                                                       const sql::Expression& value, Scope& scope) {
  const catalog::Column& column = source.table->columns[position];
  plan::Assignment assignment{position, nullptr};
  if (value.kind == sql::Expression::Kind::kDefault && value.arguments.empty()) {
    if (column.IsGenerated()) {
      assignment.value =
          binder_.state().statement.slots.MakeReference(source.first_slot + position);
      return assignment;
    }
    Scope row = MakeRowScope(source, binder_.state().statement.slots);
    TL_ASSIGN_OR_RETURN(assignment.value, binder_.expressions().BindDefault(column, row));
    if (column.sequence_id != 0) assignment.value = expression::MakeConstant(Value::Int(0));
    return assignment;
  }
  TL_RETURN_IF_ERROR(CheckAssignable(*source.table, position));
  TL_ASSIGN_OR_RETURN(assignment.value,
                      binder_.expressions().BindColumnValue(value, column.type, scope));
  return assignment;
}

Status WriteBinder::BindAutomaticAssignments(const Source& source, plan::WriteTarget& target) {
  const std::vector<catalog::Column>& columns = source.table->columns;
  Scope empty_scope;
  for (uint32_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].on_update_expression ||
        std::ranges::find(target.assignments, position, &plan::Assignment::column) !=
            target.assignments.end()) {
      continue;
    }
    TL_ASSIGN_OR_RETURN(Expression value,
                        binder_.expressions().BindStoredExpression(
                            *columns[position].on_update_expression, empty_scope));
    TL_ASSIGN_OR_RETURN(value, expression::MakeAutomaticValue(value, columns[position].type));
    target.automatic_assignments.push_back({position, std::move(value)});
  }
  SlotSet changed_slots;
  for (const auto* assignments : {&target.assignments, &target.automatic_assignments}) {
    for (const plan::Assignment& item : *assignments)
      changed_slots.insert(source.first_slot + item.column);
  }
  TL_ASSIGN_OR_RETURN(auto generated, BindGeneratedValues(source, changed_slots));
  // A replica computes all generated values of a row in one time zone, so they must not mix two.
  const auto is_zoned = [&](const plan::Assignment& item) {
    return DependsOnTimeZone(columns[item.column], *item.value);
  };
  if (std::ranges::any_of(generated, is_zoned)) {
    TL_ASSIGN_OR_RETURN(generated, BindGeneratedValues(source, source.slots));
    for (const plan::Assignment& item : generated) {
      if (is_zoned(item)) changed_slots.insert(source.first_slot + item.column);
    }
    TL_ASSIGN_OR_RETURN(generated, BindGeneratedValues(source, std::move(changed_slots)));
  }
  target.automatic_assignments.insert(target.automatic_assignments.end(), generated.begin(),
                                      generated.end());
  return OkStatus();
}

Status WriteBinder::CheckSubqueryTables(const catalog::Table& target) const {
  const std::vector<TableId>& tables = binder_.tables().subquery_tables();
  if (std::ranges::find(tables, target.id) == tables.end()) return OkStatus();
  return MakeError(errors::kTargetTableInSubquery,
                   "You can't specify target table '{}' for update in FROM clause", target.name);
}

Status WriteBinder::AddModifyTarget(Source& source, TableOperation operation,
                                    plan::Modify& modify) {
  source.lock = {.is_filtered = binder_.state().context.filters_write_locks};
  source.is_written = true;
  binder_.state().RecordTableUse({source.table->database, source.table->name}, operation,
                                 source.alias);
  return BindRowRules(source, modify.targets.emplace_back());
}

StatusOr<std::vector<Source*>> WriteBinder::BindUpdateTargets(
    std::span<const sql::Assignment> assignments, Scope& scope, plan::Modify& modify,
    SlotSet* early_reads) {
  std::vector<Source*> sources;
  SlotSet foreign_reads;  // By the assignments so far, of other tables than their own.
  for (const sql::Assignment& assignment : assignments) {
    TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(*assignment.column, scope));
    TL_ASSIGN_OR_RETURN(Source * source, GetTargetSource(column, "UPDATE"));
    const size_t index = std::ranges::find(sources, source) - sources.begin();
    if (index == sources.size()) {
      sources.push_back(source);
      TL_RETURN_IF_ERROR(AddModifyTarget(*source, TableOperation::kUpdate, modify));
    }
    TL_ASSIGN_OR_RETURN(modify.targets[index].assignments.emplace_back(),
                        BindAssignment(*source, column.position, *assignment.value, scope));
    const Slot slot = source->first_slot + column.position;
    if (foreign_reads.contains(slot)) early_reads->insert(slot);
    if (!Intersect(foreign_reads, source->slots).empty()) {
      TL_ASSIGN_OR_RETURN(const auto dependents, BindGeneratedValues(*source, {slot}));
      for (const plan::Assignment& dependent : dependents) {
        if (foreign_reads.contains(source->first_slot + dependent.column))
          early_reads->insert(slot);
      }
    }
    AddAll(Subtract(GetSlots(modify.targets[index].assignments.back().value), source->slots),
           &foreign_reads);
  }
  for (size_t i = 0; i < sources.size(); ++i)
    TL_RETURN_IF_ERROR(BindAutomaticAssignments(*sources[i], modify.targets[i]));
  TL_RETURN_IF_ERROR(OrderAliasesOfOneTable(sources, modify.targets));
  return sources;
}

Status WriteBinder::BindDeleteTargets(std::span<const sql::TableName> names, const Scope& scope,
                                      plan::Modify& modify) {
  for (const sql::TableName& name : names) {
    const auto column = std::ranges::find_if(scope.columns.qualified, [&](const ScopeColumn& item) {
      return item.table_alias == name.name &&
             (name.database.empty() || item.database == name.database);
    });
    if (column == scope.columns.qualified.end()) {
      return MakeError(errors::kUnknownTargetTable, "Unknown table '{}' in MULTI DELETE",
                       name.name);
    }
    TL_ASSIGN_OR_RETURN(Source * source, GetTargetSource(*column, "DELETE"));
    if (source->lock)
      return MakeError(errors::kDuplicateAlias, "Not unique table/alias: '{}'", name.name);
    TL_RETURN_IF_ERROR(AddModifyTarget(*source, TableOperation::kDelete, modify));
    modify.targets.back().generated_columns.clear();
    modify.targets.back().checks.clear();
  }
  return OkStatus();
}

}  // namespace twinleaf::binder
