#include "execution/write/target_writer.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "execution/recovery/move_record.h"
#include "execution/write/transitional_columns.h"
#include "types/comparison.h"
#include "types/conversion.h"

namespace twinleaf::execution {

using OnDuplicate = plan::Insert::OnDuplicate;

void WriteCounts::Write(ByteWriter& writer) const {
  for (const uint64_t field : {inserted, deleted, changed, unchanged, ignored, generated_id,
                               last_row_number, last_id, highest_explicit_id}) {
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
  highest_explicit_id = std::max(highest_explicit_id, reader.ReadVarint());
}

uint64_t ConvertToSequenceValue(const Value& value) {
  if (value.is_null()) return 0;
  return static_cast<uint64_t>(std::clamp<Int128>(ConvertToInteger(value), 0, UINT64_MAX));
}

Status AdvanceSequence(const catalog::Table& table, uint32_t position, uint64_t value,
                       Frame& frame) {
  if (value == 0) return OkStatus();
  const StatementContext& statement = *frame.statement();
  return statement.sequences->AdvancePast(*statement.client, {table, position}, value);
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
  TL_ASSIGN_OR_RETURN(const bool is_valid,
                      TestChecks(checks.first(checks.size() - CountChangeConditions(target_))));
  if (!is_valid) return false;
  TL_RETURN_IF_ERROR(ApplySchemaChange(target_, is_insertion, is_ignore_, row_number,
                                       frame_.evaluation(), frame_.slots()));
  return true;
}

StatusOr<bool> TargetWriter::TestChecks(std::span<const plan::Check> checks) {
  for (const plan::Check& check : checks) {
    Value truth;
    TL_RETURN_IF_ERROR(check.condition->Evaluate(frame_.slots(), frame_.evaluation(), &truth));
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
  return std::ranges::equal(target_.row, row, IsUnchangedValue,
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
  if (is_ignore_ && !old_row.empty() && rows_.entries().CanUndo() &&
      std::ranges::any_of(table_.children, [&](const ChildLink& link) {
        return HasCascade(link, old_row, new_row);
      })) {
    return WriteRowWithCascades(old_row, new_row);
  }
  if (is_ignore_) {
    // A deferred violation of an earlier row is not this row's, and cannot be ignored any more.
    if (!table_.children.empty() && !rows_.entries().HoldsWrites())
      TL_RETURN_IF_ERROR(rows_.entries().Flush());
    TL_ASSIGN_OR_RETURN(const bool is_valid,
                        IgnoreViolation(rows_.CheckForeignKeys(table_, old_row, new_row)));
    if (!is_valid) return false;
  }
  TL_RETURN_IF_ERROR(rows_.WriteRow(table_, old_row, new_row, has_generated_value));
  return true;
}

// Only the cascades themselves show whether a key restricts the write.
StatusOr<bool> TargetWriter::WriteRowWithCascades(RowView old_row, RowView new_row) {
  TL_RETURN_IF_ERROR(rows_.entries().Flush());
  TL_ASSIGN_OR_RETURN(const bool has_parents,
                      IgnoreViolation(rows_.CheckParents(table_, old_row, new_row)));
  if (!has_parents) return false;
  const Status status = rows_.entries().RunOrUndo(
      [&] { return rows_.WriteSkippableRow(table_, old_row, new_row); }, errors::kRowIsReferenced);
  if (!HasErrorCode(status, errors::kRowIsReferenced)) TL_RETURN_IF_ERROR(status);
  return IgnoreViolation(status);
}

// Transactions with the previous primary key may still be open, and lock only that key.
Status TargetWriter::LockFormerKey(RowView row) {
  if (target_.table->pending_cutover != catalog::PendingCutover::kPrimaryKey) return OkStatus();
  EntryWriter& entries = rows_.entries();
  for (const IndexCodec& codec : table_.writer.codecs()) {
    if (!codec.index().shadow || !codec.index().shadow->stores_rows) continue;
    codec.EncodeKey(row, &entries.key_buffer());
    return entries.Apply(entries.Locate(codec, row), {Mutation::Kind::kLock, entries.key_buffer()},
                         {});
  }
  return OkStatus();
}

Status TargetWriter::UpdateRow(RowView old_row, uint64_t row_number) {
  TL_RETURN_IF_ERROR(Assign(target_.assignments, row_number));
  bool is_changed = !IsRowInSlots(old_row);
  if (!is_changed) {
    // The same inputs give another generated value in another time zone. MySQL stores no VIRTUAL
    // value, so that is no change. It is written only if the statement names its column.
    bool is_refreshed = false;
    for (const plan::Assignment& assignment : target_.automatic_assignments) {
      const uint32_t position = assignment.column;
      const catalog::Column& column = target_.table->columns[position];
      if (!column.IsGenerated()) continue;
      TL_RETURN_IF_ERROR(Assign({&assignment, 1}, row_number));
      if (IsUnchangedValue(frame_[target_.row[position]], old_row[position])) continue;
      is_changed |= !column.IsVirtual();
      is_refreshed |=
          std::ranges::count(target_.assignments, position, &plan::Assignment::column) != 0;
    }
    if (!is_changed && !is_refreshed) {
      ++counts_.unchanged;
      return LockFormerKey(old_row);
    }
  }
  if (is_changed) TL_RETURN_IF_ERROR(Assign(target_.automatic_assignments, row_number));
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

  TL_ASSIGN_OR_RETURN(const bool is_written,
                      WriteRow(old_row, new_row, /*has_generated_value=*/false));
  if (!is_written) return OkStatus();
  // A statement that assigns this column runs on the aggregator.
  if (const auto column = table_.writer.auto_increment_column();
      column && frame_.statement() != nullptr && new_row[*column] != old_row[*column]) {
    const uint64_t id = ConvertToSequenceValue(new_row[*column]);
    // A row that is rejected must not advance the allocators.
    if (!rows_.entries().HoldsWrites() &&
        frame_.statement()->sequences->NeedsAllocators({*target_.table, *column}, id)) {
      TL_RETURN_IF_ERROR(rows_.entries().Flush());
    }
    TL_RETURN_IF_ERROR(AdvanceSequence(*target_.table, *column, id, frame_));
  }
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
  std::vector<RowMove> moves;
  // A plain INSERT does not look for duplicates: the mutations of its unique keys are conditional.
  while (on_duplicate != OnDuplicate::kFail || is_ignore_) {
    Row existing_row;
    TL_ASSIGN_OR_RETURN(const IndexCodec* index,
                        table_.writer.FindDuplicate(row.values, {}, rows_.entries(), &existing_row,
                                                    row.has_generated_value));
    if (index == nullptr) break;
    if (on_duplicate == OnDuplicate::kFail) {
      return IgnoreViolation(MakeErrorFromText(errors::kDuplicateEntry,
                                               index->FormatDuplicateMessage(row.values)))
          .status();
    }
    TL_RETURN_IF_ERROR(LockDuplicate(*index, &existing_row));
    if (on_duplicate == OnDuplicate::kUpdate) {
      if (duplicate_callback_) TL_RETURN_IF_ERROR(duplicate_callback_());
      StoreRow(proposed_row, row.values);
      StoreRow(target_.row, existing_row);
      const uint64_t ignored_count = counts_.ignored;
      TL_RETURN_IF_ERROR(UpdateRow(existing_row, row.number));
      // Unlike an ignored insertion, an ignored update has found a row.
      counts_.unchanged += std::exchange(counts_.ignored, ignored_count) - ignored_count;
      return OkStatus();
    }
    if (std::ranges::equal(existing_row, row.values) && IsReplacedInPlace()) {
      TL_RETURN_IF_ERROR(LockFormerKey(existing_row));
      // The transaction's snapshot may have another version of the row, or none.
      TL_RETURN_IF_ERROR(rows_.WriteRow(table_, existing_row, row.values));
      ++counts_.inserted;
      RecordLastRow(row.values, row.number);
      return OkStatus();
    }
    if (table_.writer.IsMoved(existing_row, row.values)) {
      // The new row continues the first one that it replaces.
      TL_RETURN_IF_ERROR(PrepareMoves(table_.writer.codecs(), existing_row,
                                      moves.empty() ? RowView(row.values) : RowView(),
                                      /*is_replacement=*/true, rows_.entries(), &moves));
    }
    TL_RETURN_IF_ERROR(rows_.WriteRow(table_, existing_row, {}));
    ++counts_.deleted;
  }
  TL_ASSIGN_OR_RETURN(const bool is_written, WriteRow({}, row.values, row.has_generated_value));
  if (!is_written) return OkStatus();
  TL_RETURN_IF_ERROR(RecordMoves(std::move(moves), rows_.entries()));
  ++counts_.inserted;
  RecordLastRow(row.values, row.number);
  if (row.has_generated_value && counts_.generated_id == 0) counts_.generated_id = counts_.last_id;
  if (const auto column = table_.writer.auto_increment_column();
      column && !row.has_generated_value) {
    counts_.highest_explicit_id =
        std::max(counts_.highest_explicit_id, ConvertToSequenceValue(row.values[*column]));
  }
  return OkStatus();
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
