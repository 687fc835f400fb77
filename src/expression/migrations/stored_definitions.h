#ifndef TWINLEAF_EXPRESSION_MIGRATIONS_STORED_DEFINITIONS_H_
#define TWINLEAF_EXPRESSION_MIGRATIONS_STORED_DEFINITIONS_H_

#include "expression/coercion/rule.h"

namespace twinleaf::expression {

// The coercion rule for a `call` in a view or table definition. Earlier releases accepted calls
// that a statement now gets an error for; this converts their arguments so that they still bind.
Status KeepStoredCallValid(Call& call);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_MIGRATIONS_STORED_DEFINITIONS_H_
