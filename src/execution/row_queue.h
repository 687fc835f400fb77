#ifndef TWINLEAF_EXECUTION_ROW_QUEUE_H_
#define TWINLEAF_EXECUTION_ROW_QUEUE_H_

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>

#include "base/bytes.h"
#include "execution/frame.h"
#include "execution/large_row.h"
#include "execution/memory_budget.h"

namespace twinleaf::execution {

// Like RowBuffer, for rows that are all saved and then read in order. It frees the rows that have
// been read, so that what is made from them can take their memory. `slots` must outlive it.
class RowQueue {
 public:
  RowQueue(Frame& frame, std::span<const plan::Slot> slots)
      : frame_(frame), slots_(slots), charge_(frame.memory()), blocks_(1) {}

  size_t pushed_count() const { return pushed_count_; }

  Status PushRow() {
    if (blocks_.back().size() >= kBlockSize) blocks_.emplace_back().reserve(kBlockCapacity);
    std::string& block = blocks_.back();
    const size_t old_size = block.size();
    TL_RETURN_IF_ERROR(CopyRow(&frame_, SumHeapSizes(frame_.slots(), slots_), [&] {
      frame_.WriteSlots(slots_, &block);
      return OkStatus();
    }));
    ++pushed_count_;
    return charge_.Add(block.size() - old_size);
  }

  Status RestoreFrontRow() {
    const std::string_view block = blocks_[front_index_];
    ByteReader reader(block.substr(front_offset_));
    return CopyRow(&frame_, reader.remaining().size(), [&] {
      frame_.ReadSlots(slots_, reader);
      front_end_offset_ = block.size() - reader.remaining().size();
      return OkStatus();
    });
  }

  // Must follow RestoreFrontRow().
  void PopRow() {
    front_offset_ = front_end_offset_;
    if (front_offset_ < kBlockSize) return;
    std::string().swap(blocks_[front_index_++]);
    charge_.Release(std::exchange(front_offset_, 0));
  }

 private:
  // A block ends with the row that reaches the first size.
  static constexpr size_t kBlockSize = size_t{56} << 10;
  static constexpr size_t kBlockCapacity = (size_t{64} << 10) - 1;

  Frame& frame_;
  std::span<const plan::Slot> slots_;
  MemoryCharge charge_;
  absl::InlinedVector<std::string, 1> blocks_;
  size_t pushed_count_ = 0;
  size_t front_index_ = 0;
  size_t front_offset_ = 0;
  size_t front_end_offset_ = 0;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_ROW_QUEUE_H_
