#ifndef TWINLEAF_PLANNER_DISTRIBUTION_STREAM_OPERATIONS_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_STREAM_OPERATIONS_H_

#include <optional>
#include <vector>

#include "planner/distribution/stream.h"

// Operations that have one part on the leaves and one on the aggregator.
namespace twinleaf::planner {

// Sorts `stream` by `keys` unless it is ordered, and applies `limit`. See plan::Limit::is_partial.
void ApplyOrderAndLimit(const std::vector<plan::SortKey>& keys,
                        const std::optional<plan::RowLimit>& limit, Stream& stream,
                        bool is_partial = false);

// Closes `left`, and keeps its rows for which the open stream `lookup` has a row (kSemi) or has
// none (kAnti).
void ApplyBatchedFilter(plan::Join::Kind kind, Stream lookup, Stream& left);

// If `stream` is the ordered scan of several partitions, and takes no locks, closes it so that it
// keeps its order and reads only as far as its consumer does.
void ApplyPagination(SlotTable& slots, Stream& stream);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_STREAM_OPERATIONS_H_
