// Implements AssignToColumn() of conversion.h.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <limits>
#include <ranges>

#include "base/errors.h"
#include "types/coercion.h"
#include "types/conversion.h"
#include "types/copied_number.h"
#include "types/format.h"
#include "types/json.h"
#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

Value MakeInvalidMember(const DataType& column) {
  return GetMemberNumber(column, "") == 0 ? Value::String("") : Value::MakeEnumError();
}

Value MakeMembers(const DataType& column, uint64_t number) {
  const std::string text = GetMemberText(column, number);
  const size_t first_index = std::countr_zero(number);
  const bool omits_member = column.id == TypeId::kSet && first_index < column.members->size() &&
                            (*column.members)[first_index].empty();
  return omits_member && text.size() <= Value::kMaxMarkedSize ? Value::MakeMarkedString(text)
                                                              : Value::String(text);
}

// Returns the text of `number` with the most digits that fit `max_length`, or with all if none
// fits.
std::string FormatFittingDouble(double number, size_t max_length) {
  std::string complete = FormatDouble(number);
  if (complete.size() <= max_length) return complete;
  // MySQL reserves a character for the decimal point, also if the rounding leaves none.
  const int digit_count = std::clamp(static_cast<int>(max_length) - (number < 0 ? 1 : 0), 1, 17);
  const bool has_several_digits =
      fmt::format("{:.{}e}", std::abs(number), digit_count - 1).find_first_not_of(".0", 1) <=
      static_cast<size_t>(digit_count);
  const auto fits = [&](const std::string& text) {
    const bool lacks_point = has_several_digits && text.find('e') < text.find('.');
    return text.size() + (lacks_point ? 1 : 0) <= max_length;
  };
  for (int precision = std::numeric_limits<double>::max_digits10 - 1; precision >= 0; --precision) {
    const std::string rounded = fmt::format("{:.{}e}", number, precision);
    // The rounded number can be subnormal or out of range, for which std::stod() would throw.
    const double rounded_number = std::strtod(rounded.c_str(), nullptr);
    std::string text = FormatDouble(rounded_number);
    if (std::isfinite(rounded_number) && text.size() <= max_length) return text;
    const size_t exponent_offset = rounded.find('e');
    text = fmt::format("{}e{}", std::stod(rounded.substr(0, exponent_offset)),
                       std::stoi(rounded.substr(exponent_offset + 1)));
    if (fits(text)) return text;
  }
  return complete;
}

// One assignment of a non-NULL value.
class Assignment {
 public:
  Assignment(const DataType& source, const DataType& column, const AssignmentTarget& target,
             ConversionContext& context, Value* value)
      : source_(source), column_(column), target_(target), context_(context), value_(*value) {}

  Status Run() {
    if (column_.HasMembers()) return AssignMembers();
    if (column_.IsString()) return AssignString();
    if (column_.HasDate()) return AssignDate();
    if (column_.id == TypeId::kTime) return AssignTime();
    if (column_.id == TypeId::kJson) return AssignJson();
    if (column_.id == TypeId::kBit) return AssignBit();
    if (column_.id == TypeId::kYear) return AssignYear();
    if (column_.id == TypeId::kNull) return OkStatus();
    if (column_.IsInteger() && source_.IsTemporal())
      TL_RETURN_IF_ERROR(CastValue(source_, DataType::BigInt(), context_, &value_));
    if (value_.kind() > ValueKind::kDecimal) PrepareForNumericContext(source_, context_, &value_);
    if (source_.id == TypeId::kJson && IsText()) TL_RETURN_IF_ERROR(ParseJsonNumber());
    if (column_.IsInteger()) return AssignInteger();
    return column_.id == TypeId::kDecimal ? AssignDecimal() : AssignDouble();
  }

 private:
  bool IsText() const { return value_.kind() == ValueKind::kString; }

  Status MakeColumnError(ErrorCode code, std::string_view problem) const {
    return MakeError(code, "{} for column '{}' at row {}", problem, target_.column_name,
                     target_.row_number);
  }
  Status ReportOutOfRange() {
    return context_.Report(MakeColumnError(errors::kOutOfRange, "Out of range value"));
  }
  Status ReportTruncation() {
    return context_.Report(MakeColumnError(errors::kDataTruncated, "Data truncated"));
  }
  void NoteTruncation() {
    context_.warnings.Add(MakeColumnError(errors::kDataTruncated, "Data truncated"),
                          Warning::Level::kNote);
  }
  Status ReportIncorrectValue(ErrorCode code, std::string_view type_name) {
    return context_.Report(
        MakeColumnError(source_.id == TypeId::kJson ? errors::kInvalidJsonCast : code,
                        fmt::format("Incorrect {} value: '{:.128}'", type_name,
                                    FormatValue(value_, source_, context_.time_zone))));
  }
  Status ReportTooLong() {
    return context_.strict ? MakeColumnError(errors::kDataTooLong, "Data too long")
                           : ReportTruncation();
  }

  // Unlike text, a JSON string is no integer if it has a fraction.
  Status ParseJsonNumber() {
    const std::string_view text = value_.GetString();
    NumberSyntax syntax{};
    Value number =
        column_.IsInteger() ? Value::FromDecimal(Decimal(ParseIntegerPrefix(text, &syntax), 0))
        : column_.IsFloatingPoint() ? Value::Double(ParseDoublePrefix(text, &syntax))
                                    : Value::FromDecimal(ParseDecimalPrefix(text, &syntax));
    if (syntax != NumberSyntax::kComplete || (column_.IsInteger() && text.ends_with(' '))) {
      TL_RETURN_IF_ERROR(ReportIncorrectValue(errors::kInvalidJsonCast, GetTypeName(column_)));
    }
    value_ = std::move(number);
    return OkStatus();
  }

  // Text is rounded like a decimal: '1.5' gives 2.
  Int128 ReadInteger(NumberSyntax* syntax) const {
    *syntax = NumberSyntax::kComplete;
    return IsText() ? ParseDecimalPrefix(value_.GetString(), syntax).ToInteger()
                    : ConvertToInteger(value_);
  }

  Status AssignInteger() {
    NumberSyntax syntax{};
    const Int128 number = ReadInteger(&syntax);
    const IntegerRange range = GetIntegerRange(column_);
    const bool is_negative_decimal =
        value_.kind() == ValueKind::kDecimal && value_.GetDecimal().is_negative();
    if (number < range.min || number > range.max || (column_.is_unsigned && is_negative_decimal)) {
      TL_RETURN_IF_ERROR(ReportOutOfRange());
    } else if (syntax != NumberSyntax::kComplete) {
      TL_RETURN_IF_ERROR(syntax == NumberSyntax::kNone
                             ? ReportIncorrectValue(errors::kIncorrectColumnValue, "integer")
                             : ReportTruncation());
    }
    value_.SetScalar(GetValueKind(column_),
                     static_cast<uint64_t>(std::clamp(number, range.min, range.max)));
    return OkStatus();
  }

  Status AssignYear() {
    if (source_.IsTemporal()) {
      value_.SetInt(ConvertToDateTime(value_, context_)->value.year);
    } else {
      PrepareForNumericContext(source_, context_, &value_);
    }
    NumberSyntax syntax{};
    if (!IsText() && ConvertToDouble(value_) < 0) value_.SetInt(-1);
    if (value_.kind() == ValueKind::kDouble) value_.SetDouble(std::trunc(value_.GetDouble()));
    const Int128 number = ReadInteger(&syntax);
    std::optional<uint64_t> year =
        ConvertToYear(number, IsText() && value_.GetString().size() != 4);
    if (syntax == NumberSyntax::kNone) {
      TL_RETURN_IF_ERROR(ReportIncorrectValue(errors::kIncorrectColumnValue, "integer"));
      year = 0;
    } else if (!year || syntax == NumberSyntax::kPrefix) {
      TL_RETURN_IF_ERROR(year ? ReportTruncation() : ReportOutOfRange());
    }
    value_.SetUint(year.value_or(0));
    return OkStatus();
  }

  Status AssignBit() {
    const Int128 maximum = GetIntegerRange(column_).max;
    Int128 bits = 0;
    if (source_.HasMembers()) {
      PrepareForNumericContext(source_, context_, &value_);
    } else if (!source_.IsNumeric()) {
      ConvertToText();
    }
    if (IsText()) {
      if (source_.IsString()) ConvertLatin1Bytes(source_, Collation::kBinary, &value_);
      for (const char byte : value_.GetString())
        bits = std::min(bits << 8 | static_cast<uint8_t>(byte), maximum + 1);
    } else {
      const Decimal number = ConvertToDecimal(value_);
      bits = number.ToInteger(source_.IsFloatingPoint() ? Rounding::kTruncate : Rounding::kHalfUp);
      if (source_.id == TypeId::kDecimal && (number.is_negative() || bits >> 64 != 0))
        TL_RETURN_IF_ERROR(ReportOutOfRange());
      if (bits < 0) bits = source_.id == TypeId::kDecimal ? 0 : static_cast<uint64_t>(bits);
    }
    if (bits > maximum) TL_RETURN_IF_ERROR(context_.strict ? ReportTooLong() : ReportOutOfRange());
    value_.SetUint(static_cast<uint64_t>(std::min(bits, maximum)));
    return OkStatus();
  }

  Status AssignDecimal() {
    NumberSyntax syntax = NumberSyntax::kComplete;
    const Decimal number =
        IsText() ? ParseDecimalPrefix(value_.GetString(), &syntax) : ConvertToDecimal(value_);
    if (syntax != NumberSyntax::kComplete)
      TL_RETURN_IF_ERROR(ReportIncorrectValue(errors::kIncorrectColumnValue, "decimal"));
    Decimal stored = number.Rescale(column_.scale);
    const auto precision = static_cast<int>(column_.length);
    if (column_.is_unsigned && number.is_negative()) {
      TL_RETURN_IF_ERROR(ReportOutOfRange());
      stored = Decimal(0, column_.scale);
    } else if (stored.GetIntegerDigits() > precision - column_.scale) {
      TL_RETURN_IF_ERROR(ReportOutOfRange());
      const Decimal maximum = Decimal::GetMaximum(precision, column_.scale);
      stored = number.is_negative() ? -maximum : maximum;
    } else if (number.scale() > column_.scale && stored != number) {
      NoteTruncation();
    }
    value_.SetDecimal(stored);
    return OkStatus();
  }

  Status AssignDouble() {
    NumberSyntax syntax = NumberSyntax::kComplete;
    double number =
        IsText() ? ParseDoublePrefix(value_.GetString(), &syntax) : ConvertToDouble(value_);
    if (syntax != NumberSyntax::kComplete) TL_RETURN_IF_ERROR(ReportTruncation());
    double maximum = column_.id == TypeId::kFloat ? std::numeric_limits<float>::max()
                                                  : std::numeric_limits<double>::max();
    if (HasFixedDigits(column_) && !IsCopiedNumberType(source_)) {
      const double factor = std::pow(10.0, column_.scale);
      maximum = std::min(maximum, std::pow(10.0, column_.length - column_.scale) - 1 / factor);
      number = std::floor(number) + std::rint((number - std::floor(number)) * factor) / factor;
    }
    const double stored = std::clamp(number, column_.is_unsigned ? 0 : -maximum, maximum);
    // The FLOAT nearest to `maximum` can exceed it, but is a stored value of this type.
    const bool is_stored_maximum = column_.id == TypeId::kFloat && source_.id == TypeId::kFloat &&
                                   source_.length == column_.length &&
                                   source_.scale == column_.scale &&
                                   static_cast<float>(stored) == number;
    if (stored != number && !is_stored_maximum) TL_RETURN_IF_ERROR(ReportOutOfRange());
    value_.SetDouble(column_.id == TypeId::kFloat ? static_cast<float>(stored) : stored);
    return OkStatus();
  }

  Status AssignDate() {
    std::optional<ParsedDateTime> parsed = ConvertToDateTime(value_, context_);
    TimeZone time_zone = column_.id == TypeId::kTimestamp ? context_.time_zone : TimeZone();
    // A TIMESTAMP and a text with an offset name an instant, whose local time can be ambiguous.
    if (!time_zone.is_utc() && parsed &&
        (value_.kind() == ValueKind::kTimestamp || parsed->utc_offset_seconds)) {
      time_zone = {};
      parsed = ConvertToDateTime(value_, {});
    }
    if (parsed && column_.id == TypeId::kDate) {
      parsed->value = RoundDateTime(parsed->value, 0).value_or(DateTime());
    }
    std::optional<Value> stored;
    if (parsed && context_.Allows(parsed->value)) {
      stored = MakeDateValue(parsed->value, column_, time_zone);
    }
    if (!stored || parsed->has_trailing_text) {
      if (context_.strict)
        return ReportIncorrectValue(errors::kIncorrectValue,
                                    column_.id == TypeId::kDate ? "date" : "datetime");
      TL_RETURN_IF_ERROR(parsed && !stored ? ReportOutOfRange() : ReportTruncation());
    } else if (!time_zone.is_utc() && GetLocalDateTime(*stored, time_zone) !=
                                          RoundDateTime(parsed->value, column_.scale)) {
      // The time zone skips this local time.
      if (context_.strict) return ReportIncorrectValue(errors::kIncorrectValue, "datetime");
      context_.warnings.Add(MakeColumnError(errors::kSkippedTimestamp, "Invalid TIMESTAMP value"));
    } else if (column_.id == TypeId::kDate && parsed->value.GetTimeOfDay() != 0) {
      NoteTruncation();
    }
    value_ = stored ? *std::move(stored) : GetZeroValue(column_);
    return OkStatus();
  }

  Status AssignTime() {
    const bool is_empty = IsText() && value_.GetString().empty();
    const std::optional<ParsedTime> parsed =
        is_empty ? ParsedTime() : ConvertToTime(value_, context_);
    const int64_t time = parsed ? RoundTime(parsed->value, column_.scale) : 0;
    if (!parsed || parsed->has_trailing_text || std::abs(time) > kMaxTime) {
      if (context_.strict) return ReportIncorrectValue(errors::kIncorrectValue, "time");
      TL_RETURN_IF_ERROR(std::abs(time) > kMaxTime ? ReportOutOfRange() : ReportTruncation());
    }
    value_ = Value::Time(std::clamp(time, -kMaxTime, kMaxTime));
    return OkStatus();
  }

  void ConvertToText() {
    if (!IsText()) value_.SetString(FormatValue(value_, source_, context_.time_zone));
  }

  // Returns how many bytes of `text` fit the column.
  size_t GetFittingSize(std::string_view text) const {
    if (text.size() <= column_.length) return text.size();
    if (column_.collation == Collation::kBinary) return column_.length;
    if (column_.id != TypeId::kText || IsLatin1(column_.collation))
      return GetPrefixSize(text, column_.length);
    return GetRepresentablePrefixSize(text.substr(0, column_.length), column_.collation);
  }

  // `text` starts with the first character that the column lacks.
  Status ReportIncorrectString(std::string_view text) {
    std::string shown;
    for (const char byte : text.substr(0, 6)) shown += "\\x" + FormatHex({&byte, 1});
    return context_.Report(MakeColumnError(errors::kIncorrectColumnValue,
                                           fmt::format("Incorrect string value: '{}'", shown)));
  }

  // From `offset` on, replaces the valid characters that the column lacks by '?'. Stops at a
  // malformed byte.
  void ReplaceMissingCharacters(size_t offset) {
    const std::string_view text = value_.GetString();
    std::string replaced(text.substr(0, offset));
    while (offset < text.size()) {
      const size_t start = offset;
      if (DecodeCharacter(text, &offset) >= kInvalidCharacterBase) break;
      const std::string_view character = text.substr(start, offset - start);
      replaced += GetRepresentablePrefixSize(character, column_.collation) == 0 ? "?" : character;
    }
    value_.SetString(replaced);
  }

  Status AssignString() {
    if (column_.id != TypeId::kText && source_.IsFloatingPoint() &&
        (source_.id == TypeId::kFloat || FormatValue(value_, source_).size() > column_.length)) {
      value_.SetString(FormatFittingDouble(ConvertToDouble(value_), column_.length));
    }
    // As in MySQL, only a TEXT or BLOB gets the bytes of a BIT.
    if (source_.id == TypeId::kBit && column_.id != TypeId::kText)
      value_.SetString(FormatValue(value_, DataType::BigInt(/*is_unsigned=*/true)));
    if (value_.IsMarked()) value_.SetString(value_.GetString());
    ConvertToText();
    if (source_.collation != column_.collation)
      ConvertLatin1Bytes(source_, column_.collation, &value_);
    std::string_view text = value_.GetString();
    const bool is_binary = column_.collation == Collation::kBinary;
    const size_t valid_size = GetRepresentablePrefixSize(text, column_.collation);
    std::string_view kept = text.substr(0, GetFittingSize(text.substr(0, valid_size)));
    if (kept.size() == valid_size && valid_size < text.size()) {
      TL_RETURN_IF_ERROR(ReportIncorrectString(text.substr(valid_size)));
      // Bytes are not converted, so there the rest is malformed.
      if (!source_.IsBinaryString()) {
        ReplaceMissingCharacters(valid_size);
        text = value_.GetString();
        kept = text.substr(0, GetFittingSize(text));
      }
    } else if (kept.size() < text.size()) {
      // Without strict mode, MySQL cuts off a rounded text, unless it has one digit: 1e40.
      const bool has_one_digit = text.find('e') == (text.starts_with('-') ? 2 : 1);
      if (source_.IsFloatingPoint() && !has_one_digit && !context_.strict) {
        return MakeUnsupportedError(
            fmt::format("rounding {} to the length of column '{}'", text, target_.column_name));
      }
      if (is_binary || !TrimWhitespace(text.substr(kept.size())).empty()) {
        TL_RETURN_IF_ERROR(ReportTooLong());
      } else if (column_.id != TypeId::kChar) {
        NoteTruncation();
      }
    }
    if (column_.id == TypeId::kChar && is_binary) {
      if (text.size() != column_.length)
        value_.SetString(std::string(kept).append(column_.length - kept.size(), '\0'));
      return OkStatus();
    }
    if (column_.id == TypeId::kChar) kept = TrimTrailingSpaces(kept);
    if (kept.size() != text.size()) value_.SetString(kept);
    return OkStatus();
  }

  Status AssignMembers() {
    const bool is_enum = column_.id == TypeId::kEnum;
    const Int128 max_number =
        is_enum ? column_.members->size() : (Int128{1} << column_.members->size()) - 1;
    Int128 min_number = is_enum ? 1 : 0;
    Int128 number = 0;
    bool is_valid = true;
    const bool has_empty_member = !is_enum && source_.id == TypeId::kSet && value_.IsMarked() &&
                                  *source_.members == *column_.members;
    if ((value_.IsEnumError() && source_.id != TypeId::kSet) ||
        (source_.id == TypeId::kEnum && value_ == MakeInvalidMember(source_))) {
      min_number = 0;
    } else if (source_.IsInteger()) {
      number = value_.GetInt128();
    } else if (source_.IsNumeric()) {
      // MySQL converts a DECIMAL to DOUBLE, and saturates that to a signed integer.
      const IntegerRange range = GetIntegerRange(DataType::BigInt());
      number = std::clamp(ConvertToInteger(Value::Double(std::trunc(ConvertToDouble(value_)))),
                          range.min, range.max);
    } else {
      ConvertToText();
      Value original = value_;
      ConvertLatin1Bytes(source_, column_.collation, &value_);
      // A binary connection defines the members of a latin1 column in UTF-8, and can name them so.
      if (source_.IsBinaryString() && !NamesOnlyMembers(value_) && NamesOnlyMembers(original))
        value_ = std::move(original);
      const std::string_view text = GetMemberText(value_);
      number = GetMemberNumber(column_, text);
      if (!is_enum) is_valid = NamesOnlyMembers(value_);
      if (number == 0 && !text.empty()) {
        NumberSyntax syntax{};
        number = ParseIntegerPrefix(text, &syntax);
        is_valid = syntax == NumberSyntax::kComplete && number <= max_number && number >= 0;
        if (!is_valid) number = 0;
        min_number = 0;  // The text '0' names the empty value of an ENUM.
      }
    }
    if (!is_valid || number < min_number || number > max_number)
      TL_RETURN_IF_ERROR(ReportTruncation());
    if (has_empty_member) number |= GetMemberNumber(column_, ",");
    value_ = is_enum && (number <= 0 || number > max_number)
                 ? MakeInvalidMember(column_)
                 : MakeMembers(column_, static_cast<uint64_t>(number));
    return OkStatus();
  }

  std::string_view GetMemberText(const Value& value) const {
    return column_.IsBinaryString() ? value.GetString() : TrimTrailingSpaces(value.GetString());
  }

  // Returns whether the string `value` is a member of the ENUM column, or a list of the SET's.
  bool NamesOnlyMembers(const Value& value) const {
    const std::string_view text = GetMemberText(value);
    if (column_.id == TypeId::kEnum) return GetMemberNumber(column_, text) != 0;
    return std::ranges::all_of(std::views::split(text, ','), [&](const auto& name) {
      // An empty text is the empty set, whereas "," names the member ''.
      const std::string_view member(name.begin(), name.end());
      return GetMemberNumber(column_, member.empty() ? "," : member) != 0;
    });
  }

  Status AssignJson() {
    if (value_.kind() == ValueKind::kJson) return OkStatus();
    if (source_.IsBinaryString()) {
      return MakeError(errors::kInvalidJsonCharacterSet,
                       "Cannot create a JSON value from a string with CHARACTER SET 'binary'.");
    }
    Status status = IsText()
                        ? CastValue(source_, column_, context_, &value_)
                        : MakeError(errors::kInvalidJsonArgument, "not a JSON text, may need CAST");
    if (!HasErrorCode(status, errors::kInvalidJsonArgument)) return status;
    return MakeColumnError(
        errors::kInvalidJsonColumnValue,
        fmt::format("Invalid JSON text: '{:.64}'", FormatValue(value_, source_)));
  }

  const DataType& source_;
  const DataType& column_;
  const AssignmentTarget& target_;
  ConversionContext& context_;
  Value& value_;
};

}  // namespace

Status AssignToColumn(const DataType& source, const DataType& column,
                      const AssignmentTarget& target, ConversionContext& context, Value* value) {
  if (!value->is_null()) return Assignment(source, column, target, context, value).Run();
  if (column.nullable) return OkStatus();
  TL_RETURN_IF_ERROR(context.Report(
      MakeError(errors::kNullNotAllowed, "Column '{}' cannot be null", target.column_name)));
  *value = column.id == TypeId::kEnum ? MakeInvalidMember(column) : GetZeroValue(column);
  return OkStatus();
}

}  // namespace twinleaf
