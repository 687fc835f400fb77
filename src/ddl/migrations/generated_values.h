#ifndef TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_
#define TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_

#include <cstdint>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/table.h"

// Before cluster_version::kSafetyFixes, schema jobs and the repair after FORCE could store other
// generated values than INSERT does.
namespace twinleaf::ddl {

// Returns the positions of the generated columns of `table` that the upgrade computes again, in
// descending order. It omits those of foreign keys, those that depend on the settings of the
// session that wrote the row, and the inputs of both. Without `includes_keys`, the primary and
// shard keys are omitted too.
std::vector<uint32_t> ListLegacyGeneratedColumns(const catalog::Table& table,
                                                 const catalog::Catalog& catalog,
                                                 bool includes_keys);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_
