#include "planner/planner.h"

#include <variant>

#include "planner/explain.h"
#include "planner/statement_planner.h"

namespace twinleaf::planner {
namespace {

// Returns `SELECT values`, with NULL for DEFAULT.
sql::Query MakeSelect(const sql::ExpressionList& values) {
  sql::Select select;
  for (const sql::ExpressionPointer& value : values) {
    const bool is_default =
        value->kind == sql::Expression::Kind::kDefault && value->arguments.empty();
    select.items.push_back({is_default ? std::make_shared<sql::Expression>() : value});
  }
  return {.body = std::move(select)};
}

Status PlanWith(const sql::Statement& statement, StatementPlanner& planner) {
  return std::visit(
      [&]<typename Node>(const Node& node) -> Status {
        if constexpr (std::is_same_v<Node, sql::DoStatement>) {
          return planner.Plan(MakeSelect(node.expressions), /*is_for_variables=*/true);
        } else if constexpr (std::is_same_v<Node, sql::SetStatement>) {
          sql::ExpressionList values;
          for (const auto& assignment : node.assignments) values.push_back(assignment.value);
          return planner.Plan(MakeSelect(values), /*is_for_variables=*/true);
        } else if constexpr (requires { planner.Plan(node); }) {
          return planner.Plan(node);
        } else {
          return MakeUnsupportedError("a query plan for this kind of statement");
        }
      },
      statement.node);
}

// Plans `statement` with guesses, and again with statistics if that plan needs them.
StatusOr<std::unique_ptr<StatementPlanner>> RunPlanner(const sql::Statement& statement,
                                                       const PlanContext& context) {
  constexpr size_t kMaxReplannedParameterCount = 50'000;
  auto planner = std::make_unique<StatementPlanner>(context, /*uses_statistics=*/false);
  TL_RETURN_IF_ERROR(PlanWith(statement, *planner));
  if (planner->needs_statistics() && context.statistics != nullptr &&
      context.parameter_stage != ParameterStage::kUntyped &&
      context.parameters.size() <= kMaxReplannedParameterCount) {
    planner = std::make_unique<StatementPlanner>(context, /*uses_statistics=*/true);
    TL_RETURN_IF_ERROR(PlanWith(statement, *planner));
  }
  return planner;
}

StatusOr<StatementPlan> PlanExplain(const sql::Statement& statement, const PlanContext& context) {
  TL_ASSIGN_OR_RETURN(const auto planner, RunPlanner(statement, context));
  StatementPlan explained = planner->TakePlan();
  plan::Values lines{.slots = {0}};
  const DataType type = DataType::Text(kMediumTextLength).WithNullable(false);
  for (const std::string& line : ExplainPlan(explained, planner->slots(), context)) {
    lines.rows.push_back({expression::MakeConstant(Value::String(line), type)});
  }
  return StatementPlan{
      .statement = {.body = plan::Query{MakeNode(std::move(lines)), {0}}, .slot_types = {type}},
      .columns = {{.name = "EXPLAIN", .type = type}},
      .table_uses = std::move(explained.table_uses),
      .estimate_inputs = std::move(explained.estimate_inputs),
      .is_cacheable = false};
}

}  // namespace

StatusOr<StatementPlan> PlanStatement(const sql::Statement& statement, const PlanContext& context) {
  if (const auto* explain = std::get_if<sql::ExplainStatement>(&statement.node)) {
    return PlanExplain(*explain->statement, context);
  }
  TL_ASSIGN_OR_RETURN(const auto planner, RunPlanner(statement, context));
  return planner->TakePlan();
}

StatusOr<StatementPlan> PlanQuery(const sql::Query& query, const PlanContext& context) {
  StatementPlanner planner(context, /*uses_statistics=*/false);
  TL_RETURN_IF_ERROR(planner.Plan(query));
  return planner.TakePlan();
}

StatusOr<expression::ExpressionPtr> BindTableExpression(const sql::Expression& expression,
                                                        const catalog::Table& table) {
  const PlanContext context;
  PlanningState state{.max_work = context.max_work};
  StatementPlan unused_plan;
  Binder binder(context, state, unused_plan);
  const BoundFrom from = binder.tables().BindTable(std::make_shared<catalog::Table>(table),
                                                   table.name, Source::Kind::kTable);
  Scope row = StatementPlanner::MakeRowScope(*from.group.sources[0], state.slots);
  return binder.expressions().BindExpression(expression, row);
}

}  // namespace twinleaf::planner
