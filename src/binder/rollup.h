#ifndef TWINLEAF_BINDER_ROLLUP_H_
#define TWINLEAF_BINDER_ROLLUP_H_

#include <map>

#include "base/status.h"
#include "binder/logical_names.h"

namespace twinleaf::binder {

// The arguments of each call of GROUPING(), by the slot that stands for the call.
using GroupingCalls = std::map<Slot, ExpressionList>;

// Turns `query`, which was written WITH ROLLUP, into plain grouping: each input row is joined with
// the levels 0 to n, and at level k the keys after the first k are NULL.
Status ExpandRollup(const GroupingCalls& calls, LogicalStatement& statement, LogicalQuery& query);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_ROLLUP_H_
