#include "execution/write/loaded_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <iterator>
#include <string>

#include "base/errors.h"

namespace twinleaf::execution {
namespace {

constexpr std::string_view kReplacementCharacter = "\xef\xbf\xbd";

absl::string_view GetTrimmedText(const Value& value) {
  const std::string_view text = value.GetString();
  return absl::StripAsciiWhitespace({text.data(), text.size()});
}

std::string ExtractDigits(absl::string_view text) {
  std::string digits;
  std::ranges::copy_if(text, std::back_inserter(digits), absl::ascii_isdigit);
  return digits;
}

// Returns whether `value` is computed from `fields` without moving parts of their text.
bool KeepsTextOrder(const expression::Expression& value, std::span<const plan::Slot> fields) {
  using enum expression::FunctionId;
  if (value.kind() == expression::ExpressionKind::kColumn)
    return std::ranges::count(fields, value.index()) > 0;
  if (!value.type().IsString() || !value.HasAny(~unsigned{expression::kUsesParameters}))
    return true;
  return value.IsCall({kReplace, kTrim, kLtrim, kRtrim, kLeft, kSubstring, kSubstringIndex, kIf,
                       kCase, kCoalesce, kIfnull, kNullif}) &&
         std::ranges::all_of(value.arguments(), [&](const expression::ExpressionPtr& argument) {
           return KeepsTextOrder(*argument, fields);
         });
}

// Returns whether the date `result` has its parts in the order of `field`.
bool HasOrderOfField(const Value& result, const Value& field, bool keeps_text_order) {
  constexpr size_t kMinDateSize = 6;
  if (field.is_null()) return false;
  const absl::string_view result_text = GetTrimmedText(result);
  const absl::string_view field_text = GetTrimmedText(field);
  return result_text == field_text ||
         (field_text.size() >= kMinDateSize && absl::StartsWith(result_text, field_text)) ||
         (keeps_text_order && ExtractDigits(field_text).starts_with(ExtractDigits(result_text)));
}

}  // namespace

// MySQL would read 01/02/27 as 2001-02-27, which is hardly ever what the file means.
Status CheckDateOrder(std::string_view text, const AssignmentTarget& target,
                      std::string_view unit) {
  constexpr size_t kYearSize = 4;
  constexpr size_t kDateSize = 8;
  constexpr size_t kDateTimeSize = 14;
  const auto* const begin = std::ranges::find_if_not(text, absl::ascii_isspace);
  const size_t digit_count = std::find_if_not(begin, text.end(), absl::ascii_isdigit) - begin;
  if (digit_count == 0 || (digit_count == kYearSize && begin + digit_count != text.end()) ||
      digit_count == kDateSize || digit_count >= kDateTimeSize ||
      text.find_first_not_of('0') == text.npos) {
    return OkStatus();
  }
  return MakeError(errors::kIncorrectValue,
                   "Incorrect date value: '{:.64}' for column '{}' at {} {}; it must start with a "
                   "four-digit year, or be read into a variable and converted with STR_TO_DATE()",
                   text, target.column_name, unit, target.row_number);
}

Status EvaluateLoadedValue(const expression::Expression& value, std::span<const plan::Slot> fields,
                           const DataType& column, const AssignmentTarget& target, Frame& frame,
                           Value* result) {
  expression::EvaluationContext& context = frame.evaluation();
  if (column.HasDate() && value.type().IsString()) {
    TL_RETURN_IF_ERROR(value.Evaluate(frame.slots(), context, result));
    const auto is_result = [&](plan::Slot field) {
      return HasOrderOfField(*result, frame[field], KeepsTextOrder(value, fields));
    };
    if (!result->is_null() && std::ranges::any_of(fields, is_result))
      TL_RETURN_IF_ERROR(CheckDateOrder(result->GetString(), target, "row"));
    return AssignToColumn(value.type(), column, target, context, result);
  }
  TL_RETURN_IF_ERROR(value.EvaluateForColumn(frame.slots(), column, target, context, result));
  const bool is_text =
      column.id == TypeId::kJson || (column.IsString() && !column.IsBinaryString());
  if (!is_text || result->is_null() ||
      result->GetString().find(kReplacementCharacter) == std::string_view::npos) {
    return OkStatus();
  }
  for (const plan::Slot field : fields) {
    Value text = frame[field];
    const DataType& type = frame.GetType(field);
    TL_RETURN_IF_ERROR(AssignToColumn(type, type, target, context, &text));
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
