#ifndef TWINLEAF_CATALOG_MIGRATIONS_ENTRY_UPGRADE_H_
#define TWINLEAF_CATALOG_MIGRATIONS_ENTRY_UPGRADE_H_

#include "catalog/catalog.pb.h"

// Converts parsed entries of the format versions 1 to 3, from a data directory or a backup, to the
// current version. An entry of the current version is not changed.
namespace twinleaf::catalog {

void UpgradeEntry(stored::Table& table);
void UpgradeEntry(stored::View& view);

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_MIGRATIONS_ENTRY_UPGRADE_H_
