#include <vector>

#include "aggregator/statements/generated_tables.h"
#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"
#include "base/errors.h"
#include "types/message_text.h"

namespace twinleaf::aggregator {
namespace {

using ShowKind = sql::ShowStatement::Kind;

StatusOr<uint64_t> EvaluateLimit(const sql::ExpressionPointer& bound, uint64_t default_value,
                                 const Request& request) {
  if (bound == nullptr) return default_value;
  TL_ASSIGN_OR_RETURN(const Row values, EvaluateExpressions({bound}, request));
  return values[0].is_null() ? default_value : static_cast<uint64_t>(ConvertToInteger(values[0]));
}

Status ShowDiagnostics(const sql::ShowStatement& statement, const Request& request) {
  std::vector<Row> rows;
  if (statement.kind == ShowKind::kWarnings) {
    for (const Warning& warning : request.session.evaluation().warnings.stored()) {
      rows.push_back({Value::String(warning.level == Warning::Level::kNote ? "Note" : "Warning"),
                      Value::Uint(warning.code), Value::String(EscapeMessage(warning.message))});
    }
  }
  if (const Status& error = request.session.last_error(); !error.ok()) {
    rows.push_back({Value::String("Error"), Value::Uint(GetErrorCode(error).number),
                    Value::String(EscapeMessage(GetMessage(error)))});
  }
  TL_ASSIGN_OR_RETURN(const uint64_t offset, EvaluateLimit(statement.limit.offset, 0, request));
  TL_ASSIGN_OR_RETURN(const uint64_t count,
                      EvaluateLimit(statement.limit.count, UINT64_MAX, request));
  rows.erase(rows.begin(), rows.begin() + std::min(offset, rows.size()));
  rows.resize(std::min(count, rows.size()));
  return request.result.SendTable({"Level", "Code", "Message"}, rows);
}

Status ShowGrants(const sql::ShowStatement& statement, const Request& request) {
  Session& session = request.session;
  session.SynchronizeMetadata();
  const bool names_account = statement.user && !statement.user->is_current_user;
  if (names_account) TL_RETURN_IF_ERROR(session.ConfirmAccount());
  const Account* account = &session.GetStoredAccount();
  if (names_account) {
    account = session.metadata().accounts.Find(statement.user->name, statement.user->host);
    if (account != &session.GetStoredAccount()) {
      TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kCreateUser));
    }
    if (account == nullptr) {
      return MakeError(errors::kNoSuchGrant,
                       "There is no such grant defined for user '{}' on host '{}'",
                       statement.user->name, statement.user->host);
    }
  }
  RoleSet roles = ResolveAccountNames(statement.roles, *account);
  TL_RETURN_IF_ERROR(CheckRolesAreGranted(*account, roles));
  if (roles.empty() && account == &session.GetStoredAccount()) roles = session.active_roles();
  const Account merged_account = session.metadata().accounts.MergeRoles(*account, roles);
  std::vector<Row> rows;
  for (const std::string& grant : FormatGrants(*account, merged_account))
    rows.push_back({Value::String(grant)});
  return request.result.SendTable(
      {fmt::format("Grants for {}@{}", account->name(), account->host())}, rows);
}

StatusOr<PlanPointer> PlanShow(const sql::ShowStatement& statement, uint32_t parameter_count,
                               RowView parameters, GeneratedTableReader& tables, Session& session) {
  TL_ASSIGN_OR_RETURN(sql::Statement query, tables.RewriteShow(statement));
  query.parameter_count = parameter_count;
  planner::PlanContext context = MakePlanContext(session, parameters);
  context.select_limit = UINT64_MAX;
  if (parameters.size() < parameter_count)
    context.parameter_stage = planner::ParameterStage::kUntyped;
  return BuildPlan(query, context);
}

}  // namespace

PlanPointer DescribeShow(const sql::Statement& statement, Session& session) {
  const auto& show = std::get<sql::ShowStatement>(statement.node);
  if (show.kind == ShowKind::kWarnings || show.kind == ShowKind::kErrors ||
      show.kind == ShowKind::kGrants) {
    return nullptr;
  }
  GeneratedTableReader tables(&session);
  return PlanShow(show, statement.parameter_count, {}, tables, session).value_or(nullptr);
}

Status ExecuteStatement(const sql::ShowStatement& statement, const Request& request) {
  if (statement.kind == ShowKind::kWarnings || statement.kind == ShowKind::kErrors) {
    return ShowDiagnostics(statement, request);
  }
  if (statement.kind == ShowKind::kGrants) return ShowGrants(statement, request);
  Session& session = request.session;
  GeneratedTableReader tables(&session);
  const StatusOr<PlanPointer> planned =
      PlanShow(statement, request.parameters.size(), request.parameters, tables, session);
  // A proxy can hide Identity::is_dump_program. Then the dump's next statement must fail.
  if (statement.kind == ShowKind::kTables && HasErrorCode(planned.status(), errors::kRetryable)) {
    request.result.channel().CloseWithError(planned.status());
  }
  TL_ASSIGN_OR_RETURN(const PlanPointer plan, planned);
  request.result.BeginRows(&plan->columns, session.GetStatusFlags());
  TL_RETURN_IF_ERROR(ExecutePlan(*plan, request, &request.result, &tables).status());
  request.result.EndRows();
  request.result.found_row_count = request.result.row_count();
  return OkStatus();
}

}  // namespace twinleaf::aggregator
