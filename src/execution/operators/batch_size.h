#ifndef TWINLEAF_EXECUTION_OPERATORS_BATCH_SIZE_H_
#define TWINLEAF_EXECUTION_OPERATORS_BATCH_SIZE_H_

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "execution/frame.h"

// The sizes of the pages of a scan and of the batches of a join. They start small, so that a LIMIT
// pays for few unused rows, and they are equal, so that a batch needs no row of the next page.
namespace twinleaf::execution {

inline StatusOr<size_t> GetFirstBatchSize(const std::optional<plan::RowGoal>& goal, Frame& frame) {
  constexpr size_t kDefaultSize = 64;
  constexpr double kMaxFirstSize = 1024;
  if (!goal) return kDefaultSize;
  TL_ASSIGN_OR_RETURN(const uint64_t limit, EvaluateLimitEnd(goal->limit, frame));
  const double row_count = std::min(static_cast<double>(limit), std::ceil(goal->max_row_count));
  const auto size = static_cast<size_t>(
      std::clamp<double>(std::max<double>(row_count, goal->min_row_count), 1, kMaxFirstSize));
  return size + size / 4;
}

inline size_t GetNextBatchSize(size_t size) {
  constexpr size_t kMaxSlowGrowthSize = 256;
  constexpr size_t kMaxSize = 8192;
  return size < kMaxSlowGrowthSize ? 2 * size + 2 : std::min(4 * size, kMaxSize);
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_BATCH_SIZE_H_
