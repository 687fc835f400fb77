#include "planner/planner.h"

#include <variant>

#include "planner/explain.h"
#include "planner/statement_planner.h"
#include "planner/writes/cascade_targets.h"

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

StatusOr<StatementPlan> PlanExplain(const sql::ExplainStatement& explain,
                                    const PlanContext& context) {
  StatementPlanner planner(context);
  std::vector<std::string> text;
  if (explain.is_logical) planner.RecordLogicalPlan(&text);
  TL_RETURN_IF_ERROR(PlanWith(*explain.statement, planner));
  StatementPlan explained = planner.TakePlan();
  if (!explain.is_logical) {
    for (PlanLine& line : ExplainPlan(explained.statement, planner.slots(), context)) {
      text.push_back(std::move(line.text));
    }
  }
  if (text.empty()) text = {"Values"};  // INSERT ... VALUES has no query block.
  plan::Values lines{.slots = {0}};
  const DataType type = DataType::Text(kMediumTextLength).WithNullable(false);
  for (const std::string& line : text) {
    lines.rows.push_back({expression::MakeConstant(Value::String(line), type)});
  }
  StatementPlan result;
  result.statement = {.body = plan::Query{MakeNode(std::move(lines)), {0}}, .slot_types = {type}};
  result.columns = {{.name = "EXPLAIN", .type = type}};
  result.table_uses = std::move(explained.table_uses);
  result.indirect_table_uses = std::move(explained.indirect_table_uses);
  result.definer_uses = std::move(explained.definer_uses);
  result.estimated_tables = std::move(explained.estimated_tables);
  result.is_cacheable = false;
  return result;
}

StatusOr<StatementPlan> PlanVariant(const sql::Statement& statement, const PlanContext& context,
                                    bool has_repeated_times) {
  std::optional<StatementPlanner> planner;
  const auto run_planner = [&](bool folds_null_variables, bool merges_volatile_tables) {
    planner.emplace(context);
    if (has_repeated_times) planner->ExpectRepeatedTimes();
    if (folds_null_variables) planner->binder().variables().EnableNullVariableFolding();
    if (merges_volatile_tables) planner->binder().common_tables().EnableVolatileMerging();
    return PlanWith(statement, *planner);
  };
  // The binder makes two assumptions that a later part of the statement can disprove.
  Status status = run_planner(/*folds_null_variables=*/true, /*merges_volatile_tables=*/true);
  const bool can_fold = !planner->binder().variables().HasInvalidFolding();
  const bool can_merge = !planner->binder().common_tables().HasInvalidMerge();
  if (!can_fold || !can_merge) status = run_planner(can_fold, can_merge);
  TL_RETURN_IF_ERROR(status);
  StatementPlan plan = planner->TakePlan();
  if (context.measures_operators && !has_repeated_times) {
    plan.measured_lines = ExplainPlan(plan.statement, planner->slots(), context);
  }
  // The binder does not see the markers of an unused common table or named window.
  if (context.parameter_stage == ParameterStage::kUntyped &&
      plan.parameter_types.size() < statement.parameter_count) {
    plan.parameter_types.resize(statement.parameter_count, ParameterType::Derive(DataType::Text()));
  }
  if (context.catalog != nullptr) {
    TL_RETURN_IF_ERROR(BindCascadeTargets(*context.catalog, plan.statement));
  }
  return plan;
}

}  // namespace

StatusOr<StatementPlan> PlanStatement(const sql::Statement& statement, const PlanContext& context) {
  if (const auto* explain = std::get_if<sql::ExplainStatement>(&statement.node)) {
    return PlanExplain(*explain, context);
  }
  TL_ASSIGN_OR_RETURN(StatementPlan plan,
                      PlanVariant(statement, context, /*has_repeated_times=*/false));
  if (plan.statement.assumed_local_times.empty()) return plan;
  TL_ASSIGN_OR_RETURN(StatementPlan variant,
                      PlanVariant(statement, context, /*has_repeated_times=*/true));
  plan.work += variant.work + variant.statement.slot_types.size();
  plan.statement.repeated_time_plan =
      std::make_shared<const plan::Statement>(std::move(variant.statement));
  return plan;
}

StatusOr<StatementPlan> PlanQuery(const sql::Query& query, const PlanContext& context,
                                  bool is_stored) {
  StatementPlanner planner(context);
  if (is_stored) planner.binder().MarkAsStored();
  TL_RETURN_IF_ERROR(planner.Plan(query));
  return planner.TakePlan();
}

StatusOr<expression::ExpressionPtr> BindTableExpression(const sql::Expression& expression,
                                                        const catalog::Table& table) {
  const PlanContext context;
  LogicalStatement statement{.max_work = context.max_work};
  binder::StatementProperties unused_properties;
  binder::Binder binder(context, statement, unused_properties);
  binder.MarkAsStored();
  const binder::BoundFrom from = binder.tables().BindTable(std::make_shared<catalog::Table>(table),
                                                           table.name, Source::Kind::kTable);
  binder::Scope row = binder::MakeRowScope(*from.group.sources[0], statement.slots);
  return binder.expressions().BindExpression(expression, row);
}

}  // namespace twinleaf::planner
