#ifndef TWINLEAF_EXECUTION_OPERATORS_KEY_INTERVALS_H_
#define TWINLEAF_EXECUTION_OPERATORS_KEY_INTERVALS_H_

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "base/key_range.h"
#include "execution/frame.h"
#include "execution/table_codec.h"
#include "plan/node.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {

struct KeyInterval {
  KeyRange range;
  // `range.begin` is the only key that can exist in it, and `range.end` is empty.
  bool is_point = false;
  // Only an entry with a truncated text can match, and that text must have ignorable or expanded
  // characters. So the interval seldom has a match.
  bool needs_truncated_text = false;
  // If set, no other partition has entries in it.
  std::optional<PartitionId> partition;
};

using KeyIntervals = absl::InlinedVector<KeyInterval, 1>;

// Evaluates `ranges` of the index of `codec` into sorted, disjoint intervals that contain at least
// the matching entries.
Status EvaluateRanges(const IndexCodec& codec, std::span<const plan::IndexRange> ranges,
                      Frame& frame, KeyIntervals* intervals);

// Returns whether the equalities of each of `ranges` include the routing columns of the index,
// apart from an integer column that has both bounds.
bool CanRouteRanges(const IndexCodec& codec, std::span<const plan::IndexRange> ranges);

// Evaluates ranges for which CanRouteRanges() holds into disjoint intervals, sorted by partition
// and key. Their entries satisfy the equalities of the ranges. A bounded routing column gives one
// interval for each value. Returns false if those are too many, or if an operand gives no key.
StatusOr<bool> EvaluateRoutedRanges(const IndexCodec& codec,
                                    std::span<const plan::IndexRange> ranges, Frame& frame,
                                    KeyIntervals* intervals);

// Returns whether the intervals are the same for all starts of a scan in one run of a fragment.
bool AreRangesConstant(std::span<const plan::IndexRange> ranges);

// Evaluates `operand` and converts it to `type`, as ConvertToKeyValue() does.
StatusOr<KeyMatch> EvaluateKeyValue(const plan::Expression& operand, const DataType& type,
                                    Frame& frame, Value* key_value);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_KEY_INTERVALS_H_
