#ifndef TWINLEAF_DDL_RECOVERY_JSON_EXPRESSION_H_
#define TWINLEAF_DDL_RECOVERY_JSON_EXPRESSION_H_

#include <string>

#include "types/value.h"

namespace twinleaf::ddl {

// Returns an SQL expression that assigns the kJson `value` to a JSON column. It keeps the types of
// the scalars that JSON text would change, provided that it runs with time_zone = '+00:00'.
std::string FormatJsonExpression(const Value& value);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_JSON_EXPRESSION_H_
