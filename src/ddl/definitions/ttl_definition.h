#ifndef TWINLEAF_DDL_DEFINITIONS_TTL_DEFINITION_H_
#define TWINLEAF_DDL_DEFINITIONS_TTL_DEFINITION_H_

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/definitions/change_builder.h"
#include "sql/ast_ddl.h"

namespace twinleaf::ddl {

// Applies the TTL clause of `options`, if any, and sets the time zones of the TTL column. The
// columns of `table` must be final, with their ids in `old_table`, which is null for a new table.
Status SetTtl(const sql::TableOptions& options, const catalog::Table* old_table,
              catalog::Table& table, ChangeBuilder& builder);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_TTL_DEFINITION_H_
