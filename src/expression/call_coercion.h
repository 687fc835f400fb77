#ifndef TWINLEAF_EXPRESSION_CALL_COERCION_H_
#define TWINLEAF_EXPRESSION_CALL_COERCION_H_

#include <string_view>

#include "expression/expression.h"

namespace twinleaf::expression {

// MakeCall() for a call as the statement wrote it. MySQL converts some operands of comparisons,
// BETWEEN, IN, CASE and NULLIF by rules that depend on all operands, or on whether one is a column.
// ROUND and its relatives read a date or time as a DOUBLE. This adds those conversions as
// arguments, so key lookups see them and rewrites keep them.
StatusOr<ExpressionPtr> MakeCoercedCall(std::string_view name, ExpressionList arguments);

// If `date` has a date and `text` is a literal text, adds an expression to `checks` that reads no
// row and fails as a comparison of the two would. `is_list_item` selects the rules of BETWEEN and
// IN.
Status AddDateLiteralCheck(const ExpressionPtr& date, const ExpressionPtr& text, bool is_list_item,
                           ExpressionList* checks);

// Returns `operand` as a DATETIME if a function computes it as a TIMESTAMP. MySQL compares and
// sorts such a result by its local time.
ExpressionPtr ConvertComputedTimestamp(ExpressionPtr operand);

// Returns `value` as a condition. A JSON value is true unless it is the number 0.
ExpressionPtr MakeCondition(ExpressionPtr value);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_CALL_COERCION_H_
