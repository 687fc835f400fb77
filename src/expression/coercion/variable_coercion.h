#ifndef TWINLEAF_EXPRESSION_COERCION_VARIABLE_COERCION_H_
#define TWINLEAF_EXPRESSION_COERCION_VARIABLE_COERCION_H_

#include <span>
#include <string_view>

#include "expression/expression.h"

// A user variable keeps the type that it had when the statement was planned, although the statement
// can assign it a value of another type. MySQL converts that value directly to what its reader
// needs, so `@total := @total + price` keeps the fraction of a total that started as 0.
namespace twinleaf::expression {

// If `operand` reads an integer or DECIMAL variable, returns a node that reads the variable as
// `type`. Otherwise returns null.
ExpressionPtr RetypeVariable(const Expression& operand, const DataType& type);

// Makes the function `name` read the variables among `arguments` in the type that it computes in.
Status CoerceVariables(std::string_view name, std::span<ExpressionPtr> arguments);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_VARIABLE_COERCION_H_
