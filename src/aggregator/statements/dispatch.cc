#include "aggregator/statements/dispatch.h"

#include <absl/strings/match.h>

#include <utility>
#include <variant>

#include "aggregator/statements/collation_version.h"
#include "aggregator/statements/long_insert.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/variable_hints.h"
#include "aggregator/table_statistics/plan_variants.h"
#include "sql/normalizer.h"
#include "sql/parser.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

Status ExecuteStatement(const sql::EmptyStatement& /*statement*/, const Request& /*request*/) {
  return OkStatus();
}

Status ExecuteStatement(const sql::UseStatement& statement, const Request& request) {
  return request.session.UseDatabase(statement.database);
}

Status ExecuteStatement(const sql::DoStatement& statement, const Request& request) {
  return RunWithVariableHints(
      request, [&] { return EvaluateExpressions(statement.expressions, request).status(); });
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

StatusOr<PlanPointer> FindTextPlan(std::string_view text,
                                   const sql::NormalizedStatement& normalized, RowView literals,
                                   Session& session) {
  const planner::PlanContext context = MakePlanContext(session, literals);
  if (PlanPointer plan = FindCachedPlan(normalized.key, context, session)) {
    return plan;
  }
  // Other statements use the thread's object while this one waits for a worker.
  std::optional<sql::NormalizedStatement> copy;
  const sql::NormalizedStatement& own =
      &normalized == &session.thread().normalized() ? copy.emplace(normalized) : normalized;
  const sql::Dialect dialect = session.settings().dialect;
  TL_ASSIGN_OR_RETURN(const auto statement, session.compiler().Parse(text, dialect, [&] {
    return sql::ParseNormalized(text, dialect, own);
  }));
  return BuildAndCachePlan(*statement, text, dialect, own.key, context, session);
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

// The first statement of a text, with its literals extracted.
class NormalizedText {
 public:
  NormalizedText(Session& session, Row& literals)
      : session_(session),
        dialect_(session.settings().dialect),
        normalized_(&session.thread().normalized()),
        literals_(literals) {}

  // Returns false if the statement has no cache key, or if others follow it without
  // `allows_multiple`.
  StatusOr<bool> Normalize(std::string_view all_text, bool allows_multiple) {
    Status status;
    const auto normalize = [&] {
      if (!sql::Normalize(all_text, dialect_, normalized_) ||
          (!allows_multiple && normalized_->end_offset != all_text.size())) {
        return;
      }
      text_ = all_text.substr(0, normalized_->end_offset);
      status = ConvertLiterals(*normalized_, literals_);
      if (status.ok()) reduced_ = ReduceInsert(text_, dialect_, *normalized_, literals_);
    };
    if (StatementCompiler::IsLongToNormalize(all_text, dialect_)) [[unlikely]] {
      KeepPrivately({});
      TL_RETURN_IF_ERROR(session_.compiler().RunNormalizer(all_text, dialect_, [&] {
        normalize();
        std::vector<char>().swap(normalized_->decoded_bytes);
      }));
    } else {
      normalize();
      if (reduced_) KeepPrivately(*normalized_);
    }
    TL_RETURN_IF_ERROR(status);
    return !text_.empty();
  }

  std::string_view text() const { return text_; }

  // Must follow Normalize() without a wait.
  Status Execute(ResultWriter& result) {
    bool is_first_attempt = true;
    return session_.RunWithCurrentMetadata([&]() -> Status {
      if (!std::exchange(is_first_attempt, false) && private_normalized_ == nullptr) {
        sql::Normalize(text_, dialect_, normalized_);
      }
      const PlanPointer reduced_plan = reduced_ ? FindReducedPlan(*reduced_, session_) : nullptr;
      const StatusOr<PlanPointer> plan =
          reduced_plan ? reduced_plan : FindTextPlan(text_, *normalized_, literals_, session_);
      if (!plan.ok()) return plan.status();
      Request request{session_, result, literals_};
      if (reduced_ && reduced_plan) request.row_instances = reduced_->rows;
      return ExecutePlanForClient(**plan, request);
    });
  }

 private:
  void KeepPrivately(sql::NormalizedStatement normalized) {
    private_normalized_ = std::make_unique<sql::NormalizedStatement>(std::move(normalized));
    normalized_ = private_normalized_.get();
  }

  Session& session_;
  const sql::Dialect dialect_;
  // The thread's scratch object, unless it must outlast a wait.
  sql::NormalizedStatement* normalized_;
  std::unique_ptr<sql::NormalizedStatement> private_normalized_;
  Row& literals_;
  std::string_view text_;
  std::optional<ReducedInsert> reduced_;
};

template <typename Node, typename... Nodes>
constexpr bool kIsAnyOf = (std::is_same_v<Node, Nodes> || ...);

// An administrator needs these on an isolated aggregator. They call Session::ConfirmAccount()
// themselves before they use a privilege.
template <typename Node>
constexpr bool kRunsWithoutConfirmation =
    kIsAnyOf<Node, sql::SelectStatement, sql::ShowStatement, sql::SetStatement, sql::DoStatement,
             sql::UseStatement, sql::SetTransactionStatement, sql::TransactionStatement,
             sql::PrepareStatement, sql::KillStatement, sql::ClusterStatement, sql::EmptyStatement,
             sql::SignalStatement, sql::GetDiagnosticsStatement>;

}  // namespace

Status ExecuteText(std::string_view* text, bool allows_multiple, Session& session,
                   ResultWriter& result, Row& literals) {
  const std::string_view all_text = std::exchange(*text, {});
  if (const sql::Statement* statement = FindPreparsedStatement(all_text)) {
    session.set_statement_text(all_text);
    return ExecuteParsed(*statement, {session, result, {}});
  }

  const sql::Dialect dialect = session.settings().dialect;
  NormalizedText normalized(session, literals);
  const StatusOr<bool> is_normalized = normalized.Normalize(all_text, allows_multiple);
  if (is_normalized.value_or(true)) [[likely]] {
    session.ClearDiagnostics();
    TL_RETURN_IF_ERROR(is_normalized.status());
    *text = all_text.substr(normalized.text().size());
    session.set_statement_text(normalized.text());
    return RunWithVariableHints(normalized.text(), dialect, session, result,
                                [&] { return normalized.Execute(result); });
  }
  if (allows_multiple) *text = all_text;
  const auto statement = session.compiler().Parse(all_text, dialect, [&] {
    return allows_multiple ? sql::ParseNextStatement(text, {dialect})
                           : sql::ParseStatement(all_text, {dialect});
  });
  if (!statement.ok()) {
    session.ClearDiagnostics();
    return statement.status();
  }
  session.set_statement_text(all_text.substr(0, all_text.size() - text->size()));
  return ExecuteParsed(**statement, {session, result, {}});
}

const sql::Statement* FindPreparsedStatement(std::string_view text) {
  using Kind = sql::TransactionStatement::Kind;
  static const auto* begin = new sql::Statement{sql::TransactionStatement{.kind = Kind::kBegin}};
  static const auto* commit = new sql::Statement{sql::TransactionStatement{.kind = Kind::kCommit}};
  const auto has_text = [text](absl::string_view expected) {
    return text.size() == expected.size() &&
           absl::EqualsIgnoreCase({text.data(), text.size()}, expected);
  };
  if (has_text("COMMIT")) return commit;
  return has_text("BEGIN") || has_text("START TRANSACTION") ? begin : nullptr;
}

bool ReadsDiagnostics(const sql::Statement& statement) {
  const auto* show = std::get_if<sql::ShowStatement>(&statement.node);
  if (std::holds_alternative<sql::GetDiagnosticsStatement>(statement.node)) return true;
  return show != nullptr && (show->kind == sql::ShowStatement::Kind::kWarnings ||
                             show->kind == sql::ShowStatement::Kind::kErrors);
}

Status ExecuteParsed(const sql::Statement& statement, const Request& request) {
  if (!ReadsDiagnostics(statement)) request.session.ClearDiagnostics();
  return std::visit(
      [&]<typename Node>(const Node& node) -> Status {
        if constexpr (!kRunsWithoutConfirmation<Node>) {
          TL_RETURN_IF_ERROR(request.session.ConfirmAccount());
        }
        if constexpr (kIsDataStatement<Node>) {
          return ExecuteUncached(statement, request);
        } else if constexpr (std::is_same_v<Node, sql::DdlStatement>) {
          if (std::holds_alternative<sql::CreateView>(node.command)) {
            return ExecuteStatement(node, request);
          }
          return RunWithVariableHints(request, [&] { return ExecuteStatement(node, request); });
        } else if constexpr (std::is_same_v<Node, sql::TableMaintenanceStatement>) {
          return node.operation == "checksum" ? ChecksumTables(node.tables, request)
                                              : ExecuteStatement(node, request);
        } else {
          return ExecuteStatement(node, request);
        }
      },
      statement.node);
}

StatusOr<PlanPointer> BuildAndCachePlan(const sql::Statement& statement, std::string_view text,
                                        sql::Dialect dialect, std::string_view key,
                                        const planner::PlanContext& context, Session& session) {
  TL_RETURN_IF_ERROR(CheckCollationVersions(text, session));
  session.thread().statistics().planned_statement_count.Add();
  TL_ASSIGN_OR_RETURN(std::shared_ptr<ExecutablePlan> plan,
                      session.compiler().Plan(statement, context));
  const auto shape = std::make_shared<Shape>(context.database, text, dialect);
  shape->fan_out_advice = plan->fan_out_advice;
  shape->catalog_version = context.catalog->version();
  plan->shape = shape;
  if (plan->guessed_plan != nullptr) plan->guessed_plan->shape = plan->shape;
  plan->is_cacheable &=
      statement.parameter_count == context.parameters.size() + plan->parameter_types.size();
  CachePlan(key, context, plan, session);
  return plan;
}

PlanPointer FindCachedPlan(std::string_view key, const planner::PlanContext& context,
                           Session& session) {
  if (context.catalog != session.metadata().catalog.get()) return nullptr;
  if (!session.temporary_tables().empty())
    return session.temporary_tables().plans().Find(key, context);
  PlanPointer plan = session.thread().statements().plans().Find(key, context);
  if (plan == nullptr || plan->estimated_tables.empty()) [[likely]] {
    return plan;
  }
  return FindCachedVariant(plan, key, context, session.thread());
}

void CachePlan(std::string_view key, const planner::PlanContext& context, const PlanPointer& plan,
               Session& session) {
  // A plan for an older catalog would empty the cache.
  if (plan->is_cacheable && context.catalog == session.thread().GetMetadata()->catalog.get()) {
    const size_t size = session.compiler().EstimatePlanSize(*plan);
    if (plan->guessed_plan != nullptr) {
      return CacheVariant(plan, size, key, context, session.thread());
    }
    session.thread().statements().plans().Insert(key, context, plan, size);
  } else if (plan->is_cacheable && !session.temporary_tables().empty() &&
             context.catalog == session.metadata().catalog.get()) {
    session.temporary_tables().plans().Insert(key, context, plan,
                                              session.compiler().EstimatePlanSize(*plan));
  }
}

}  // namespace twinleaf::aggregator
