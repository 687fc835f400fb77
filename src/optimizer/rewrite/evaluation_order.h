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

// As in MySQL, windows without keys get their rows in the query's order, if that matters to them.
bool SortsBeforeWindows(const LogicalQuery& query);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_EVALUATION_ORDER_H_
