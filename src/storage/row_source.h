#ifndef TWINLEAF_STORAGE_ROW_SOURCE_H_
#define TWINLEAF_STORAGE_ROW_SOURCE_H_

#include <memory>
#include <string>
#include <string_view>

#include "storage/row_store.h"
#include "storage/store_key.h"

namespace twinleaf::storage {

// Reads the rows of a storage engine by store keys, below the row cache.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // Returns whether `key` exists, and replaces `*value` if it does.
  virtual StatusOr<bool> Get(std::string_view key, ReadMode mode, std::string* value) const = 0;

  // `range` is bounded and lies in one partition. A cache-only cursor ends with errors::kCacheMiss
  // at a long run of deleted or overwritten rows, and a speculative one at a shorter run.
  std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection direction, ReadMode mode,
                               bool is_speculative = false) const {
    return CreateCursor(range, direction, mode, is_speculative);
  }

  // Returns whether the cursors implement NextBatch(), and allow its calls between those of Next().
  virtual bool HasBatchCursors() const { return false; }

 private:
  virtual std::unique_ptr<Cursor> CreateCursor(const KeyRange& range, ScanDirection direction,
                                               ReadMode mode, bool is_speculative) const = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROW_SOURCE_H_
