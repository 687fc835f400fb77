#ifndef TWINLEAF_AGGREGATOR_SESSION_TABLE_ACCESSES_H_
#define TWINLEAF_AGGREGATOR_SESSION_TABLE_ACCESSES_H_

#include <span>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "locking/resource_set.h"
#include "planner/planner.h"

// Maps the tables and views of statements to the resources of table locks.
namespace twinleaf::aggregator {

// Returns the id of the table with this name, which a RENAME keeps, or else the name's resource.
locking::Resource FindResource(const catalog::Catalog& catalog, std::string_view database,
                               std::string_view name);

// As in MySQL, SELECT ... FOR UPDATE counts as a write.
locking::Mode GetAccessMode(planner::TableOperation operation);

// Adds what foreign keys make `operation` on `table` read or write in other tables.
void AddRelatedTables(const catalog::Table& table, planner::TableOperation operation,
                      const catalog::Catalog& catalog, locking::ResourceSet& accesses);

// Returns the accesses of a statement with `direct_uses`, and with `indirect_uses` under its views.
locking::ResourceSet ListTableAccesses(std::span<const planner::TableUse> direct_uses,
                                       std::span<const planner::TableUse> indirect_uses,
                                       const catalog::Catalog& catalog);

// Returns a hash of what clients can see of the definitions that `locked` covers. A schema change
// by another session changes it, and a statement that the lock permits does not.
size_t HashLockedDefinitions(const locking::ResourceSet& locked, const catalog::Catalog& catalog);

// Temporary tables need neither privileges nor locks. Returns whether `uses` had one.
bool RemoveTemporaryTables(const catalog::Catalog& catalog, std::vector<planner::TableUse>& uses);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_TABLE_ACCESSES_H_
