#ifndef TWINLEAF_TYPES_COLUMN_READER_H_
#define TWINLEAF_TYPES_COLUMN_READER_H_

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/cursor.h"
#include "types/scalar_vector.h"

namespace twinleaf {

// Reads a batch of rows in the encoding of types/row_encoding.h one column at a time. The rows are
// independent of each other, so the processor overlaps their steps, and no branch depends on the
// size of a number. It parses a row only as far as a column that is asked for while it is selected.
class ColumnReader {
 public:
  // Column `i` is the value at `ordinals[i]` in each row. The ordinals ascend.
  explicit ColumnReader(std::vector<uint32_t> ordinals);

  // Selects the values of up to kMaxVectorSize `entries`, which must outlive their use. Returns
  // false unless each starts with the byte `header`.
  bool SelectRows(std::span<const Cursor::Entry> entries, uint8_t header);

  // The indexes of the selected entries, ascending. Row `i` below is `selection()[i]`.
  std::span<const uint8_t> selection() const { return {selection_.data(), row_count_}; }
  // Keeps the rows whose scalar in `condition` is not zero.
  void FilterRows(const ScalarVector& condition);
  void ClearSelection() { row_count_ = 0; }

  // Must precede the reads of `column`. Returns false if a row is malformed.
  bool LocateColumn(size_t column) { return column < located_count_ || LocateNextColumns(column); }

  // Returns false unless all rows have the column, and its values are NULL or scalars of one
  // format.
  bool ReadScalars(size_t column, ScalarVector& vector) const;
  // The same for unmarked strings. Sets the NULL flags of `vector`, and its scalars to zero.
  bool ReadTexts(size_t column, std::span<std::string_view> texts, ScalarVector& vector) const;

  // Returns the bytes of row `index` from `column` on, which are none if it ends before that.
  std::string_view GetRemainingBytes(size_t column, size_t index) const {
    return {columns_[column][selection_[index]], ends_[selection_[index]]};
  }

 private:
  using Pointers = std::array<const char*, kMaxVectorSize>;  // By the index of the entry.

  bool LocateNextColumns(size_t last_column);
  bool SkipValues(const Pointers& positions, Pointers& next_positions) const;
  template <ValueKind Kind>
  bool ReadScalarsOfKind(const Pointers& positions, ScalarVector& vector) const;

  std::vector<uint32_t> ordinals_;
  std::vector<Pointers> columns_;
  size_t located_count_ = 0;
  size_t row_count_ = 0;
  std::array<uint8_t, kMaxVectorSize> selection_{};
  // At least eight bytes can be read from each of `begins_`.
  Pointers begins_{};
  Pointers ends_{};
  std::array<std::array<char, sizeof(uint64_t)>, kMaxVectorSize> short_rows_{};
};

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_COLUMN_READER_H_
