#ifndef TWINLEAF_BINDER_JSON_SCALAR_H_
#define TWINLEAF_BINDER_JSON_SCALAR_H_

#include <string_view>

#include "binder/binding_state.h"

// TWINLEAF_JSON_SCALAR(field_type, constant) is the JSON scalar that a column with MySQL's number
// `field_type` would give. Undo statements need it for scalars that no other expression yields.
namespace twinleaf::binder {

inline constexpr std::string_view kJsonScalarFunctionName = "twinleaf_json_scalar";

// Returns a constant, so that no leaf needs to know the function.
StatusOr<Expression> BindJsonScalar(const ExpressionList& arguments, BindingState& state);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_JSON_SCALAR_H_
