#ifndef TWINLEAF_BINDER_INDEXED_EXPRESSIONS_H_
#define TWINLEAF_BINDER_INDEXED_EXPRESSIONS_H_

#include "binder/binding_state.h"

namespace twinleaf::binder {

class ExpressionBinder;

// Replaces the compared operands and the sort keys of `query` that repeat the expression of an
// indexed generated column by that column, so that its index can serve them. It leaves those
// for which the column could give another result.
Status SubstituteIndexedExpressions(LogicalQuery& query, ExpressionBinder& expressions,
                                    BindingState& state);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_INDEXED_EXPRESSIONS_H_
