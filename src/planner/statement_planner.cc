#include "planner/statement_planner.h"

#include <algorithm>

#include "binder/created_text.h"
#include "binder/quotient_digits.h"
#include "binder/variable_collation.h"
#include "expression/operands/operand.h"
#include "planner/implicit_order.h"
#include "planner/migrations/legacy_collation_warning.h"
#include "planner/slot_resolver.h"

namespace twinleaf::planner {

using expression::FunctionId;

namespace {

// MySQL sends a DECIMAL IF or CASE with the digits of the chosen branch: IF(FALSE, 1.50, 0) is 0.
// So it does the values for which PrintsOwnDigits() is true.
// Rows that pass through a temporary table, for DISTINCT, a window or a group key, are padded.
void KeepBranchDigits(LogicalQuery& query, SlotTable& slots) {
  if (query.is_distinct || !query.windows.empty()) return;
  const auto is_volatile = [](const Expression& value) {
    return value && value->HasAny(expression::kVolatile);
  };
  const bool reuses_volatile_value =
      is_volatile(query.having) || std::ranges::any_of(query.order, is_volatile, &OrderKey::value);
  for (Output& output : query.outputs) {
    const Expression& value = output.value;
    const bool is_choice = value->type().id == TypeId::kDecimal &&
                           (value->IsCall(FunctionId::kIf) || value->IsCall(FunctionId::kCase) ||
                            value->IsCall(FunctionId::kSimpleCase));
    if (!(is_choice || expression::PrintsOwnDigits(*value) ||
          expression::ChoosesUnparsedJson(*value)) ||
        (is_volatile(value) && reuses_volatile_value) ||
        (!query.group_keys.empty() && !ReadsAny(value, GetComputedSlots(query)))) {
      continue;
    }
    output.value = expression::MakeCast(value, DataType::Text());
    output.slot = slots.Add(output.value->type(), output.column.name);
  }
}

bool HasLimit(const sql::Query& query) {
  const auto* parenthesized = std::get_if<sql::QueryPointer>(&query.body);
  return query.limit.count != nullptr ||
         (parenthesized != nullptr && query.order_by.empty() && HasLimit(**parenthesized));
}

}  // namespace

std::optional<plan::RowLock> StatementPlanner::GetDefaultLock(const sql::Query& query,
                                                              bool locks_all_reads) {
  using Wait = sql::LockingClause::Wait;
  const sql::LockingClause& clause = query.locking;
  const bool has_clause = clause.mode != sql::LockingClause::Mode::kNone;
  if (const auto* parenthesized = std::get_if<sql::QueryPointer>(&query.body);
      parenthesized != nullptr && !has_clause) {
    return GetDefaultLock(**parenthesized, locks_all_reads);
  }
  if (!locks_all_reads &&
      (!has_clause || !clause.tables.empty() || clause.wait == Wait::kSkipLocked)) {
    return std::nullopt;
  }
  return plan::RowLock{access::LockMode::kShared, clause.wait == Wait::kNoWait
                                                      ? plan::RowLock::Wait::kNoWait
                                                      : plan::RowLock::Wait::kWait};
}

Status StatementPlanner::Plan(const sql::Query& query, bool is_for_variables) {
  return PlanSelect(query, is_for_variables, /*counts_found_rows=*/false);
}

Status StatementPlanner::Plan(const sql::SelectStatement& select) {
  return PlanSelect(*select.query, !select.into_variables.empty(), select.counts_found_rows);
}

Status StatementPlanner::PlanSelect(const sql::Query& query, bool is_for_variables,
                                    bool counts_found_rows) {
  logical_.is_select = true;
  TL_ASSIGN_OR_RETURN(const LogicalQueryPointer bound, binder_.queries().BindQuery(query, nullptr));
  if (is_for_variables) {
    binder::KeepQuotientDigits(*bound, /*is_stored=*/true, logical_.slots);
  } else {
    KeepBranchDigits(*bound, logical_.slots);
  }
  if (!is_for_variables && !HasLimit(query) && context_.select_limit != UINT64_MAX) {
    bound->limit = {expression::MakeConstant(Value::Uint(context_.select_limit))};
  }
  if (bound->limit) bound->limit->counts_skipped_rows = bound->limit->offset != nullptr;
  // AddFoundRowCount() evaluates the query again, which would repeat @n := @n + 1 or GET_LOCK().
  // With OF or SKIP LOCKED, it would also count the snapshot's rows instead of the locked ones.
  const bool is_evaluated_once = logical_.assigns_variables || binder_.state().changes_user_locks ||
                                 !query.locking.tables.empty() ||
                                 query.locking.wait == sql::LockingClause::Wait::kSkipLocked;
  if (counts_found_rows && is_evaluated_once && bound->limit) {
    bound->limit->reads_all_rows = true;
    bound->limit.swap(bound->counting_limit);
  }
  logical_.default_lock = GetDefaultLock(query, context_.locks_all_reads);
  result_.has_locking_read |= context_.locks_all_reads;
  auto& body = result_.statement.body.emplace<plan::Query>();
  OrderLimitedRows(*bound, logical_);
  // Planning rewrites the sources of the outputs.
  std::vector<std::optional<Collation>> variable_collations;
  for (const Output& output : bound->outputs) {
    variable_collations.push_back(
        is_for_variables ? binder::FindVariableCollation(output.value, bound.get(), binder_.state())
                         : std::nullopt);
  }
  TL_ASSIGN_OR_RETURN(body.root, planner_.PlanRoot(*bound));
  body.root = OrderSmallResult(*bound, std::move(body.root), logical_);
  for (size_t i = 0; i < bound->outputs.size(); ++i) {
    const Output& output = bound->outputs[i];
    body.outputs.push_back(output.slot);
    result_.columns.emplace_back(output.column).type.collation =
        variable_collations[i].value_or(binder::GetResultCollation(output, binder_.state()));
  }
  SlotSet required(body.outputs.begin(), body.outputs.end());
  if (counts_found_rows && !is_evaluated_once) {
    TL_RETURN_IF_ERROR(AddFoundRowCount(query, body));
    required.insert(*body.found_row_count);
  }
  return Finish(*bound, &body.root, std::move(required), {});
}

Status StatementPlanner::AddFoundRowCount(sql::Query query, plan::Query& body) {
  query.order_by.clear();
  query.limit = {};
  query.locking = {};
  TL_ASSIGN_OR_RETURN(LogicalQueryPointer rows, binder_.queries().BindQuery(query, nullptr));
  TL_ASSIGN_OR_RETURN(expression::AggregatePtr function,
                      expression::MakeAggregate({.function = FunctionId::kCount}));
  const Slot slot = logical_.slots.Add(function->type(), "found_rows");
  const LogicalQuery count{.from = {.sources = {MakeDerivedSource(std::move(rows))}},
                           .is_grouped = true,
                           .aggregates = {{slot, std::move(function)}},
                           .outputs = {{logical_.slots.MakeReference(slot), slot, {}}}};
  TL_ASSIGN_OR_RETURN(plan::NodePointer counting, planner_.PlanRoot(count));
  body.root = MakeNode(plan::Join{.left = std::move(counting), .right = body.root});
  body.found_row_count = slot;
  return OkStatus();
}

Status StatementPlanner::Finish(const LogicalQuery& query, plan::NodePointer* root,
                                SlotSet required, std::span<plan::WriteTarget> targets) {
  result_.statement.warnings = MakeLegacyCollationWarnings(query, logical_, targets);
  std::vector<Expression*> values;
  for (plan::WriteTarget& target : targets) {
    for (plan::Assignment& assignment : target.assignments) values.push_back(&assignment.value);
  }
  if (auto* insert = std::get_if<plan::Insert>(&result_.statement.body)) {
    for (plan::Assignment& step : insert->row_steps) {
      if (step.value != nullptr) values.push_back(&step.value);
    }
  }
  for (Expression* value : values) {
    TL_ASSIGN_OR_RETURN(*value, planner_.LowerForAggregator(*value));
  }
  SlotResolver resolver(logical_.slots, planner_.expressions().subqueries());
  for (Expression* value : values)
    TL_RETURN_IF_ERROR(resolver.ResolveExpression(*value, &required));
  result_.statement.advance_reads = planner_.expressions().advance_reads();
  for (Expression& read : result_.statement.advance_reads)
    TL_RETURN_IF_ERROR(resolver.ResolveExpression(read, &required));
  TL_RETURN_IF_ERROR(resolver.ResolveRoot(*root, required));
  TL_ASSIGN_OR_RETURN(result_.statement.subqueries, resolver.TakeSubqueries());
  result_.statement.slot_types = logical_.slots.GetRuntimeTypes();
  result_.statement.assumed_local_times = planner_.tables().assumed_local_times();
  result_.statement.literal_checks = std::move(binder_.state().literal_checks);
  result_.work = logical_.work;
  // The results of volatile functions and assignments would depend on the order of the joins.
  if (resolver.has_unrouted_call() && logical_.volatile_call_count == 0 &&
      !logical_.assigns_variables &&
      (binder_.tables().table_reads().size() > 1 || planner_.tables().has_index_choice())) {
    for (const auto& read : binder_.tables().table_reads()) {
      const catalog::TablePointer& table = read.source->table;
      if (std::ranges::count(result_.estimated_tables, table) == 0) {
        result_.estimated_tables.push_back(table);
      }
    }
  }
  if (const optimizer::Estimator* estimator = planner_.expressions().GetEstimator()) {
    result_.estimate_inputs = std::make_shared<optimizer::EstimateInputs>(estimator->inputs());
  }
  return OkStatus();
}

}  // namespace twinleaf::planner
