#ifndef TWINLEAF_BINDER_METADATA_COLLATION_H_
#define TWINLEAF_BINDER_METADATA_COLLATION_H_

#include "binder/scope.h"

namespace twinleaf::binder {

// The texts of information_schema have the default collation. MySQL's are utf8mb3, which yields to
// any utf8mb4 column or variable. If the `operands` of `function` are compared and have conflicting
// collations, this converts those that come from information_schema to the other collation.
void ResolveMetadataCollations(expression::FunctionId function, ExpressionList& operands,
                               const Scope& scope);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_METADATA_COLLATION_H_
