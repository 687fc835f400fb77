#ifndef TWINLEAF_EXPRESSION_COERCION_LITERAL_CHECKS_H_
#define TWINLEAF_EXPRESSION_COERCION_LITERAL_CHECKS_H_

#include "expression/expression.h"

// MySQL refuses some literals before it reads a row. A cached plan has parameters in their place,
// so these functions append `checks` for each execution to evaluate. Only their errors matter.
namespace twinleaf::expression {

// For the `arguments` of `function`: invalid dates, and text that the character set of
// another argument lacks.
Status AddLiteralChecks(FunctionId function, const ExpressionList& arguments,
                        ExpressionList* checks);

// For WHERE: in a strict write, text that is compared with a numeric column.
void AddNumberChecks(const ExpressionPtr& condition, ExpressionList* checks);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_LITERAL_CHECKS_H_
