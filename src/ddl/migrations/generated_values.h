#ifndef TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_
#define TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_

#include <cstdint>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/table.h"

// Before cluster_version::kSafetyFixes, schema jobs and the repair after FORCE could store other
// generated values than INSERT does.
namespace twinleaf::ddl {

// Returns the positions of the generated columns of `table` that the upgrade computes again. It
// omits those whose values cannot change, or depend on the settings of the session that wrote the
// row, and also their inputs.
std::vector<uint32_t> ListLegacyGeneratedColumns(const catalog::Table& table,
                                                 const catalog::Catalog& catalog);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_
