#ifndef TWINLEAF_OPTIMIZER_REWRITE_PREDICATE_PUSHDOWN_H_
#define TWINLEAF_OPTIMIZER_REWRITE_PREDICATE_PUSHDOWN_H_

#include "optimizer/logical_names.h"

// Moves conditions into derived tables and set operations, where they can select indexes and
// partitions.
namespace twinleaf::optimizer {

struct ConjunctSplit {
  ExpressionList pushed;
  ExpressionList remaining;  // They must filter the result.
};

// Pushes the conjuncts by which filtering the input of `query` equals filtering its result.
ConjunctSplit PushIntoQuery(const ExpressionList& conjuncts, const LogicalQuery& query);

// Pushes the conjuncts that each branch of the set operation `source` should apply.
ConjunctSplit PushIntoSetOperation(const ExpressionList& conjuncts, const Source& source);

// Pushes the conjuncts for whose types `branch` converts no column. They then read the outputs of
// its query.
StatusOr<ConjunctSplit> PushIntoBranch(const ExpressionList& conjuncts, const Source& source,
                                       const Branch& branch);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_PREDICATE_PUSHDOWN_H_
