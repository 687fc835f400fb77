#include "catalog/catalog_memory.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"

namespace twinleaf::catalog {
namespace {

// Measured; see journal/bugs/fixed/limits/catalog-memory.md.
constexpr size_t kLeafCopyCount = 6;
constexpr size_t kAggregatorCopyCount = 12;
constexpr size_t kDecodedElementSize = 768;

}  // namespace

size_t EstimateLeafMemory(const topology::CatalogState& state) {
  return kLeafCopyCount * state.ByteSizeLong();
}

size_t EstimateAggregatorMemory(const topology::CatalogState& state, const Catalog& catalog) {
  size_t element_count = 0;
  for (const auto& [id, table] : catalog.tables()) {
    element_count += 1 + table->columns.size() + table->indexes.size();
  }
  return kAggregatorCopyCount * state.ByteSizeLong() + kDecodedElementSize * element_count;
}

void ReserveCatalogMemory(size_t size, MemoryReservation& reservation) {
  // The memory limit leaves room for an eighth of the budget.
  const size_t eighth = GetMemoryBudget() / 8;
  // Statements stop the growth at three quarters of the budget, and each adds little.
  if (size > 7 * eighth && size > kMinCatalogMemoryLimit && reservation.size() < 5 * eighth) {
    spdlog::warn(
        "the catalog takes up to {} bytes, and --memory-limit allows {} for it; this node can "
        "exceed its limit until tables or views are dropped or the limit is raised",
        size, 6 * eighth);
  }
  reservation.ForceResize(std::clamp(size, eighth, 6 * eighth) - eighth);
}

Status CheckCatalogMemory(size_t size, size_t budget, std::string_view node_name) {
  const size_t limit = std::max(budget / 4 * 3, kMinCatalogMemoryLimit);
  if (size <= limit) return OkStatus();
  return MakeError(errors::kOutOfMemory,
                   "The catalog takes {} bytes on '{}', whose --memory-limit allows {}; drop "
                   "tables or views, or raise the limit",
                   size, node_name, limit);
}

}  // namespace twinleaf::catalog
