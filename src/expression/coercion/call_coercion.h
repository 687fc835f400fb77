#ifndef TWINLEAF_EXPRESSION_COERCION_CALL_COERCION_H_
#define TWINLEAF_EXPRESSION_COERCION_CALL_COERCION_H_

#include <string_view>

#include "expression/expression.h"

namespace twinleaf::expression {

// MakeCall() for a call as the statement wrote it. MySQL converts some operands of comparisons,
// BETWEEN, IN, CASE and NULLIF by rules that depend on all operands, or on whether one is a column.
// ROUND and its relatives read a date or time as a DOUBLE. This adds those conversions as
// arguments, so key lookups see them and rewrites keep them.
//
// `is_stored` marks a part of a view or table definition. That is exempt from CheckOperandTypes(),
// because it must stay usable if an earlier release has accepted it.
StatusOr<ExpressionPtr> MakeCoercedCall(std::string_view name, ExpressionList arguments,
                                        bool is_stored = false);

// Returns `value` as the default or ON UPDATE value of a column. There, CURRENT_TIMESTAMP gives a
// TIMESTAMP the instant itself, where NOW() gives a local time that the time zone can repeat.
StatusOr<ExpressionPtr> MakeAutomaticValue(ExpressionPtr value, const DataType& column);

// Returns `operand` as a DATETIME if a function computes it as a TIMESTAMP. MySQL compares and
// sorts such a result by its local time.
ExpressionPtr ConvertComputedTimestamp(ExpressionPtr operand);

// Returns `value` as a condition. A JSON value is true unless it is the number 0.
ExpressionPtr MakeCondition(ExpressionPtr value);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_CALL_COERCION_H_
