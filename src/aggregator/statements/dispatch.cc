#include "aggregator/statements/dispatch.h"

#include <utility>
#include <variant>

#include "aggregator/statements/long_insert.h"
#include "aggregator/statements/planned_statement.h"
#include "sql/normalizer.h"
#include "sql/parser.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

// The thread's normalizer keeps its buffers only for statements up to this size.
constexpr size_t kMaxRetainedTextSize = size_t{1} << 20;

Status ExecuteStatement(const sql::EmptyStatement& /*statement*/, const Request& /*request*/) {
  return OkStatus();
}

Status ExecuteStatement(const sql::FlushStatement& /*statement*/, const Request& request) {
  return request.session.transaction().Commit();
}

Status ExecuteStatement(const sql::UseStatement& statement, const Request& request) {
  return request.session.UseDatabase(statement.database);
}

Status ExecuteStatement(const sql::DoStatement& statement, const Request& request) {
  return EvaluateExpressions(statement.expressions, request).status();
}

Status ExecuteStatement(const sql::TransactionStatement& statement, const Request& request) {
  return request.session.transaction().Execute(statement);
}

bool ReadsDiagnostics(const sql::Statement& statement) {
  const auto* show = std::get_if<sql::ShowStatement>(&statement.node);
  return show != nullptr && (show->kind == sql::ShowStatement::Kind::kWarnings ||
                             show->kind == sql::ShowStatement::Kind::kErrors);
}

Status ExecuteParsed(const sql::Statement& statement, const Request& request) {
  if (!ReadsDiagnostics(statement)) request.session.ClearDiagnostics();
  return std::visit(
      [&]<typename Node>(const Node& node) {
        if constexpr (kIsDataStatement<Node> || std::is_same_v<Node, sql::ExplainStatement>) {
          return ExecuteUncached(statement, request);
        } else {
          return ExecuteStatement(node, request);
        }
      },
      statement.node);
}

Status ConvertLiterals(const sql::NormalizedStatement& normalized, Row& values) {
  values.resize(normalized.literals.size());
  for (size_t i = 0; i < values.size(); ++i) {
    const sql::ExtractedLiteral& literal = normalized.literals[i];
    switch (literal.kind) {
      case sql::LiteralKind::kInteger:
        values[i].SetInt(static_cast<int64_t>(literal.integer));
        break;
      case sql::LiteralKind::kUnsignedInteger:
        values[i].SetUint(literal.integer);
        break;
      case sql::LiteralKind::kDecimal:
      case sql::LiteralKind::kDouble: {
        TL_ASSIGN_OR_RETURN(values[i], ParseNumericLiteral(literal.text));
        break;
      }
      default:
        values[i].SetString(literal.text);
    }
  }
  return OkStatus();
}

// Plans `statement`, which is `text` and has missed the cache under `key`.
StatusOr<PlanPointer> BuildAndCachePlan(const sql::Statement& statement, std::string_view text,
                                        sql::Dialect dialect, std::string_view key,
                                        const planner::PlanContext& context, Session& session) {
  session.thread().statistics().planned_statement_count.Add();
  TL_ASSIGN_OR_RETURN(std::shared_ptr<ExecutablePlan> plan, BuildPlan(statement, context));
  StatementCache& cache = session.thread().statements();
  plan->shape = cache.FindShape(context.database, text, dialect);
  plan->is_cacheable &= statement.parameter_count == context.parameters.size();
  if (plan->is_cacheable) cache.plans().Insert(key, context, plan);
  return plan;
}

StatusOr<PlanPointer> FindTextPlan(std::string_view text,
                                   const sql::NormalizedStatement& normalized, RowView literals,
                                   Session& session) {
  const planner::PlanContext context = MakePlanContext(session, literals);
  if (PlanPointer plan = session.thread().statements().plans().Find(normalized.key, context)) {
    return plan;
  }
  TL_ASSIGN_OR_RETURN(const sql::Statement statement,
                      sql::ParseNormalized(text, session.settings().dialect, normalized));
  return BuildAndCachePlan(statement, text, session.settings().dialect, normalized.key, context,
                           session);
}

// Returns null after an error, whose text would refer to the reduced statement.
PlanPointer FindReducedPlan(const ReducedInsert& reduced, Session& session) {
  sql::NormalizedStatement normalized;
  if (!sql::Normalize(reduced.text, session.settings().dialect, &normalized) ||
      normalized.literals.size() != reduced.literals.size()) {
    return nullptr;
  }
  const StatusOr<PlanPointer> plan =
      FindTextPlan(reduced.text, normalized, reduced.literals, session);
  return plan.ok() && (*plan)->is_insert && (*plan)->is_cacheable ? *plan : nullptr;
}

StatusOr<PlanPointer> FindPreparedPlan(const PreparedText& prepared, std::string_view database,
                                       RowView parameters, Session& session) {
  planner::PlanContext context = MakePlanContext(session, parameters);
  context.database = database;
  if (PlanPointer plan = session.thread().statements().plans().Find(prepared.key, context)) {
    return plan;
  }
  TL_ASSIGN_OR_RETURN(const sql::Statement statement, prepared.Parse());
  return BuildAndCachePlan(statement, prepared.text(), prepared.dialect, prepared.key, context,
                           session);
}

Status ExecuteNormalized(std::string_view text, Session& session, ResultWriter& result,
                         Row& literals) {
  sql::NormalizedStatement& normalized = session.thread().normalized();
  session.ClearDiagnostics();
  TL_RETURN_IF_ERROR(ConvertLiterals(normalized, literals));
  bool is_first_attempt = true;
  return session.RunWithCurrentMetadata([&]() -> Status {
    if (!std::exchange(is_first_attempt, false)) {
      sql::Normalize(text, session.settings().dialect, &normalized);
    }
    const std::optional<ReducedInsert> reduced =
        ReduceInsert(text, session.settings().dialect, normalized, literals);
    const PlanPointer reduced_plan = reduced ? FindReducedPlan(*reduced, session) : nullptr;
    const StatusOr<PlanPointer> plan =
        reduced_plan ? reduced_plan : FindTextPlan(text, normalized, literals, session);
    if (text.size() > kMaxRetainedTextSize) normalized = {};
    if (!plan.ok()) return plan.status();
    Request request{session, result, literals};
    if (reduced_plan) request.row_instances = reduced->rows;
    return ExecutePlanForClient(**plan, request);
  });
}

}  // namespace

Status ExecuteText(std::string_view* text, bool allows_multiple, Session& session,
                   ResultWriter& result, Row& literals) {
  const std::string_view all_text = std::exchange(*text, {});
  const sql::Dialect dialect = session.settings().dialect;
  sql::NormalizedStatement& normalized = session.thread().normalized();
  if (sql::Normalize(all_text, dialect, &normalized) &&
      (allows_multiple || normalized.end_offset == all_text.size())) [[likely]] {
    *text = all_text.substr(normalized.end_offset);
    session.set_statement_text(all_text.substr(0, normalized.end_offset));
    return ExecuteNormalized(session.statement_text(), session, result, literals);
  }
  if (allows_multiple) *text = all_text;
  const StatusOr<sql::Statement> statement = allows_multiple
                                                 ? sql::ParseNextStatement(text, {dialect})
                                                 : sql::ParseStatement(all_text, {dialect});
  if (!statement.ok()) {
    session.ClearDiagnostics();
    return statement.status();
  }
  session.set_statement_text(all_text.substr(0, all_text.size() - text->size()));
  return ExecuteParsed(*statement, {session, result, {}});
}

StatusOr<PlanPointer> DescribePrepared(const PreparedText& prepared, Session& session) {
  PlanPointer plan;
  if (!prepared.is_data_statement) return plan;
  const Row parameters(prepared.parameter_count);
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(plan,
                        FindPreparedPlan(prepared, session.GetDatabase(), parameters, session));
    return CheckPlanPrivileges(*plan, session);
  }));
  return plan;
}

Status ExecutePrepared(const PreparedText& prepared, std::string_view database,
                       const Request& request) {
  Session& session = request.session;
  session.set_statement_text(prepared.text());
  if (!prepared.is_data_statement) {
    TL_ASSIGN_OR_RETURN(const sql::Statement statement, prepared.Parse());
    return ExecuteParsed(statement, request);
  }
  session.ClearDiagnostics();
  return session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                        FindPreparedPlan(prepared, database, request.parameters, session));
    return ExecutePlanForClient(*plan, request);
  });
}

}  // namespace twinleaf::aggregator
