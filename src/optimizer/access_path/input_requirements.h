#ifndef TWINLEAF_OPTIMIZER_ACCESS_PATH_INPUT_REQUIREMENTS_H_
#define TWINLEAF_OPTIMIZER_ACCESS_PATH_INPUT_REQUIREMENTS_H_

#include <optional>
#include <vector>

#include "optimizer/access_path/access_path.h"

// Finds out which rows of its FROM clause a query needs, so that scans can leave out the others.
namespace twinleaf::optimizer {

// Returns the order of its input that would save `query` a sort, or let it stop early.
OrderRequest GetOrderRequest(const LogicalQuery& query, Estimator* estimator = nullptr);

// If all aggregates of `query` are MIN or MAX of a column, returns the distinct orders whose first
// rows without NULL decide them. Otherwise returns none.
std::vector<plan::SortKey> GetExtremumOrders(const LogicalQuery& query);

// Returns whether the result of `query` comes from the input rows with the first offset + count
// values of its sort keys.
bool NeedsOnlyFirstGroups(const LogicalQuery& query);

// Returns `scan`, the input of `query`, as a loose index scan, if one row of each group decides the
// result. With `is_ordered`, the scan must keep its order.
std::optional<plan::Scan> ChooseLooseScan(const LogicalQuery& query, const plan::Scan& scan,
                                          bool is_ordered);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_ACCESS_PATH_INPUT_REQUIREMENTS_H_
