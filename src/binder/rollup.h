#ifndef TWINLEAF_BINDER_ROLLUP_H_
#define TWINLEAF_BINDER_ROLLUP_H_

#include "binder/scope.h"

// Binds GROUP BY ... WITH ROLLUP. Two names of one value are different keys there, because a
// subtotal makes only one of them NULL.
namespace twinleaf::binder {

// Gives each column of `scope` that repeats the value of an earlier one a slot of its own.
void SeparateEqualColumns(SlotTable& slots, Scope& scope);

// Gives `output`, a select item of `scope` that GROUP BY names next, a slot of its own if another
// item and an earlier key have its value.
void SeparateEqualOutput(Output& output, SlotTable& slots, Scope& scope);

// Returns the query of `scope` with the original values in place of those slots.
StatusOr<LogicalQuery> MergeEqualColumns(const Scope& scope);

// Sets LogicalQuery::rollup for the query of `scope`, and makes the clauses after the grouping read
// its keys.
Status BindRollup(Scope& scope, LogicalStatement& statement);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_ROLLUP_H_
