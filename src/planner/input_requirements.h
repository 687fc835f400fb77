#ifndef TWINLEAF_PLANNER_INPUT_REQUIREMENTS_H_
#define TWINLEAF_PLANNER_INPUT_REQUIREMENTS_H_

#include <optional>
#include <vector>

#include "planner/access_path.h"
#include "planner/bound_query.h"
#include "planner/stream.h"

// Finds out which rows of its FROM clause a query needs, so that scans can leave out the others.
namespace twinleaf::planner {

// Returns whether `query` needs only the first rows of its input.
bool ReadsPrefix(const BoundQuery& query);

// If `group`, the input of `query`, is one derived table, returns a query for its rows within the
// limit of `query`.
std::optional<BoundQuery> PushLimitIntoDerived(const BoundQuery& query, const JoinGroup& group);

// Returns the order of its input that would save `query` a sort, or let it stop early.
OrderRequest GetOrderRequest(const BoundQuery& query, Estimator& estimator);

// If all aggregates of `query` are MIN or MAX of a column, returns the distinct orders whose first
// rows without NULL decide them. Otherwise returns none.
std::vector<plan::SortKey> GetExtremumOrders(const BoundQuery& query);

// Ends `input`, which has the order of GetOrderRequest(), after the groups or distinct rows within
// the limit of `query`, if it has any.
void ApplyGroupLimit(const BoundQuery& query, Stream& input);

// Makes `input` a loose index scan, if it is the scan of a table and one row of each group decides
// the result of `query`.
void ApplyLooseScan(const BoundQuery& query, Stream& input);

// Keeps `input`, the plan of `group`, from starting if the conditions contradict each other.
void ApplyPrecondition(const JoinGroup& group, const SlotTable& slots, Stream& input);

// If `stream` is a scan of several partitions with a row goal and no locks, closes it so that it
// keeps its order and reads only as far as its consumer does.
void ApplyPagination(SlotTable& slots, Stream& stream);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_INPUT_REQUIREMENTS_H_
