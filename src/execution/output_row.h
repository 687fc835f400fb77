#ifndef TWINLEAF_EXECUTION_OUTPUT_ROW_H_
#define TWINLEAF_EXECUTION_OUTPUT_ROW_H_

#include <cstddef>
#include <span>

#include "plan/node.h"
#include "types/value.h"

namespace twinleaf::execution {

// Larger rows reserve their memory before they are encoded, because many of their columns can share
// one value.
inline constexpr size_t kMaxUnreservedRowSize = size_t{256} << 10;

// Returns about the size of the long strings at `slots`.
inline size_t SumHeapSizes(RowView values, std::span<const plan::Slot> slots) {
  size_t size = 0;
  for (const plan::Slot slot : slots) {
    if (values[slot].GetHeapSize() != 0) size += values[slot].GetString().size();
  }
  return size;
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OUTPUT_ROW_H_
