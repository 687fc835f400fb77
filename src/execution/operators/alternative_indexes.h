#ifndef TWINLEAF_EXECUTION_OPERATORS_ALTERNATIVE_INDEXES_H_
#define TWINLEAF_EXECUTION_OPERATORS_ALTERNATIVE_INDEXES_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "execution/frame.h"
#include "execution/table_codec.h"
#include "plan/node.h"

namespace twinleaf::execution {

inline access::LockWait GetLockWait(const plan::RowLock& lock) {
  return lock.wait == plan::RowLock::Wait::kWait ? access::LockWait::kWait
                                                 : access::LockWait::kNoWait;
}

// Finds the rows of a scan in the frame's current partition through plan::Scan::alternatives. See
// journal/design/index-choice.md. Immutable.
class AlternativeIndexes {
 public:
  using Keys = std::set<std::string>;

  // `scan` must outlive this object. With `locks_ranges`, FindKeys() takes the lock of `scan`.
  AlternativeIndexes(const plan::Scan& scan, bool locks_ranges);

  // Returns the first alternative that has at most `max_entry_count` entries, starting the search
  // at `first`. Takes no locks.
  StatusOr<std::optional<size_t>> FindShortAlternative(Frame& frame, size_t max_entry_count,
                                                       size_t first) const;

  // Returns the keys that the rows of `alternative` have in the scanned index, and adds their size
  // to `charge`. Locks the searched ranges and the rows if the scan locks ranges.
  StatusOr<Keys> FindKeys(Frame& frame, size_t alternative, MemoryCharge& charge) const;

 private:
  struct Search {
    IndexCodec codec;
    std::span<const plan::IndexRange> ranges;
    bool covers_scanned_key = false;
  };

  // Stops counting above `max_count`.
  static StatusOr<size_t> CountEntries(const Search& search, Frame& frame, size_t max_count);
  // Calls `visit` with rows that have at least the key columns of the scanned index.
  Status VisitRows(const Search& search, Frame& frame,
                   absl::FunctionRef<Status(RowView)> visit) const;

  IndexCodec scanned_codec_;
  IndexCodec primary_codec_;
  std::optional<plan::RowLock> lock_;
  std::vector<std::vector<Search>> alternatives_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_ALTERNATIVE_INDEXES_H_
