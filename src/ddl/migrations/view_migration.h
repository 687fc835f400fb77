#ifndef TWINLEAF_DDL_MIGRATIONS_VIEW_MIGRATION_H_
#define TWINLEAF_DDL_MIGRATIONS_VIEW_MIGRATION_H_

#include <optional>

#include "catalog/catalog.h"
#include "planner/planner.h"

namespace twinleaf::ddl {

// Releases before 0.3.0 stored views without QualifyView(), so a new column could change their
// meaning. Returns the change that qualifies them, if there is one; store it before planning a job.
// A view that is invalid in `catalog` is migrated once it is valid.
std::optional<catalog::CatalogEditor> MigrateViews(const catalog::Catalog& catalog,
                                                   planner::VirtualTableFinder find_virtual_table);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_VIEW_MIGRATION_H_
