#ifndef TWINLEAF_PLANNER_EXPLAIN_H_
#define TWINLEAF_PLANNER_EXPLAIN_H_

#include <string>
#include <vector>

#include "planner/logical_names.h"
#include "planner/planner.h"

namespace twinleaf::planner {

// Returns one line for each node of `statement`, indented below its consumer. A Remote line names
// its partitions if they follow from constants and `context.parameters`. With
// `context.measures_operators`, it also gives the nodes their measurement ids.
std::vector<PlanLine> ExplainPlan(const plan::Statement& statement, const SlotTable& slots,
                                  const PlanContext& context);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_EXPLAIN_H_
