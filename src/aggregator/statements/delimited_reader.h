#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_DELIMITED_READER_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_DELIMITED_READER_H_

#include <absl/functional/any_invocable.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sql/ast_query.h"

namespace twinleaf::aggregator {

// Splits the file of a LOAD DATA statement into records as it arrives. It follows MySQL's rules,
// except where those misread a file silently: it drops a UTF-8 byte-order mark and empty lines,
// takes CRLF for the terminator "\n", and refuses what is ambiguous with the line and the cause.
class DelimitedReader {
 public:
  // Returns the next part of the file, or an empty view at its end.
  using Source = absl::AnyInvocable<StatusOr<std::string_view>()>;
  // A field without a value is NULL. The views are valid until the next call of the reader.
  using Record = std::vector<std::optional<std::string_view>>;

  // `format` must outlive the reader, and its terminators must not be empty. A record has one field
  // for each of `field_names`, and at most `max_record_size` bytes.
  DelimitedReader(const sql::LoadDataStatement* format, std::vector<std::string> field_names,
                  size_t max_record_size, Source source);

  // Makes a carriage return before the terminator "\n" part of an unenclosed last field.
  void KeepCarriageReturns() { keeps_carriage_returns_ = format_->line_terminator == "\n"; }

  // Replaces `*record` with the next record. Returns false at the end of the file.
  StatusOr<bool> ReadRecord(Record* record);

  // The line on which the last record started, counted from 1.
  uint64_t line_number() const { return record_line_number_; }

 private:
  enum class FieldEnd { kField, kLine };

  Status ReadPreamble();
  Status CheckHeader(const Record& record, bool is_ignored) const;
  // Reads a record that is wholly in the buffer and has no escape sequence or other special case.
  // Consumes nothing if it returns false.
  bool ReadPlainLine(Record* record);
  StatusOr<bool> ReadLine(bool is_ignored, Record* record);
  StatusOr<FieldEnd> ReadField(bool is_ignored, std::optional<std::string>* field);
  Status ReadEnclosedText(bool is_ignored, std::string* text);
  Status ReadEscapeSequence(bool is_ignored, std::string* text);
  void AppendOrdinaryBytes(std::string* text);
  std::optional<FieldEnd> ConsumeFieldEnd();
  bool IsAtKeptCarriageReturn() { return keeps_carriage_returns_ && Peek(2).starts_with("\r\n"); }
  bool ConsumeLineTerminator();
  bool Consume(std::string_view text);
  // Returns the unread input, which is shorter than `size` only at the end of the file.
  std::string_view Peek(size_t size);
  Status MakeFormatError(std::string_view cause) const;

  const sql::LoadDataStatement* format_;
  std::vector<std::string> field_names_;
  size_t max_record_size_;
  Source source_;
  Status source_status_;
  bool is_source_finished_ = false;
  bool is_preamble_read_ = false;
  bool is_first_record_ = true;
  bool keeps_carriage_returns_ = false;
  bool has_unescaped_line_end_ = false;  // In an unenclosed field so far.
  bool has_null_marker_ = false;         // The current field has the escape sequence N.
  // By byte value: whether it can start a terminator, an enclosure or an escape sequence.
  std::array<bool, 256> is_special_{};
  bool has_plain_format_ = false;                   // Whether ReadPlainLine() can handle it.
  std::vector<std::optional<std::string>> fields_;  // Of ReadLine().
  std::string buffer_;
  size_t offset_ = 0;
  size_t record_size_ = 0;
  uint64_t current_line_number_ = 1;
  uint64_t record_line_number_ = 0;
  // The line terminators so far, also those in enclosed fields. IGNORE n LINES counts these. Valid
  // up to the first record.
  uint64_t terminator_count_ = 0;
  uint64_t record_terminator_count_ = 0;  // Before the last record.
  // With one field, an empty line is an empty string unless only empty lines follow it.
  uint64_t pending_empty_line_count_ = 0;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_DELIMITED_READER_H_
