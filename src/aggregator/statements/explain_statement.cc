#include <fmt/format.h>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"

namespace twinleaf::aggregator {
namespace {

class DiscardingSink final : public execution::ResultSink {
 public:
  Status AddRow(const execution::ResultRow& /*row*/) override { return OkStatus(); }
};

// Runs `query`, and returns the last line of its EXPLAIN ANALYZE.
StatusOr<std::string> MeasureQuery(const sql::Statement& query, const Request& request) {
  TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                      request.session.compiler().Plan(query, MakePlanContext(request)));
  if (!plan->is_query) return MakeUnsupportedError("EXPLAIN ANALYZE of a statement that writes");
  DiscardingSink sink;
  TL_ASSIGN_OR_RETURN(const execution::StatementResult result, ExecutePlan(*plan, request, &sink));
  return fmt::format("Total rows={} rows_read={} calls={} partitions={}", result.affected_rows,
                     result.read_row_count, result.call_count, result.partition_access_count);
}

}  // namespace

Status ExecuteStatement(const sql::ExplainStatement& statement, const Request& request) {
  const sql::Statement explain{statement, statement.statement->parameter_count};
  if (!statement.is_analyze) return ExecuteUncached(explain, request);
  Session& session = request.session;
  return session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                        session.compiler().Plan(explain, MakePlanContext(request)));
    TL_ASSIGN_OR_RETURN(const std::string totals, MeasureQuery(*statement.statement, request));
    request.result.BeginRows(&plan->columns, session.GetStatusFlags());
    TL_RETURN_IF_ERROR(ExecutePlan(*plan, request, &request.result).status());
    const Value values[] = {Value::String(totals)};
    const plan::Slot slots[] = {0};
    TL_RETURN_IF_ERROR(request.result.AddRow(execution::ResultRow(values, slots)));
    request.result.EndRows();
    return OkStatus();
  });
}

}  // namespace twinleaf::aggregator
