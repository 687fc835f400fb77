#ifndef TWINLEAF_PLANNER_OPTIMIZER_AMBIGUOUS_KEYS_H_
#define TWINLEAF_PLANNER_OPTIMIZER_AMBIGUOUS_KEYS_H_

#include "planner/binder/bound_query.h"

// Routes and index orders assume that an equality fixes its column. But a local time that the time
// zone repeats equals two TIMESTAMP keys, and a DOUBLE from 2^53 equals several integers.
namespace twinleaf::planner {

// Returns `conjuncts` of the table `source` in a form in which no such value fixes a key column.
// If they identify a row only by a unique key with a local time, that time is its first instant.
//
// Local times are rewritten only for plan::Statement::repeated_time_plan. For the main plan, they
// are added to `state.assumed_local_times`.
StatusOr<ExpressionList> ExpandAmbiguousKeys(const Source& source, const ExpressionList& conjuncts,
                                             PlanningState& state);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_OPTIMIZER_AMBIGUOUS_KEYS_H_
