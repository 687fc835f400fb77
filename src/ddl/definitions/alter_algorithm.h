#ifndef TWINLEAF_DDL_DEFINITIONS_ALTER_ALGORITHM_H_
#define TWINLEAF_DDL_DEFINITIONS_ALTER_ALGORITHM_H_

#include "base/status.h"
#include "catalog/table.h"
#include "sql/ast_ddl.h"

namespace twinleaf::ddl {

// Fails with MySQL's error for a change that is never instant. It accepts some others too. A
// changed column has the same id in `old_table` and `new_table`.
Status CheckInstantAlgorithm(const sql::AlterTable& statement, const catalog::Table& old_table,
                             const catalog::Table& new_table);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_ALTER_ALGORITHM_H_
