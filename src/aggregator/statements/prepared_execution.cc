#include "aggregator/statements/prepared_execution.h"

#include <absl/container/inlined_vector.h>

#include <optional>
#include <variant>

#include "aggregator/statements/dispatch.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/variable_hints.h"
#include "base/bytes.h"
#include "types/latin1.h"

namespace twinleaf::aggregator {
namespace {

using planner::ParameterStage;
using ParameterValues = absl::InlinedVector<Value, 8>;

StatusOr<PlanPointer> FindPlan(const PreparedText& prepared, std::string_view key,
                               const planner::PlanContext& context, Session& session) {
  if (PlanPointer plan = FindCachedPlan(key, context, session)) {
    return plan;
  }
  TL_ASSIGN_OR_RETURN(const auto statement, session.compiler().Parse(prepared));
  return BuildAndCachePlan(*statement, prepared.text(), prepared.dialect, key, context, session);
}

// Returns the plan that has the derived types of the parameters.
StatusOr<PlanPointer> FindDescription(const PreparedText& prepared, planner::PlanContext context,
                                      Session& session) {
  context.parameters = {};
  if (prepared.parameter_count > 0) context.parameter_stage = ParameterStage::kUntyped;
  return FindPlan(prepared, prepared.key, context, session);
}

ParameterValues ConvertRequestParameters(ParameterTypes types, const Request& request) {
  ParameterValues values(request.parameters.begin(), request.parameters.end());
  ConvertParameters(types,
                    {.time_zone = request.session.settings().time_zone,
                     .statement_time = request.session.GetStatementTime()},
                    values);
  return values;
}

// Returns `derived` with the binary strings of `request` marked.
std::vector<ParameterType> MarkBlobs(ParameterTypes derived, const Request& request) {
  std::vector<ParameterType> types(derived.begin(), derived.end());
  for (const uint32_t index : request.blob_indexes) {
    if (index < types.size()) types[index].is_blob = true;
  }
  return types;
}

// Binary strings need their own plans. No other key starts with this control character.
std::string MakeBlobKey(const PreparedText& prepared, const Request& request) {
  std::string key = "\x1f";
  ByteWriter writer(&key);
  writer.WriteString(prepared.key);
  for (const uint32_t index : request.blob_indexes) writer.WriteVarint(index);
  return key;
}

// For values of kinds that need no conversion, one lookup gives the plan. For others it gives the
// description, and a second one gives the plan for the converted values.
Status ExecuteDataStatement(const PreparedText& prepared, const Request& request) {
  Session& session = request.session;
  planner::PlanContext context = MakePlanContext(session, request.parameters);
  const bool has_blobs = !request.blob_indexes.empty();
  const std::string blob_key = has_blobs ? MakeBlobKey(prepared, request) : std::string();
  const std::string_view key = has_blobs ? blob_key : prepared.key;
  PlanPointer found = FindCachedPlan(key, context, session);
  bool needs_conversion = true;
  if (found == nullptr) [[unlikely]] {
    TL_ASSIGN_OR_RETURN(found, FindDescription(prepared, context, session));
    needs_conversion = NeedsParameterConversion(found->parameter_types, request.parameters);
    if (needs_conversion) CachePlan(key, context, found, session);
  }
  if (found->parameter_types.empty()) [[likely]] {
    return ExecutePlanForClient(*found, request);
  }
  std::vector<ParameterType> blob_types;
  if (has_blobs) blob_types = MarkBlobs(found->parameter_types, request);
  context.parameter_types = has_blobs ? blob_types : found->parameter_types;
  ParameterValues values;
  if (needs_conversion) {
    values = ConvertRequestParameters(context.parameter_types, request);
    context.parameters = values;
    context.parameter_stage = ParameterStage::kConverted;
  }
  TL_ASSIGN_OR_RETURN(const PlanPointer plan, FindPlan(prepared, key, context, session));
  return ExecutePlanForClient(*plan, {session, request.result, context.parameters});
}

// Returns a statement that the planner accepts and that has the expressions of `statement`.
std::optional<sql::Statement> FindPlannedPart(const sql::Statement& statement) {
  if (const auto* ddl = std::get_if<sql::DdlStatement>(&statement.node)) {
    const auto* create = std::get_if<sql::CreateTable>(&ddl->command);
    if (create != nullptr && create->query != nullptr)
      return {{sql::SelectStatement{create->query}}};
  }
  const bool is_planned = std::holds_alternative<sql::SetStatement>(statement.node) ||
                          std::holds_alternative<sql::DoStatement>(statement.node) ||
                          std::holds_alternative<sql::ExplainStatement>(statement.node);
  return is_planned ? std::optional(statement) : std::nullopt;
}

// Runs a statement without a cached plan, such as SET.
Status ExecuteOtherStatement(const sql::Statement& statement, const Request& request) {
  const std::optional<sql::Statement> part =
      request.parameters.empty() ? std::nullopt : FindPlannedPart(statement);
  if (!part) return ExecuteParsed(statement, request);
  Session& session = request.session;
  PlanPointer description;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    planner::PlanContext context = MakePlanContext(session, {});
    context.parameter_stage = ParameterStage::kUntyped;
    TL_ASSIGN_OR_RETURN(description, session.compiler().Plan(*part, context));
    return OkStatus();
  }));
  const ParameterValues values = ConvertRequestParameters(description->parameter_types, request);
  return ExecuteParsed(statement,
                       {.session = session,
                        .result = request.result,
                        .parameters = values,
                        .parameter_types = MarkBlobs(description->parameter_types, request)});
}

}  // namespace

StatusOr<PlanPointer> DescribePrepared(const PreparedText& prepared, Session& session) {
  PlanPointer plan;
  if (prepared.is_show_statement) {
    TL_ASSIGN_OR_RETURN(const auto statement, session.compiler().Parse(prepared));
    return DescribeShow(*statement, session);
  }
  if (!prepared.is_data_statement) return plan;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    StatusOr<PlanPointer> description =
        FindDescription(prepared, MakePlanContext(session, {}), session);
    // An error can describe a table too.
    if (!description.ok() || !(*description)->table_uses.empty()) {
      TL_RETURN_IF_ERROR(session.ConfirmAccount());
    }
    TL_ASSIGN_OR_RETURN(plan, std::move(description));
    return CheckPlanPrivileges(*plan, session);
  }));
  return plan;
}

Status EncodeLatin1Parameters(const PreparedText& prepared, const PreparedSettings& settings,
                              Session& session, std::span<const uint32_t> blob_indexes,
                              Row& parameters) {
  session.set_prepared_settings(&settings);
  TL_ASSIGN_OR_RETURN(const PlanPointer description, DescribePrepared(prepared, session));
  for (size_t i = 0; description != nullptr && i < description->parameter_types.size(); ++i) {
    const DataType& type = description->parameter_types[i].type;
    // The type that a NULL literal gives has no length, and yields to any other.
    if (type.IsBinaryString() && type.length > 0 && parameters[i].kind() == ValueKind::kString &&
        !std::ranges::binary_search(blob_indexes, i)) {
      parameters[i].SetString(EncodeLatin1(parameters[i].GetString()));
    }
  }
  return OkStatus();
}

Status ExecutePrepared(const PreparedText& prepared, const PreparedSettings& settings,
                       const Request& request) {
  Session& session = request.session;
  session.set_statement_text(prepared.is_account_statement ? "" : prepared.text());
  session.set_prepared_settings(&settings);
  if (!prepared.is_data_statement) {
    if (const sql::Statement* preparsed = FindPreparsedStatement(prepared.text())) {
      return ExecuteParsed(*preparsed, request);
    }

    TL_ASSIGN_OR_RETURN(const auto statement, session.compiler().Parse(prepared));
    return ExecuteOtherStatement(*statement, request);
  }
  session.ClearDiagnostics();
  return RunWithVariableHints(prepared.text(), prepared.dialect, session, request.result, [&] {
    return session.RunWithCurrentMetadata([&] { return ExecuteDataStatement(prepared, request); });
  });
}

}  // namespace twinleaf::aggregator
