#ifndef TWINLEAF_DDL_DEFINITIONS_ZONED_CHECKS_H_
#define TWINLEAF_DDL_DEFINITIONS_ZONED_CHECKS_H_

#include "catalog/table.h"
#include "ddl/definitions/column_definition.h"
#include "expression/settings_dependence.h"

namespace twinleaf::ddl {

// Returns whether `check` of `table` is enforced, and can depend on the time zone of a writer.
inline bool IsZonedCheck(const catalog::CheckConstraint& check, const catalog::Table& table) {
  if (!check.is_enforced || check.state != catalog::SchemaState::kPublic) return false;
  const auto condition = BindStoredExpression(check.expression, table);
  return condition.ok() && MayUseTimeZone(**condition);
}

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_ZONED_CHECKS_H_
