#ifndef TWINLEAF_PLANNER_BINDER_VOLATILE_TABLES_H_
#define TWINLEAF_PLANNER_BINDER_VOLATILE_TABLES_H_

#include "planner/binder/bound_query.h"

// MySQL fills a derived table with RAND(), UUID() or an assignment once, before it reads any of its
// rows. That takes memory on the aggregator, so it is done only where a result can depend on it.
namespace twinleaf::planner {

// Sets Source::is_read_once for the uncorrelated volatile derived tables of `subquery`, and
// `subquery.is_deterministic` if nothing else in it varies.
void MarkVolatileTables(BoundSubquery& subquery, const PlanningState& state);

// Returns whether the derived table `query` assigns a user variable that is read outside it.
bool AssignsOuterVariable(const BoundQuery& query, const PlanningState& state);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_BINDER_VOLATILE_TABLES_H_
