#ifndef TWINLEAF_PLANNER_WRITES_SAFE_UPDATES_H_
#define TWINLEAF_PLANNER_WRITES_SAFE_UPDATES_H_

#include "binder/plan_context.h"
#include "logical/statement.h"
#include "planner/logical_names.h"

namespace twinleaf::planner {

// Returns whether sql_safe_updates refuses the UPDATE or DELETE of the rows of `query`: it has no
// LIMIT, and no index restricts the rows of a written table, either by constants or by the columns
// of another restricted table. The result depends on the parameters and user variables of
// `context`, but not on statistics or on the chosen plan.
bool IsUnrestrictedWrite(const LogicalQuery& query, const LogicalStatement& statement,
                         const binder::PlanContext& context);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_WRITES_SAFE_UPDATES_H_
