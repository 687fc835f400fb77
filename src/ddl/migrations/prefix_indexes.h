#ifndef TWINLEAF_DDL_MIGRATIONS_PREFIX_INDEXES_H_
#define TWINLEAF_DDL_MIGRATIONS_PREFIX_INDEXES_H_

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/definitions/change_builder.h"

// Before release 0.3.0, a non-unique prefix index truncated characters instead of the sort key. An
// equality then needs a seek for each byte of its value, and reads the entries of all empty texts.
// Before cluster_version::kSafetyFixes, a full-text index lacked Index::folds_dotted_i.
namespace twinleaf::ddl {

bool HasLegacyIndex(const catalog::Table& table, ClusterVersion active_version);

// Adds the steps that build those indexes of `table` again. The job has locked `table`.
Status PlanLegacyIndexRebuild(const catalog::TablePointer& table, ChangeBuilder& builder);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_PREFIX_INDEXES_H_
