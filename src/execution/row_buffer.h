#ifndef TWINLEAF_EXECUTION_ROW_BUFFER_H_
#define TWINLEAF_EXECUTION_ROW_BUFFER_H_

#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "execution/frame.h"
#include "execution/memory_budget.h"
#include "expression/key_index.h"

namespace twinleaf::execution {

// Saves and restores some slots of a frame, in encoded form, within the frame's memory budget.
// `slots` must outlive it.
class RowBuffer {
 public:
  RowBuffer(Frame& frame, std::span<const plan::Slot> slots)
      : frame_(frame), slots_(slots), charge_(frame.memory()) {}

  size_t size() const { return offsets_.size(); }
  size_t GetUsedSize() const { return bytes_.size() + offsets_.size() * sizeof(size_t); }
  Frame& frame() const { return frame_; }

  Status SaveRow() {
    TL_RETURN_IF_ERROR(frame_.GrowAhead(offsets_));
    TL_RETURN_IF_ERROR(frame_.GrowAhead(bytes_));
    offsets_.push_back(bytes_.size());
    frame_.WriteSlots(slots_, &bytes_);
    return charge_.Resize(bytes_.capacity() + offsets_.capacity() * sizeof(size_t));
  }

  void RestoreRow(size_t index) {
    ByteReader reader(std::string_view(bytes_).substr(offsets_[index]));
    frame_.ReadSlots(slots_, reader);
  }

  void Clear() {
    bytes_.clear();
    offsets_.clear();
  }

 private:
  Frame& frame_;
  std::span<const plan::Slot> slots_;
  MemoryCharge charge_;
  std::string bytes_;
  std::vector<size_t> offsets_;
};

// Groups the rows of a RowBuffer into chains, each in the order of the buffer.
class RowChains {
 public:
  size_t size() const { return chains_.size(); }
  // The vectors can have twice the capacity that they use.
  size_t GetHeapSize() const {
    return 2 * (chains_.size() * sizeof(Chain) + next_rows_.size() * sizeof(size_t));
  }

  Status GrowAhead(Frame& frame) {
    TL_RETURN_IF_ERROR(frame.GrowAhead(chains_));
    return frame.GrowAhead(next_rows_);
  }

  // Returns the index of a new, empty chain.
  size_t AddChain() {
    chains_.emplace_back();
    return chains_.size() - 1;
  }

  // Appends the next row of the buffer to `chain_index`.
  void AddRow(size_t chain_index) {
    Chain& chain = chains_[chain_index];
    (chain.first == kNoRow ? chain.first : next_rows_[chain.last]) = next_rows_.size();
    chain.last = next_rows_.size();
    next_rows_.push_back(kNoRow);
  }

  // Restores each row of `chain_index` from `rows`, and calls `visit`.
  Status VisitRows(size_t chain_index, RowBuffer& rows, RowConsumer visit) const {
    for (size_t row = chains_[chain_index].first; row != kNoRow; row = next_rows_[row]) {
      TL_RETURN_IF_ERROR(rows.frame().CountRow());
      rows.RestoreRow(row);
      TL_RETURN_IF_ERROR(visit());
    }
    return OkStatus();
  }

  void Clear() {
    chains_.clear();
    next_rows_.clear();
  }

 private:
  static constexpr size_t kNoRow = std::numeric_limits<size_t>::max();

  struct Chain {
    size_t first = kNoRow;
    size_t last = kNoRow;
  };

  std::vector<Chain> chains_;
  std::vector<size_t> next_rows_;
};

inline Status GrowAhead(expression::KeyIndex& keys, Frame& frame) {
  TL_RETURN_IF_ERROR(frame.GrowAhead(keys.scalar_table()));
  return frame.GrowAhead(keys.encoded_table());
}

// Returns the memory that a copy of `row` takes.
inline size_t GetRowSize(RowView row) {
  size_t size = sizeof(Row) + row.size_bytes();
  for (const Value& value : row) size += value.GetHeapSize();
  return size;
}

// The memory of a hash table entry, beside the bytes of its key.
inline constexpr size_t kHashEntrySize = 96;

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_ROW_BUFFER_H_
