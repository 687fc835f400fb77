#include "aggregator/programs/function_call.h"

#include <algorithm>
#include <utility>

#include "aggregator/programs/program_state.h"
#include "base/errors.h"

namespace twinleaf::aggregator {

// A running statement that calls stored functions.
struct CallingStatement {
  const ExecutablePlan& plan;
  const execution::StatementContext& context;
  const CallingStatement* outer;
  bool allows_writes = false;  // It is atomic together with the writes of its functions.
};

namespace {

bool WritesTable(const ExecutablePlan& plan, const catalog::Table& table) {
  // The plan does not list the uses of temporary tables.
  if (table.is_temporary) return !plan.is_query;
  return std::ranges::any_of(plan.table_uses, [&](const planner::TableUse& use) {
    return use.operation != planner::TableOperation::kSelect &&
           use.operation != planner::TableOperation::kLock && use.name == table.name &&
           use.database == table.database;
  });
}

Status CheckSharedTables(const ExecutablePlan& plan, const CallingStatement& caller) {
  for (const catalog::TablePointer& table : plan.tables) {
    if (std::ranges::count(caller.plan.tables, table->id, &catalog::Table::id) == 0) continue;
    if (WritesTable(plan, *table)) {
      return MakeError(
          errors::kTableUsedByCaller,
          "Can't update table '{}' in stored function/trigger because it is already used "
          "by statement which invoked this stored function/trigger.",
          table->name);
    }
    // In MySQL the function would see the rows that the statement has written so far. Here they
    // are written in batches.
    const bool writes_one_row =
        caller.plan.is_single_row_insert && caller.context.row_instances.size() <= 1;
    if (WritesTable(caller.plan, *table) && !writes_one_row) {
      return MakeUnsupportedError(
          "a stored function that reads a table which its statement writes, except in a one-row "
          "INSERT");
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<execution::StatementResult> ExecuteWithFunctions(const ExecutablePlan& plan,
                                                          execution::StatementContext& context,
                                                          execution::ResultSink* sink,
                                                          Session& session) {
  TL_RETURN_IF_ERROR(session.ConfirmAccount());
  TransactionControl& transaction = session.transaction();
  ProgramState& state = session.programs();
  CallingStatement caller{plan, context, state.calling_statement};
  const bool may_write = plan.function_effects == binder::FunctionEffects::kWritesTables;
  caller.allows_writes =
      caller.outer ? caller.outer->allows_writes : may_write && !transaction.IsReadOnly();
  context.encloses_statements = plan.function_effects >= binder::FunctionEffects::kReadsTables;
  if (context.encloses_statements)
    TL_RETURN_IF_ERROR(transaction.PrepareStatement(/*is_write=*/false));
  StatusOr<execution::StatementResult> outcome;
  const auto execute = [&] {
    state.calling_statement = &caller;
    outcome = plan.executable->Execute(context, sink);
    state.calling_statement = caller.outer;
    return outcome.status();
  };
  const bool needs_transaction = caller.allows_writes && caller.outer == nullptr;
  TL_RETURN_IF_ERROR(needs_transaction ? transaction.RunAtomically(execute) : execute());
  return outcome;
}

Status NestInCallingStatement(const ExecutablePlan& plan, execution::StatementContext& context,
                              Session& session) {
  const CallingStatement* innermost = session.programs().calling_statement;
  if (innermost == nullptr) return MakeUnsupportedError("stored functions in this position");
  context.undo_side_effects = nullptr;
  context.enclosing_channel = innermost->context.channel;
  if (!plan.is_query && !innermost->allows_writes) {
    return MakeUnsupportedError(
        "a write of a stored function that another one reaches through a view");
  }
  for (const CallingStatement* caller = innermost; caller != nullptr; caller = caller->outer) {
    TL_RETURN_IF_ERROR(CheckSharedTables(plan, *caller));
  }
  return OkStatus();
}

}  // namespace twinleaf::aggregator
