#ifndef TWINLEAF_OPTIMIZER_REWRITE_IMPLIED_CONDITIONS_H_
#define TWINLEAF_OPTIMIZER_REWRITE_IMPLIED_CONDITIONS_H_

#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// An OR that reads several sources can be evaluated only after their join. This adds the conditions
// that each such OR implies, and that can be evaluated earlier: the comparisons that all its terms
// share, such as a join condition, and one filter for each source that all its terms restrict.
// A second call adds nothing.
void AddConditionsImpliedByDisjunctions(JoinGroup& group);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_IMPLIED_CONDITIONS_H_
