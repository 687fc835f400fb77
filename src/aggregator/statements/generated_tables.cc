#include "aggregator/statements/generated_tables.h"

#include <algorithm>
#include <string>

#include "aggregator/accounts/privilege_tables.h"
#include "aggregator/accounts/routine_privileges.h"
#include "aggregator/diagnostics/fan_out_statements.h"
#include "aggregator/diagnostics/lock_tables.h"
#include "aggregator/diagnostics/statement_tables.h"
#include "aggregator/diagnostics/table_values.h"
#include "base/errors.h"
#include "execution/maintenance/schema_change.h"
#include "execution/maintenance/schema_version_check.h"

namespace twinleaf::aggregator {
namespace {

using introspection::SessionTable;

StatusOr<std::vector<Row>> ListVariables(const Session& session, sql::VariableScope scope) {
  std::vector<Row> rows;
  for (const VariableDefinition& variable : GetVariableDefinitions()) {
    TL_ASSIGN_OR_RETURN(const Value value, session.GetSystemVariable(scope, variable.name));
    rows.push_back(
        {Value::String(variable.name), Value::String(FormatVariableValue(variable, value))});
  }
  return rows;
}

std::vector<Row> ListStatus(const Session& session) {
  const ServerStatistics statistics = session.thread().server().SumStatistics();
  const std::pair<std::string_view, uint64_t> counters[] = {
      {"Aborted_connects", statistics.failed_login_count.value()},
      {"Connection_errors_max_connections", statistics.refused_connection_count.value()},
      {"Connections", statistics.accepted_connection_count.value()},
      {"Plan_cache_misses", statistics.planned_statement_count.value()},
      {"Queries", statistics.GetStatementCount()},
      {"Questions", statistics.GetStatementCount()},
      {"Retryable_errors", statistics.retryable_error_count.value()},
      {"Threads_connected", statistics.open_connection_count.value()},
      {"Uptime", session.thread().GetUptimeSeconds()}};
  std::vector<Row> rows;
  for (const auto& [name, value] : counters)
    rows.push_back({Value::String(name), Value::String(std::to_string(value))});
  const io::TlsParameters& tls = session.identity().tls_parameters;
  rows.push_back({Value::String("Ssl_cipher"), Value::String(tls.cipher)});
  rows.push_back({Value::String("Ssl_version"), Value::String(tls.version)});
  std::ranges::sort(rows, {}, [](const Row& row) { return row[0].GetString(); });
  return rows;
}

std::string_view DescribeState(const Process& process) {
  if (process.waits_for_table_lock()) return "Waiting for table metadata lock";
  return process.is_running() ? "executing" : "";
}

std::vector<Row> ListProcesses(Session& session) {
  PeerRequest request;
  request.set_kind(PeerRequest::LIST_PROCESSES);
  session.RestrictToOwnConnections(privilege::kProcess, &request);
  std::vector<Row> rows;
  for (const PeerReply& reply : AskAllThreads(request, session)) {
    for (const Process& process : reply.processes()) {
      rows.push_back({Value::Uint(process.id()), Value::String(process.user()),
                      Value::String(process.client_address()),
                      MakeOptionalString(process.database()),
                      Value::String(process.is_running() ? "Query" : "Sleep"),
                      Value::Uint(process.elapsed_seconds()), Value::String(DescribeState(process)),
                      MakeOptionalString(process.statement())});
    }
  }
  std::ranges::sort(rows, {}, [](const Row& row) { return row[0].GetUint(); });
  return rows;
}

bool ConfirmNewestMap(SqlThread& thread) {
  if (thread.FetchNewestMap() != SqlThread::Confirmation::kNone) return true;
  // A master finishes a schema change only if it reaches the leaves, to which it sends its map.
  const topology::ClusterStatus status = thread.QueryClusterStatus();
  const uint64_t version = thread.control().GetMap()->version();
  return !status.loads.empty() && status.CountUnavailablePartitions() == 0 &&
         std::ranges::none_of(status.map_versions,
                              [version](const auto& entry) { return entry.second > version; });
}

}  // namespace

introspection::InformationSchema& GeneratedTableReader::OpenSchema(bool needs_newest_catalog) {
  if (schema_) return *schema_;
  SqlThread& thread = session_->thread();
  // The account decides which definitions are visible.
  is_catalog_confirmed_ =
      needs_newest_catalog && ConfirmNewestMap(thread) && session_->ConfirmAccount().ok();
  catalog_ = session_->temporary_tables().empty()
                 ? thread.GetMetadata()->catalog
                 : session_->temporary_tables().ExtendMetadata(thread.GetMetadata())->catalog;
  return schema_.emplace(catalog_, thread.control(), static_cast<SessionSource&>(*this));
}

Status GeneratedTableReader::CheckCatalog() {
  return schema_ && schema_->HasReadCatalog() ? ConfirmCatalog() : OkStatus();
}

Status GeneratedTableReader::ConfirmCatalog() {
  OpenSchema(/*needs_newest_catalog=*/true);
  if (is_catalog_confirmed_) return OkStatus();
  return MakeError(errors::kRetryable,
                   "Neither a master nor a majority of the voters confirms this aggregator's "
                   "schema; try restarting transaction");
}

StatusOr<sql::Statement> GeneratedTableReader::RewriteShow(const sql::ShowStatement& show) {
  using enum sql::ShowStatement::Kind;
  const bool needs_catalog =
      show.kind != kVariables && show.kind != kStatus && show.kind != kProcessList;
  const bool describes_table =
      show.kind == kColumns || show.kind == kIndexes || show.kind == kCreateTable;
  if (describes_table) TL_RETURN_IF_ERROR(session_->ConfirmAccount());
  StatusOr<sql::Statement> query =
      OpenSchema(needs_catalog).RewriteShow(show, session_->GetDatabase());
  is_catalog_confirmed_ |= show.kind == kTables && session_->identity().is_dump_program;
  // Any leaf can confirm the definition of one table.
  if (!is_catalog_confirmed_ && describes_table) {
    TL_ASSIGN_OR_RETURN(const std::string database, session_->ResolveDatabase(show.table.database));
    const catalog::TablePointer table = catalog_->FindTable(database, show.table.name);
    is_catalog_confirmed_ =
        table != nullptr && execution::CheckSchemaVersions(session_->thread().data_client(),
                                                           {{table->id, table->version}})
                                .ok();
  }
  TL_RETURN_IF_ERROR(CheckCatalog());
  return query;
}

Status GeneratedTableReader::Scan(const catalog::Table& table,
                                  absl::FunctionRef<Status(RowView)> consume) {
  // MySQL's information_schema consists of tables, so a read starts the snapshot. Debezium relies
  // on that under the global read lock. Without the lock, it must not need any partition.
  if (table.database == "information_schema" &&
      session_->table_locks().Holds(TableLocks::Kind::kGlobal)) {
    TransactionControl& transaction = session_->transaction();
    TL_RETURN_IF_ERROR(transaction.PrepareStatement(/*is_write=*/false));
    if (transaction.IsOpen()) TL_RETURN_IF_ERROR(transaction.data().AcquireTransactionSnapshot());
  }
  if (table.name == "SCHEMA_JOBS") TL_RETURN_IF_ERROR(session_->ConfirmAccount());
  Status status = OpenSchema(true).Scan(table, [&](RowView row) -> Status {
    TL_RETURN_IF_ERROR(CheckCatalog());
    return consume(row);
  });
  return status.ok() ? CheckCatalog() : status;
}

Status GeneratedTableReader::CompleteRow(const catalog::Table& table, Row& row) {
  statistics_columns_.CompleteRow(table, *catalog_, session_->thread(), row);
  return session_->CheckInterrupt();
}

StatusOr<std::vector<Row>> GeneratedTableReader::ListRows(SessionTable table) {
  switch (table) {
    case SessionTable::kSessionVariables:
      return ListVariables(*session_, sql::VariableScope::kSession);
    case SessionTable::kGlobalVariables:
      return ListVariables(*session_, sql::VariableScope::kGlobal);
    case SessionTable::kSessionStatus:
    case SessionTable::kGlobalStatus:
      return ListStatus(*session_);
    case SessionTable::kStatementStatistics:
      return ListStatementStatistics(*session_);
    case SessionTable::kDigestSummaries:
      return ListDigestSummaries(*session_);
    case SessionTable::kDeadlocks:
      return ListDeadlocks(*session_);
    case SessionTable::kFanOutStatements: {
      TL_ASSIGN_OR_RETURN(const std::vector<PeerReply> replies, CollectShapes(*session_));
      return ListFanOutStatements(replies);
    }
    case SessionTable::kTransactions:
      return ListTransactions(*session_);
    case SessionTable::kDataLocks:
      return ListDataLocks(*session_);
    case SessionTable::kDataLockWaits:
      return ListDataLockWaits(*session_);
    case SessionTable::kLockWaitDetails:
      return ListLockWaitDetails(*session_);
    case SessionTable::kProcessList:
      break;
  }
  return ListProcesses(*session_);
}

StatusOr<std::vector<Row>> GeneratedTableReader::ListPrivilegeRows(const catalog::Table& table) {
  TL_RETURN_IF_ERROR(session_->ConfirmAccount());
  if (table.database == "mysql" && std::ranges::count(allowed_grant_tables_, table.name) == 0) {
    TL_RETURN_IF_ERROR(
        CheckPrivileges(session_->account(), privilege::kSelect, table.database, table.name));
  }
  return aggregator::ListPrivilegeRows(table, session_->thread().GetMetadata()->accounts,
                                       session_->account());
}

StatusOr<uint64_t> GeneratedTableReader::ReadAutoIncrementValue(const catalog::Table& table) {
  TL_ASSIGN_OR_RETURN(const execution::AutoIncrementValue value,
                      execution::ReadAutoIncrementValue(session_->thread().data_client(), table));
  return value.next;
}

access::DataClient& GeneratedTableReader::GetDataClient() {
  return session_->thread().data_client();
}

bool GeneratedTableReader::IsReadable(std::string_view database, std::string_view table) const {
  return CheckPrivileges(session_->account(), privilege::kSelect, database, table).ok();
}

introspection::RoutineVisibility GeneratedTableReader::GetRoutineVisibility(
    const catalog::Routine& routine) const {
  return aggregator::GetRoutineVisibility(routine, *session_);
}

bool GeneratedTableReader::IsVisible(std::string_view database, std::string_view table) const {
  if (table.empty() && CheckPrivileges(session_->account(), privilege::kShowDatabases).ok())
    return true;
  return aggregator::IsVisible(session_->account(), database, table.empty() ? kAnyObject : table);
}

}  // namespace twinleaf::aggregator
