#ifndef TWINLEAF_PLANNER_WRITES_UPSERT_READS_H_
#define TWINLEAF_PLANNER_WRITES_UPSERT_READS_H_

#include <vector>

#include "planner/logical_names.h"

// Predicts when MySQL reads the `target` table for a subquery of ON DUPLICATE KEY UPDATE, which
// decides the rows of the statement that the subquery sees.
namespace twinleaf::planner {

// Returns whether `group` has `target`, also in its derived tables.
bool HasTable(const JoinGroup& group, TableId target);

// Returns whether MySQL's optimizer reads all that `subquery` needs of `target`: a derived table of
// one row, the row of a constant key, or the ends of indexes. `parameters` has the values of LIMIT.
bool IsReadInAdvance(const LogicalSubquery& subquery, TableId target, RowView parameters);

// Returns the occurrences of `target` in the views and derived tables of `subquery` that MySQL does
// not keep in a temporary table: the merged views and the correlated derived tables.
std::vector<const Source*> FindRepeatedReads(const LogicalSubquery& subquery, TableId target);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_WRITES_UPSERT_READS_H_
