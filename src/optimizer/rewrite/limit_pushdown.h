#ifndef TWINLEAF_OPTIMIZER_REWRITE_LIMIT_PUSHDOWN_H_
#define TWINLEAF_OPTIMIZER_REWRITE_LIMIT_PUSHDOWN_H_

#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// For `root` and each block within it that only takes the first rows of a derived table or of a
// UNION ALL, gives that table or each operand a limit too, which can then reach the leaves.
void PushLimitsIntoDerivedTables(const LogicalQuery& root, const LogicalStatement& statement);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_LIMIT_PUSHDOWN_H_
