#ifndef TWINLEAF_EXECUTION_ROW_QUEUE_H_
#define TWINLEAF_EXECUTION_ROW_QUEUE_H_

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>

#include "base/bytes.h"
#include "execution/frame.h"
#include "execution/memory_budget.h"

namespace twinleaf::execution {

// Like RowBuffer, for rows that are all saved and then read in order. The last pass can free the
// rows that it has read, so that what is made from them can take their memory. `slots` must outlive
// it.
class RowQueue {
 public:
  RowQueue(Frame& frame, std::span<const plan::Slot> slots)
      : frame_(frame), slots_(slots), charge_(frame.memory()), blocks_(1) {}

  size_t row_count() const { return row_count_; }
  Frame& frame() const { return frame_; }

  Status SaveRow() {
    if (blocks_.back().size() >= kBlockSize) blocks_.emplace_back().reserve(kBlockCapacity);
    std::string& block = blocks_.back();
    const size_t old_size = block.size();
    frame_.WriteSlots(slots_, &block);
    if (block.capacity() > kBlockCapacity) block.shrink_to_fit();
    ++row_count_;
    return charge_.Add(block.size() - old_size);
  }

  void SeekToFirstRow() { block_index_ = row_offset_ = 0; }

  void RestoreRow() {
    const std::string_view block = blocks_[block_index_];
    ByteReader reader(block.substr(row_offset_));
    frame_.ReadSlots(slots_, reader);
    next_row_offset_ = block.size() - reader.remaining().size();
  }

  // Must follow RestoreRow(). After a call with `frees_rows`, there can be no further pass.
  void SeekToNextRow(bool frees_rows) {
    row_offset_ = next_row_offset_;
    if (row_offset_ < kBlockSize) return;
    if (frees_rows) {
      std::string().swap(blocks_[block_index_]);
      charge_.Release(row_offset_);
    }
    ++block_index_;
    row_offset_ = 0;
  }

 private:
  // A block ends with the row that reaches kBlockSize.
  static constexpr size_t kBlockSize = size_t{56} << 10;
  static constexpr size_t kBlockCapacity = (size_t{64} << 10) - 1;

  Frame& frame_;
  std::span<const plan::Slot> slots_;
  MemoryCharge charge_;
  absl::InlinedVector<std::string, 1> blocks_;
  size_t row_count_ = 0;
  size_t block_index_ = 0;
  size_t row_offset_ = 0;
  size_t next_row_offset_ = 0;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_ROW_QUEUE_H_
