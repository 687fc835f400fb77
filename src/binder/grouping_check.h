#ifndef TWINLEAF_BINDER_GROUPING_CHECK_H_
#define TWINLEAF_BINDER_GROUPING_CHECK_H_

#include "base/status.h"
#include "binder/logical_names.h"

namespace twinleaf::binder {

// Enforces ONLY_FULL_GROUP_BY: outside aggregates, a grouped query may read only columns that are
// functionally dependent on its keys, and DISTINCT may order only by what it selects.
// With `has_rollup`, no column depends on the keys.
Status CheckGrouping(const LogicalQuery& query, bool has_rollup);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_GROUPING_CHECK_H_
