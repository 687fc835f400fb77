#ifndef TWINLEAF_DDL_DEFINITIONS_SEQUENCE_MODE_H_
#define TWINLEAF_DDL_DEFINITIONS_SEQUENCE_MODE_H_

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/definitions/change_builder.h"
#include "sql/ast_ddl.h"

// The table option AUTO_INCREMENT_MODE.
namespace twinleaf::ddl {

// Gives a new sequence of `table` its mode. One that `old_table` has keeps its mode, so that
// PlanSequenceModeChange() must follow. `old_table` is null for a new table.
Status SetSequenceMode(const sql::TableOptions& options, const catalog::Table* old_table,
                       catalog::Table& table, const ChangeBuilder& builder);

// Appends the steps that give the sequence the mode in `options`, if it has another. `table` is the
// result of the earlier steps of `job`.
void PlanSequenceModeChange(const sql::TableOptions& options, catalog::Table table, Job& job);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_SEQUENCE_MODE_H_
