#ifndef TWINLEAF_PLANNER_IMPLICIT_ORDER_H_
#define TWINLEAF_PLANNER_IMPLICIT_ORDER_H_

#include "logical/statement.h"
#include "planner/logical_names.h"

// Without ORDER BY, MySQL returns rows in the order of the index that it reads, and applications
// have come to rely on it. These functions restore that order across partitions.
// See journal/design/implicit-order.md.
namespace twinleaf::planner {

// Gives `query` the order of an index if it takes the first rows of one table in several
// partitions.
void OrderLimitedRows(LogicalQuery& query, const LogicalStatement& statement);

// Calls OrderLimitedRows() for the blocks within `root`, and for those of all subqueries.
void OrderNestedLimitedRows(const LogicalQuery& root, const LogicalStatement& statement);

// Gives the rows of `query`, however many, the order of the indexes that it reads, with the tables
// of a join in their written order. It keeps an ORDER BY, and does not order groups.
void OrderAllRows(LogicalQuery& query, const LogicalStatement& statement);

// Returns `root`, the unresolved plan of `query`, with a plan::SortIfSmall if it needs one.
plan::NodePointer OrderSmallResult(const LogicalQuery& query, plan::NodePointer root,
                                   const LogicalStatement& statement);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_IMPLICIT_ORDER_H_
