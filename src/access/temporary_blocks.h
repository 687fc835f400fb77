#ifndef TWINLEAF_ACCESS_TEMPORARY_BLOCKS_H_
#define TWINLEAF_ACCESS_TEMPORARY_BLOCKS_H_

#include <cstdint>
#include <optional>

#include "base/identifiers.h"

// The ids of temporary tables form blocks, each of which belongs to one aggregator process.
namespace twinleaf::access {

inline constexpr TableId kFirstTemporaryTableId = TableId{1} << 31;
inline constexpr uint32_t kTemporaryBlockSize = 1 << 16;
inline constexpr uint32_t kTemporaryBlockCount = 7 << 12;

// Returns the id of the barrier that applies to all tables in the block of `table_id`, or nothing
// if `table_id` is no temporary table. No table has that id.
constexpr std::optional<TableId> FindBlockBarrierId(TableId table_id) {
  constexpr TableId kFirstBarrierId =
      kFirstTemporaryTableId + kTemporaryBlockCount * kTemporaryBlockSize;
  if (table_id < kFirstTemporaryTableId || table_id >= kFirstBarrierId) return std::nullopt;
  return kFirstBarrierId + (table_id - kFirstTemporaryTableId) / kTemporaryBlockSize;
}

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_TEMPORARY_BLOCKS_H_
