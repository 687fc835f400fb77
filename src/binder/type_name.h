#ifndef TWINLEAF_BINDER_TYPE_NAME_H_
#define TWINLEAF_BINDER_TYPE_NAME_H_

#include "base/status.h"
#include "sql/ast_expression.h"
#include "types/data_type.h"

namespace twinleaf::binder {

// Returns the nullable type that a column declared with `name` has. A text type that names neither
// a character set nor a collation gets `default_collation`. ValidateColumnType() checks the limits.
StatusOr<DataType> ResolveTypeName(const sql::TypeName& name, Collation default_collation);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_TYPE_NAME_H_
