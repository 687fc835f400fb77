#ifndef TWINLEAF_CATALOG_CATALOG_MEMORY_H_
#define TWINLEAF_CATALOG_CATALOG_MEMORY_H_

#include <cstddef>
#include <string_view>

#include "base/node_memory.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "topology/cluster_map.pb.h"

// The memory of the copies that a node has of the catalog while that changes.
namespace twinleaf::catalog {

// Every node has room for copies of this size.
inline constexpr size_t kMinCatalogMemoryLimit = size_t{24} << 20;

size_t EstimateLeafMemory(const topology::CatalogState& state);
// `catalog` is the decoded `state`.
size_t EstimateAggregatorMemory(const topology::CatalogState& state, const Catalog& catalog);

// Counts the estimate `size` against this node's budget, but always leaves a part to statements.
// Logs a warning when a start or a RESTORE brings a catalog that is too large for the budget.
void ReserveCatalogMemory(size_t size, MemoryReservation& reservation);

// Fails with errors::kOutOfMemory if the estimate `size` must not grow on a node with `budget`.
Status CheckCatalogMemory(size_t size, size_t budget, std::string_view node_name);

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_CATALOG_MEMORY_H_
