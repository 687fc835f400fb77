#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_RECORD_BATCH_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_RECORD_BATCH_H_

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "aggregator/session/session.h"
#include "aggregator/statements/delimited_reader.h"
#include "base/node_memory.h"
#include "execution/maintenance/bulk_load.h"
#include "execution/statement.h"
#include "spill/spill_file.h"

namespace twinleaf::aggregator {

// The records of a LOAD DATA file that one run of the plan inserts.
class RecordBatch {
 public:
  // `table` has one column for each field of a record.
  Status Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume);

  // Replaces the row number of this batch in `error` with the line of the file.
  Status AddLineNumber(const Status& error) const;

  bool empty() const { return line_numbers_.empty(); }
  size_t GetSize() const;  // In bytes.
  execution::LineRange GetLines() const { return {line_numbers_.front(), line_numbers_.back()}; }
  execution::BatchIds ids() const { return ids_; }

 private:
  friend class RecordBatchReader;

  static constexpr uint32_t kNullSize = UINT32_MAX;

  // Moves the records to `file`, unless that fails.
  Status Spill(spill::SpillFile& file);
  Status Restore(const spill::SpillFile& file);

  std::string text_;  // Of all fields, one after the other.
  std::vector<uint32_t> field_sizes_;
  std::vector<uint64_t> line_numbers_;
  MemoryReservation memory_;
  std::optional<spill::BlockHandle> spilled_block_;
  execution::BatchIds ids_;
};

// The virtual tables of a load's plan: the file, and those that the subqueries of its SET clause
// read.
class LoadTableReader final : public execution::VirtualTableReader {
 public:
  // All batches of a load share `generated_tables`, so that they see one catalog version.
  LoadTableReader(RecordBatch* batch, execution::VirtualTableReader* generated_tables)
      : batch_(*batch), generated_tables_(*generated_tables) {}

  Status Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume) override {
    return IsFile(table) ? batch_.Scan(table, consume) : generated_tables_.Scan(table, consume);
  }
  bool IsDeferredColumn(const catalog::Table& table, uint32_t position) const override {
    return !IsFile(table) && generated_tables_.IsDeferredColumn(table, position);
  }
  Status CompleteRow(const catalog::Table& table, Row& row) override {
    return generated_tables_.CompleteRow(table, row);
  }
  execution::BatchIds GetBatchIds() const override { return batch_.ids(); }

 private:
  static bool IsFile(const catalog::Table& table) { return table.database.empty(); }

  RecordBatch& batch_;
  execution::VirtualTableReader& generated_tables_;
};

// A field that is stored as it is, in a column that has a date.
struct DateField {
  size_t index = 0;
  std::string column_name;
};

// Cuts a file into batches whose values take about `batch_size` bytes.
class RecordBatchReader {
 public:
  RecordBatchReader(DelimitedReader* reader, std::vector<DateField> date_fields, size_t batch_size,
                    Session* session)
      : reader_(reader),
        date_fields_(std::move(date_fields)),
        batch_size_(batch_size),
        session_(session) {}

  // Returns whether the file has `batch_count` batches or more, and keeps them for ReadBatch().
  // Two are enough while more than half of the node's memory budget is in use.
  StatusOr<bool> ReadAhead(size_t batch_count);

  size_t batch_size() const { return batch_size_; }
  void set_batch_size(size_t batch_size) { batch_size_ = batch_size; }

  // Makes the batches allow for the columns of `table` that `fields` omit.
  void AddOmittedColumns(const catalog::Table& table, const sql::ExpressionList& fields);

  // Changes the encoding of a field's text.
  using Transcoder = std::string (*)(std::string_view);
  // There is one for each field. It is null if the text is stored as it is.
  void set_transcoders(std::vector<Transcoder> transcoders) {
    transcoders_ = std::move(transcoders);
  }

  // Says that the rows get generated AUTO_INCREMENT values, unless the field `field_index` has one.
  void ExpectGeneratedIds(std::optional<size_t> field_index) {
    expects_generated_ids_ = true;
    id_field_index_ = field_index;
  }
  // Call it before the first ReadBatch(), so that the batches can share consecutive values. It
  // reads the file into a spill file, and stops early at an explicit value or if the disk is full.
  Status CountGeneratedIds(absl::FunctionRef<Status()> check_interrupt);

  // Replaces `batch`. It is empty at the end of the file.
  Status ReadBatch(RecordBatch& batch);
  bool has_returned_batch() const { return has_returned_batch_; }
  // Appends the rest of the file to `batch`.
  Status AppendRemainingBatches(RecordBatch& batch);

 private:
  Status ParseBatch(RecordBatch& batch);
  size_t GetValueSize(const RecordBatch& batch) const;

  DelimitedReader* reader_;
  std::vector<DateField> date_fields_;
  std::vector<Transcoder> transcoders_;
  size_t batch_size_;
  size_t default_size_ = 0;  // Of the long defaults of one row.
  size_t max_row_count_ = SIZE_MAX;
  Session* session_;
  DelimitedReader::Record record_;
  std::deque<RecordBatch> parsed_batches_;
  bool has_returned_batch_ = false;
  bool expects_generated_ids_ = false;  // Until a record has an explicit value.
  std::optional<size_t> id_field_index_;
  uint64_t parsed_row_count_ = 0;
  uint64_t returned_row_count_ = 0;
  std::optional<execution::ReservedIds> reserved_ids_;
  spill::SpillFile spill_file_{session_->thread().environment()};
};

// Returns whether the SET clause of a load has a subquery of a table or view.
bool ReadsTables(const ExecutablePlan& plan);

// Adds the outcome of a batch to that of the batches before it.
void AddBatchResult(const execution::StatementResult& outcome, execution::StatementResult& total);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_RECORD_BATCH_H_
