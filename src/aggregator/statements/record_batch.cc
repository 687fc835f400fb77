#include "aggregator/statements/record_batch.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "execution/write/loaded_fields.h"
#include "io/long_work.h"

namespace twinleaf::aggregator {
namespace {

constexpr std::string_view kMemorySubject = "Buffering the lines of LOAD DATA";

template <typename Number>
void WriteArray(const std::vector<Number>& numbers, ByteWriter& writer) {
  writer.WriteString(
      {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(Number)});
}

template <typename Number>
void ReadArray(ByteReader& reader, std::vector<Number>& numbers) {
  const std::string_view bytes = reader.ReadString();
  numbers.resize(bytes.size() / sizeof(Number));
  std::ranges::copy(bytes, reinterpret_cast<char*>(numbers.data()));
}

}  // namespace

Status RecordBatch::Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume) {
  Row row(table.columns.size());
  const char* text = text_.data();
  for (auto size = field_sizes_.begin(); size != field_sizes_.end();) {
    for (Value& value : row) {
      if (*size == kNullSize) {
        value = Value::Null();
      } else {
        value.SetString({text, *size});
        text += *size;
      }
      ++size;
    }
    TL_RETURN_IF_ERROR(consume(row));
  }
  return OkStatus();
}

size_t RecordBatch::GetSize() const {
  return text_.size() + field_sizes_.size() * sizeof(uint32_t) +
         line_numbers_.size() * sizeof(uint64_t);
}

Status RecordBatch::AddLineNumber(const Status& error) const {
  static const RE2 row_pattern("(?s)(.*) at row (\\d+)(; .*)?", RE2::Latin1);
  const std::string message(GetMessage(error));
  std::string cause;
  size_t row_number = 0;
  std::string remedy;
  if (RE2::FullMatch(message, row_pattern, &cause, &row_number, &remedy) && row_number >= 1 &&
      row_number <= line_numbers_.size()) {
    return MakeError(GetErrorCode(error), "{} at line {}{}", cause, line_numbers_[row_number - 1],
                     remedy);
  }
  return MakeError(GetErrorCode(error), "{} (while loading lines {} to {})", message,
                   line_numbers_.front(), line_numbers_.back());
}

Status RecordBatch::Spill(spill::SpillFile& file) {
  MemoryReservation block_memory;
  TL_RETURN_IF_ERROR(io::WaitForMemory(kMemorySubject, 2 * GetSize(), block_memory));
  std::string block;
  ByteWriter writer(&block);
  writer.WriteString(text_);
  WriteArray(field_sizes_, writer);
  WriteArray(line_numbers_, writer);
  TL_ASSIGN_OR_RETURN(const spill::BlockHandle handle,
                      file.AppendBlock(block, spill::IoMode::kSuspending));
  TL_RETURN_IF_ERROR(file.Flush(spill::IoMode::kSuspending));
  RecordBatch records = std::exchange(*this, {});
  spilled_block_ = handle;
  return OkStatus();
}

Status RecordBatch::Restore(const spill::SpillFile& file) {
  const std::optional<spill::BlockHandle> handle = std::exchange(spilled_block_, std::nullopt);
  if (!handle) return OkStatus();
  TL_RETURN_IF_ERROR(io::WaitForMemory(kMemorySubject, 2 * handle->size, memory_));
  TL_ASSIGN_OR_RETURN(const std::string block, file.ReadBlock(*handle, spill::IoMode::kSuspending));
  ByteReader reader(block);
  text_ = reader.ReadString();
  ReadArray(reader, field_sizes_);
  ReadArray(reader, line_numbers_);
  memory_.ForceResize(GetSize());
  return OkStatus();
}

StatusOr<bool> RecordBatchReader::ReadAhead(size_t batch_count) {
  for (size_t size = 0; size < batch_count * batch_size_;) {
    TL_RETURN_IF_ERROR(ParseBatch(parsed_batches_.emplace_back()));
    if (parsed_batches_.back().empty()) return false;
    const bool is_partial = parsed_batches_.back().line_numbers_.size() == max_row_count_;
    size += is_partial ? GetValueSize(parsed_batches_.back()) : batch_size_;
    if (size > batch_size_ && GetReservedMemory() > GetMemoryBudget() / 2) break;
  }
  return true;
}

Status RecordBatchReader::CountGeneratedIds(absl::FunctionRef<Status()> check_interrupt) {
  // A file of a few batches needs no disk.
  constexpr size_t kMaxUnspilledBatchCount = 2;
  while (expects_generated_ids_) {
    TL_RETURN_IF_ERROR(check_interrupt());
    RecordBatch& batch = parsed_batches_.emplace_back();
    TL_RETURN_IF_ERROR(ParseBatch(batch));
    if (batch.empty()) {
      batch = {};
      reserved_ids_ = {.row_count = parsed_row_count_};
      break;
    }
    if (parsed_batches_.size() <= kMaxUnspilledBatchCount) continue;
    if (const Status status = batch.Spill(spill_file_); !status.ok()) {
      session_->evaluation().warnings.Add(
          MakeError(GetErrorCode(status), "The generated values need not be consecutive: {}",
                    GetMessage(status)));
      break;
    }
  }
  return OkStatus();
}

Status RecordBatchReader::ReadBatch(RecordBatch& batch) {
  has_returned_batch_ = true;
  if (parsed_batches_.empty()) return ParseBatch(batch);
  batch = std::move(parsed_batches_.front());
  parsed_batches_.pop_front();
  TL_RETURN_IF_ERROR(batch.Restore(spill_file_));
  if (reserved_ids_) batch.ids_ = {&*reserved_ids_, returned_row_count_};
  returned_row_count_ += batch.line_numbers_.size();
  return OkStatus();
}

Status RecordBatchReader::AppendRemainingBatches(RecordBatch& batch) {
  for (RecordBatch next;;) {
    TL_RETURN_IF_ERROR(ReadBatch(next));
    if (next.empty()) return OkStatus();
    TL_RETURN_IF_ERROR(
        io::WaitForMemory(kMemorySubject, batch.GetSize() + next.GetSize(), batch.memory_));
    batch.text_ += next.text_;
    std::ranges::copy(next.field_sizes_, std::back_inserter(batch.field_sizes_));
    std::ranges::copy(next.line_numbers_, std::back_inserter(batch.line_numbers_));
  }
}

void RecordBatchReader::AddOmittedColumns(const catalog::Table& table,
                                          const sql::ExpressionList& fields) {
  constexpr size_t kMinLongDefaultSize = 1024;
  max_row_count_ = GetMemoryBudget() / 32 / (table.columns.size() * sizeof(Value)) + 1;
  for (const catalog::Column& column : table.columns) {
    const size_t size = column.default_expression ? column.default_expression->size() : 0;
    if (size >= kMinLongDefaultSize && std::ranges::none_of(fields, [&](const auto& field) {
          return catalog::AreNamesEqual(field->name, column.name);
        })) {
      default_size_ += size;
    }
  }
}

size_t RecordBatchReader::GetValueSize(const RecordBatch& batch) const {
  return batch.text_.size() + batch.field_sizes_.size() * sizeof(Value) +
         batch.line_numbers_.size() * default_size_;
}

Status RecordBatchReader::ParseBatch(RecordBatch& batch) {
  batch.text_.clear();
  batch.field_sizes_.clear();
  batch.line_numbers_.clear();
  std::string transcoded_text;
  while (GetValueSize(batch) < batch_size_ && batch.line_numbers_.size() < max_row_count_) {
    TL_ASSIGN_OR_RETURN(const bool has_record, reader_->ReadRecord(&record_));
    if (!has_record) break;
    batch.line_numbers_.push_back(reader_->line_number());
    ++parsed_row_count_;
    if (expects_generated_ids_ && id_field_index_) {
      const std::optional<std::string_view>& id = record_[*id_field_index_];
      expects_generated_ids_ = !id || (*id == "0" && session_->settings().generates_id_for_zero);
    }
    for (const DateField& field : date_fields_) {
      const std::optional<std::string_view>& text = record_[field.index];
      if (!text) continue;
      TL_RETURN_IF_ERROR(
          execution::CheckDateOrder(*text, {field.column_name, reader_->line_number()}, "line"));
    }
    for (size_t i = 0; i < record_.size(); ++i) {
      std::optional<std::string_view> field = record_[i];
      if (field && transcoders_[i] != nullptr) field = transcoded_text = transcoders_[i](*field);
      batch.field_sizes_.push_back(field ? field->size() : RecordBatch::kNullSize);
      if (field) batch.text_.append(*field);
    }
    if (batch.line_numbers_.size() % 256 == 1) TL_RETURN_IF_ERROR(session_->CheckInterrupt());
  }
  return io::WaitForMemory(kMemorySubject, batch.GetSize(), batch.memory_);
}

bool ReadsTables(const ExecutablePlan& plan) {
  return plan.uses_temporary_table ||
         std::ranges::count(plan.table_uses, planner::TableOperation::kSelect,
                            &planner::TableUse::operation) != 0;
}

void AddBatchResult(const execution::StatementResult& outcome, execution::StatementResult& total) {
  total.affected_rows += outcome.affected_rows;
  total.matched_rows += outcome.matched_rows;
  total.changed_rows += outcome.changed_rows;
  if (total.generated_id == 0 ||
      (outcome.generated_id != 0 && outcome.generated_id < total.generated_id)) {
    total.generated_id = outcome.generated_id;
  }
}

}  // namespace twinleaf::aggregator
