#ifndef TWINLEAF_BINDER_LITERALS_H_
#define TWINLEAF_BINDER_LITERALS_H_

#include <optional>

#include "binder/binding_state.h"
#include "sql/ast_expression.h"

namespace twinleaf::binder {

// A string without an introducer gets `connection_collation`.
StatusOr<Expression> BindLiteral(const sql::Expression& node, Collation connection_collation);

// Binds a marker of a prepared statement, or a literal that the normalizer has replaced.
StatusOr<Expression> BindParameter(const sql::Expression& node, BindingState& state);

// Returns the result of `value` if that reads only parameters. The plan is then not cacheable.
std::optional<Value> EvaluateWhileBinding(const Expression& value, BindingState& state);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_LITERALS_H_
