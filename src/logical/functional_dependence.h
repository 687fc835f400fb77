#ifndef TWINLEAF_LOGICAL_FUNCTIONAL_DEPENDENCE_H_
#define TWINLEAF_LOGICAL_FUNCTIONAL_DEPENDENCE_H_

#include "logical/query.h"

namespace twinleaf::logical {

// Returns the slots of the FROM clause of `query` that can differ within a group. With
// `has_rollup`, no column depends on the group keys.
SlotSet FindVaryingSlots(const LogicalQuery& query, bool has_rollup);

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_FUNCTIONAL_DEPENDENCE_H_
