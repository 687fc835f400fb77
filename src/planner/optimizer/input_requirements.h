#ifndef TWINLEAF_PLANNER_OPTIMIZER_INPUT_REQUIREMENTS_H_
#define TWINLEAF_PLANNER_OPTIMIZER_INPUT_REQUIREMENTS_H_

#include <optional>
#include <vector>

#include "planner/binder/bound_query.h"
#include "planner/optimizer/access_path.h"
#include "planner/optimizer/stream.h"

// Finds out which rows of its FROM clause a query needs, so that scans can leave out the others.
namespace twinleaf::planner {

// Returns the order of its input that would save `query` a sort, or let it stop early.
OrderRequest GetOrderRequest(const BoundQuery& query);

// If all aggregates of `query` are MIN or MAX of a column, returns the distinct orders whose first
// rows without NULL decide them. Otherwise returns none.
std::vector<plan::SortKey> GetExtremumOrders(const BoundQuery& query);

// Ends `input`, which has the order of GetOrderRequest(), after the groups or distinct rows within
// the limit of `query`, if it has any.
void ApplyGroupLimit(const BoundQuery& query, Stream& input);

// Makes `input` a loose index scan, if it is the scan of a table and one row of each group decides
// the result of `query`.
void ApplyLooseScan(const BoundQuery& query, Stream& input);

// If `stream` is the ordered scan of several partitions, and takes no locks, closes it so that it
// keeps its order and reads only as far as its consumer does.
void ApplyPagination(SlotTable& slots, Stream& stream);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_OPTIMIZER_INPUT_REQUIREMENTS_H_
