#ifndef TWINLEAF_EXECUTION_VIEWS_VIEW_LOG_READER_H_
#define TWINLEAF_EXECUTION_VIEWS_VIEW_LOG_READER_H_

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "execution/views/view_delta.h"

namespace twinleaf::execution {

// Returns the keys of the log in the order of its entries. Loaded rows come first, so that no row
// is removed from a group before it has been added.
std::array<KeyRange, 2> GetLogRanges(const catalog::MaterializedView& view,
                                     const ViewHeader& header);

// Adds the log entries of a view to a ViewDelta.
//
// An increment does not know the row that it applies to, because concurrent ones commit in any
// order. But the increments between two other changes of a row lead to a known version: the old row
// of the next change, or else the current row. The reader subtracts them from that version.
class ViewLogReader {
 public:
  // The arguments must outlive this object.
  ViewLogReader(const ViewHeader& header, ViewDelta& delta);

  // Reads entries in key order until `should_read` refuses the key of one. Returns whether it has
  // read all. Call it once.
  StatusOr<bool> ReadEntries(absl::FunctionRef<bool(std::string_view key)> should_read);
  // Completes the delta of the entries that were read. Returns false, and leaves it incomplete, if
  // that takes GetMemorySize() above `max_memory_size`: a short entry can belong to a large row.
  StatusOr<bool> ResolveIncrements(size_t max_memory_size);

  bool HasUnresolvedIncrements() const { return !increments_.empty(); }

  // Includes the delta.
  size_t GetMemorySize() const {
    return delta_.memory_size() + delta_.stored_size() + increment_memory_size_;
  }

 private:
  // The sums of one counter's increments, in units of its last digit.
  struct Amounts {
    size_t column_index = 0;
    Int128 read_amount = 0;
    Int128 unread_amount = 0;
  };
  using RowIncrements = absl::InlinedVector<Amounts, 1>;

  // An entry that is not `is_read` only helps to resolve the increments of earlier ones.
  Status VisitEntry(std::string_view entry, bool is_read);
  Status AddAmounts(ByteReader& reader, bool is_read, RowIncrements& increments) const;
  // `last_row` is the input row after all of `increments`.
  Status ApplyIncrements(const RowIncrements& increments, RowView last_row);

  const ViewHeader& header_;
  ViewDelta& delta_;
  std::unique_ptr<Cursor> cursor_;  // At the first unread entry, or null.
  std::map<std::string, RowIncrements, std::less<>> increments_;  // By row key.
  size_t increment_memory_size_ = 0;
  Row row_;
  Row earlier_row_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_VIEWS_VIEW_LOG_READER_H_
