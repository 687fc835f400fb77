// PREPARE, EXECUTE and DEALLOCATE PREPARE.

#include <algorithm>
#include <utility>
#include <variant>

#include "aggregator/statements/dispatch.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/prepared_execution.h"
#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

size_t GetStateSize(const std::string& name, const NamedStatements::Entry& entry) {
  return kPreparedStatementOverhead + name.size() + entry.settings.database.size();
}

void Deallocate(const std::string& name, NamedStatements& named) {
  const auto old = named.entries.extract(name);
  if (!old) return;
  named.text_size -= old.mapped().prepared->text().size();
  named.state_size -= GetStateSize(name, old.mapped());
  named.memory.Resize(named.state_size, named.state_size + named.text_size).IgnoreError();
}

Status Prepare(const sql::PrepareStatement& statement, const Request& request) {
  Session& session = request.session;
  session.set_statement_text("PREPARE");  // The text can hold a password.
  session.TrackStateChange();
  NamedStatements& named = session.named_statements();
  Deallocate(statement.name, named);
  TL_ASSIGN_OR_RETURN(const Row values, EvaluateExpressions(statement.arguments, request));
  if (values[0].kind() != ValueKind::kString) {
    return MakeError(errors::kSyntax, "The text of prepared statement '{}' is not a string",
                     statement.name);
  }
  const std::string_view text = values[0].GetString();
  TL_RETURN_IF_ERROR(CheckPreparedLimits(named.entries.size(), named.text_size + text.size(),
                                         session.thread().options()));
  TL_ASSIGN_OR_RETURN(
      std::shared_ptr<const PreparedText> prepared,
      session.thread().statements().Prepare(text, session.settings().dialect, session.compiler()));
  if (!prepared->is_data_statement) {
    TL_ASSIGN_OR_RETURN(const auto parsed, session.compiler().Parse(*prepared));
    if (std::holds_alternative<sql::PrepareStatement>(parsed->node)) {
      return MakeError(errors::kUnsupportedInPrepare,
                       "This command is not supported in the prepared statement protocol yet");
    }
  }
  TL_RETURN_IF_ERROR(DescribePrepared(*prepared, session).status());
  NamedStatements::Entry entry{std::move(prepared), session.CopySettingsForPrepare()};
  const size_t state_size = named.state_size + GetStateSize(statement.name, entry);
  const size_t total_size = state_size + named.text_size + text.size();
  TL_RETURN_IF_ERROR(entry.prepared->ReserveMemory(total_size));
  TL_RETURN_IF_ERROR(named.memory.Resize(state_size, total_size));
  named.state_size = state_size;
  named.text_size += text.size();
  named.entries[statement.name] = std::move(entry);
  return OkStatus();
}

}  // namespace

Status CheckPreparedLimits(size_t existing_count, size_t total_text_size,
                           const ServerOptions& options) {
  if (existing_count >= options.max_prepared_statement_count) {
    return MakeError(
        errors::kTooManyStatements,
        "Can't create more than max_prepared_stmt_count statements (current value: {})",
        options.max_prepared_statement_count);
  }
  if (total_text_size <= options.max_allowed_packet) return OkStatus();
  return MakeError(errors::kTooManyStatements,
                   "The prepared statements of a connection can total at most max_allowed_packet "
                   "({}) bytes",
                   options.max_allowed_packet);
}

Status ExecuteStatement(const sql::PrepareStatement& statement, const Request& request) {
  Session& session = request.session;
  NamedStatements& named = session.named_statements();
  const auto found = named.entries.find(statement.name);
  if (found != named.entries.end() && found->second.is_running) {
    return MakeError(errors::kRecursivePreparedStatement,
                     "The prepared statement contains a stored routine call that refers to that "
                     "same statement. It's not allowed to execute a prepared statement in such a "
                     "recursive manner");
  }
  if (statement.kind == sql::PrepareStatement::Kind::kPrepare) return Prepare(statement, request);
  if (found == named.entries.end()) {
    return MakeError(errors::kUnknownStatement, "Unknown prepared statement handler ({})",
                     statement.name);
  }
  const PreparedText& prepared = *found->second.prepared;
  if (statement.kind == sql::PrepareStatement::Kind::kDeallocate) {
    Deallocate(statement.name, named);
    session.TrackStateChange();
    return OkStatus();
  }
  if (statement.arguments.size() != prepared.parameter_count) {
    return MakeError(errors::kInvalidArgument, "Incorrect arguments to EXECUTE");
  }
  Row parameters;
  std::vector<uint32_t> blob_indexes;
  for (const sql::ExpressionPointer& variable : statement.arguments) {
    parameters.push_back(session.GetUserVariable(variable->name));
    if (parameters.back().kind() == ValueKind::kString &&
        session.GetUserVariableCollation(variable->name) == Collation::kBinary) {
      blob_indexes.push_back(parameters.size() - 1);
    }
  }
  if (session.settings().is_client_latin1 && !parameters.empty())
    TL_RETURN_IF_ERROR(EncodeLatin1Parameters(prepared, found->second.settings, session,
                                              blob_indexes, parameters));
  found->second.is_running = true;
  Status status = ExecutePrepared(prepared, found->second.settings,
                                  {.session = session,
                                   .result = request.result,
                                   .parameters = parameters,
                                   .blob_indexes = blob_indexes,
                                   .parameter_variables = statement.arguments});
  found->second.is_running = false;
  return status;
}

}  // namespace twinleaf::aggregator
