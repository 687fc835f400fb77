#ifndef TWINLEAF_BINDER_SEMI_JOIN_H_
#define TWINLEAF_BINDER_SEMI_JOIN_H_

#include "binder/logical_names.h"

namespace twinleaf::binder {

// Adds `columns IN (uncorrelated query)` to `group` as a join with the query's distinct rows, so
// that either side can drive index lookups in the other. It takes over that query. Returns false
// for any other `conjunct`.
bool TryAddSemiJoin(const Expression& conjunct, LogicalStatement& statement, JoinGroup& group);

// Gives `query` the order of its only derived table, which a semi-join could lose.
void InheritOrder(LogicalQuery& query, SlotTable& slots);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_SEMI_JOIN_H_
