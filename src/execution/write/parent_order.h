#ifndef TWINLEAF_EXECUTION_WRITE_PARENT_ORDER_H_
#define TWINLEAF_EXECUTION_WRITE_PARENT_ORDER_H_

#include <span>
#include <vector>

#include "catalog/table.h"
#include "execution/frame.h"

namespace twinleaf::execution {

// `values` has rows of `table`, one after another. Returns their indexes in an order in which each
// follows the rows that it references, except in a cycle. With `keeps_duplicate_order`, no row
// moves before one with the same unique key.
StatusOr<std::vector<size_t>> OrderParentsFirst(const catalog::Table& table,
                                                std::span<const Value> values,
                                                bool keeps_duplicate_order, Frame& frame);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_PARENT_ORDER_H_
