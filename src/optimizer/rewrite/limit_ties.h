#ifndef TWINLEAF_OPTIMIZER_REWRITE_LIMIT_TIES_H_
#define TWINLEAF_OPTIMIZER_REWRITE_LIMIT_TIES_H_

#include "optimizer/logical_names.h"

// Which of several tied rows pass a LIMIT depends on the plan. A query block that is planned more
// than once therefore needs an order without ties. Both functions are idempotent.
namespace twinleaf::optimizer {

// If `query` has a LIMIT, appends sort keys until its tied rows have equal outputs. They follow the
// index that has the order of `query`, if there is one, so that the scan still stops early.
// Without ORDER BY, the rows of a set operation, a recursion, JSON_TABLE() or a window keep their
// order, also in a join, and the operands get the keys.
void BreakLimitTies(LogicalQuery& query, const SlotTable& slots);

// Calls BreakLimitTies() for all blocks of each subquery that `root` uses several times: through an
// alias, a column of a merged derived table, or the fields of a row.
void BreakTiesOfRepeatedSubqueries(const LogicalQuery& root, const LogicalStatement& statement);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_LIMIT_TIES_H_
