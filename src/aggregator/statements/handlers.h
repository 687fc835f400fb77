#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_HANDLERS_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_HANDLERS_H_

#include <vector>

#include "aggregator/connection/result_writer.h"
#include "aggregator/session/session.h"
#include "base/status.h"
#include "execution/statement.h"
#include "sql/ast.h"
#include "types/value.h"

// The statements that are not planned as a whole. Each function checks the privileges it needs.
namespace twinleaf::aggregator {

// One running statement.
struct Request {
  Session& session;
  ResultWriter& result;
  RowView parameters;
  std::span<const execution::RowInstance> row_instances = {};
  ParameterTypes parameter_types = {};  // Of a prepared statement that is planned when it runs.
  std::span<const uint32_t> blob_indexes = {};  // The `parameters` that are binary strings.
  // Of EXECUTE ... USING: the user variable of each parameter.
  std::span<const sql::ExpressionPointer> parameter_variables = {};
  // The statement computes a value for a typed variable, so the strict SQL mode applies to it.
  bool is_assignment = false;
};

Status ExecuteStatement(const sql::ExplainStatement& statement, const Request& request);
Status ExecuteStatement(const sql::SetStatement& statement, const Request& request);
Status ExecuteStatement(const sql::SetTransactionStatement& statement, const Request& request);
Status ExecuteStatement(const sql::AccountStatement& statement, const Request& request);
Status ExecuteStatement(const sql::RoleStatement& statement, const Request& request);
Status ExecuteStatement(const sql::DropStoredProgramStatement& statement, const Request& request);
Status ExecuteStatement(const sql::CallStatement& statement, const Request& request);
Status ExecuteStatement(const sql::SignalStatement& statement, const Request& request);
Status ExecuteStatement(const sql::GetDiagnosticsStatement& statement, const Request& request);
Status ExecuteStatement(const sql::ClusterStatement& statement, const Request& request);
Status ExecuteStatement(const sql::ReplicationStatement& statement, const Request& request);
Status ExecuteStatement(const sql::KillStatement& statement, const Request& request);
Status ExecuteStatement(const sql::LoadDataStatement& statement, const Request& request);
Status ExecuteStatement(const sql::DdlStatement& statement, const Request& request);
Status ExecuteStatement(const sql::BackupStatement& statement, const Request& request);
Status ExecuteStatement(const sql::LockTablesStatement& statement, const Request& request);
Status ExecuteStatement(const sql::LockInstanceStatement& statement, const Request& request);
Status ExecuteStatement(const sql::FlushStatement& statement, const Request& request);
Status ExecuteStatement(const sql::TransactionStatement& statement, const Request& request);
Status ExecuteStatement(const sql::TableMaintenanceStatement& statement, const Request& request);
Status ExecuteStatement(const sql::ShowStatement& statement, const Request& request);
Status ExecuteStatement(const sql::PrepareStatement& statement, const Request& request);

Status ChecksumTables(const std::vector<sql::TableName>& names, const Request& request);

// Returns the plan that has the columns of the SHOW `statement`, or null if only its execution
// tells.
PlanPointer DescribeShow(const sql::Statement& statement, Session& session);

ddl::SessionContext MakeSessionContext(Session& session);
// Adds the columns of `insert.query` to `create`, and makes them the columns of `insert`.
Status AddQueryColumns(const Request& request, sql::CreateTable& create,
                       sql::InsertStatement& insert);

// The caller of these two has checked the privileges for the table that they change, and admitted
// the change past table locks.
Status CreateTableFromQuery(sql::CreateTable create, const Request& request);
// See ddl::SchemaService.
Status CreateFilledTable(const sql::CreateTable& create, const sql::TableName& final_name,
                         absl::FunctionRef<Status()> fill, Session& session);

// Returns the table `name`, on which the session must have the `required` privileges.
StatusOr<catalog::TablePointer> OpenTable(const sql::TableName& name, Privileges required,
                                          Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_HANDLERS_H_
