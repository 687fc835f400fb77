#ifndef TWINLEAF_EXPRESSION_COERCION_PARAMETER_CHECKS_H_
#define TWINLEAF_EXPRESSION_COERCION_PARAMETER_CHECKS_H_

#include <span>
#include <string_view>

#include "expression/expression.h"

// MySQL does not convert a parameter between a date, a TIME and a number as it converts a literal.
// It reinterprets the fields, and returns values such as '0000-00-00 100:00:01'. These checks give
// error 1235 instead.
namespace twinleaf::expression {

// Checks the parameters among the `arguments` of the function with the lower-case `name`. Where the
// outcome depends on a value, it replaces the argument by a call that checks each execution.
Status CheckParameterArguments(std::string_view name, std::span<ExpressionPtr> arguments);

// Returns whether `name` counts positions in the bytes of a BLOB parameter, although it gives text.
bool CountsBlobBytes(std::string_view name, std::span<const ExpressionPtr> arguments);

// For a term of WHERE or ON. Only there does a date column compare with a parameter such as
// '2024-02-31'.
StatusOr<ExpressionPtr> ConvertDateParameter(const ExpressionPtr& condition);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_PARAMETER_CHECKS_H_
