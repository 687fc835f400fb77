#include "aggregator/statements/delimited_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "types/latin1.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kMaxFieldCount = 4096;

bool IsName(const std::optional<std::string_view>& field, const std::string& name) {
  if (!field) return false;
  const absl::string_view text = absl::StripAsciiWhitespace({field->data(), field->size()});
  return absl::EqualsIgnoreCase(text, name) || absl::EqualsIgnoreCase(text, '"' + name + '"');
}

}  // namespace

DelimitedReader::DelimitedReader(const sql::LoadDataStatement* format,
                                 std::vector<std::string> field_names, size_t max_record_size,
                                 Source source)
    : format_(format),
      field_names_(std::move(field_names)),
      max_record_size_(max_record_size),
      source_(std::move(source)) {
  is_special_['\r'] = is_special_['\n'] = true;
  for (const std::string* text :
       {&format->field_terminator, &format->line_terminator, &format->enclosure, &format->escape}) {
    if (!text->empty()) is_special_[static_cast<uint8_t>(text->front())] = true;
  }
  const std::string& terminator = format->field_terminator;
  has_plain_format_ = (format->line_terminator == "\n" || format->line_terminator == "\r\n") &&
                      format->line_prefix.empty() && field_names_.size() <= kMaxFieldCount &&
                      terminator.size() == 1 && terminator != "\r" && terminator != "\n" &&
                      terminator != format->enclosure && terminator != format->escape &&
                      format->enclosure != "\r" && format->enclosure != "\n";
}

bool DelimitedReader::ReadPlainLine(Record* record) {
  const char* position = buffer_.data() + offset_;
  const char* const end = buffer_.data() + buffer_.size();
  const char terminator = format_->field_terminator.front();
  const bool has_enclosure = !format_->enclosure.empty();
  const char quote = has_enclosure ? format_->enclosure.front() : '"';
  // The terminating zero of `buffer_` makes `*end` readable.
  if (*position == '\n' || *position == '\r') return false;
  record->resize(field_names_.size());
  for (std::optional<std::string_view>& field : *record) {
    const bool needs_terminator = &field != &record->front();
    if (needs_terminator && (position == end || *position != terminator)) return false;
    position += needs_terminator;
    const bool is_quoted = position != end && *position == quote;
    if (is_quoted && !has_enclosure) return false;
    const char* const begin = position += is_quoted;
    while (position != end && (!is_special_[static_cast<uint8_t>(*position)] ||
                               (is_quoted && *position == terminator))) {
      ++position;
    }
    field.emplace(begin, position - begin);
    if (is_quoted && (position == end || *position != quote)) return false;
    position += is_quoted;
    if (has_enclosure && !is_quoted && *field == "NULL") field.reset();
  }
  const bool has_return = *position == '\r';
  if (position[has_return] != '\n' || (has_return && keeps_carriage_returns_) ||
      (!has_return && format_->line_terminator.size() > 1)) {
    return false;
  }
  offset_ = position + has_return + 1 - buffer_.data();
  record_line_number_ = current_line_number_++;
  return true;
}

StatusOr<bool> DelimitedReader::ReadRecord(Record* record) {
  if (has_plain_format_ && !is_first_record_ && pending_empty_line_count_ == 0 &&
      ReadPlainLine(record)) {
    return true;
  }
  if (!std::exchange(is_preamble_read_, true)) TL_RETURN_IF_ERROR(ReadPreamble());
  while (!(field_names_.size() == 1 && IsAtKeptCarriageReturn()) && ConsumeLineTerminator()) {
    if (field_names_.size() == 1 && format_->line_prefix.empty()) ++pending_empty_line_count_;
  }
  if (pending_empty_line_count_ > 0 && !Peek(1).empty()) {
    record_line_number_ = current_line_number_ - pending_empty_line_count_--;
    record->assign(1, "");
    return true;
  }
  StatusOr<bool> has_record = ReadLine(false, record);
  TL_RETURN_IF_ERROR(source_status_);
  if (!has_record.ok() || !*has_record) return has_record;
  // A value of a tab-separated file can contain line ends, but not if they are the file's only
  // ones.
  if (current_line_number_ == 1 && has_unescaped_line_end_ && !keeps_carriage_returns_ &&
      has_plain_format_) {
    return MakeFormatError(fmt::format("the file has other line ends than LINES TERMINATED BY {:?}",
                                       format_->line_terminator));
  }
  if (record->size() != field_names_.size()) {
    return MakeError(
        record->size() < field_names_.size() ? errors::kTooFewFields : errors::kTooManyFields,
        "Line {} has {} fields, expected {}; check FIELDS TERMINATED BY {:?}, "
        "ENCLOSED BY, LINES TERMINATED BY and the column list",
        record_line_number_, record->size(), field_names_.size(), format_->field_terminator);
  }
  if (std::exchange(is_first_record_, false)) TL_RETURN_IF_ERROR(CheckHeader(*record, false));
  return true;
}

Status DelimitedReader::ReadPreamble() {
  record_line_number_ = 1;
  if (format_->character_set != "binary") {
    const auto consume_mark = [this](std::string_view mark) {
      return Consume(format_->character_set == "latin1" ? DecodeLatin1(mark) : std::string(mark));
    };
    consume_mark("\xef\xbb\xbf");
    if (consume_mark("\xff\xfe") || consume_mark("\xfe\xff")) {
      return MakeFormatError("the file is encoded in UTF-16; save it as UTF-8");
    }
  }
  Record record;
  // A record that starts on an ignored line is ignored as a whole.
  while (terminator_count_ < format_->ignored_line_count) {
    TL_ASSIGN_OR_RETURN(const bool has_line, ReadLine(true, &record));
    if (!has_line) break;
    TL_RETURN_IF_ERROR(CheckHeader(record, true));
  }
  return OkStatus();
}

Status DelimitedReader::CheckHeader(const Record& record, bool is_ignored) const {
  const auto is_in_record = [&](const std::string& name) {
    return std::ranges::any_of(record, [&](const auto& field) { return IsName(field, name); });
  };
  // The header of a variable's field can also name a column of the SET clause.
  const auto names_assigned_column = [&](size_t index) {
    return index < std::min(record.size(), format_->fields.size()) &&
           format_->fields[index]->kind == sql::Expression::Kind::kUserVariable &&
           std::ranges::any_of(format_->assignments, [&](const sql::Assignment& assignment) {
             return IsName(record[index], assignment.column->name);
           });
  };
  for (size_t i = 0; i < field_names_.size(); ++i) {
    if (!is_in_record(field_names_[i]) && !names_assigned_column(i)) return OkStatus();
  }
  if (!is_ignored) {
    return MakeFormatError(fmt::format("it holds the column names; add IGNORE {} LINES",
                                       record_terminator_count_ + 1));
  }
  if (record.size() > 1 && record[1] && record[1]->starts_with(' ')) {
    return MakeFormatError(
        fmt::format("a space follows the terminator; use FIELDS TERMINATED BY {:?}",
                    format_->field_terminator + " "));
  }
  // An explicit column list states the order of the fields.
  if (!format_->fields.empty() || record.size() != field_names_.size() ||
      std::ranges::equal(record, field_names_, IsName)) {
    return OkStatus();
  }
  return MakeFormatError(
      "the header names the columns in another order than the table; add a column list");
}

StatusOr<bool> DelimitedReader::ReadLine(bool is_ignored, Record* record) {
  while (!is_ignored && !Peek(1).empty() && !Consume(format_->line_prefix)) {
    if (!ConsumeLineTerminator()) ++offset_;
  }
  if (Peek(1).empty()) return false;
  record_line_number_ = current_line_number_;
  record_terminator_count_ = terminator_count_;
  record_size_ = 0;
  size_t field_count = 0;
  for (FieldEnd end = FieldEnd::kField; end == FieldEnd::kField; ++field_count) {
    if (field_count == kMaxFieldCount) {
      return MakeFormatError(
          fmt::format("it has more than {} fields; check LINES TERMINATED BY", kMaxFieldCount));
    }
    if (field_count == fields_.size()) fields_.emplace_back();
    TL_ASSIGN_OR_RETURN(end, ReadField(is_ignored, &fields_[field_count]));
  }
  record->assign(fields_.begin(), fields_.begin() + static_cast<ptrdiff_t>(field_count));
  return true;
}

StatusOr<DelimitedReader::FieldEnd> DelimitedReader::ReadField(bool is_ignored,
                                                               std::optional<std::string>* field) {
  std::string& text = *field ? **field : field->emplace();
  text.clear();
  has_null_marker_ = false;
  const std::string& enclosure = format_->enclosure;
  if (!enclosure.empty() && Consume(enclosure)) {
    TL_RETURN_IF_ERROR(ReadEnclosedText(is_ignored, &text));
    if (const std::optional<FieldEnd> end = ConsumeFieldEnd()) {
      if (has_null_marker_ && text == "N") field->reset();
      return *end;
    }
    if (is_ignored && terminator_count_ >= format_->ignored_line_count) {
      return MakeFormatError(fmt::format("a field has no closing {}", enclosure));
    }
    if (!is_ignored) {
      return MakeFormatError(fmt::format(
          "{:?} follows a closing {}; check the terminators, and double a {} inside a field",
          Peek(1).substr(0, 1), enclosure, enclosure));
    }
  }
  const bool has_escape = !is_ignored && !format_->escape.empty() && format_->escape != enclosure;
  std::optional<FieldEnd> end;
  while (true) {
    if (!is_ignored && IsAtKeptCarriageReturn()) AppendOrdinaryBytes(&text);
    end = ConsumeFieldEnd();
    if (end) break;
    if (has_escape && Consume(format_->escape)) {
      TL_RETURN_IF_ERROR(ReadEscapeSequence(is_ignored, &text));
      continue;
    }
    const char byte = Peek(1).front();
    // Otherwise the first line of a file with other line ends would be the whole file.
    if (record_line_number_ == 1 && (byte == '\r' || byte == '\n') &&
        (is_ignored || format_->field_terminator != "\t")) {
      return MakeFormatError(fmt::format("it contains {:?}, but LINES TERMINATED BY is {:?}",
                                         std::string(1, byte), format_->line_terminator));
    }
    has_unescaped_line_end_ |= byte == '\r' || byte == '\n';
    AppendOrdinaryBytes(&text);
  }
  if (is_ignored) return *end;
  if (enclosure.empty() && format_->field_terminator != "\t" && text.starts_with('"')) {
    return MakeFormatError("a field starts with a quotation mark; add ENCLOSED BY '\"'");
  }
  if ((has_null_marker_ && text == "N") || (!enclosure.empty() && text == "NULL")) {
    field->reset();
  }
  return *end;
}

Status DelimitedReader::ReadEnclosedText(bool is_ignored, std::string* text) {
  const std::string& enclosure = format_->enclosure;
  while (!Peek(1).empty()) {
    if (Consume(enclosure)) {
      if (!Consume(enclosure)) return OkStatus();
      text->append(enclosure);
      ++record_size_;
    } else if (!format_->escape.empty() && Consume(format_->escape)) {
      TL_RETURN_IF_ERROR(ReadEscapeSequence(is_ignored, text));
    } else {
      const std::string& terminator = format_->line_terminator;
      terminator_count_ += Peek(terminator.size()).starts_with(terminator);
      current_line_number_ += Peek(1).starts_with('\n');
      AppendOrdinaryBytes(text);
    }
  }
  return MakeFormatError(fmt::format("a field has no closing {}", enclosure));
}

Status DelimitedReader::ReadEscapeSequence(bool is_ignored, std::string* text) {
  constexpr std::string_view kLetters = "0bnrtZN";
  constexpr std::string_view kBytes("\0\b\n\r\t\x1aN", kLetters.size());
  // Exporters escape these whatever the terminators and the enclosure are.
  constexpr std::string_view kLiteralBytes("\0\t\"'", 4);
  const std::string_view input = Peek(1);
  const size_t index = input.empty() ? kLetters.npos : kLetters.find(input.front());
  const auto is_literal = [&](char byte) {
    return is_special_[static_cast<uint8_t>(byte)] || kLiteralBytes.find(byte) != input.npos;
  };
  if (input.empty() || (index == kLetters.npos && !is_ignored && !is_literal(input.front()))) {
    const bool is_ascii = input.empty() || absl::ascii_isascii(input.front());
    return MakeFormatError(fmt::format(
        "{}{} is not an escape sequence; add ESCAPED BY '' if the file has no escape sequences",
        format_->escape, is_ascii ? input.substr(0, 1) : " before a non-ASCII character"));
  }
  text->push_back(index == kLetters.npos ? input.front() : kBytes[index]);
  has_null_marker_ |= input.front() == 'N';
  current_line_number_ += input.front() == '\n';
  ++offset_;
  ++record_size_;
  return OkStatus();
}

void DelimitedReader::AppendOrdinaryBytes(std::string* text) {
  const std::string_view input = Peek(1);
  size_t size = 1;
  while (size < input.size() && !is_special_[static_cast<uint8_t>(input[size])]) ++size;
  text->append(input.substr(0, size));
  offset_ += size;
  record_size_ += size;
}

std::optional<DelimitedReader::FieldEnd> DelimitedReader::ConsumeFieldEnd() {
  const std::string_view input = Peek(1);
  if (input.empty()) return FieldEnd::kLine;
  if (!is_special_[static_cast<uint8_t>(input.front())]) return std::nullopt;
  if (ConsumeLineTerminator()) return FieldEnd::kLine;
  if (Consume(format_->field_terminator)) return FieldEnd::kField;
  return std::nullopt;
}

bool DelimitedReader::ConsumeLineTerminator() {
  if (!Consume(format_->line_terminator) &&
      !(format_->line_terminator == "\n" && Consume("\r\n"))) {
    return false;
  }
  ++current_line_number_;
  ++terminator_count_;
  return true;
}

bool DelimitedReader::Consume(std::string_view text) {
  if (!Peek(text.size()).starts_with(text)) return false;
  offset_ += text.size();
  return true;
}

std::string_view DelimitedReader::Peek(size_t size) {
  while (buffer_.size() - offset_ < size && !is_source_finished_) [[unlikely]] {
      buffer_.erase(0, std::exchange(offset_, 0));
      const StatusOr<std::string_view> part =
          record_size_ <= max_record_size_
              ? source_()
              : MakeFormatError(fmt::format("it is longer than {} bytes", max_record_size_));
      source_status_ = part.status();
      is_source_finished_ = !part.ok() || part->empty();
      if (part.ok()) buffer_.append(*part);
    }
  return std::string_view(buffer_).substr(offset_);
}

Status DelimitedReader::MakeFormatError(std::string_view cause) const {
  return MakeError(errors::kInvalidFileFormat, "Cannot load line {}: {}", record_line_number_,
                   cause);
}

}  // namespace twinleaf::aggregator
