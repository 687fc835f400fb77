#ifndef TWINLEAF_PLANNER_EXPLAIN_H_
#define TWINLEAF_PLANNER_EXPLAIN_H_

#include <string>
#include <vector>

#include "planner/plan_context.h"
#include "planner/slots.h"

namespace twinleaf::planner {

// Returns one line for each node of `plan`, indented below its consumer. A Remote line names
// its partitions if they follow from constants and `context.parameters`. A last line gives the
// estimated rows of each table, if the plan used statistics.
std::vector<std::string> ExplainPlan(const StatementPlan& plan, const SlotTable& slots,
                                     const PlanContext& context);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_EXPLAIN_H_
