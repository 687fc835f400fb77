#ifndef TWINLEAF_BINDER_OPERATORS_H_
#define TWINLEAF_BINDER_OPERATORS_H_

#include <string>

#include "binder/logical_names.h"
#include "sql/ast_expression.h"

namespace twinleaf::binder {

expression::FunctionId GetOperatorFunction(sql::Operator op);

Status MakeOperandError(size_t expected_count);

// Returns the only element of `terms`, or else the call of `function` with all.
StatusOr<Expression> CombineTerms(expression::FunctionId function, ExpressionList terms,
                                  bool is_stored);

// Expands a comparison of rows, which may have a single field, into comparisons of values.
StatusOr<Expression> CompareRows(sql::Operator op, const ExpressionList& left,
                                 const ExpressionList& right, bool is_stored);

// Returns whether one operand has a collation of release 0.2.0, and the other its successor.
bool HaveDifferentWeights(const Expression& left, const Expression& right);

// Returns =, <> or <=> of two `operands`. If they have different weights, they are
// equal only if both weights say so, because a join can use the index of either.
StatusOr<Expression> MakeEquality(expression::FunctionId function, ExpressionList operands);

// Returns a text that identifies how rows are nested in `node`, which is empty if none are.
std::string FormatNesting(const sql::Expression& node);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_OPERATORS_H_
