#ifndef TWINLEAF_PLANNER_PLANNER_H_
#define TWINLEAF_PLANNER_PLANNER_H_

#include "base/status.h"
#include "expression/expression.h"
#include "planner/plan_context.h"
#include "sql/ast.h"

// Turns syntax trees into distributed plans. Errors have MySQL's numbers.
namespace twinleaf::planner {

// Plans SELECT, INSERT, REPLACE, UPDATE and DELETE, and these:
//   EXPLAIN     a Query that returns the text of the plan, one line in each row
//   DO, SET     a Query with one row: a column for each expression or assigned value (NULL for
//               DEFAULT)
//   LOAD DATA   an Insert whose source reads one VirtualScan, with a string column for each field
StatusOr<StatementPlan> PlanStatement(const sql::Statement& statement, const PlanContext& context);

StatusOr<StatementPlan> PlanQuery(const sql::Query& query, const PlanContext& context);

// Binds a default, CHECK or generation expression. Column `i` of `table` is slot `i`.
StatusOr<expression::ExpressionPtr> BindTableExpression(const sql::Expression& expression,
                                                        const catalog::Table& table);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_PLANNER_H_
