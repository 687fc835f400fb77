#ifndef TWINLEAF_PLANNER_VIEWS_TIME_BUCKETS_H_
#define TWINLEAF_PLANNER_VIEWS_TIME_BUCKETS_H_

#include <optional>

#include "plan/node.h"
#include "planner/logical_names.h"

namespace twinleaf::planner {

// A range of a time column, in terms of a view's key that truncates that column.
struct BucketRange {
  // If all are true, the bounds lie between buckets, so the range has only whole groups.
  ExpressionList alignment_conditions;
  // What the range implies for the key.
  ExpressionList key_conditions;
};

// Returns nothing unless `conjunct` compares a column with values that are the same for all rows,
// and the view of `scan` has a key such as DATE(column).
std::optional<BucketRange> MatchBucketRange(const Expression& conjunct, const plan::ViewScan& scan);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_VIEWS_TIME_BUCKETS_H_
