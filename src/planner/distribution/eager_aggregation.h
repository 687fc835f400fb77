#ifndef TWINLEAF_PLANNER_DISTRIBUTION_EAGER_AGGREGATION_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_EAGER_AGGREGATION_H_

#include "plan/node.h"

namespace twinleaf::planner {

// `input` is a plan that `aggregate` is to be put on. If it joins the rows of a scan, on the
// aggregator or with hash tables in a partition, and the functions read only that scan, returns a
// variant in which the leaves first combine the rows that the joins and `aggregate` cannot tell
// apart. `aggregate` must then merge states. Otherwise returns null.
plan::NodePointer AggregateBeforeJoins(const plan::NodePointer& input,
                                       const plan::Aggregate& aggregate);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_EAGER_AGGREGATION_H_
