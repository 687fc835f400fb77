#ifndef TWINLEAF_EXECUTION_WRITE_CHILD_PREFETCH_H_
#define TWINLEAF_EXECUTION_WRITE_CHILD_PREFETCH_H_

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "execution/write/entry_writer.h"
#include "execution/write/write_graph.h"

namespace twinleaf::execution {

// Finds and locks the descendants of many rows that are about to be deleted, with a few calls for
// each foreign key instead of one for each row. See journal/design/batched-cascades.md.
//
// Its results are valid while the statement only deletes rows and applies their actions. Those add
// no child to any parent, and the locks keep other transactions from doing so.
class ChildPrefetch {
 public:
  // The most rows of one call of PrefetchDescendants().
  static constexpr size_t kParentCount = 256;

  ChildPrefetch(Frame& frame, EntryWriter& entries)
      : frame_(frame), entries_(entries), charge_(frame.memory()) {}

  // `rows` of `table` are locked exclusively. It leaves out what does not fit in memory.
  Status PrefetchDescendants(const WritableTable& table, std::span<const Row> rows, int depth = 0);

  // The same for the current state of the rows that `locators` identify, which it locks.
  Status LockAndPrefetchDescendants(const WritableTable& table, std::span<const Row> locators,
                                    int depth = 0);

  // Returns what ChildLookup::FindRows() would have returned at the time of the prefetch, once. The
  // statement may have deleted or changed those rows since. Returns nothing for an unknown key.
  std::optional<std::vector<Row>> TakeChildren(const ChildLink& link, RowView key);

  // Whether nothing was left out.
  bool is_complete() const { return is_complete_; }

 private:
  using Address = std::pair<const ChildLink*, std::string>;

  static Address MakeAddress(const ChildLink& link, RowView key);
  Status PrefetchChildren(const ChildLink& link, std::span<const Row> rows, int depth);

  Frame& frame_;
  EntryWriter& entries_;
  MemoryCharge charge_;
  bool is_complete_ = true;
  absl::flat_hash_map<Address, std::vector<Row>> children_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_CHILD_PREFETCH_H_
