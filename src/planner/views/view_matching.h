#ifndef TWINLEAF_PLANNER_VIEWS_VIEW_MATCHING_H_
#define TWINLEAF_PLANNER_VIEWS_VIEW_MATCHING_H_

#include <optional>

#include "plan/node.h"
#include "planner/logical_names.h"

namespace twinleaf::planner {

// Returns the function of the plan::ViewDefinition::measures that can answer `call`, or kNone.
expression::FunctionId GetMeasureFunction(const expression::AggregateCall& call);

// Returns a scan without `filter`, `key_ranges` and `fallback` if the view's groups can replace the
// rows of the table `source` in the grouped `query`, whose FROM clause is `from`. That requires
// that the query has the view's filter, that the view has its aggregates, and that it reads the
// table's columns elsewhere only through the view's keys.
std::optional<plan::ViewScan> MatchView(const plan::ViewDefinition& definition,
                                        const LogicalQuery& query, const JoinGroup& from,
                                        const Source& source);

// Returns the plan::ViewScan::key_ranges for `conjuncts`. It adds a slot for each key.
StatusOr<std::vector<plan::IndexRange>> FindViewRanges(const plan::ViewScan& scan,
                                                       const ExpressionList& conjuncts,
                                                       const Source& source, SlotTable& slots);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_VIEWS_VIEW_MATCHING_H_
