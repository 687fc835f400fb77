#ifndef TWINLEAF_EXPRESSION_COERCION_COERCION_H_
#define TWINLEAF_EXPRESSION_COERCION_COERCION_H_

#include <string_view>

#include "expression/expression.h"

// The coercion pass. A function's signature converts each argument by itself. Beyond that, MySQL
// converts operands by rules that depend on the other operands, or on whether one is a column, a
// literal or a parameter. The binder applies those rules (rules.cc) once to each call of a
// statement. They insert explicit casts, so key lookups see them and rewrites keep them.
namespace twinleaf::expression {

// MakeCall() after the coercion pass. Gives error 1235 for the mixes of types for which MySQL's
// answer follows no rule.
//
// `is_stored` marks a part of a view or table definition. Such a call is not refused, because it
// must stay usable if an earlier release has accepted it.
StatusOr<ExpressionPtr> MakeCoercedCall(FunctionId function, ExpressionList arguments,
                                        bool is_stored = false);
// The same for a `name` from the statement.
StatusOr<ExpressionPtr> MakeCoercedCall(std::string_view name, ExpressionList arguments,
                                        bool is_stored = false);

// Applies the rules that hold only for a term of WHERE, ON or HAVING.
StatusOr<ExpressionPtr> CoerceConditionTerm(const ExpressionPtr& term);

// Checks the operand of a cast that the statement has.
Status CheckCastOperand(const ExpressionPtr& operand, const DataType& target);

// Returns `value` as the default or ON UPDATE value of a column. There, CURRENT_TIMESTAMP gives a
// TIMESTAMP the instant itself, where NOW() gives a local time that the time zone can repeat.
StatusOr<ExpressionPtr> MakeAutomaticValue(ExpressionPtr value, const DataType& column);

// Returns `operand` as a DATETIME if a function computes it as a TIMESTAMP. MySQL compares and
// sorts such a result by its local time.
ExpressionPtr ConvertComputedTimestamp(const ExpressionPtr& operand);

// Returns whether `function` can return its argument `index`.
bool IsResultArgument(FunctionId function, size_t index, size_t argument_count);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_COERCION_H_
