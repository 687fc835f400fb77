#ifndef TWINLEAF_OPTIMIZER_ACCESS_PATH_KEY_RANGES_H_
#define TWINLEAF_OPTIMIZER_ACCESS_PATH_KEY_RANGES_H_

#include <vector>

#include "optimizer/logical_names.h"

namespace twinleaf::optimizer {

// Returns whether a `value` can equal several keys, as a local time in a repeated hour does.
bool MayEqualSeveralKeys(const DataType& value, const DataType& key);

// Returns whether comparing `column` with `value` agrees with the column's key encoding.
bool CanCompareByKey(const Expression& column, const Expression& value, bool is_range);

// Returns ranges of the key columns `key` that contain every row that passes `conjuncts`, or none
// if the whole key space can. Their values read none of `own_slots`, and have none of the
// expression::Property bits `excluded_properties`.
std::vector<plan::IndexRange> FindKeyRanges(const plan::Slots& key, const ExpressionList& conjuncts,
                                            const SlotSet& own_slots, unsigned excluded_properties);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_ACCESS_PATH_KEY_RANGES_H_
