#ifndef TWINLEAF_OPTIMIZER_REWRITE_JOIN_SIMPLIFICATION_H_
#define TWINLEAF_OPTIMIZER_REWRITE_JOIN_SIMPLIFICATION_H_

#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// Turns outer joins into inner ones where it can, and adds the equalities with constants that
// follow.
void SimplifyJoins(JoinGroup& group);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_JOIN_SIMPLIFICATION_H_
