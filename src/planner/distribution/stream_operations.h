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

// Closes `left`, and joins it with `lookup` in batches. `lookup` is open, or has a plan from
// MakeBatchable().
void ApplyBatchedJoin(plan::Join::Kind kind, Stream lookup, Stream& left);

// Returns plan::Join::first_batch_size for a join with `left`.
uint32_t GetFirstBatchSize(const Stream& left);

// Returns an equivalent of the aggregator's plan `node` that can be the right side of a batched
// join, or null.
plan::NodePointer MakeBatchable(const plan::NodePointer& node);

// If `stream` is a scan of several partitions that is ordered or has `needed_row_count`, and takes
// no locks, closes it so that it keeps its order and reads only as far as its consumer does.
// See plan::Pagination for `claim_limit`.
void ApplyPagination(SlotTable& slots, Stream& stream,
                     const std::optional<plan::RowLimit>& claim_limit = {});

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_STREAM_OPERATIONS_H_
