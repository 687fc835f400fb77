#include "aggregator/statements/planned_statement.h"

#include <fmt/compile.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "aggregator/statements/generated_tables.h"
#include "base/errors.h"
#include "sql/parser.h"
#include "types/format.h"

namespace twinleaf::aggregator {
namespace {

constexpr uint64_t kMaxExecutionTimeMs = UINT32_MAX;

// Collects the only row of a query, for assignment to variables.
class SingleRowSink final : public execution::ResultSink {
 public:
  SingleRowSink(const ResultColumns* columns, TimeZone time_zone)
      : columns_(columns), time_zone_(time_zone) {}

  Status AddRow(const execution::ResultRow& row) override {
    if (!row_.empty())
      return MakeError(errors::kTooManyRows, "Result consisted of more than one row");
    for (size_t i = 0; i < row.size(); ++i) {
      const DataType& type = columns_->types()[i];
      const bool becomes_text =
          !row[i].is_null() && (type.IsTemporal() || type.id == TypeId::kJson);
      row_.push_back(becomes_text ? Value::String(FormatValue(row[i], type, time_zone_)) : row[i]);
    }
    return OkStatus();
  }

  Row TakeRow() { return std::move(row_); }

 private:
  const ResultColumns* columns_;
  TimeZone time_zone_;
  Row row_;
};

// Returns an empty row if the query has no result.
StatusOr<Row> FetchSingleRow(const ExecutablePlan& plan, const Request& request) {
  SingleRowSink sink(&plan.columns, request.session.settings().time_zone);
  TL_RETURN_IF_ERROR(ExecutePlan(plan, request, &sink).status());
  return sink.TakeRow();
}

Status SelectIntoVariables(const ExecutablePlan& plan, const Request& request) {
  if (plan.into_variables.size() != plan.columns.size()) {
    return MakeError(errors::kColumnCountMismatch,
                     "The used SELECT statements have a different number of columns");
  }
  TL_ASSIGN_OR_RETURN(const Row row, FetchSingleRow(plan, request));
  for (size_t i = 0; i < row.size(); ++i) {
    TL_RETURN_IF_ERROR(
        request.session.SetUserVariable(plan.into_variables[i], row[i], plan.columns.types()[i]));
  }
  request.result.affected_row_count = row.empty() ? 0 : 1;
  request.result.found_row_count =
      request.result.affected_row_count + request.session.evaluation().skipped_row_count;
  if (row.empty()) {
    request.session.evaluation().warnings.Add(
        MakeError(errors::kNoData, "No data - zero rows fetched, selected, or processed"));
  }
  return OkStatus();
}

void ReportWrite(const ExecutablePlan& plan, const execution::StatementResult& outcome,
                 const Request& request) {
  Session& session = request.session;
  ResultWriter& result = request.result;
  result.affected_row_count = outcome.affected_rows;
  result.last_insert_id = outcome.generated_id == 0 && session.has_assigned_insert_id()
                              ? session.GetLastInsertId()
                              : outcome.last_insert_id;
  if (outcome.generated_id != 0) session.SetLastInsertId(outcome.generated_id);
  if (plan.sets_found_rows) result.found_row_count = outcome.matched_rows;
  const uint64_t warning_count = session.evaluation().warnings.count();
  if (plan.is_update) {
    fmt::format_to(fmt::appender(result.information),
                   FMT_COMPILE("Rows matched: {}  Changed: {}  Warnings: {}"), outcome.matched_rows,
                   outcome.changed_rows, warning_count);
  } else if (plan.is_insert && outcome.matched_rows != 1) {
    fmt::format_to(fmt::appender(result.information),
                   FMT_COMPILE("Records: {}  Duplicates: {}  Warnings: {}"), outcome.matched_rows,
                   outcome.changed_rows, warning_count);
  }
}

// Conversion from latin1 would change the bytes of a string that is meant for a binary column.
Status RefuseBinaryColumns(const ExecutablePlan& plan, const Session& session) {
  for (const planner::TableUse& use : plan.table_uses) {
    const catalog::TablePointer table =
        session.metadata().catalog->FindTable(use.database, use.name);
    if (table != nullptr &&
        std::ranges::any_of(table->columns, &DataType::IsBinaryString, &catalog::Column::type)) {
      return MakeUnsupportedError(
          "non-ASCII latin1 strings for tables with binary columns; connect with utf8mb4");
    }
  }
  return OkStatus();
}

void PrepareEvaluation(const ExecutablePlan& plan, const Request& request) {
  const SessionSettings& settings = request.session.settings();
  const io::Environment& environment = request.session.thread().environment();
  expression::EvaluationContext& evaluation = request.session.evaluation();
  evaluation.parameters = request.parameters;
  evaluation.skipped_row_count = 0;
  evaluation.time_zone = settings.time_zone;
  evaluation.statement_time = request.session.GetStatementTime();
  evaluation.strict = settings.plan.is_strict && !plan.is_query && !plan.is_ignore;
  evaluation.allow_zero_dates = settings.allows_zero_dates;
  evaluation.allow_zero_date_parts = settings.allows_zero_date_parts;
  evaluation.allow_division_by_zero = settings.allows_division_by_zero;
  evaluation.random_state = (*environment.random)();
  evaluation.group_concat_max_length = settings.group_concat_max_length;
}

}  // namespace

planner::PlanContext MakePlanContext(Session& session, RowView parameters) {
  return {.catalog = session.metadata().catalog.get(),
          .database = session.GetDatabase(),
          .settings = session.settings().plan,
          .parameters = parameters,
          .partition_count = session.thread().control().GetMap()->partition_count(),
          .variables = &session,
          .find_virtual_table = introspection::FindVirtualTable,
          .visibility = &session,
          .statistics = &session.thread().table_analyzer(),
          .time_zone = session.settings().time_zone,
          .locks_all_reads = session.transaction().LocksAllReads()};
}

planner::PlanContext MakePlanContext(const Request& request) {
  planner::PlanContext context = MakePlanContext(request.session, request.parameters);
  context.parameter_types = request.parameter_types;
  return context;
}

StatusOr<std::shared_ptr<ExecutablePlan>> BuildPlan(const sql::Statement& statement,
                                                    const planner::PlanContext& context) {
  TL_ASSIGN_OR_RETURN(planner::StatementPlan planned, planner::PlanStatement(statement, context));
  for (const auto* uses : {&planned.table_uses, &planned.indirect_table_uses}) {
    for (const planner::TableUse& use : *uses) {
      const catalog::TablePointer table = context.catalog->FindTable(use.database, use.name);
      if (table != nullptr) TL_RETURN_IF_ERROR(table->CheckLoadState(/*is_write=*/false));
    }
  }
  auto plan = std::make_shared<ExecutablePlan>();
  TL_ASSIGN_OR_RETURN(plan->executable,
                      execution::CompileStatement(planned.statement, *context.catalog));
  plan->columns = ResultColumns(std::move(planned.columns));
  plan->table_uses = std::move(planned.table_uses);
  plan->parameter_types = std::move(planned.parameter_types);
  plan->estimate_inputs = std::move(planned.estimate_inputs);
  plan->is_cacheable = planned.is_cacheable;
  plan->has_locking_read = planned.has_locking_read;
  if (const auto* insert = std::get_if<plan::Insert>(&planned.statement.body)) {
    plan->is_insert = true;
    plan->is_ignore = insert->is_ignore;
  } else if (const auto* modify = std::get_if<plan::Modify>(&planned.statement.body)) {
    plan->is_update = !modify->is_delete;
    plan->is_ignore = modify->is_ignore;
  } else {
    plan->is_query = true;
  }
  const auto* insert_statement = std::get_if<sql::InsertStatement>(&statement.node);
  plan->sets_found_rows =
      plan->is_update || (insert_statement != nullptr && insert_statement->query != nullptr);
  if (const auto* select = std::get_if<sql::SelectStatement>(&statement.node)) {
    plan->into_variables = select->into_variables;
    plan->max_execution_time_ms = select->max_execution_time_ms;
    plan->obeys_select_limit = select->query->limit.count == nullptr;
    plan->sets_found_rows = select->counts_found_rows;
  }
  return plan;
}

Status CheckPlanPrivileges(const ExecutablePlan& plan, const Session& session) {
  constexpr Privileges kByOperation[] = {privilege::kSelect, privilege::kInsert, privilege::kUpdate,
                                         privilege::kDelete};
  for (const planner::TableUse& use : plan.table_uses) {
    TL_RETURN_IF_ERROR(CheckPrivileges(session.account(),
                                       kByOperation[static_cast<size_t>(use.operation)],
                                       use.database, use.name));
  }
  return OkStatus();
}

execution::StatementContext MakeStatementContext(const ExecutablePlan& plan,
                                                 const Request& request) {
  Session& session = request.session;
  const SessionSettings& settings = session.settings();
  PrepareEvaluation(plan, request);
  execution::StatementContext context;
  context.client = &session.thread().data_client();
  context.session = &session.transaction().data();
  context.sequences = &session.thread().server().sequences;
  context.evaluation = &session.evaluation();
  context.row_instances = request.row_instances;
  context.check_interrupt = [&session] { return session.CheckInterrupt(); };
  context.long_work = &session.thread().long_work();
  context.lock_wait_timeout = std::chrono::seconds(settings.lock_wait_timeout_seconds);
  context.foreign_key_checks = settings.checks_foreign_keys;
  context.no_auto_value_on_zero = !settings.generates_id_for_zero;
  context.count_found_rows = request.result.capabilities() & mysql::capability::kFoundRows;
  context.max_recursion_depth = std::min<uint64_t>(settings.max_recursion_depth, UINT32_MAX);
  const uint64_t timeout_ms =
      plan.max_execution_time_ms != 0 ? plan.max_execution_time_ms : settings.max_execution_time_ms;
  if (timeout_ms != 0 && plan.is_query) {
    context.timeout = std::chrono::milliseconds(std::min(timeout_ms, kMaxExecutionTimeMs));
    session.set_deadline(session.start_time() + context.timeout);
  }
  return context;
}

StatusOr<execution::StatementResult> ExecutePlan(const ExecutablePlan& plan, const Request& request,
                                                 execution::ResultSink* sink,
                                                 execution::VirtualTableReader* input) {
  Session& session = request.session;
  if (!plan.table_uses.empty()) {
    TL_RETURN_IF_ERROR(CheckPlanPrivileges(plan, session));
    if (session.has_converted_text()) TL_RETURN_IF_ERROR(RefuseBinaryColumns(plan, session));
    TL_RETURN_IF_ERROR(
        session.transaction().PrepareStatement(!plan.is_query || plan.has_locking_read));
  }
  if (plan.estimate_inputs != nullptr) [[unlikely]] {
    session.thread().table_analyzer().ScheduleRefresh(plan.estimate_inputs->tables);
  }
  GeneratedTableReader generated_tables(&session);
  execution::StatementContext context = MakeStatementContext(plan, request);
  context.virtual_tables = input == nullptr ? &generated_tables : input;
  return plan.executable->Execute(context, sink);
}

Status ExecutePlanForClient(const ExecutablePlan& plan, const Request& request) {
  Session& session = request.session;
  session.set_shape(plan.shape, plan.is_query ? StatementClass::kRead : StatementClass::kWrite);
  if (!plan.into_variables.empty()) return SelectIntoVariables(plan, request);
  if (plan.is_query) {
    request.result.BeginRows(
        &plan.columns, session.GetStatusFlags(),
        plan.obeys_select_limit ? session.settings().select_limit : UINT64_MAX);
  }
  TL_ASSIGN_OR_RETURN(const execution::StatementResult outcome,
                      ExecutePlan(plan, request, &request.result));
  if (plan.shape != nullptr) {
    plan.shape->set_partition_count(plan.shape->partition_count() + outcome.partition_access_count);
    plan.shape->set_read_row_count(plan.shape->read_row_count() + outcome.read_row_count);
  }
  if (plan.is_query) {
    request.result.EndRows();
    request.result.found_row_count =
        plan.sets_found_rows ? outcome.matched_rows
                             : request.result.row_count() + session.evaluation().skipped_row_count;
  } else {
    ReportWrite(plan, outcome, request);
  }
  return OkStatus();
}

Status ExecuteUncached(const sql::Statement& statement, const Request& request) {
  return request.session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                        request.session.compiler().Plan(statement, MakePlanContext(request)));
    return ExecutePlanForClient(*plan, request);
  });
}

StatusOr<Row> EvaluateExpressions(sql::ExpressionList expressions, const Request& request,
                                  std::vector<DataType>* types) {
  const sql::Statement statement{sql::DoStatement{std::move(expressions)},
                                 static_cast<uint32_t>(request.parameters.size())};
  Row values;
  TL_RETURN_IF_ERROR(request.session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                        request.session.compiler().Plan(statement, MakePlanContext(request)));
    TL_ASSIGN_OR_RETURN(values, FetchSingleRow(*plan, request));
    if (types != nullptr) *types = plan->columns.types();
    return OkStatus();
  }));
  return values;
}

}  // namespace twinleaf::aggregator
