#ifndef TWINLEAF_BINDER_TRANSITIONAL_VALUE_H_
#define TWINLEAF_BINDER_TRANSITIONAL_VALUE_H_

#include <absl/functional/function_ref.h>

#include <string>

#include "base/status.h"
#include "catalog/table.h"
#include "expression/expression.h"

namespace twinleaf::binder {

// Binds the `generation_expression` of `column`, a hidden column of a schema change, so that it
// gives the value that INSERT would store. The result is a column reference only if `column` is the
// conversion of that column. `bind` binds a stored expression of the table.
StatusOr<expression::ExpressionPtr> BindTransitionalValue(
    const catalog::Column& column,
    absl::FunctionRef<StatusOr<expression::ExpressionPtr>(const std::string&)> bind);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_TRANSITIONAL_VALUE_H_
