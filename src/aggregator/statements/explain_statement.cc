#include <fmt/format.h>

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"

namespace twinleaf::aggregator {
namespace {

class DiscardingSink final : public execution::ResultSink {
 public:
  Status AddRow(const execution::ResultRow& /*row*/) override { return OkStatus(); }
};

int64_t CountWholeMicroseconds(Duration duration) {
  return duration / std::chrono::microseconds(1);
}

// Omits the phases of less than a microsecond.
std::string FormatPhaseMicroseconds(const PhaseTimes& times) {
  std::string text;
  for (size_t i = 0; i < kPhaseCount; ++i) {
    if (const int64_t microseconds = CountWholeMicroseconds(times.durations[i])) {
      text += fmt::format(" {}_microseconds={}", kPhaseNames[i], microseconds);
    }
  }
  return text;
}

std::string FormatMeasuredLine(const planner::PlanLine& line,
                               const execution::OperatorMeasurements& measurements) {
  const auto found = measurements.find(line.measurement_id);
  if (found == measurements.end()) return line.text;
  const execution::OperatorMeasurement& measurement = found->second;
  // The calls of a batched join precede the runs of its Remote.
  const bool has_waited =
      measurement.times.GetTotal() != measurement.times[Phase::kAggregatorExecution];
  return fmt::format(
      "{} (actual rows={} loops={} microseconds={}{})", line.text, measurement.row_count,
      measurement.run_count, CountWholeMicroseconds(measurement.duration),
      line.calls_leaves && has_waited ? FormatPhaseMicroseconds(measurement.times) : "");
}

// Runs `query`, and returns the lines of its EXPLAIN ANALYZE.
StatusOr<std::vector<std::string>> MeasureQuery(const sql::Statement& query,
                                                const Request& request) {
  const io::PhaseTimer& timer = *io::FindPhaseTimer();
  const PhaseTimes earlier_times = timer.GetTimes(timer.GetTime());
  planner::PlanContext context = MakePlanContext(request);
  context.measures_operators = true;
  TL_ASSIGN_OR_RETURN(const auto plan, request.session.compiler().Plan(query, context));
  if (!plan->is_query) return MakeUnsupportedError("EXPLAIN ANALYZE of a statement that writes");
  plan->measurements = std::make_shared<execution::OperatorMeasurements>();
  DiscardingSink sink;
  TL_ASSIGN_OR_RETURN(const execution::StatementResult result, ExecutePlan(*plan, request, &sink));
  PhaseTimes times = timer.GetTimes(timer.GetTime());
  times -= earlier_times;

  std::vector<std::string> lines;
  for (const planner::PlanLine& line : plan->measured_lines) {
    lines.push_back(FormatMeasuredLine(line, *plan->measurements));
  }
  lines.push_back(fmt::format(
      "Total rows={} rows_read={} calls={} partitions={} microseconds={}{}", result.affected_rows,
      result.read_row_count, result.call_count, result.partition_access_count,
      CountWholeMicroseconds(times.GetTotal()), FormatPhaseMicroseconds(times)));
  return lines;
}

}  // namespace

Status ExecuteStatement(const sql::ExplainStatement& statement, const Request& request) {
  const sql::Statement explain{statement, statement.statement->parameter_count};
  if (!statement.is_analyze) return ExecuteUncached(explain, request);
  Session& session = request.session;
  return session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                        session.compiler().Plan(explain, MakePlanContext(request)));
    // A plan shows more than the result does, so it can need more privileges.
    TL_RETURN_IF_ERROR(CheckPlanPrivileges(*plan, session));
    TL_ASSIGN_OR_RETURN(const auto lines, MeasureQuery(*statement.statement, request));
    request.result.BeginRows(&plan->columns, session.GetStatusFlags());
    for (const std::string& line : lines) {
      const Value values[] = {Value::String(line)};
      const plan::Slot slots[] = {0};
      TL_RETURN_IF_ERROR(request.result.AddRow(execution::ResultRow(values, slots)));
    }
    request.result.EndRows();
    return OkStatus();
  });
}

}  // namespace twinleaf::aggregator
