#include "aggregator/statements/record_batch.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

// MySQL would read 01/02/27 as 2001-02-27, which is hardly ever what the file means.
Status CheckDateOrder(const DateField& field, std::string_view text, uint64_t line_number) {
  constexpr size_t kYearSize = 4;
  const size_t digit_count = std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
  if (digit_count == 0 || digit_count >= std::min(kYearSize, text.size())) return OkStatus();
  return MakeError(
      errors::kIncorrectValue,
      "Incorrect date value: '{:.64}' for column '{}' at line {}; it must start with a "
      "four-digit year, or be read into a variable and converted with STR_TO_DATE()",
      text, field.column_name, line_number);
}

}  // namespace

Status RecordBatch::Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume) {
  const size_t field_count = field_sizes_.size() / line_numbers_.size();
  if (table.columns.size() != field_count) {
    return MakeError(errors::kTooFewFields, "The table's columns have changed during LOAD DATA");
  }
  Row row(field_count);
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

Status RecordBatch::AddLineNumber(const Status& error) const {
  static const RE2 row_pattern("(?s)(.*) at row (\\d+)", RE2::Latin1);
  const std::string message(GetMessage(error));
  std::string cause;
  size_t row_number = 0;
  if (RE2::FullMatch(message, row_pattern, &cause, &row_number) && row_number >= 1 &&
      row_number <= line_numbers_.size()) {
    return MakeError(GetErrorCode(error), "{} at line {}", cause, line_numbers_[row_number - 1]);
  }
  return MakeError(GetErrorCode(error), "{} (while loading lines {} to {})", message,
                   line_numbers_.front(), line_numbers_.back());
}

StatusOr<bool> RecordBatchReader::ReadAhead(size_t batch_count) {
  while (parsed_batches_.size() < batch_count) {
    TL_RETURN_IF_ERROR(ParseBatch(parsed_batches_.emplace_back()));
    if (parsed_batches_.back().empty()) return false;
  }
  return true;
}

Status RecordBatchReader::ReadBatch(RecordBatch& batch) {
  if (parsed_batches_.empty()) return ParseBatch(batch);
  batch = std::move(parsed_batches_.front());
  parsed_batches_.pop_front();
  return OkStatus();
}

Status RecordBatchReader::ParseBatch(RecordBatch& batch) {
  batch.text_.clear();
  batch.field_sizes_.clear();
  batch.line_numbers_.clear();
  while (batch.text_.size() + batch.field_sizes_.size() * sizeof(Value) < batch_size_) {
    TL_ASSIGN_OR_RETURN(const bool has_record, reader_->ReadRecord(&record_));
    if (!has_record) break;
    batch.line_numbers_.push_back(reader_->line_number());
    for (const DateField& field : date_fields_) {
      const std::optional<std::string_view>& text = record_[field.index];
      if (text) TL_RETURN_IF_ERROR(CheckDateOrder(field, *text, reader_->line_number()));
    }
    for (const std::optional<std::string_view>& field : record_) {
      batch.field_sizes_.push_back(field ? field->size() : RecordBatch::kNullSize);
      if (field) batch.text_.append(*field);
    }
    if (batch.line_numbers_.size() % 256 == 1) TL_RETURN_IF_ERROR(session_->CheckInterrupt());
  }
  return OkStatus();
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
