#ifndef TWINLEAF_OPTIMIZER_REWRITE_COMMON_TABLES_H_
#define TWINLEAF_OPTIMIZER_REWRITE_COMMON_TABLES_H_

#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// Makes all references to a common table see the same rows, and empties `statement.common_blocks`.
//
// No condition can be pushed into a block with a LIMIT or a volatile function. Such a block runs
// once, and the aggregator keeps its rows. Any other block is planned for each reference, with the
// conditions of that reference, so its aggregates and windows are made independent of the order in
// which a plan reads the rows. See journal/design/common-tables.md.
Status UnifyCommonTables(LogicalStatement& statement);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_COMMON_TABLES_H_
