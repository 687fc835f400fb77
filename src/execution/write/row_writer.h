#ifndef TWINLEAF_EXECUTION_WRITE_ROW_WRITER_H_
#define TWINLEAF_EXECUTION_WRITE_ROW_WRITER_H_

#include "base/status.h"
#include "execution/frame.h"
#include "execution/write/child_prefetch.h"
#include "execution/write/entry_writer.h"
#include "execution/write/relocated_rows.h"
#include "execution/write/write_graph.h"
#include "types/value.h"

namespace twinleaf::execution {

enum class ParentCheck : uint8_t {
  kDeferred,       // A later call of the EntryWriter can return the violation.
  kImmediate,      // This call returns it.
  kExistingChild,  // Like kDeferred, but it locks only the parent's entry, not its row.
};

// Takes shared locks on the parent of `child_row` and on its entry, and requires that it exists,
// unless a column of the key is NULL. For `locks_former_keys`, see StatementContext.
Status RequireParent(const ParentLink& link, const IndexCodec& child_rows, RowView child_row,
                     ParentCheck check, EntryWriter& entries, bool locks_former_keys = false);

// Returns whether the change of a parent's row changes its children. `new_row` may be empty.
bool HasCascade(const ChildLink& link, RowView old_row, RowView new_row);

// Writes rows, and enforces the foreign keys of the WriteGraph, row by row as InnoDB does.
//
// A child's writer holds a shared lock on the parent's unique entry until it commits. A parent's
// writer locks that entry exclusively and then looks for children, so it misses none.
class RowWriter {
 public:
  RowWriter(Frame& frame, EntryWriter& entries)
      : frame_(frame),
        entries_(entries),
        checks_foreign_keys_(frame.statement() != nullptr &&
                             frame.statement()->foreign_key_checks) {}

  EntryWriter& entries() { return entries_; }
  // For the next deletions. May be null.
  void set_child_prefetch(ChildPrefetch* prefetch) { prefetch_ = prefetch; }
  void set_relocated_rows(RelocatedRows* rows) { relocated_rows_ = rows; }

  // Writes one row. `old_row` is empty for an insertion, and `new_row` for a deletion.
  Status WriteRow(const WritableTable& table, RowView old_row, RowView new_row,
                  bool has_generated_value = false);

  // Like WriteRow(), but a child's key that is not public gives errors::kRetryable.
  Status WriteSkippableRow(const WritableTable& table, RowView old_row, RowView new_row);

  // Returns the foreign key error that WriteRow() would cause directly, before anything is written.
  // For a key that is not public, it is errors::kRetryable.
  Status CheckForeignKeys(const WritableTable& table, RowView old_row, RowView new_row);
  // The same, only for the row's own keys.
  Status CheckParents(const WritableTable& table, RowView old_row, RowView new_row);

 private:
  Status RequireParents(const WritableTable& table, RowView old_row, RowView new_row,
                        ParentCheck check);
  // Fails if `new_row` is a duplicate and a foreign key could restrict the update too. The error is
  // the one that InnoDB finds first.
  Status RejectDuplicate(const WritableTable& table, RowView old_row, RowView new_row);
  // Applies the keys that reference the indexes up to `last_index_position`. With
  // `is_before_write`, skips the cascading actions.
  Status ApplyActions(const WritableTable& table, RowView old_row, RowView new_row,
                      bool is_before_write, ptrdiff_t last_index_position = PTRDIFF_MAX);
  Status Cascade(const ChildLink& link, const catalog::Table& parent, RowView old_key,
                 RowView new_row);
  // Returns ChildPrefetch::TakeChildren() for a deletion, in which `new_row` is empty.
  std::optional<std::vector<Row>> TakePrefetchedChildren(const ChildLink& link, RowView old_key,
                                                         RowView new_row);
  // Returns `prefetched_rows`, or else looks the children up.
  StatusOr<ChildRows> FindChildren(const ChildLink& link, RowView old_key,
                                   std::optional<std::vector<Row>> prefetched_rows);

  Frame& frame_;
  EntryWriter& entries_;
  bool checks_foreign_keys_;
  RelocatedRows* relocated_rows_ = nullptr;
  ChildPrefetch* prefetch_ = nullptr;
  bool checks_parents_ = true;
  bool may_skip_row_ = false;
  int cascade_depth_ = 0;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_ROW_WRITER_H_
