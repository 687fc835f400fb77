#ifndef TWINLEAF_BINDER_CREATED_TEXT_H_
#define TWINLEAF_BINDER_CREATED_TEXT_H_

#include <optional>

#include "binder/binding_state.h"
#include "binder/scope.h"

// Text that no argument gives a collation, as from MD5() or DATE_FORMAT(), has that of the
// connection. The expression library knows no connection, and gives it the default collation.
namespace twinleaf::binder {

// Returns whether the result of `function` depends on the collation of its arguments.
bool ComparesTexts(expression::FunctionId function);

// Returns whether `value` is a call like DATABASE(), whose collation no connection affects.
bool IsSystemName(const Expression& value);

// Returns the string `text` with `collation`, and with the coercibility of a column.
Expression ConvertToCollation(const Expression& text, Collation collation);

// If the function result `value` is such a text, returns it with the collation and coercibility of
// a literal. The definitions of tables keep the default collation, which their keys are encoded in.
// So does a text that also stands for a number or a time, as from DAYNAME(). It yields to the
// collation of any other operand.
StatusOr<Expression> ApplyConnectionCollation(Expression value, const BindingState& state);

// The same without the last exception, for any `value` that is used only as a text.
StatusOr<Expression> ApplyConnectionCollationToText(Expression value, const BindingState& state);
// Returns the collation that this gives to `output` of a statement.
Collation GetResultCollation(const Output& output, const BindingState& state);

// Call it for the `operands` of a comparison. If they are all such texts in the definition of a
// table, it makes them compare in the table's collation, as in MySQL. `row` has the table's
// columns.
Status ApplyDefinitionCollation(ExpressionList& operands, const Scope& row,
                                const BindingState& state);

// Returns the argument of ApplyConnectionCollation() that gave `value`, or else `value`.
const Expression& RemoveConnectionCollation(const Expression& value);

// Returns the collation in which `node` itself compares or searches texts, if it does.
std::optional<Collation> FindComparisonCollation(const expression::Expression& node);

// Undoes ApplyConnectionCollation() wherever no comparison within `value` depends on it. The result
// has the same characters as `value`, but can have another collation.
Expression RemoveUnusedCollations(const Expression& value);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_CREATED_TEXT_H_
