#ifndef TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_
#define TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_

#include <cstdint>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/table.h"

// Before cluster_version::kSafetyFixes, schema jobs and the repair after FORCE could store other
// generated values than INSERT does.
namespace twinleaf::ddl {

// The keys and checks whose generated columns a job replaces. Each value includes the previous one.
enum class ReplacedKeys : uint8_t { kNone, kUniqueAndChecks, kPrimaryAndShard, kForeign };

// Returns the positions of the generated columns of `table` that the upgrade computes again, in
// descending order. It omits those that a foreign key references and their children, those of other
// keys than `keys`, those that depend on the settings or the date of the row's writer, and the
// inputs of all these.
std::vector<uint32_t> ListLegacyGeneratedColumns(const catalog::Table& table,
                                                 const catalog::Catalog& catalog,
                                                 ReplacedKeys keys);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_GENERATED_VALUES_H_
