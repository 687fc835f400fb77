#include "execution/write/target_writer.h"

#include <algorithm>

#include "base/errors.h"
#include "execution/write/transitional_columns.h"
#include "types/conversion.h"

namespace twinleaf::execution {

using OnDuplicate = plan::Insert::OnDuplicate;

void WriteCounts::Write(ByteWriter& writer) const {
  for (const uint64_t field :
       {inserted, deleted, changed, unchanged, ignored, generated_id, last_row_number, last_id}) {
    writer.WriteVarint(field);
  }
}

void WriteCounts::ReadAndAdd(ByteReader& reader) {
  for (uint64_t* count : {&inserted, &deleted, &changed, &unchanged, &ignored}) {
    *count += reader.ReadVarint();
  }
  const uint64_t other_id = reader.ReadVarint();
  if (other_id != 0 && (generated_id == 0 || other_id < generated_id)) generated_id = other_id;
  const uint64_t other_row_number = reader.ReadVarint();
  const uint64_t other_last_id = reader.ReadVarint();
  if (other_row_number > last_row_number) {
    last_row_number = other_row_number;
    last_id = other_last_id;
  }
}

Status AdvanceSequence(const catalog::Table& table, uint32_t position, Int128 value, Frame& frame) {
  if (value <= 0) return OkStatus();
  const StatementContext& statement = *frame.statement();
  return statement.sequences->AdvancePast(
      *statement.client, {table, position},
      static_cast<uint64_t>(std::min<Int128>(value, UINT64_MAX)));
}

Status TargetWriter::Assign(std::span<const plan::Assignment> assignments, uint64_t row_number) {
  for (const plan::Assignment& assignment : assignments) {
    const catalog::Column& column = target_.table->columns[assignment.column];
    TL_RETURN_IF_ERROR(assignment.value->EvaluateForColumn(
        frame_.slots(), column.type, {column.name, row_number}, frame_.evaluation(),
        &frame_[target_.row[assignment.column]]));
  }
  return OkStatus();
}

StatusOr<bool> TargetWriter::CompleteRow(uint64_t row_number, bool is_insertion) {
  const std::span<const plan::Check> checks = target_.checks;
  // The conditions of a schema change follow the public constraints.
  const auto condition_count = std::min<size_t>(
      checks.size(), std::ranges::count(target_.table->checks, catalog::SchemaState::kWriteOnly,
                                        &catalog::CheckConstraint::state));
  TL_ASSIGN_OR_RETURN(const bool is_valid, TestChecks(checks.first(checks.size() - condition_count),
                                                      frame_.evaluation()));
  if (!is_valid || (condition_count == 0 && target_.generated_columns.empty())) return is_valid;

  expression::EvaluationContext& session = frame_.evaluation();
  expression::EvaluationContext context =
      MakeChangeContext(*target_.table, session.statement_time, session.random_state);
  TL_RETURN_IF_ERROR(
      ComputeTransitionalColumns(target_, is_insertion, row_number, context, frame_));
  session.random_state = context.random_state;
  context.strict = false;
  return TestChecks(checks.last(condition_count), context);
}

StatusOr<bool> TargetWriter::TestChecks(std::span<const plan::Check> checks,
                                        expression::EvaluationContext& context) {
  for (const plan::Check& check : checks) {
    Value truth;
    TL_RETURN_IF_ERROR(check.condition->Evaluate(frame_.slots(), context, &truth));
    if (!truth.is_null() && ConvertToDouble(truth) == 0) {
      return IgnoreViolation(
          MakeError(errors::kCheckViolated, "Check constraint '{}' is violated.", check.name));
    }
  }
  return true;
}

Row TargetWriter::LoadRow() {
  Row row;
  row.reserve(target_.row.size());
  for (const plan::Slot slot : target_.row) row.push_back(frame_[slot]);
  return row;
}

void TargetWriter::StoreRow(std::span<const plan::Slot> slots, RowView row) {
  for (size_t i = 0; i < slots.size(); ++i) frame_[slots[i]] = row[i];
}

bool TargetWriter::IsRowInSlots(RowView row) {
  return std::ranges::equal(target_.row, row, {},
                            [this](plan::Slot slot) -> const Value& { return frame_[slot]; });
}

StatusOr<bool> TargetWriter::IgnoreViolation(const Status& status) {
  if (status.ok()) return true;
  const ErrorCode code = GetErrorCode(status);
  const bool is_violation = code == errors::kDuplicateEntry || code == errors::kCheckViolated ||
                            code == errors::kNoReferencedRow || code == errors::kRowIsReferenced;
  if (!is_ignore_ || !is_violation) return status;
  frame_.evaluation().warnings.Add(status);
  ++counts_.ignored;
  return false;
}

StatusOr<bool> TargetWriter::WriteRow(RowView old_row, RowView new_row, bool has_generated_value) {
  if (is_ignore_) {
    // A deferred violation of an earlier row is not this row's, and cannot be ignored any more.
    if (!table_.children.empty()) TL_RETURN_IF_ERROR(rows_.entries().Flush());
    TL_ASSIGN_OR_RETURN(const bool is_valid,
                        IgnoreViolation(rows_.CheckForeignKeys(table_, old_row, new_row)));
    if (!is_valid) return false;
  }
  TL_RETURN_IF_ERROR(rows_.WriteRow(table_, old_row, new_row, has_generated_value));
  return true;
}

Status TargetWriter::UpdateRow(RowView old_row, uint64_t row_number) {
  TL_RETURN_IF_ERROR(Assign(target_.assignments, row_number));
  if (IsRowInSlots(old_row)) {
    ++counts_.unchanged;
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(Assign(target_.automatic_assignments, row_number));
  TL_ASSIGN_OR_RETURN(const bool is_valid, CompleteRow(row_number, /*is_insertion=*/false));
  if (!is_valid) return OkStatus();
  const Row new_row = LoadRow();
  if (is_ignore_) {
    Row locator;
    TL_ASSIGN_OR_RETURN(const IndexCodec* index,
                        table_.writer.FindDuplicate(new_row, old_row, rows_.entries(), &locator));
    if (index != nullptr) {
      return IgnoreViolation(
                 MakeErrorFromText(errors::kDuplicateEntry, index->FormatDuplicateMessage(new_row)))
          .status();
    }
  }
  // A statement that assigns this column runs on the aggregator.
  if (const auto column = table_.writer.auto_increment_column();
      column && frame_.statement() != nullptr && new_row[*column] != old_row[*column] &&
      !new_row[*column].is_null()) {
    TL_RETURN_IF_ERROR(
        AdvanceSequence(*target_.table, *column, ConvertToInteger(new_row[*column]), frame_));
  }
  TL_ASSIGN_OR_RETURN(const bool is_written,
                      WriteRow(old_row, new_row, /*has_generated_value=*/false));
  if (!is_written) return OkStatus();
  ++counts_.changed;
  RecordLastRow(new_row, row_number);
  return OkStatus();
}

Status TargetWriter::DeleteRow(RowView old_row) {
  TL_ASSIGN_OR_RETURN(const bool is_written, WriteRow(old_row, {}, /*has_generated_value=*/false));
  if (is_written) ++counts_.deleted;
  return OkStatus();
}

Status TargetWriter::InsertRow(const NewRow& row, OnDuplicate on_duplicate,
                               std::span<const plan::Slot> proposed_row) {
  // A plain INSERT does not look for duplicates: the mutations of its unique keys are conditional.
  while (on_duplicate != OnDuplicate::kFail || is_ignore_) {
    Row existing_row;
    TL_ASSIGN_OR_RETURN(const IndexCodec* index, FindDuplicate(row, &existing_row));
    if (index == nullptr) break;
    if (on_duplicate == OnDuplicate::kFail) {
      return IgnoreViolation(MakeErrorFromText(errors::kDuplicateEntry,
                                               index->FormatDuplicateMessage(row.values)))
          .status();
    }
    TL_RETURN_IF_ERROR(LockDuplicate(*index, &existing_row));
    if (on_duplicate == OnDuplicate::kUpdate) {
      StoreRow(proposed_row, row.values);
      StoreRow(target_.row, existing_row);
      return UpdateRow(existing_row, row.number);
    }
    if (std::ranges::equal(existing_row, row.values) && IsReplacedInPlace()) {
      // The transaction's snapshot may have another version of the row, or none.
      TL_RETURN_IF_ERROR(rows_.WriteRow(table_, existing_row, row.values));
      ++counts_.inserted;
      RecordLastRow(row.values, row.number);
      return OkStatus();
    }
    TL_RETURN_IF_ERROR(rows_.WriteRow(table_, existing_row, {}));
    ++counts_.deleted;
  }
  TL_ASSIGN_OR_RETURN(const bool is_written, WriteRow({}, row.values, row.has_generated_value));
  if (!is_written) return OkStatus();
  ++counts_.inserted;
  RecordLastRow(row.values, row.number);
  if (row.has_generated_value && counts_.generated_id == 0) counts_.generated_id = counts_.last_id;
  return OkStatus();
}

StatusOr<const IndexCodec*> TargetWriter::FindDuplicate(const NewRow& row, Row* locator) {
  TL_ASSIGN_OR_RETURN(const IndexCodec* index,
                      table_.writer.FindDuplicate(row.values, {}, rows_.entries(), locator));
  if (index != nullptr && row.has_generated_value && table_.writer.HasAutoIncrementColumn(*index)) {
    return MakeErrorFromText(errors::kGeneratedValueExists,
                             index->FormatDuplicateMessage(row.values));
  }
  return index;
}

Status TargetWriter::LockDuplicate(const IndexCodec& index, Row* row) {
  if (index.is_primary()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const bool exists, table_.writer.LockRow(*row, rows_.entries(), row));
  if (exists) return OkStatus();
  return MakeError(errors::kCorruption, "Index '{}' of table '{}' has an entry without a row",
                   index.index().name, target_.table->name);
}

// MySQL then counts the replacement of a row by an equal one as one affected row.
bool TargetWriter::IsReplacedInPlace() const {
  return table_.children.empty() &&
         std::ranges::count_if(target_.table->indexes, [](const catalog::Index& index) {
           return index.is_unique && !index.is_hidden;
         }) == 1;
}

void TargetWriter::RecordLastRow(RowView row, uint64_t row_number) {
  const auto column = table_.writer.auto_increment_column();
  if (!column || row[*column].is_null()) return;
  counts_.last_row_number = row_number;
  counts_.last_id = static_cast<uint64_t>(ConvertToInteger(row[*column]));
}

}  // namespace twinleaf::execution
