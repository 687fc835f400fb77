#ifndef TWINLEAF_BINDER_ROUNDED_COMPARISON_H_
#define TWINLEAF_BINDER_ROUNDED_COMPARISON_H_

#include "binder/scope.h"

// A FLOAT(M,D) or DOUBLE(M,D) can hold further digits; see types/copied_number.h. MySQL ignores
// them when it compares two such columns, except in a join through an index.
namespace twinleaf::binder {

// `operands` has the values of `left` and `right`. Rounds both if the columns have one such type
// and scale, unless an index can join them. The coercion rules handle all other pairs.
Status RoundComparedColumns(const ScopeColumn& left, const ScopeColumn& right,
                            ExpressionList& operands);
// The same for the `operands` of any comparison in `scope`.
Status RoundComparedColumns(const Scope& scope, ExpressionList& operands);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_ROUNDED_COMPARISON_H_
