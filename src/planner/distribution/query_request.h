#ifndef TWINLEAF_PLANNER_DISTRIBUTION_QUERY_REQUEST_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_QUERY_REQUEST_H_

#include <optional>

#include "planner/logical_names.h"

namespace twinleaf::planner {

// What the consumer of a query block adds to it.
struct QueryRequest {
  ExpressionList conjuncts;  // Added to WHERE.
  // If set, the query is run for this many values of `outer_slots`, so it should read its tables
  // once and keep them on the aggregator.
  std::optional<double> run_count;
  SlotSet outer_slots;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_QUERY_REQUEST_H_
