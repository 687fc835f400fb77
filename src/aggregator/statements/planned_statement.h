#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_PLANNED_STATEMENT_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_PLANNED_STATEMENT_H_

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/statement_cache.h"
#include "execution/statement.h"
#include "planner/planner.h"

// Plans and runs statements for a session.
namespace twinleaf::aggregator {

planner::PlanContext MakePlanContext(const Request& request);
planner::PlanContext MakePlanContext(Session& session, RowView parameters);
// For expressions outside a query, as in SET and DO.
planner::PlanContext MakeExpressionContext(const Request& request);

// Plans and compiles anything that planner::PlanStatement() accepts.
StatusOr<std::shared_ptr<ExecutablePlan>> BuildPlan(const sql::Statement& statement,
                                                    const planner::PlanContext& context);

// Checks that the session may use the tables of `plan`.
Status CheckPlanPrivileges(const ExecutablePlan& plan, const Session& session);

// Prepares the session's evaluation context for `plan`. The result has no virtual tables.
execution::StatementContext MakeStatementContext(const ExecutablePlan& plan,
                                                 const Request& request);

// Runs `plan` and gives its rows to `sink`, which is null for a write. `input` replaces the
// generated tables if it is not null.
StatusOr<execution::StatementResult> ExecutePlan(const ExecutablePlan& plan, const Request& request,
                                                 execution::ResultSink* sink,
                                                 execution::VirtualTableReader* input = nullptr);

// Reports the outcome of a SELECT ... INTO whose plan has run.
void ReportSelectInto(bool has_row, const Request& request);

// Runs `plan` and reports its outcome to the client.
Status ExecutePlanForClient(const ExecutablePlan& plan, const Request& request);

// Plans `statement` without the cache, runs it and reports its outcome to the client.
Status ExecuteUncached(const sql::Statement& statement, const Request& request);

// Returns `value` as a user variable holds it.
Value ConvertForUserVariable(const Value& value, const DataType& type, TimeZone time_zone);

// Returns the values of `expressions` as user variables hold them: numbers, strings and NULL.
// Without `checks_lock_privilege`, FOR UPDATE in a subquery needs only SELECT.
StatusOr<Row> EvaluateExpressions(sql::ExpressionList expressions, const Request& request,
                                  std::vector<DataType>* types = nullptr,
                                  bool checks_lock_privilege = true);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_PLANNED_STATEMENT_H_
