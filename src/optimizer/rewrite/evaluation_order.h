#ifndef TWINLEAF_OPTIMIZER_REWRITE_EVALUATION_ORDER_H_
#define TWINLEAF_OPTIMIZER_REWRITE_EVALUATION_ORDER_H_

#include <optional>

#include "optimizer/logical_names.h"

// Finds the clauses that must see their rows in the order of the result.
namespace twinleaf::optimizer {

struct OrderedAssignments {
  LogicalQuery sorted_input;  // Without the outputs and the limit.
  ExpressionList deferred_conditions;
};

// Splits `query` so that the conditions that assign session state are evaluated in the order of the
// result, and only up to its limit, as a single server's index scan would. Returns nothing if that
// does not apply.
std::optional<OrderedAssignments> DeferAssignments(const LogicalQuery& query,
                                                   const LogicalStatement& statement);

// Returns the order in which the windows of `query` get their rows, if none has keys and the order
// matters to one: that of GROUP BY, or without grouping that of ORDER BY. MySQL has this order if
// it reads an index for the clause. Otherwise returns no keys.
std::vector<OrderKey> GetWindowInputOrder(const LogicalQuery& query);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_EVALUATION_ORDER_H_
