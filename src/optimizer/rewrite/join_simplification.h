#ifndef TWINLEAF_OPTIMIZER_REWRITE_JOIN_SIMPLIFICATION_H_
#define TWINLEAF_OPTIMIZER_REWRITE_JOIN_SIMPLIFICATION_H_

#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// Turns outer joins into inner ones where it can, and adds the conditions that follow from
// disjunctions and from equalities with constants.
void SimplifyJoins(JoinGroup& group);

// Returns whether `conjuncts` reject every row for which the outer join `source` finds a match.
bool KeepsOnlyUnmatchedRows(const Source& source, const ExpressionList& conjuncts);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_JOIN_SIMPLIFICATION_H_
