#ifndef TWINLEAF_DDL_RECOVERY_CONFLICTING_ROWS_H_
#define TWINLEAF_DDL_RECOVERY_CONFLICTING_ROWS_H_

#include "catalog/catalog.h"
#include "ddl/catalog_store.h"
#include "execution/recovery/repair_access.h"
#include "types/value.h"

// A row that FORCE has brought back can have the primary key of another one. The repair then stores
// it in a side table, which has the same columns and no keys, for the operator to merge and drop.
namespace twinleaf::ddl {

// Returns the side table with the present columns of `table`, or null.
catalog::TablePointer FindExceptionTable(const catalog::Catalog& catalog,
                                         const catalog::Table& table);

// Must be called on a fiber.
StatusOr<catalog::TablePointer> FindOrCreateExceptionTable(CatalogStore& store,
                                                           const catalog::Table& table);

// Returns the entry of `exception_table` for `row` of `table`. Its key depends only on `source`,
// the entry from which `row` was decoded.
execution::StoredEntry EncodeConflictingRow(const catalog::Table& table,
                                            const catalog::Table& exception_table, const Row& row,
                                            const execution::StoredEntry& source,
                                            uint32_t partition_count);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_CONFLICTING_ROWS_H_
