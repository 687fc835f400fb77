#ifndef TWINLEAF_PLANNER_DISTRIBUTION_HASH_KEYS_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_HASH_KEYS_H_

#include <vector>

#include "planner/logical_names.h"

namespace twinleaf::planner {

// Returns the keys by which the conditions `links` can join through a hash table, whose rows have
// the slots `build_slots`. Rows that satisfy `links` have equal keys.
std::vector<plan::HashKey> FindHashKeys(const ExpressionList& links, const SlotSet& build_slots,
                                        const SlotSet& probe_slots);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_HASH_KEYS_H_
