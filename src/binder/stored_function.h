#ifndef TWINLEAF_BINDER_STORED_FUNCTION_H_
#define TWINLEAF_BINDER_STORED_FUNCTION_H_

#include <string_view>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class ExpressionBinder;

// Returns whether `name`, in lower case, hides a stored function that is called without its
// database.
bool IsBuiltInFunction(std::string_view name);

// Returns null if the kFunction `node` has no database and names no stored function.
StatusOr<Expression> TryBindStoredFunction(const sql::Expression& node, Scope& scope,
                                           ExpressionBinder& expressions, BindingState& state);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_STORED_FUNCTION_H_
