#ifndef TWINLEAF_OPTIMIZER_REWRITE_AMBIGUOUS_KEYS_H_
#define TWINLEAF_OPTIMIZER_REWRITE_AMBIGUOUS_KEYS_H_

#include "optimizer/logical_names.h"

// Routes and index orders assume that an equality fixes its column. But a local time that the time
// zone repeats equals two TIMESTAMP keys, and a DOUBLE from 2^53 equals several integers.
namespace twinleaf::optimizer {

// Returns `conjuncts` of the table `source` in a form in which no such value fixes a key column.
// If they identify a row only by a unique key with a local time, that time is its first instant.
//
// Local times are rewritten only if `assumed_local_times` is null, which is for
// plan::Statement::repeated_time_plan. Otherwise they are added to that list.
StatusOr<ExpressionList> ExpandAmbiguousKeys(const Source& source, const ExpressionList& conjuncts,
                                             const LogicalStatement& statement,
                                             ExpressionList* assumed_local_times);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_REWRITE_AMBIGUOUS_KEYS_H_
