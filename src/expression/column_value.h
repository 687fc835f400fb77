#ifndef TWINLEAF_EXPRESSION_COLUMN_VALUE_H_
#define TWINLEAF_EXPRESSION_COLUMN_VALUE_H_

#include "expression/expression.h"

// Decides whether a TIMESTAMP column receives an instant or a local time. They differ in the hour
// that a time zone repeats, where a local time means the first of two instants.
namespace twinleaf::expression {

// Returns `value` as the default or ON UPDATE value of a column. There, CURRENT_TIMESTAMP gives the
// instant, where NOW() gives the local time.
StatusOr<ExpressionPtr> MakeAutomaticValue(ExpressionPtr value, const DataType& column);

// Returns `value` as a statement assigns it to another column. `origin` is the expression that
// computes it. MySQL passes a parameter and a TIMESTAMP through their local time. It keeps the
// instant only for a column of the same size, and only if sql_mode allows zero dates.
StatusOr<ExpressionPtr> MakeAssignedValue(ExpressionPtr value, const ExpressionPtr& origin,
                                          const DataType& column);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COLUMN_VALUE_H_
