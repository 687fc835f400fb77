// Plans UPDATE and DELETE, and binds what every written row is subject to.

#include <algorithm>

#include "base/errors.h"
#include "expression/column_value.h"
#include "planner/statement_planner.h"

namespace twinleaf::planner {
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

Status CheckJoinHasNoLimit(const sql::TableReference& tables,
                           const std::vector<sql::OrderItem>& order, const sql::Limit& limit) {
  if (tables.kind != sql::TableReference::Kind::kJoin || (order.empty() && !limit.count)) {
    return OkStatus();
  }
  return MakeError(errors::kIncorrectUsage, "Incorrect usage of a multiple-table statement and {}",
                   order.empty() ? "LIMIT" : "ORDER BY");
}

}  // namespace

Status StatementPlanner::BindRowRules(const Source& source, plan::WriteTarget& target) {
  const catalog::Table& table = *source.table;
  target.table = source.table;
  target.row.assign(source.slots.begin(), source.slots.end());
  Scope row = MakeRowScope(source, state_.slots);
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const std::optional<std::string>& text = table.columns[position].generation_expression;
    if (!text) continue;
    TL_ASSIGN_OR_RETURN(Expression value, binder_.expressions().BindStoredExpression(*text, row));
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

StatusOr<plan::Assignment> StatementPlanner::BindAssignment(const Source& source, uint32_t position,
                                                            const sql::Expression& value,
                                                            Scope& scope) {
  const catalog::Column& column = source.table->columns[position];
  plan::Assignment assignment{position, nullptr};
  if (value.kind == sql::Expression::Kind::kDefault && value.arguments.empty()) {
    Scope row = MakeRowScope(source, state_.slots);
    TL_ASSIGN_OR_RETURN(assignment.value, binder_.expressions().BindDefault(column, row));
    return assignment;
  }
  TL_ASSIGN_OR_RETURN(assignment.value,
                      binder_.expressions().BindColumnValue(value, column.type, scope));
  const Expression origin = assignment.value;
  if (IsColumn(origin) && origin->index() == source.first_slot + position) return assignment;
  TL_ASSIGN_OR_RETURN(assignment.value, expression::MakeAssignedValue(origin, origin, column.type));
  return assignment;
}

Status StatementPlanner::BindAutomaticAssignments(const Source& source, plan::WriteTarget& target) {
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
  return OkStatus();
}

Status StatementPlanner::CheckSubqueryTables(const catalog::Table& target) const {
  const std::vector<TableId>& tables = binder_.tables().subquery_tables();
  if (std::ranges::find(tables, target.id) == tables.end()) return OkStatus();
  return MakeError(errors::kTargetTableInSubquery,
                   "You can't specify target table '{}' for update in FROM clause", target.name);
}

Status StatementPlanner::AddModifyTarget(Source& source, TableOperation operation,
                                         plan::Modify& modify) {
  source.lock.emplace();
  binder_.tables().RecordTableUse({source.table->database, source.table->name}, operation);
  return BindRowRules(source, modify.targets.emplace_back());
}

Status StatementPlanner::PlanModify(const BoundQuery& query, plan::Modify modify) {
  SlotSet read_slots;
  for (const Expression& condition : query.from.conditions) CollectSlots(condition, &read_slots);
  for (const OrderKey& key : query.order) CollectSlots(key.value, &read_slots);
  SlotSet required;
  for (const plan::WriteTarget& target : modify.targets) {
    TL_RETURN_IF_ERROR(CheckSubqueryTables(*target.table));
    required.insert(target.row.begin(), target.row.end());
    for (const plan::Assignment& item : target.assignments) CollectSlots(item.value, &read_slots);
  }
  modify.has_joins = query.from.sources.size() > 1 || !state_.subqueries.empty();
  if (!modify.has_joins && read_slots.empty()) {
    // A statement that reads no column needs no SELECT privilege.
    std::erase_if(result_.table_uses,
                  [](const TableUse& use) { return use.operation == TableOperation::kSelect; });
  }
  state_.default_lock = plan::RowLock{access::LockMode::kShared};
  modify.source = PlanRoot(query);
  auto& body = result_.statement.body.emplace<plan::Modify>(std::move(modify));
  return Finish(&body.source, std::move(required), body.targets);
}

Status StatementPlanner::Plan(const sql::UpdateStatement& update) {
  TL_RETURN_IF_ERROR(CheckJoinHasNoLimit(*update.tables, update.order_by, update.limit));
  const CommonTables common_tables(binder_.state(), update.with, nullptr);
  TL_ASSIGN_OR_RETURN(BoundFrom from, binder_.tables().BindFrom(*update.tables, nullptr));
  BoundQuery query{.from = std::move(from.group)};
  Scope scope{.columns = std::move(from.columns), .query = &query};
  plan::Modify modify{.is_ignore = update.is_ignore};
  std::vector<Source*> sources;
  for (const sql::Assignment& assignment : update.assignments) {
    TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(*assignment.column, scope));
    TL_ASSIGN_OR_RETURN(Source * source, GetTargetSource(column, "UPDATE"));
    const size_t index = std::ranges::find(sources, source) - sources.begin();
    if (index == sources.size()) {
      if (std::ranges::any_of(sources,
                              [&](Source* other) { return other->table == source->table; })) {
        return MakeUnsupportedError("updating one table under two aliases");
      }
      sources.push_back(source);
      TL_RETURN_IF_ERROR(AddModifyTarget(*source, TableOperation::kUpdate, modify));
    }
    TL_ASSIGN_OR_RETURN(modify.targets[index].assignments.emplace_back(),
                        BindAssignment(*source, column.position, *assignment.value, scope));
  }
  for (size_t i = 0; i < sources.size(); ++i) {
    TL_RETURN_IF_ERROR(BindAutomaticAssignments(*sources[i], modify.targets[i]));
  }
  TL_RETURN_IF_ERROR(binder_.queries().BindWhere(update.where, scope));
  TL_RETURN_IF_ERROR(binder_.queries().BindOrderAndLimit(update.order_by, update.limit, scope));
  return PlanModify(query, std::move(modify));
}

Status StatementPlanner::Plan(const sql::DeleteStatement& deletion) {
  TL_RETURN_IF_ERROR(CheckJoinHasNoLimit(*deletion.tables, deletion.order_by, deletion.limit));
  const CommonTables common_tables(binder_.state(), deletion.with, nullptr);
  TL_ASSIGN_OR_RETURN(BoundFrom from, binder_.tables().BindFrom(*deletion.tables, nullptr));
  BoundQuery query{.from = std::move(from.group)};
  Scope scope{.columns = std::move(from.columns), .query = &query};
  plan::Modify modify{.is_delete = true, .is_ignore = deletion.is_ignore};
  for (const sql::TableName& name : deletion.targets.empty() ? from.aliases : deletion.targets) {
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
  TL_RETURN_IF_ERROR(binder_.queries().BindWhere(deletion.where, scope));
  TL_RETURN_IF_ERROR(binder_.queries().BindOrderAndLimit(deletion.order_by, deletion.limit, scope));
  return PlanModify(query, std::move(modify));
}

}  // namespace twinleaf::planner
