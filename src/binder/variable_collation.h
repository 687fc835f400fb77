#ifndef TWINLEAF_BINDER_VARIABLE_COLLATION_H_
#define TWINLEAF_BINDER_VARIABLE_COLLATION_H_

#include <optional>

#include "binder/binding_state.h"

namespace twinleaf::binder {

// In MySQL, a text that is cut from a number or date is latin1, and one from DATABASE() or USER()
// is utf8mb3. That matters once a user variable holds it, which is then comparable to any utf8mb4
// column. Returns that collation if `value` is such a text. `query` contains `value`, and can be
// null. A connection with the default collation keeps it for all texts.
std::optional<Collation> FindVariableCollation(const Expression& value, const LogicalQuery* query,
                                               const BindingState& state);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_VARIABLE_COLLATION_H_
