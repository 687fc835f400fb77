#include "aggregator/statements/planned_statement.h"

#include <fmt/compile.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "access/retry_reason.h"
#include "aggregator/programs/function_call.h"
#include "aggregator/session/table_accesses.h"
#include "aggregator/statements/error_redaction.h"
#include "aggregator/statements/generated_tables.h"
#include "base/errors.h"
#include "ddl/jobs/cutover_completer.h"
#include "execution/maintenance/schema_version_check.h"
#include "sql/parser.h"
#include "types/format.h"

namespace twinleaf::aggregator {
namespace {

constexpr uint64_t kMaxExecutionTimeMs = UINT32_MAX;
// Smaller writes do not take the mutex of the statistics, which are also refreshed by their age.
constexpr uint64_t kMinCountedRowCount = 32;

// Collects the only row of a query, for assignment to variables.
class SingleRowSink final : public execution::ResultSink {
 public:
  SingleRowSink(const ResultColumns* columns, TimeZone time_zone)
      : columns_(columns), time_zone_(time_zone) {}

  Status AddRow(const execution::ResultRow& row) override {
    if (!row_.empty())
      return MakeError(errors::kTooManyRows, "Result consisted of more than one row");
    for (size_t i = 0; i < row.size(); ++i) {
      row_.push_back(ConvertForUserVariable(row[i], columns_->types()[i], time_zone_));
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
    TL_RETURN_IF_ERROR(CheckPlanPrivileges(plan, request.session));
    return MakeError(errors::kColumnCountMismatch,
                     "The used SELECT statements have a different number of columns");
  }
  TL_ASSIGN_OR_RETURN(const Row row, FetchSingleRow(plan, request));
  for (size_t i = 0; i < row.size(); ++i) {
    TL_RETURN_IF_ERROR(
        request.session.SetUserVariable(plan.into_variables[i], row[i], plan.columns.types()[i]));
  }
  ReportSelectInto(/*has_row=*/!row.empty(), request);
  return OkStatus();
}

void CountChangedRows(const ExecutablePlan& plan, uint64_t row_count, Session& session) {
  for (const planner::TableUse& use : plan.table_uses) {
    if (use.operation == planner::TableOperation::kSelect) continue;
    if (const auto table = session.metadata().catalog->FindTable(use.database, use.name)) {
      session.thread().server().table_statistics.CountChangedRows(table->id, row_count);
    }
  }
}

void ReportWrite(const ExecutablePlan& plan, const execution::StatementResult& outcome,
                 const Request& request) {
  Session& session = request.session;
  ResultWriter& result = request.result;
  result.affected_row_count = outcome.affected_rows;
  if (outcome.affected_rows >= kMinCountedRowCount) [[unlikely]] {
    CountChangedRows(plan, outcome.affected_rows, session);
  }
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
  evaluation.strict =
      settings.plan.is_strict && (!plan.is_query || request.is_assignment) && !plan.is_ignore;
  evaluation.allow_zero_dates = settings.allows_zero_dates;
  evaluation.allow_zero_date_parts = settings.allows_zero_date_parts;
  evaluation.allow_division_by_zero = settings.allows_division_by_zero;
  evaluation.random_state = (*environment.random)();
  evaluation.group_concat_max_length = settings.group_concat_max_length;
}

// Returns whether `outcome` may rest on a definition that no leaf has compared with its barriers.
bool NeedsSchemaVersionCheck(const ExecutablePlan& plan,
                             const StatusOr<execution::StatementResult>& outcome) {
  if (plan.tables.empty() || !plan.view_uses.empty()) return false;
  if (outcome.ok()) {
    return outcome->affected_rows == 0 &&
           (outcome->call_count == 0 || (plan.is_insert && plan.tables.size() > 1));
  }
  // An INSERT converts and tests its rows before it calls a leaf.
  constexpr ErrorCode kUnrelatedErrors[] = {errors::kRetryable, errors::kOutcomeUnknown,
                                            errors::kLockWaitTimeout, errors::kDuplicateEntry,
                                            errors::kInterrupted};
  return plan.is_insert &&
         std::ranges::count(kUnrelatedErrors, GetErrorCode(outcome.status())) == 0;
}

// Returns errors::kStaleSchema if a partition has a barrier above a table or view of `plan`.
Status CheckPlanVersions(const ExecutablePlan& plan, Session& session) {
  std::vector<access::TableVersion> versions;
  if (!plan.view_uses.empty()) {
    versions.push_back({execution::kViewBarrierId, session.metadata().catalog->version()});
  }
  for (const catalog::TablePointer& table : plan.tables) {
    versions.push_back({table->id, table->version});
  }
  return execution::CheckSchemaVersions(session.thread().data_client(), std::move(versions));
}

// Returns OK if `plan` may start beside the schema changes in progress.
Status SynchronizeWithSchemaChanges(const ExecutablePlan& plan, Session& session) {
  if (LocksRows(plan)) {
    TL_RETURN_IF_ERROR(session.thread().schema_service().cutover_completer().CompleteCutovers(
        *session.metadata().catalog, plan.tables, plan.write_only_table_ids, plan.is_insert,
        plan.locks_former_keys));
  }
  // A replaced view can decide the result without a read of its tables.
  return plan.view_uses.empty() ? OkStatus() : CheckPlanVersions(plan, session);
}

Status CheckTableUse(const planner::TableUse& use, const Account& account) {
  constexpr Privileges kByOperation[] = {privilege::kSelect, privilege::kInsert, privilege::kUpdate,
                                         privilege::kDelete};
  if (use.operation != planner::TableOperation::kLock) {
    return CheckPrivileges(account, kByOperation[static_cast<size_t>(use.operation)], use.database,
                           use.name);
  }
  if (GetPrivileges(account, use.database, use.name) &
      (privilege::kUpdate | privilege::kDelete | privilege::kLockTables)) {
    return OkStatus();
  }
  return MakeError(errors::kTableAccessDenied,
                   "FOR UPDATE denied to user '{}'@'{}' for table '{}': it needs the UPDATE, "
                   "DELETE or LOCK TABLES privilege",
                   account.name(), account.host(), use.name);
}

void RemoveLockUses(ExecutablePlan& plan) {
  std::erase_if(plan.table_uses, [](const planner::TableUse& use) {
    return use.operation == planner::TableOperation::kLock;
  });
}

Status CheckDefinerUse(const binder::DefinerUse& definer_use, const ExecutablePlan& plan,
                       const Session& session) {
  const auto& [view_database, view_name, use] = definer_use;
  const Metadata& metadata = session.metadata();
  const catalog::View* view = metadata.catalog->FindView(view_database, view_name);
  if (view == nullptr) {
    Status status = CheckTableUse(use, session.account());
    if (status.ok() || use.database == "mysql" || std::ranges::count(plan.table_uses, use) != 0)
      return status;
    // The error must not name the tables of a view whose definition the user may not read.
    return MakeError(errors::kInvalidView,
                     "The user lacks a privilege on a table of a view with SQL SECURITY INVOKER");
  }
  // A restored view needs no privileges within its database.
  if (use.operation == planner::TableOperation::kLock &&
      std::ranges::count(view->sources, std::pair(use.database, use.name)) == 0) {
    return OkStatus();
  }
  TL_ASSIGN_OR_RETURN(const Account* definer, metadata.accounts.GetCreator(*view));
  if (CheckTableUse(use, metadata.accounts.MergeDefaultRoles(*definer)).ok()) return OkStatus();
  return MakeError(errors::kInvalidView, "The definer '{}'@'{}' of view '{}.{}' lacks {}",
                   definer->name(), definer->host(), view_database, view_name,
                   use.operation == planner::TableOperation::kLock
                       ? "the UPDATE, DELETE or LOCK TABLES privilege that its FOR UPDATE needs"
                       : "the SELECT privilege on one of its tables");
}

// `status` may name the view `name` and its definer. The name is empty outside a view.
Status RedactHiddenView(Status status, std::string_view database, std::string_view name,
                        const Session& session) {
  if (status.ok() || name.empty() || IsVisible(session.account(), database, name)) return status;
  return MakeError(GetErrorCode(status),
                   "The definer of a view under this statement's views does not exist, or lacks a "
                   "privilege");
}

}  // namespace

Value ConvertForUserVariable(const Value& value, const DataType& type, TimeZone time_zone) {
  const bool becomes_text = !value.is_null() && (type.IsTemporal() || type.id == TypeId::kJson);
  return becomes_text ? Value::String(FormatValue(value, type, time_zone)) : value;
}

planner::PlanContext MakePlanContext(Session& session, RowView parameters) {
  return {.catalog = &session.transaction().RestoreDefaults(*session.metadata().catalog),
          .database = session.GetDatabase(),
          .settings = session.GetPlanSettings(),
          .select_limit = session.settings().select_limit,
          .parameters = parameters,
          .partition_count = session.thread().control().GetMap()->partition_count(),
          .time_zone = session.settings().time_zone,
          .variables = &session,
          .find_virtual_table = introspection::FindVirtualTable,
          .visibility = &session,
          .locks_all_reads = session.transaction().LocksAllReads(),
          .locks_former_keys =
              session.thread().schema_service().cutover_completer().HasTimedOutCutover(),
          .reads_summaries_from_snapshot = session.transaction().HasAssignedReadCommitted(),
          .filters_write_locks = session.transaction().IsReadCommitted() &&
                                 session.thread().GetClusterVersion() >= cluster_version::kPeakLoad,
          .refuses_unrestricted_writes = session.settings().refuses_unrestricted_writes,
          .active_version = session.thread().GetClusterVersion()};
}

planner::PlanContext MakePlanContext(const Request& request) {
  planner::PlanContext context = MakePlanContext(request.session, request.parameters);
  context.parameter_types = request.parameter_types;
  return context;
}

planner::PlanContext MakeExpressionContext(const Request& request) {
  planner::PlanContext context = MakePlanContext(request);
  // As in MySQL, only SELECT reads a snapshot. The locks matter only if a write can follow.
  context.locks_all_reads |= request.session.transaction().CanWriteAfterStatement();
  return context;
}

StatusOr<std::shared_ptr<ExecutablePlan>> BuildPlan(const sql::Statement& statement,
                                                    const planner::PlanContext& context) {
  TL_ASSIGN_OR_RETURN(planner::StatementPlan planned, planner::PlanStatement(statement, context));
  auto plan = std::make_shared<ExecutablePlan>();
  plan->uses_temporary_table = RemoveTemporaryTables(*context.catalog, planned.table_uses);
  plan->writes_only_temporary_tables =
      plan->uses_temporary_table &&
      std::ranges::all_of(planned.table_uses, [](const planner::TableUse& use) {
        return use.operation == planner::TableOperation::kSelect;
      });
  for (const auto* uses : {&planned.table_uses, &planned.indirect_table_uses}) {
    for (const planner::TableUse& use : *uses) {
      if (use.operation == planner::TableOperation::kLock) continue;
      const catalog::TablePointer table = context.catalog->FindTable(use.database, use.name);
      if (table == nullptr) {
        plan->view_uses.push_back(use);
        continue;
      }
      if (std::ranges::count(plan->tables, table) == 0) plan->tables.push_back(table);
      if (use.operation != planner::TableOperation::kSelect &&
          std::ranges::count(planned.source_table_ids, table->id) == 1) {
        plan->write_only_table_ids.push_back(table->id);
      }
    }
  }
  const bool is_explain = std::holds_alternative<sql::ExplainStatement>(statement.node);
  if (is_explain) {
    plan->tables.clear();
    plan->explained_uses = planned.indirect_table_uses;
  }
  plan->definer_uses = std::move(planned.definer_uses);
  TL_ASSIGN_OR_RETURN(plan->executable,
                      execution::CompileStatement(planned.statement, *context.catalog));
  plan->fan_out_advice = planner::ExplainFanOuts(planned.statement, *context.catalog);
  plan->columns = ResultColumns(std::move(planned.columns));
  plan->table_accesses =
      ListTableAccesses(planned.table_uses, planned.indirect_table_uses, *context.catalog);
  plan->table_uses = std::move(planned.table_uses);
  plan->parameter_types = std::move(planned.parameter_types);
  plan->estimated_tables = std::move(planned.estimated_tables);
  plan->estimate_inputs = std::move(planned.estimate_inputs);
  plan->measured_lines = std::move(planned.measured_lines);
  plan->is_cacheable = planned.is_cacheable;
  plan->function_effects = planned.function_effects;
  plan->locks_former_keys = context.locks_former_keys;
  plan->has_locking_read = planned.has_locking_read;
  plan->has_exclusive_read = planned.has_exclusive_read;
  plan->is_unrestricted_write = planned.is_unrestricted_write;
  // A result column is kept as its definition and as its packet.
  plan->node_count = planned.work + planned.statement.slot_types.size() + 2 * plan->columns.size();
  if (const auto* insert = std::get_if<plan::Insert>(&planned.statement.body)) {
    plan->is_insert = true;
    plan->is_ignore = insert->is_ignore;
  } else if (const auto* modify = std::get_if<plan::Modify>(&planned.statement.body)) {
    plan->is_update = !modify->is_delete;
    plan->is_ignore = modify->is_ignore;
  } else {
    plan->is_query = true;
    plan->write_only_table_ids.clear();
  }
  const auto* insert_statement = std::get_if<sql::InsertStatement>(&statement.node);
  plan->is_single_row_insert = insert_statement != nullptr && insert_statement->rows.size() == 1;
  plan->sets_found_rows =
      plan->is_update || (insert_statement != nullptr && insert_statement->query != nullptr);
  if (const auto* select = std::get_if<sql::SelectStatement>(&statement.node)) {
    plan->is_select = true;
    plan->into_variables = select->into_variables;
    plan->max_execution_time_ms = select->max_execution_time_ms;
    plan->sets_found_rows = select->counts_found_rows;
  } else if (!plan->is_query || is_explain) {
    // MySQL does not check the privilege for FOR UPDATE in a statement that writes.
    RemoveLockUses(*plan);
  }
  return plan;
}

Status CheckPlanPrivileges(const ExecutablePlan& plan, const Session& session) {
  for (const planner::TableUse& use : plan.table_uses) {
    Status status = CheckTableUse(use, session.account());
    if (status.ok()) continue;
    // The error must not reveal that another account's plan of this text was in the cache.
    TL_RETURN_IF_ERROR(session.CheckVisible({use.database, use.name}));
    return status;
  }
  for (const planner::TableUse& use : plan.view_uses) {
    if (const catalog::View* view = session.metadata().catalog->FindView(use.database, use.name)) {
      TL_RETURN_IF_ERROR(RedactHiddenView(session.metadata().accounts.CheckCreatorPrivileges(*view),
                                          use.database, use.name, session));
    }
  }
  for (const binder::DefinerUse& use : plan.definer_uses) {
    TL_RETURN_IF_ERROR(RedactHiddenView(CheckDefinerUse(use, plan, session), use.view_database,
                                        use.view_name, session));
  }
  for (const planner::TableUse& use : plan.explained_uses) {
    if (CheckTableUse(use, session.account()).ok()) continue;
    return MakeError(
        {1345, "HY000"},
        "EXPLAIN of a view needs the SELECT privilege on the tables and views under it");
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
  context.undo_side_effects = [&session] { return session.UndoSideEffects(); };
  context.measurements = plan.measurements.get();
  context.long_work = &session.thread().long_work();
  context.active_version = session.thread().GetClusterVersion();
  context.lock_wait_timeout = session.GetLockWaitTimeout();
  context.foreign_key_checks = settings.checks_foreign_keys;
  context.locks_former_keys = plan.locks_former_keys;
  context.no_auto_value_on_zero = !settings.generates_id_for_zero;
  context.auto_increment_increment = settings.auto_increment_increment;
  context.auto_increment_offset = settings.auto_increment_offset;
  context.count_found_rows = request.result.capabilities() & mysql::capability::kFoundRows;
  context.max_recursion_depth = std::min<uint64_t>(settings.max_recursion_depth, UINT32_MAX);
  const uint64_t timeout_ms =
      plan.max_execution_time_ms != 0 ? plan.max_execution_time_ms : settings.max_execution_time_ms;
  if (timeout_ms != 0 && plan.is_select) {
    context.timeout = std::chrono::milliseconds(std::min(timeout_ms, kMaxExecutionTimeMs));
    session.set_deadline(session.start_time() + context.timeout);
  }
  return context;
}

StatusOr<execution::StatementResult> ExecutePlan(const ExecutablePlan& plan, const Request& request,
                                                 execution::ResultSink* sink,
                                                 execution::VirtualTableReader* input) {
  Session& session = request.session;
  if (!plan.table_uses.empty() || plan.uses_temporary_table) {
    TL_RETURN_IF_ERROR(session.ConfirmAccount());
    TL_RETURN_IF_ERROR(CheckPlanPrivileges(plan, session));
    if (plan.is_unrestricted_write && session.settings().refuses_unrestricted_writes) {
      return MakeError(errors::kUnrestrictedWrite,
                       "You are using safe update mode and you tried to update a table without a "
                       "WHERE that uses a KEY column");
    }
    if (session.has_converted_text()) TL_RETURN_IF_ERROR(RefuseBinaryColumns(plan, session));
    TL_RETURN_IF_ERROR(session.transaction().PrepareStatement(
        (!plan.is_query || plan.has_exclusive_read) && !plan.writes_only_temporary_tables));
  }
  GeneratedTableReader generated_tables(&session);
  for (const binder::DefinerUse& entry : plan.definer_uses) {
    if (!entry.view_name.empty() && entry.use.database == "mysql" &&
        entry.use.operation == planner::TableOperation::kSelect) {
      generated_tables.AllowGrantTable(entry.use.name);
    }
  }
  execution::StatementContext context = MakeStatementContext(plan, request);
  // The deadline of max_execution_time is now set, and also ends a wait for a table lock.
  if (!plan.table_uses.empty()) {
    TL_RETURN_IF_ERROR(session.table_locks().AdmitStatement(plan.table_uses, plan.table_accesses));
  }
  context.virtual_tables = input == nullptr ? &generated_tables : input;
  TL_RETURN_IF_ERROR(session.transaction().CheckTables(plan, *session.metadata().catalog));
  if (session.IsInFunction()) [[unlikely]] {
    TL_RETURN_IF_ERROR(NestInCallingStatement(plan, context, session));
  } else {
    session.KeepSideEffects();
  }
  context.check_outcome = [&](const StatusOr<execution::StatementResult>& outcome) {
    return NeedsSchemaVersionCheck(plan, outcome) ? CheckPlanVersions(plan, session) : OkStatus();
  };
  const Status status = SynchronizeWithSchemaChanges(plan, session);
  const auto execute = [&] {
    return plan.function_effects == binder::FunctionEffects::kNoCalls
               ? plan.executable->Execute(context, sink)
               : ExecuteWithFunctions(plan, context, sink, session);
  };
  StatusOr<execution::StatementResult> outcome = status.ok() ? execute() : status;
  // A failed statement keeps its locks.
  if (!access::NeedsNewPlan(outcome.status())) {
    session.transaction().AddTables(plan, *session.metadata().catalog);
  }
  if (!outcome.ok() || session.evaluation().warnings.count() != 0) {
    TL_RETURN_IF_ERROR(RedactChildTables(outcome.status(), plan.table_uses, session));
  }
  return outcome;
}

void ReportSelectInto(bool has_row, const Request& request) {
  request.result.affected_row_count = has_row ? 1 : 0;
  request.result.found_row_count =
      request.result.affected_row_count + request.session.evaluation().skipped_row_count;
  if (!has_row) {
    request.session.evaluation().warnings.Add(
        MakeError(errors::kNoData, "No data - zero rows fetched, selected, or processed"));
  }
}

Status ExecutePlanForClient(const ExecutablePlan& plan, const Request& request) {
  Session& session = request.session;
  session.set_shape(plan.shape, plan.is_query ? StatementClass::kRead : StatementClass::kWrite);
  if (!plan.into_variables.empty()) return SelectIntoVariables(plan, request);
  if (plan.is_query) {
    request.result.BeginRows(&plan.columns, session.GetStatusFlags());
  }
  TL_ASSIGN_OR_RETURN(const execution::StatementResult outcome,
                      ExecutePlan(plan, request, &request.result));
  session.CountAccesses(outcome.partition_access_count, outcome.read_row_count);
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
                                  std::vector<DataType>* types, bool checks_lock_privilege) {
  const sql::Statement statement{sql::DoStatement{std::move(expressions)},
                                 static_cast<uint32_t>(request.parameters.size())};
  Row values;
  TL_RETURN_IF_ERROR(request.session.RunWithCurrentMetadata([&]() -> Status {
    const planner::PlanContext context = MakeExpressionContext(request);
    TL_ASSIGN_OR_RETURN(const std::shared_ptr<ExecutablePlan> plan,
                        request.session.compiler().Plan(statement, context));
    if (!checks_lock_privilege) RemoveLockUses(*plan);
    TL_ASSIGN_OR_RETURN(values, FetchSingleRow(*plan, request));
    if (types != nullptr) *types = plan->columns.types();
    return OkStatus();
  }));
  return values;
}

}  // namespace twinleaf::aggregator
