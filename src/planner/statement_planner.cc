#include "planner/statement_planner.h"

#include "planner/slot_resolver.h"

namespace twinleaf::planner {

Scope StatementPlanner::MakeRowScope(const Source& source, const SlotTable& slots) {
  Scope scope;
  const catalog::Table& table = *source.table;
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    scope.columns.Add({table.database, source.alias, table.columns[position].name,
                       slots.MakeReference(source.first_slot + position), source.table, position});
  }
  return scope;
}

namespace {

// MySQL sends a DECIMAL IF or CASE with the digits of the chosen branch: IF(FALSE, 1.50, 0) is 0.
// A parameter keeps the digits of its value too.
// Rows that pass through a temporary table, for DISTINCT, a window or a group key, are padded.
void KeepBranchDigits(BoundQuery& query, SlotTable& slots) {
  if (query.is_distinct || !query.windows.empty()) return;
  for (Output& output : query.outputs) {
    const Expression& value = output.value;
    if (value->type().id != TypeId::kDecimal || value->HasAny(expression::kVolatile) ||
        !(value->IsCall("if") || value->IsCall("case") || value->IsCall("simple_case") ||
          value->kind() == ExpressionKind::kParameter) ||
        (!query.group_keys.empty() && !ReadsAny(value, GetComputedSlots(query)))) {
      continue;
    }
    output.value = expression::MakeCast(value, DataType::Text());
    output.slot = slots.Add(output.value->type(), output.column.name);
  }
}

// A locking read also locks what its subqueries read, unless it names its tables or skips rows.
std::optional<plan::RowLock> GetDefaultLock(const sql::LockingClause& clause,
                                            bool locks_all_reads) {
  using Wait = sql::LockingClause::Wait;
  if (!locks_all_reads && (clause.mode == sql::LockingClause::Mode::kNone ||
                           !clause.tables.empty() || clause.wait == Wait::kSkipLocked)) {
    return std::nullopt;
  }
  return plan::RowLock{access::LockMode::kShared, clause.wait == Wait::kNoWait
                                                      ? plan::RowLock::Wait::kNoWait
                                                      : plan::RowLock::Wait::kWait};
}

}  // namespace

Status StatementPlanner::Plan(const sql::Query& query, bool is_for_variables) {
  TL_ASSIGN_OR_RETURN(const BoundQueryPointer bound, binder_.BindQuery(query, nullptr));
  if (is_for_variables) {
    binder_.KeepQuotientDigits(*bound, /*is_stored=*/true);
  } else {
    KeepBranchDigits(*bound, state_.slots);
  }
  if (bound->limit) bound->limit->counts_skipped_rows = bound->limit->offset != nullptr;
  state_.default_lock = GetDefaultLock(query.locking, context_.locks_all_reads);
  auto& body = result_.statement.body.emplace<plan::Query>();
  body.root = optimizer_.PlanRoot(*bound);
  for (const Output& output : bound->outputs) {
    body.outputs.push_back(output.slot);
    result_.columns.push_back(output.column);
  }
  return Finish(&body.root, {body.outputs.begin(), body.outputs.end()}, {});
}

Status StatementPlanner::Finish(plan::NodePointer* root, SlotSet required,
                                std::span<plan::WriteTarget> targets) {
  for (plan::WriteTarget& target : targets) {
    for (plan::Assignment& assignment : target.assignments) {
      assignment.value = optimizer_.LowerForAggregator(assignment.value);
    }
  }
  TL_RETURN_IF_ERROR(optimizer_.status());
  SlotResolver resolver(state_.slots, optimizer_.subqueries());
  for (plan::WriteTarget& target : targets) {
    for (plan::Assignment& assignment : target.assignments) {
      resolver.ResolveExpression(assignment.value, &required);
    }
  }
  *root = resolver.ResolveRoot(*root, required);
  TL_ASSIGN_OR_RETURN(result_.statement.subqueries, resolver.TakeSubqueries());
  result_.statement.slot_types = state_.slots.GetRuntimeTypes();
  return OkStatus();
}

}  // namespace twinleaf::planner
