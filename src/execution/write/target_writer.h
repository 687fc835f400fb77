#ifndef TWINLEAF_EXECUTION_WRITE_TARGET_WRITER_H_
#define TWINLEAF_EXECUTION_WRITE_TARGET_WRITER_H_

#include <cstdint>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/status.h"
#include "execution/frame.h"
#include "execution/write/row_writer.h"
#include "plan/statement.h"

namespace twinleaf::execution {

// What happened to the rows of a statement, or to those of one partition.
struct WriteCounts {
  void Write(ByteWriter& writer) const;
  void ReadAndAdd(ByteReader& reader);

  uint64_t inserted = 0;
  uint64_t deleted = 0;
  uint64_t changed = 0;
  uint64_t unchanged = 0;
  uint64_t ignored = 0;
  // The lowest generated AUTO_INCREMENT value that was inserted, or 0.
  uint64_t generated_id = 0;
  // The last row of an INSERT that wrote anything, and its AUTO_INCREMENT value.
  uint64_t last_row_number = 0;
  uint64_t last_id = 0;
  // The highest explicit AUTO_INCREMENT value that was inserted, or 0.
  uint64_t highest_explicit_id = 0;
};

// A row of an INSERT, with the types of the columns and all sequence values.
struct NewRow {
  RowView values;
  uint64_t number = 0;
  bool has_generated_value = false;
};

// Applies the SQL semantics of one plan::WriteTarget to its rows: assignments, generated columns,
// CHECK, IGNORE and the handling of duplicates. It is the same on an aggregator and on a leaf.
class TargetWriter {
 public:
  TargetWriter(const plan::WriteTarget& target, const WritableTable& table, bool is_ignore,
               Frame& frame, EntryWriter& entries, WriteCounts& counts)
      : target_(target),
        table_(table),
        is_ignore_(is_ignore),
        frame_(frame),
        rows_(frame, entries),
        counts_(counts) {}

  // Applies `assignments` in order to the row in the slots.
  Status Assign(std::span<const plan::Assignment> assignments, uint64_t row_number);
  // Computes the columns of a running schema change for the row in the slots, and tests the CHECK
  // constraints. Returns false if the row is ignored.
  StatusOr<bool> CompleteRow(uint64_t row_number, bool is_insertion = true);

  // Copy a row from and to the slots.
  Row LoadRow();
  void StoreRow(std::span<const plan::Slot> slots, RowView row);

  // `old_row` is current, locked, and in the slots.
  Status UpdateRow(RowView old_row, uint64_t row_number);
  Status DeleteRow(RowView old_row);
  // Lets DeleteRow() find children in `prefetch`.
  void UseChildPrefetch(ChildPrefetch* prefetch) { rows_.set_child_prefetch(prefetch); }

  Status InsertRow(const NewRow& row, plan::Insert::OnDuplicate on_duplicate,
                   std::span<const plan::Slot> proposed_row);

  // `callback` runs before the assignments of each duplicate.
  void SetDuplicateCallback(std::function<Status()> callback) {
    duplicate_callback_ = std::move(callback);
  }

  // `rows` gets the rows that later cascades relocate.
  void TrackCascades(RelocatedRows* rows) { rows_.set_relocated_rows(rows); }

 private:
  // Returns false if IGNORE skips the row.
  StatusOr<bool> TestChecks(std::span<const plan::Check> checks);
  bool IsRowInSlots(RowView row);

  // Under IGNORE, turns a constraint violation into a warning and returns false.
  StatusOr<bool> IgnoreViolation(const Status& status);
  // Returns false if IGNORE skips the change because of a foreign key.
  StatusOr<bool> WriteRow(RowView old_row, RowView new_row, bool has_generated_value);
  StatusOr<bool> WriteRowWithCascades(RowView old_row, RowView new_row);

  Status LockDuplicate(const IndexCodec& index, Row* row);
  Status LockFormerKey(RowView row);
  bool IsReplacedInPlace() const;
  void RecordLastRow(RowView row, uint64_t row_number);

  const plan::WriteTarget& target_;
  const WritableTable& table_;
  bool is_ignore_;
  Frame& frame_;
  RowWriter rows_;
  WriteCounts& counts_;
  std::function<Status()> duplicate_callback_;
};

// Returns `value`, of an AUTO_INCREMENT column, as a value of its sequence. 0 needs no advance.
uint64_t ConvertToSequenceValue(const Value& value);

// Tells the sequence of the AUTO_INCREMENT column at `position` about an explicit `value`.
Status AdvanceSequence(const catalog::Table& table, uint32_t position, uint64_t value,
                       Frame& frame);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_TARGET_WRITER_H_
