#ifndef TWINLEAF_EXECUTION_LARGE_ROW_H_
#define TWINLEAF_EXECUTION_LARGE_ROW_H_

#include <cstddef>

#include "execution/frame.h"
#include "execution/output_row.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {

// Larger rows are encoded and decoded on another thread.
inline constexpr size_t kMaxInlineRowSize = size_t{2} << 20;

// Returns about the size of the long strings of `values`.
inline size_t SumHeapSizes(RowView values) {
  size_t size = 0;
  for (const Value& value : values) {
    if (value.GetHeapSize() != 0) size += value.GetString().size();
  }
  return size;
}

// Runs `copy`, which encodes or decodes a row of `size` bytes. `frame` may be null.
template <typename Function>
Status CopyRow(Frame* frame, size_t size, Function copy) {
  if (size <= kMaxInlineRowSize || frame == nullptr) [[likely]] {
    return copy();
  }
  Status status;
  TL_RETURN_IF_ERROR(frame->RunLongStep(/*memory_size=*/0, [&] { status = copy(); }));
  return status;
}

// Like CopyRow(), for a function that decodes the next `value_count` values of `reader`.
template <typename Function>
Status DecodeNextRow(Frame* frame, ByteReader reader, size_t value_count, Function decode) {
  constexpr int32_t kSkippedSlot = -1;
  const size_t size = reader.remaining().size();
  for (size_t i = 0; size > kMaxInlineRowSize && i < value_count; ++i)
    ReadSelectedValues(reader, {&kSkippedSlot, 1}, {});
  return CopyRow(frame, size - reader.remaining().size(), decode);
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_LARGE_ROW_H_
