#ifndef TWINLEAF_CATALOG_TABLE_LOCK_H_
#define TWINLEAF_CATALOG_TABLE_LOCK_H_

#include <cstdint>

#include "base/identifiers.h"

namespace twinleaf::catalog {

// Lets a schema job exclude all transactions that lock or write rows of a table. A table has one
// only in the last steps of a load or of a change of its primary key. See execution/table_lock.h.
struct TableLock {
  TableId table_id = 0;
  uint32_t storage_id = 0;
  bool is_load = false;  // Then `storage_id` is also the id of the load.
  // Set in the first version with a new primary key. A transaction then fences the older versions
  // instead of sharing the lock, because a failure can release the job's lock before its own fence.
  bool is_fence = false;
};

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_TABLE_LOCK_H_
