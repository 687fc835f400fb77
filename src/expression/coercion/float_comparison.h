#ifndef TWINLEAF_EXPRESSION_COERCION_FLOAT_COMPARISON_H_
#define TWINLEAF_EXPRESSION_COERCION_FLOAT_COMPARISON_H_

#include <string_view>

#include "expression/expression.h"

// Comparisons of FLOAT(M,D) and DOUBLE(M,D). If both operands have a fixed scale, MySQL takes them
// for equal when they differ by less than half a unit of the last digit. These functions express
// that by exact comparisons, so keys, routes and hash joins need no tolerance.
namespace twinleaf::expression {

// Returns whether the call compares with a tolerance. IN, BETWEEN and CASE never do.
bool IsFixedScaleComparison(std::string_view name, const ExpressionList& arguments);
// MakeCall() for such a call.
StatusOr<ExpressionPtr> MakeFixedScaleComparison(std::string_view name, ExpressionList arguments);

// Applies the rule of WHERE, ON and HAVING: such a column equals a constant of any type if it would
// store all digits of the constant as its own value.
StatusOr<ExpressionPtr> ConvertFloatConstants(const ExpressionPtr& condition);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_FLOAT_COMPARISON_H_
