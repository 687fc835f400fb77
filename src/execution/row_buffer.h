#ifndef TWINLEAF_EXECUTION_ROW_BUFFER_H_
#define TWINLEAF_EXECUTION_ROW_BUFFER_H_

#include <limits>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "execution/frame.h"
#include "execution/memory_budget.h"
#include "expression/key_index.h"

namespace twinleaf::execution {

// Saves and restores some slots of a frame, in encoded form. Rows beyond the frame's memory budget
// go to a spill file, of which some pages are cached. `slots` must outlive it.
class RowBuffer {
 public:
  RowBuffer(Frame& frame, std::span<const plan::Slot> slots);
  ~RowBuffer();

  size_t size() const { return spilled_row_count_ + offsets_.size(); }
  // Includes the spilled rows.
  size_t GetUsedSize() const { return spilled_size_ + GetBufferedSize(); }
  Frame& frame() const { return frame_; }

  // For an owner that has its own way to spill.
  void DisableSpilling() { can_spill_ = false; }

  Status SaveRow();

  Status RestoreRow(size_t index) {
    if (index < spilled_row_count_) [[unlikely]] {
      return RestoreSpilledRow(index);
    }
    ByteReader reader(std::string_view(bytes_).substr(offsets_[index - spilled_row_count_]));
    frame_.ReadSlots(slots_, reader);
    return OkStatus();
  }

  // Returns the encoded slots of a row. Requires DisableSpilling().
  std::string_view GetEncodedRow(size_t index) const {
    const size_t end = index + 1 < offsets_.size() ? offsets_[index + 1] : bytes_.size();
    return std::string_view(bytes_).substr(offsets_[index], end - offsets_[index]);
  }

  void Clear();

 private:
  struct SpilledPages;

  size_t GetBufferedSize() const { return bytes_.size() + offsets_.size() * sizeof(size_t); }
  Status SpillRows();
  Status RestoreSpilledRow(size_t index);

  Frame& frame_;
  std::span<const plan::Slot> slots_;
  MemoryCharge charge_;
  // The rows after the spilled ones.
  std::string bytes_;
  std::vector<size_t> offsets_;
  bool can_spill_ = true;
  size_t spilled_row_count_ = 0;
  size_t spilled_size_ = 0;
  std::unique_ptr<SpilledPages> spilled_;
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

  Status VisitRowIndexes(size_t chain_index, absl::FunctionRef<Status(size_t)> visit) const {
    for (size_t row = chains_[chain_index].first; row != kNoRow; row = next_rows_[row]) {
      TL_RETURN_IF_ERROR(visit(row));
    }
    return OkStatus();
  }

  // Restores each row of `chain_index` from `rows`, and calls `visit`.
  Status VisitRows(size_t chain_index, RowBuffer& rows, RowConsumer visit) const {
    for (size_t row = chains_[chain_index].first; row != kNoRow; row = next_rows_[row]) {
      TL_RETURN_IF_ERROR(rows.frame().CountRow());
      TL_RETURN_IF_ERROR(rows.RestoreRow(row));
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
