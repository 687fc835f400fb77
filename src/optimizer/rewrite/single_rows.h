#ifndef TWINLEAF_OPTIMIZER_REWRITE_SINGLE_ROWS_H_
#define TWINLEAF_OPTIMIZER_REWRITE_SINGLE_ROWS_H_

#include <optional>

#include "logical/statement.h"
#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// A query whose result is that of `rest` for the only row of `row`, if there is one.
struct SingleRowSplit {
  JoinGroup row;
  LogicalQuery rest;
};

// Takes the sources with at most one row out of `query`, which has a limit and the further
// conditions `conjuncts`. Their columns are then constants, so another table can be read in index
// order up to the limit, as for a page that starts at a cursor row. Returns nothing if `query` has
// no such source, or no other.
std::optional<SingleRowSplit> SplitOffSingleRows(const LogicalQuery& query,
                                                 const ExpressionList& conjuncts,
                                                 const LogicalStatement& statement);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_SINGLE_ROWS_H_
