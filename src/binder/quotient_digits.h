#ifndef TWINLEAF_BINDER_QUOTIENT_DIGITS_H_
#define TWINLEAF_BINDER_QUOTIENT_DIGITS_H_

#include "binder/scope.h"

// A quotient or an average has more digits than its DECIMAL type, to which a slot rounds it.
namespace twinleaf::binder {

bool HasQuotient(const expression::Expression& value);

// Returns `value` in a type that holds those digits: the ones that a column would get if
// `is_stored`, else enough for a DOUBLE. Returns null if `value` has none.
Expression WidenQuotient(const Expression& value, bool is_stored);

// Gives `value`, which has all digits of a quotient, the DECIMAL type that it has in SQL.
StatusOr<Expression> MakeQuotient(Expression value, const DataType& type);

// Returns the type of AVG of exact numbers. `average` itself has more digits.
DataType GetAverageType(const expression::Aggregate& average);

// Applies WidenQuotient() to the outputs of `query`, and returns their previous types.
std::vector<DataType> KeepQuotientDigits(LogicalQuery& query, bool is_stored, SlotTable& slots);

// The result of a window function of `scope` has no extra digits. If the
// function `function` compares, adds or chooses among such a result and quotients, this casts those
// `operands` to the same scale, so that a quotient equals its own maximum or average.
Status MatchWindowScale(expression::FunctionId function, const Scope& scope,
                        ExpressionList& operands);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_QUOTIENT_DIGITS_H_
