#ifndef TWINLEAF_DDL_SCHEMA_CHANGE_LOG_H_
#define TWINLEAF_DDL_SCHEMA_CHANGE_LOG_H_

#include "access/data_session.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/context.h"
#include "execution/recovery/repair_access.h"
#include "topology/change_log_state.h"

// Gives changes of the catalog a position in the partitions' logs. See
// docs/internals/change-log.md.
namespace twinleaf::ddl {

// Returns a transaction on the keys that start with topology::kChangeLogKeyPrefix.
execution::RepairTransaction BeginChangeLogTransaction(access::DataClient& client);

// Sets `state.index_storage_ids`.
void ListIndexStorageIds(const catalog::Catalog& catalog, topology::ChangeLogState& state);

// Call it on a fiber, before `change` is submitted. `catalog` is that of this thread's map. If the
// log has readers and `change` concerns them, this commits a topology::SchemaChange, and adds its
// address to `change`. Fails with errors::kVersionConflict or errors::kRetryable.
Status LogSchemaChange(const Resources& resources, const catalog::Catalog& catalog,
                       topology::CatalogChange& change);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_SCHEMA_CHANGE_LOG_H_
