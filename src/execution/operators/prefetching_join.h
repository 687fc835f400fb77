#ifndef TWINLEAF_EXECUTION_OPERATORS_PREFETCHING_JOIN_H_
#define TWINLEAF_EXECUTION_OPERATORS_PREFETCHING_JOIN_H_

#include "execution/operator_builder.h"

namespace twinleaf::execution {

// Returns the operator of a batched join whose right side has operators above or between its calls,
// as a correlated subquery has. Returns null if one of those calls is not repeatable.
//
// A trial pass runs the right side for each left row of a batch, discards its rows, and collects
// the lookups that have no result yet. These are then fetched together. After one such pass for
// each call, the right side finds all its results in memory.
OperatorPointer MakePrefetchingJoin(const plan::Join& node, OperatorBuilder& builder);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_PREFETCHING_JOIN_H_
