#ifndef TWINLEAF_EXPRESSION_COERCION_OPERAND_CHECKS_H_
#define TWINLEAF_EXPRESSION_COERCION_OPERAND_CHECKS_H_

#include <span>
#include <string_view>

#include "expression/expression.h"

// For some mixes of numbers, dates, times, text and JSON, MySQL's answer follows no rule of types,
// but depends on the function that computes each operand. These checks give error 1235 for them.
namespace twinleaf::expression {

// Checks the `arguments` of the function with the canonical `name`, whose signature accepts them.
Status CheckOperandTypes(std::string_view name, std::span<ExpressionPtr> arguments);

// Checks the operand of a cast that the statement has.
Status CheckCastOperand(const ExpressionPtr& operand, const DataType& target);

// Returns whether the function `name` can return its argument `index`.
bool IsResultArgument(std::string_view name, size_t index, size_t argument_count);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_OPERAND_CHECKS_H_
