#include "types/coercion.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>

#include "base/errors.h"
#include "types/format.h"
#include "types/json.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

NumberSyntax GetSyntax(std::string_view text, size_t parsed_size) {
  if (parsed_size == 0) return NumberSyntax::kNone;
  return parsed_size == text.size() ? NumberSyntax::kComplete : NumberSyntax::kPrefix;
}

// Returns the number YYYYMMDD, YYYYMMDDhhmmss.ffffff or hhmmss.ffffff.
Decimal ConvertTemporalToDecimal(const Value& value) {
  if (value.kind() == ValueKind::kTime) {
    const int64_t seconds = value.GetInt() / kMicrosecondsPerSecond;
    const Int128 digits = seconds / 3600 * 10'000 + seconds / 60 % 60 * 100 + seconds % 60;
    return {digits * kMicrosecondsPerSecond + value.GetInt() % kMicrosecondsPerSecond,
            kMaxFractionalDigits};
  }
  const DateTime time = value.GetDateTime();
  const Int128 date = time.year * 10'000 + time.month * 100 + time.day;
  if (value.kind() == ValueKind::kDate) return {date, 0};
  const Int128 digits = date * 1'000'000 + time.hour * 10'000 + time.minute * 100 + time.second;
  return {digits * kMicrosecondsPerSecond + time.microsecond, kMaxFractionalDigits};
}

Value GetJsonScalarOrZero(const Value& value) {
  Value scalar = GetJsonScalar(GetJsonDocument(value));
  return scalar.is_null() ? Value::Int(0) : scalar;
}

// Returns the text of a JSON string or of a scalar that has one of `types`, and otherwise NULL.
Value GetJsonTemporalText(const Value& value, std::initializer_list<JsonSqlType> types) {
  const JsonDocument document = GetJsonDocument(value);
  const bool has_text =
      document.is_string() || std::ranges::find(types, GetJsonSqlType(document)) != types.end();
  return has_text ? Value::String(*GetJsonString(document)) : Value::Null();
}

std::optional<ParsedDateTime> ConvertNumberToDateTime(const Decimal& number) {
  if (number.is_negative() || number.GetIntegerDigits() > 14) return std::nullopt;
  // The number is padded with zeros to the next of the forms YYMMDD, YYYYMMDD, YYMMDDhhmmss and
  // YYYYMMDDhhmmss.
  const int digit_count = number.GetIntegerDigits();
  const int padded_count = digit_count <= 6    ? 6
                           : digit_count <= 8  ? 8
                           : digit_count <= 12 ? 12
                                               : 14;
  const Decimal shown = padded_count > 8 ? number : number.Rescale(0, Rounding::kTruncate);
  const bool is_zero = digit_count == 0;
  if (is_zero && number != Decimal(0, 0)) {
    return ParseDateTime("0000-00-00 00:00:0" + number.ToString());
  }
  if (!is_zero && shown < Decimal(101, 0)) return std::nullopt;
  return ParseDateTime(std::string(padded_count - std::max(digit_count, 1), '0') +
                       shown.ToString());
}

}  // namespace

double ParseDoublePrefix(std::string_view text, NumberSyntax* syntax) {
  text = TrimWhitespace(text);
  const size_t start = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  *syntax = NumberSyntax::kNone;
  if (start == text.size() || (!IsDigit(text[start]) && text[start] != '.')) return 0;
  double number = 0;
  const auto [end, error] = std::from_chars(text.data() + start, text.data() + text.size(), number);
  if (error == std::errc::invalid_argument) return 0;
  *syntax = GetSyntax(text, end - text.data());
  if (error == std::errc::result_out_of_range) {
    number = std::strtod(std::string(text.data() + start, end).c_str(), nullptr);
    if (std::isinf(number)) {
      number = std::numeric_limits<double>::max();
      *syntax = NumberSyntax::kPrefix;
    }
  }
  return text[0] == '-' ? -number : number;
}

Decimal ParseDecimalPrefix(std::string_view text, NumberSyntax* syntax) {
  text = TrimWhitespace(text);
  size_t parsed_size = 0;
  Decimal number = Decimal::ParsePrefix(text, &parsed_size);
  *syntax = GetSyntax(text, parsed_size);
  return number;
}

Int128 ParseIntegerPrefix(std::string_view text, NumberSyntax* syntax) {
  text = TrimWhitespace(text);
  const size_t start = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  size_t end = start;
  Int128 number = 0;
  for (; end < text.size() && IsDigit(text[end]); ++end) {
    number = std::min(number * 10 + (text[end] - '0'), Int128{1} << 100);
  }
  *syntax = GetSyntax(text, end == start ? 0 : end);
  return text.starts_with('-') ? -number : number;
}

Status MakeTruncationError(std::string_view type_name, std::string_view text) {
  return MakeError(errors::kIncorrectValue, "Truncated incorrect {} value: '{}'", type_name,
                   text.substr(0, GetPrefixSize(text, 128)));
}

void PrepareForNumericContext(const DataType& source, const ConversionContext& context,
                              Value* value) {
  if (source.HasMembers()) {
    value->SetUint(GetMemberNumber(source, *value));
  } else if (source.IsHexLiteral()) {
    uint64_t bits = 0;
    for (const char byte : value->GetString()) bits = bits << 8 | static_cast<uint8_t>(byte);
    value->SetUint(bits);
  } else if (source.IsTemporal()) {
    if (value->kind() == ValueKind::kTimestamp)
      *value = Value::FromDateTime(GetLocalDateTime(*value, context.time_zone));
    // Whole seconds have no fraction in MySQL, which decides the digits of a quotient.
    const Decimal exact = ConvertToDecimal(*value);
    const Decimal number = exact.Rescale(exact == exact.Rescale(0) ? 0 : kMaxFractionalDigits);
    *value = source.scale == 0 ? Value::Int(static_cast<int64_t>(number.coefficient()))
                               : Value::FromDecimal(number);
  } else if (value->kind() == ValueKind::kJson) {
    Value scalar = GetJsonScalar(GetJsonDocument(*value));
    *value = scalar.is_null() ? Value::String(FormatValue(*value, source)) : std::move(scalar);
  }
}

IntegerRange GetIntegerRange(const DataType& type) {
  static constexpr int kBitCounts[] = {64, 8, 16, 24, 32, 64, 16};
  const int bit_count = type.id == TypeId::kBit ? static_cast<int>(type.length)
                                                : kBitCounts[static_cast<size_t>(type.id)];
  const Int128 value_count = Int128{1} << bit_count;
  if (type.is_unsigned) return {0, value_count - 1};
  return {-value_count / 2, value_count / 2 - 1};
}

std::optional<uint64_t> ConvertToYear(Int128 number, bool is_text) {
  if (number == 0 && !is_text) return 0;
  if (number >= 0 && number < 100) number += number < 70 ? 2000 : 1900;
  if (number < 1901 || number > 2155) return std::nullopt;
  return static_cast<uint64_t>(number);
}

size_t GetRepresentablePrefixSize(std::string_view text, Collation collation) {
  if (collation == Collation::kBinary || IsAscii(text)) return text.size();
  // MySQL's latin1 is Windows-1252.
  static constexpr std::u32string_view kLatin1Additions = U"€‚ƒ„…†‡ˆ‰Š‹ŒŽ‘’“”•–—˜™š›œžŸ";
  static constexpr char32_t kLimits[] = {0, 0x80, 0x100, 0x10000, kInvalidCharacterBase};
  const CharacterSet character_set = GetCollationInfo(collation).character_set;
  for (size_t offset = 0; offset < text.size();) {
    const size_t start = offset;
    const char32_t character = DecodeCharacter(text, &offset);
    if (character >= kLimits[static_cast<size_t>(character_set)] &&
        (character_set != CharacterSet::kLatin1 ||
         kLatin1Additions.find(character) == std::u32string_view::npos)) {
      return start;
    }
  }
  return text.size();
}

std::optional<Value> MakeDateValue(const DateTime& local, const DataType& target,
                                   TimeZone time_zone) {
  if (target.id == TypeId::kDate) return Value::FromDate(local);
  const std::optional<DateTime> rounded = RoundDateTime(local, target.scale);
  if (!rounded) return std::nullopt;
  if (target.id == TypeId::kDateTime) return Value::FromDateTime(*rounded);
  if (*rounded == DateTime{}) return Value::Timestamp({});
  if (rounded->HasZeroPart()) return std::nullopt;
  const DateTime utc = time_zone.ConvertToUtc(*rounded);
  const int64_t seconds = utc.ToEpochMicroseconds() / kMicrosecondsPerSecond;
  if (seconds < 1 || seconds > std::numeric_limits<int32_t>::max()) return std::nullopt;
  return Value::Timestamp(utc);
}

DateTime GetLocalStatementTime(const ConversionContext& context) {
  const auto since_epoch = std::chrono::duration_cast<std::chrono::microseconds>(
      context.statement_time.time_since_epoch());
  return context.time_zone.ConvertToLocal(*DateTime::FromEpochMicroseconds(since_epoch.count()));
}

double ConvertToDouble(const Value& value) {
  NumberSyntax syntax{};
  switch (value.kind()) {
    case ValueKind::kInt:
      return static_cast<double>(value.GetInt());
    case ValueKind::kUint:
      return static_cast<double>(value.GetUint());
    case ValueKind::kDouble:
      return value.GetDouble();
    case ValueKind::kString:
      return ParseDoublePrefix(value.GetString(), &syntax);
    case ValueKind::kJson:
      return ConvertToDouble(GetJsonScalarOrZero(value));
    default:
      return ConvertToDecimal(value).ToDouble();
  }
}

Decimal ConvertToDecimal(const Value& value) {
  NumberSyntax syntax{};
  switch (value.kind()) {
    case ValueKind::kNull:
      return {};
    case ValueKind::kInt:
    case ValueKind::kUint:
      return {value.GetInt128(), 0};
    case ValueKind::kDouble:
      return Decimal::FromDouble(value.GetDouble());
    case ValueKind::kDecimal:
      return value.GetDecimal();
    case ValueKind::kString:
      return ParseDecimalPrefix(value.GetString(), &syntax);
    case ValueKind::kJson:
      return ConvertToDecimal(GetJsonScalarOrZero(value));
    default:
      return ConvertTemporalToDecimal(value);
  }
}

Int128 ConvertToInteger(const Value& value) {
  NumberSyntax syntax{};
  switch (value.kind()) {
    case ValueKind::kInt:
    case ValueKind::kUint:
      return value.GetInt128();
    case ValueKind::kDouble:
      return static_cast<Int128>(std::clamp(std::rint(value.GetDouble()), -1e30, 1e30));
    case ValueKind::kString:
      return ParseIntegerPrefix(value.GetString(), &syntax);
    case ValueKind::kJson:
      return ConvertToInteger(GetJsonScalarOrZero(value));
    default:
      return ConvertToDecimal(value).ToInteger();
  }
}

std::optional<ParsedDateTime> ConvertToDateTime(const Value& value,
                                                const ConversionContext& context) {
  switch (value.kind()) {
    case ValueKind::kNull:
      return std::nullopt;
    case ValueKind::kDate:
    case ValueKind::kDateTime:
    case ValueKind::kTimestamp:
      return ParsedDateTime{GetLocalDateTime(value, context.time_zone),
                            value.kind() != ValueKind::kDate};
    case ValueKind::kTime: {
      const int64_t midnight = GetLocalStatementTime(context).GetDate().ToEpochMicroseconds();
      const std::optional<DateTime> time = DateTime::FromEpochMicroseconds(
          midnight + std::clamp(value.GetInt(), -kMaxTime, kMaxTime));
      return ParsedDateTime{*time, true};
    }
    case ValueKind::kString: {
      std::optional<ParsedDateTime> parsed = ParseDateTime(value.GetString());
      if (!parsed || !parsed->utc_offset_seconds) return parsed;
      const std::optional<DateTime> utc =
          DateTime::FromEpochMicroseconds(parsed->value.ToEpochMicroseconds() -
                                          *parsed->utc_offset_seconds * kMicrosecondsPerSecond);
      if (!utc || parsed->value.HasZeroPart()) return std::nullopt;
      parsed->value = context.time_zone.ConvertToLocal(*utc);
      return parsed;
    }
    case ValueKind::kJson: {
      const auto parsed = ConvertToDateTime(
          GetJsonTemporalText(
              value, {JsonSqlType::kDate, JsonSqlType::kDateTime, JsonSqlType::kTimestamp}),
          context);
      return parsed && !parsed->has_trailing_text ? parsed : std::nullopt;
    }
    case ValueKind::kDouble:
      if (value.GetDouble() < 0) return std::nullopt;
      // The shortest text of such a large number has fewer fractional digits than its value.
      return ConvertNumberToDateTime(
          ConvertToDecimal(Value::String(fmt::format("{:.6f}", value.GetDouble()))));
    default:
      return ConvertNumberToDateTime(ConvertToDecimal(value));
  }
}

std::optional<ParsedTime> ConvertToTime(const Value& value, const ConversionContext& context) {
  switch (value.kind()) {
    case ValueKind::kNull:
      return std::nullopt;
    case ValueKind::kTime:
      return ParsedTime{value.GetInt()};
    case ValueKind::kDate:
    case ValueKind::kDateTime:
    case ValueKind::kTimestamp:
      return ParsedTime{GetLocalDateTime(value, context.time_zone).GetTimeOfDay()};
    case ValueKind::kString:
      if (const auto full = ParseDateTime(value.GetString()); full && full->utc_offset_seconds) {
        const std::optional<ParsedDateTime> local = ConvertToDateTime(value, context);
        if (local) return ParsedTime{local->value.GetTimeOfDay(), local->fractional_digits};
      }
      return ParseTime(value.GetString());
    case ValueKind::kJson: {
      const auto parsed = ConvertToTime(GetJsonTemporalText(value, {JsonSqlType::kTime}), context);
      const bool is_valid =
          parsed && !parsed->has_trailing_text && std::abs(parsed->value) <= kMaxTime;
      return is_valid ? parsed : std::nullopt;
    }
    default: {
      const Decimal number = ConvertToDecimal(value);
      if (number.GetIntegerDigits() > 11) {
        if (const auto full = ConvertNumberToDateTime(number))
          return ParsedTime{full->value.GetTimeOfDay(), full->fractional_digits};
      }
      if (const Int128 digits = number.ToInteger(Rounding::kTruncate);
          digits > 8'385'959 || digits < -8'385'959)
        return ParsedTime{(number.is_negative() ? -2 : 2) * kMaxTime};
      return ParseTime(number.Rescale(std::min(number.scale(), kMaxFractionalDigits)).ToString());
    }
  }
}

DateTime GetLocalDateTime(const Value& value, TimeZone time_zone) {
  return value.kind() == ValueKind::kTimestamp ? time_zone.ConvertToLocal(value.GetDateTime())
                                               : value.GetDateTime();
}

}  // namespace twinleaf
