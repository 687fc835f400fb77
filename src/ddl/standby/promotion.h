#ifndef TWINLEAF_DDL_STANDBY_PROMOTION_H_
#define TWINLEAF_DDL_STANDBY_PROMOTION_H_

#include "archive/archive.pb.h"
#include "base/status.h"
#include "base/time.h"
#include "catalog/catalog.h"

namespace twinleaf::ddl {

// Makes `editor`, which is based on the catalog `standby`, adopt the catalog `source` and end the
// standby. The accounts and variables of `standby` stay. Jobs that can be rolled back are.
Status AdoptSourceCatalog(topology::CatalogState source, const topology::CatalogState& standby,
                          WallTime now, catalog::CatalogEditor& editor);

// Returns the change that gives a standby the source's values of the settings that it has not set.
topology::SettingsChange AdoptSourceSettings(const archive::RecoveryPoint& source,
                                             const topology::ClusterSettings& standby);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_PROMOTION_H_
