#ifndef TWINLEAF_PLANNER_PLANNER_H_
#define TWINLEAF_PLANNER_PLANNER_H_

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "binder/plan_context.h"
#include "binder/statement_properties.h"
#include "expression/expression.h"
#include "logical/result_column.h"
#include "optimizer/statistics/estimate_inputs.h"
#include "plan/statement.h"
#include "sql/ast.h"

// Turns syntax trees into distributed plans. Errors have MySQL's numbers.
namespace twinleaf::planner {

using binder::kMaxPlanningWork;
using binder::ParameterStage;
using binder::PlanContext;
using binder::PlanSettings;
using binder::TableOperation;
using binder::TableUse;
using binder::TableVisibility;
using binder::VariableSource;
using binder::VirtualTableFinder;
using logical::ResultColumn;

// One line of the text of a plan.
struct PlanLine {
  std::string text;
  uint32_t measurement_id = 0;  // See plan::Node.
  bool calls_leaves = false;
};

struct StatementPlan : binder::StatementProperties {
  plan::Statement statement;
  std::vector<ResultColumn> columns;   // Of a plan::Query.
  bool is_unrestricted_write = false;  // UPDATE or DELETE without a key range or a LIMIT
  size_t work = 0;                     // The planning steps, with which the size of the plan grows.
  // Distinct. Empty unless statistics could change the plan, and no key routes one of its calls.
  std::vector<catalog::TablePointer> estimated_tables;
  std::shared_ptr<const optimizer::EstimateInputs> estimate_inputs;  // Null without statistics.
  std::vector<PlanLine> measured_lines;  // Only with PlanContext::measures_operators.
};

// Plans SELECT, INSERT, REPLACE, UPDATE and DELETE, and these:
//   EXPLAIN     a Query that returns the text of the plan, one line in each row
//   DO, SET     a Query with one row: a column for each expression or assigned value (NULL for
//               DEFAULT)
//   LOAD DATA   an Insert whose source reads one VirtualScan, with a string column for each field
StatusOr<StatementPlan> PlanStatement(const sql::Statement& statement, const PlanContext& context);

// `is_stored` marks the definition of an existing view; see expression::MakeCoercedCall().
StatusOr<StatementPlan> PlanQuery(const sql::Query& query, const PlanContext& context,
                                  bool is_stored = false);

// Binds a default, CHECK or generation expression. Column `i` of `table` is slot `i`.
StatusOr<expression::ExpressionPtr> BindTableExpression(const sql::Expression& expression,
                                                        const catalog::Table& table);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_PLANNER_H_
