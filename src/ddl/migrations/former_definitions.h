#ifndef TWINLEAF_DDL_MIGRATIONS_FORMER_DEFINITIONS_H_
#define TWINLEAF_DDL_MIGRATIONS_FORMER_DEFINITIONS_H_

#include "base/cluster_version.h"
#include "base/status.h"
#include "catalog/table.h"

namespace twinleaf::ddl {

// Fails if `active_version` allows nodes of release 0.4.0, and those would refuse an expression of
// `table` whenever they alter it.
Status CheckFormerReleaseAccepts(const catalog::Table& table, ClusterVersion active_version);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_FORMER_DEFINITIONS_H_
