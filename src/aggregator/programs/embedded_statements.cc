#include "aggregator/programs/embedded_statements.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "aggregator/statements/dispatch.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/variable_hints.h"
#include "binder/literals.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

// Keeps the first row, and refuses a second one.
struct FirstRowSink final : execution::ResultSink {
  Status AddRow(const execution::ResultRow& row) override {
    if (!values.empty()) {
      return MakeError(errors::kTooManyRows, "Result consisted of more than one row");
    }
    for (size_t i = 0; i < row.size(); ++i) values.push_back(row[i]);
    return OkStatus();
  }

  Row values;
};

// Returns nothing if `node` needs a plan.
std::optional<TypedValue> FindSimpleOperand(const sql::Expression& node, const Request& request) {
  Session& session = request.session;
  const Collation collation = session.GetPlanSettings().connection_collation;
  const auto describe = [](Value value, Collation text_collation) {
    DataType type = GetParameterType(value);
    if (type.IsString()) type.collation = text_collation;
    return TypedValue{std::move(value), std::move(type)};
  };
  if (node.variable_slot) return session.programs().frame->GetVariable(*node.variable_slot);
  if (node.kind == sql::Expression::Kind::kParameter) {
    const bool is_blob = std::ranges::binary_search(request.blob_indexes, node.parameter_index);
    return describe(request.parameters[node.parameter_index],
                    is_blob ? Collation::kBinary : collation);
  }
  if (node.kind == sql::Expression::Kind::kUserVariable) {
    return describe(session.GetUserVariable(node.name),
                    session.GetUserVariableCollation(node.name));
  }
  if (node.kind != sql::Expression::Kind::kLiteral) return std::nullopt;
  const StatusOr<expression::ExpressionPtr> literal = binder::BindLiteral(node, collation);
  if (!literal.ok() || (*literal)->kind() != expression::ExpressionKind::kConstant) {
    return std::nullopt;
  }
  return TypedValue{(*literal)->constant(), (*literal)->type()};
}

// Calls `run` with the plan of `embedded`, and again with a new one if the catalog was outdated.
Status RunWithEmbeddedPlan(const sql::EmbeddedStatement& embedded, const Request& request,
                           absl::FunctionRef<Status(const ExecutablePlan&)> run) {
  Session& session = request.session;
  const sql::Dialect dialect = session.programs().frame->routine().dialect;
  session.ClearDiagnostics();
  return RunWithVariableHints(embedded.text, dialect, session, request.result, [&] {
    return session.RunWithCurrentMetadata([&]() -> Status {
      planner::PlanContext context = MakePlanContext(request);
      context.select_limit = UINT64_MAX;  // As in MySQL.
      const std::string& key = embedded.inputs.plan_key;
      PlanPointer plan = FindCachedPlan(key, context, session);
      if (plan == nullptr) {
        TL_ASSIGN_OR_RETURN(plan, BuildAndCachePlan(*embedded.statement, embedded.text, dialect,
                                                    key, context, session));
      }
      session.set_shape(plan->shape,
                        plan->is_query ? StatementClass::kRead : StatementClass::kWrite);
      return run(*plan);
    });
  });
}

Status RunQueryPlan(const ExecutablePlan& plan, const Request& request,
                    execution::ResultSink& sink) {
  TL_ASSIGN_OR_RETURN(const execution::StatementResult outcome, ExecutePlan(plan, request, &sink));
  request.session.CountAccesses(outcome.partition_access_count, outcome.read_row_count);
  return OkStatus();
}

// As in MySQL, the variables get the first row even if there is a second one.
Status SelectIntoTargets(const ExecutablePlan& plan, const sql::ExpressionList& targets,
                         const Request& request) {
  // The general path reports the mismatch.
  if (targets.size() != plan.columns.size()) return ExecutePlanForClient(plan, request);
  FirstRowSink sink;
  Status status = RunQueryPlan(plan, request, sink);
  if (!status.ok() && !HasErrorCode(status, errors::kTooManyRows)) return status;
  for (size_t i = 0; i < sink.values.size(); ++i) {
    TL_RETURN_IF_ERROR(AssignToTarget(
        *targets[i], {std::move(sink.values[i]), plan.columns.types()[i]}, request.session));
  }
  ReportSelectInto(/*has_row=*/!sink.values.empty(), request);
  return status;
}

}  // namespace

StatusOr<std::vector<TypedValue>> EvaluateOperands(
    std::span<const sql::ExpressionPointer> expressions, std::string_view plan_key,
    const Request& request) {
  std::vector<TypedValue> results(expressions.size());
  absl::InlinedVector<size_t, 4> planned_indexes;
  for (size_t i = 0; i < expressions.size(); ++i) {
    if (std::optional<TypedValue> result = FindSimpleOperand(*expressions[i], request)) {
      results[i] = *std::move(result);
    } else {
      planned_indexes.push_back(i);
    }
  }
  if (planned_indexes.empty()) return results;
  Session& session = request.session;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    const planner::PlanContext context = MakeExpressionContext(request);
    PlanPointer plan = plan_key.empty() ? nullptr : FindCachedPlan(plan_key, context, session);
    if (plan == nullptr) {
      sql::DoStatement values;
      for (const size_t index : planned_indexes) values.expressions.push_back(expressions[index]);
      const sql::Statement statement{std::move(values),
                                     static_cast<uint32_t>(request.parameters.size())};
      TL_ASSIGN_OR_RETURN(plan, session.compiler().Plan(statement, context));
      if (!plan_key.empty()) CachePlan(plan_key, context, plan, session);
    }
    FirstRowSink sink;
    TL_RETURN_IF_ERROR(ExecutePlan(*plan, request, &sink).status());
    for (size_t i = 0; i < sink.values.size(); ++i) {
      results[planned_indexes[i]] = {std::move(sink.values[i]), plan->columns.types()[i]};
    }
    return OkStatus();
  }));
  return results;
}

Status ExecuteEmbedded(const sql::EmbeddedStatement& embedded, const Request& request) {
  const sql::Statement& statement = *embedded.statement;
  request.session.set_statement_text(embedded.text);
  if (!std::visit([]<typename Node>(const Node&) { return kIsDataStatement<Node>; },
                  statement.node)) {
    return ExecuteParsed(statement, request);
  }
  const auto* select = std::get_if<sql::SelectStatement>(&statement.node);
  return RunWithEmbeddedPlan(embedded, request, [&](const ExecutablePlan& plan) {
    return select == nullptr || select->into_targets.empty()
               ? ExecutePlanForClient(plan, request)
               : SelectIntoTargets(plan, select->into_targets, request);
  });
}

StatusOr<std::vector<DataType>> RunEmbeddedQuery(const sql::EmbeddedStatement& embedded,
                                                 const Request& request,
                                                 execution::ResultSink& sink) {
  request.session.set_statement_text(embedded.text);
  std::vector<DataType> types;
  TL_RETURN_IF_ERROR(RunWithEmbeddedPlan(embedded, request, [&](const ExecutablePlan& plan) {
    types = plan.columns.types();
    return RunQueryPlan(plan, request, sink);
  }));
  return types;
}

}  // namespace twinleaf::aggregator
