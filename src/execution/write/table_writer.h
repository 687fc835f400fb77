#ifndef TWINLEAF_EXECUTION_WRITE_TABLE_WRITER_H_
#define TWINLEAF_EXECUTION_WRITE_TABLE_WRITER_H_

#include <cstdint>
#include <optional>
#include <vector>

#include "base/errors.h"
#include "base/status.h"
#include "catalog/table.h"
#include "execution/table_codec.h"
#include "execution/views/view_log.h"
#include "execution/write/entry_writer.h"
#include "types/value.h"

namespace twinleaf::execution {

// Keeps the rows, indexes and views of a table consistent, and enforces its unique keys. Immutable.
// Rows have the types of the columns. An `old_row` is current and locked exclusively.
class TableWriter {
 public:
  explicit TableWriter(catalog::TablePointer table);

  const catalog::Table& table() const { return *table_; }
  // In the order of Table::indexes.
  const std::vector<IndexCodec>& codecs() const { return codecs_; }
  std::optional<uint32_t> auto_increment_column() const { return auto_increment_column_; }
  // A column with a sequence that a schema change has hidden. Older rows can lack its value.
  std::optional<uint32_t> unnumbered_column() const { return unnumbered_column_; }

  // With `has_generated_value`, a duplicate in a key that has the AUTO_INCREMENT column is reported
  // as RetryReason::kGeneratedValueExists.
  Status InsertRow(RowView row, bool has_generated_value, EntryWriter& entries) const;
  Status UpdateRow(RowView old_row, RowView new_row, EntryWriter& entries) const;
  Status DeleteRow(RowView old_row, EntryWriter& entries) const;

  // Returns whether an update changes the primary key or the shard key.
  bool IsRelocated(RowView old_row, RowView new_row) const;
  // The same, also for the keys of the other definition in a key change.
  bool IsMoved(RowView old_row, RowView new_row) const;

  // Adds the entry of `row` to `codec` unless a concurrent writer has done so.
  static Status BackfillEntry(const IndexCodec& codec, RowView row, EntryWriter& entries);

  // Locks the row that has the primary key of `locator`, and reads it if it exists. The shard key
  // of `locator` says where to look first.
  StatusOr<bool> LockRow(RowView locator, EntryWriter& entries, Row* row) const;

  // Locks the unique keys of `row`, until it finds one that exists. Returns that index, or null,
  // and puts the columns of its entry in `*locator`. Keys that `old_row` shares are skipped; it is
  // empty for a new row. With `has_generated_value`, so are those that InsertRow() reports. An
  // index that is not public must not make a statement skip or replace a row, so a duplicate in it
  // alone fails with errors::kRetryable.
  StatusOr<const IndexCodec*> FindDuplicate(RowView row, RowView old_row, EntryWriter& entries,
                                            Row* locator, bool has_generated_value = false) const;

  bool HasAutoIncrementColumn(const IndexCodec& codec) const;

 private:
  Status InsertEntry(const IndexCodec& codec, RowView row, bool has_generated_value,
                     EntryWriter& entries) const;
  Status DeleteEntry(const IndexCodec& codec, RowView row, EntryWriter& entries) const;
  // An absent row is empty. If both are present, they have the same key and partition.
  Status LogChange(RowView old_row, RowView new_row, EntryWriter& entries) const;

  catalog::TablePointer table_;
  std::vector<IndexCodec> codecs_;
  std::vector<ViewLogEncoder> view_logs_ = MakeViewLogEncoders(*table_);
  std::vector<size_t> unique_indexes_;  // In the order in which duplicates are looked for.
  std::optional<uint32_t> auto_increment_column_;
  std::optional<uint32_t> unnumbered_column_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_TABLE_WRITER_H_
