#ifndef TWINLEAF_DDL_LOAD_STAGED_LOAD_H_
#define TWINLEAF_DDL_LOAD_STAGED_LOAD_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/status.h"
#include "catalog/catalog.h"

// Fills an empty table with more rows than a transaction holds, if each row must see the earlier
// ones; ddl/load/bulk_load.h is faster otherwise. The rows go to new, unpublished storage in
// transactions of any size, and are then loaded as sorted runs. See journal/design/bulk-load.md.
namespace twinleaf::ddl {

class OwnedJob;

// Publishes the number of rows so far. Fails if the load was interrupted or cancelled.
using ProgressReporter = absl::FunctionRef<Status(uint64_t row_count)>;

// Inserts the rows with plans for `staging`, in which the table has its new storage, and returns
// their number.
using TableLoader =
    absl::FunctionRef<StatusOr<uint64_t>(const catalog::Catalog& staging, ProgressReporter report)>;

// Makes an unknown outcome or a stale schema retryable: no row of a failed load becomes visible.
Status ConvertBatchError(const Status& status);

// Returns false if `table` has rows or has changed, or errors::kNoMaster, without a call of
// `load`. Fails, and loads nothing, if another statement adds a row meanwhile. The parents of the
// table's foreign keys cannot see the staged rows, so `load` must not rely on them.
StatusOr<bool> LoadEmptyTable(const catalog::TablePointer& table, TableLoader load, OwnedJob& job);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_LOAD_STAGED_LOAD_H_
