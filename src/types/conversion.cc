#include "types/conversion.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/errors.h"
#include "types/coercion.h"
#include "types/format.h"
#include "types/json.h"
#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

int CountFractionalDigits(const Value& value) {
  const int64_t microseconds = value.kind() == ValueKind::kTime
                                   ? value.GetInt() % kMicrosecondsPerSecond
                                   : value.GetDateTime().microsecond;
  return microseconds == 0 ? 0 : kMaxFractionalDigits;
}

Status CastToInteger(const DataType& target, ConversionContext& context, Value* value) {
  constexpr Int128 kMin = std::numeric_limits<int64_t>::min();
  Int128 number = ConvertToInteger(*value);
  Status status;
  if (value->kind() == ValueKind::kString) {
    NumberSyntax syntax{};
    ParseIntegerPrefix(value->GetString(), &syntax);
    const Int128 clamped = std::clamp<Int128>(number, kMin, std::numeric_limits<uint64_t>::max());
    if (syntax != NumberSyntax::kComplete || clamped != number) {
      status = context.Report(MakeTruncationError("INTEGER", value->GetString()));
    }
    number = clamped;
  } else if (value->kind() == ValueKind::kDouble) {
    number = std::clamp<Int128>(number, kMin, std::numeric_limits<int64_t>::max());
  } else if (value->kind() == ValueKind::kDecimal) {
    const Int128 clamped =
        std::clamp(number, kMin, GetIntegerRange(DataType::BigInt(target.is_unsigned)).max);
    if (clamped != number)
      status = context.Report(MakeTruncationError("DECIMAL", value->GetDecimal().ToString()));
    number = clamped;
  }
  // Integers wrap around between signed and unsigned.
  value->SetScalar(GetValueKind(target), static_cast<uint64_t>(number));
  return status;
}

Status CastToYear(const DataType& source, ConversionContext& context, Value* value) {
  if (source.IsTemporal()) {
    value->SetUint(ConvertToDateTime(*value, context)->value.year);
    return OkStatus();
  }
  PrepareForNumericContext(source, context, value);
  NumberSyntax syntax = NumberSyntax::kComplete;
  const bool is_text = value->kind() == ValueKind::kString;
  if (is_text) ParseIntegerPrefix(value->GetString(), &syntax);
  const std::optional<uint64_t> year = ConvertToYear(ConvertToInteger(*value), is_text);
  const Status problem = year && syntax == NumberSyntax::kComplete
                             ? OkStatus()
                             : MakeTruncationError("YEAR", FormatValue(*value, source));
  *value = year && syntax != NumberSyntax::kNone ? Value::Uint(*year) : Value::Null();
  return context.Report(problem);
}

Status CastToDecimal(const DataType& target, ConversionContext& context, Value* value) {
  NumberSyntax syntax = NumberSyntax::kComplete;
  Decimal number = value->kind() == ValueKind::kString
                       ? ParseDecimalPrefix(value->GetString(), &syntax)
                       : ConvertToDecimal(*value);
  if (syntax != NumberSyntax::kComplete) {
    TL_RETURN_IF_ERROR(context.Report(MakeTruncationError("DECIMAL", value->GetString())));
  }
  number = number.Rescale(target.scale);
  if (number.GetIntegerDigits() > static_cast<int>(target.length) - target.scale) {
    TL_RETURN_IF_ERROR(context.Report(MakeError(errors::kOutOfRange, "Out of range value {} for {}",
                                                number.ToString(), FormatType(target))));
    const Decimal maximum = Decimal::GetMaximum(static_cast<int>(target.length), target.scale);
    number = number.is_negative() ? -maximum : maximum;
  }
  value->SetDecimal(number);
  return OkStatus();
}

Status CastToDouble(const DataType& target, ConversionContext& context, Value* value) {
  NumberSyntax syntax = NumberSyntax::kComplete;
  double number = value->kind() == ValueKind::kString
                      ? ParseDoublePrefix(value->GetString(), &syntax)
                      : ConvertToDouble(*value);
  if (syntax != NumberSyntax::kComplete && !TrimWhitespace(value->GetString()).empty()) {
    TL_RETURN_IF_ERROR(context.Report(MakeTruncationError("DOUBLE", value->GetString())));
  }
  if (target.id == TypeId::kFloat) {
    if (std::abs(number) > std::numeric_limits<float>::max()) {
      return MakeError(errors::kResultOutOfRange, "DOUBLE value {} is out of range for FLOAT",
                       FormatDouble(number));
    }
    number = static_cast<float>(number);
  }
  value->SetDouble(number);
  return OkStatus();
}

Status CastToDate(const DataType& source, const DataType& target, ConversionContext& context,
                  Value* value) {
  const std::optional<ParsedDateTime> parsed = ConvertToDateTime(*value, context);
  std::optional<Value> result;
  if (parsed && (source.IsTemporal() || context.Allows(parsed->value))) {
    result = MakeDateValue(parsed->value, target, context.time_zone);
  }
  Status problem;
  if (!result) {
    problem = MakeError(errors::kIncorrectValue, "Incorrect datetime value: '{:.128}'",
                        FormatValue(*value, source));
  } else if (parsed->has_trailing_text) {
    problem =
        MakeTruncationError(parsed->has_time ? "datetime" : "date", FormatValue(*value, source));
  }
  *value = result.value_or(Value::Null());
  return context.Report(problem);
}

Status CastToTime(const DataType& source, const DataType& target, ConversionContext& context,
                  Value* value) {
  const std::optional<ParsedTime> parsed = ConvertToTime(*value, context);
  const bool overflows = parsed && std::abs(parsed->value) > kMaxTime;
  const Status problem = !parsed || parsed->has_trailing_text || overflows
                             ? MakeTruncationError("time", FormatValue(*value, source))
                             : OkStatus();
  if (value->kind() == ValueKind::kUint && value->GetInt() < 0) {
    return MakeUnsupportedError("an integer of 2^63 or more as a TIME");
  }
  if (!parsed ||
      (overflows && (source.IsNumeric() || std::abs(ConvertToDouble(*value)) > UINT32_MAX))) {
    value->SetNull();
  } else {
    *value = Value::Time(std::clamp(RoundTime(parsed->value, target.scale), -kMaxTime, kMaxTime));
  }
  return context.Report(problem);
}

Status CastToString(const DataType& source, const DataType& target, ConversionContext& context,
                    Value* value) {
  if (value->kind() != ValueKind::kString)
    value->SetString(FormatValue(*value, source, context.time_zone));
  const bool is_binary = target.collation == Collation::kBinary;
  ConvertLatin1Bytes(source, target.collation, value);
  std::string_view text = value->GetString();
  if (source.collation != target.collation &&
      GetRepresentablePrefixSize(text, target.collation) < text.size()) {
    if (source.collation == Collation::kBinary && source.id != TypeId::kJson) {
      context.warnings.Add(MakeError(
          errors::kInvalidCharacterString, "Invalid {} character string: '{}'",
          GetCollationInfo(target.collation).character_set_name, FormatHex(text.substr(0, 32))));
      value->SetNull();
      return OkStatus();
    }
    std::string replaced;
    for (size_t offset = 0; offset < text.size();) {
      const size_t start = offset;
      DecodeCharacter(text, &offset);
      const std::string_view character = text.substr(start, offset - start);
      replaced += GetRepresentablePrefixSize(character, target.collation) == 0 ? "?" : character;
    }
    value->SetString(replaced);
    text = value->GetString();
  }
  if (target.id == TypeId::kText) return OkStatus();
  const size_t kept_size = is_binary ? target.length : GetPrefixSize(text, target.length);
  if (kept_size < text.size()) {
    TL_RETURN_IF_ERROR(context.Report(MakeTruncationError(
        fmt::format("{}({})", is_binary ? "BINARY" : "CHAR", target.length), text)));
    value->SetString(text.substr(0, kept_size));
  } else if (is_binary && target.id == TypeId::kChar && kept_size > text.size()) {
    if (kept_size > kMaxStringSize) {
      value->SetNull();
      return context.Report(MakeResultTooLargeError("cast_as_binary"));
    }
    value->SetString(std::string(text).append(kept_size - text.size(), '\0'));
  }
  return OkStatus();
}

Status CastToJson(const DataType& source, const ConversionContext& context, Value* value) {
  if (value->kind() == ValueKind::kJson) return OkStatus();
  // A decimal has the digits of its value, which can differ from the scale of its type.
  const DataType type = value->kind() == ValueKind::kDecimal ? GetLiteralType(*value) : source;
  TL_ASSIGN_OR_RETURN(const JsonDocument document,
                      source.IsString() && !source.IsBinaryString()
                          ? ParseJson(value->GetString())
                          : ConvertToJson(*value, type, context.time_zone));
  TL_ASSIGN_OR_RETURN(*value, MakeJsonValue(document));
  return OkStatus();
}

}  // namespace

Status ConversionContext::Report(const Status& problem) {
  if (strict || problem.ok()) return problem;
  warnings.Add(problem);
  return OkStatus();
}

Status MakeResultTooLargeError(std::string_view function_name) {
  return MakeError(errors::kResultTooLarge,
                   "Result of {}() was larger than max_allowed_packet ({}) - truncated",
                   function_name, kMaxStringSize);
}

ValueKind GetValueKind(const DataType& type) {
  if (type.IsInteger()) return type.is_unsigned ? ValueKind::kUint : ValueKind::kInt;
  if (type.IsString()) return ValueKind::kString;
  switch (type.id) {
    case TypeId::kDecimal:
      return ValueKind::kDecimal;
    case TypeId::kFloat:
    case TypeId::kDouble:
      return ValueKind::kDouble;
    case TypeId::kDate:
      return ValueKind::kDate;
    case TypeId::kDateTime:
      return ValueKind::kDateTime;
    case TypeId::kTimestamp:
      return ValueKind::kTimestamp;
    case TypeId::kTime:
      return ValueKind::kTime;
    case TypeId::kJson:
      return ValueKind::kJson;
    default:
      return ValueKind::kNull;
  }
}

DataType GetLiteralType(const Value& value) {
  DataType type = GetParameterType(value);
  if (value.kind() == ValueKind::kString) {
    type = DataType::Varchar(static_cast<uint32_t>(CountCharacters(value.GetString())));
  } else if (value.kind() == ValueKind::kDecimal) {
    type = DataType::Numeric(std::max(value.GetDecimal().GetIntegerDigits(), 1) + type.scale,
                             type.scale);
  }
  return type.WithNullable(value.is_null());
}

DataType GetParameterType(const Value& value) {
  const DataType type = [&] {
    switch (value.kind()) {
      case ValueKind::kInt:
      case ValueKind::kUint:
        return DataType::BigInt(value.kind() == ValueKind::kUint);
      case ValueKind::kDouble:
        return DataType::Double();
      case ValueKind::kDecimal:
        return DataType::Numeric(kMaxDecimalPrecision, value.GetDecimal().scale());
      case ValueKind::kDate:
        return DataType::Temporal(TypeId::kDate);
      case ValueKind::kDateTime:
        return DataType::Temporal(TypeId::kDateTime, CountFractionalDigits(value));
      case ValueKind::kTimestamp:
        return DataType::Temporal(TypeId::kTimestamp, CountFractionalDigits(value));
      case ValueKind::kTime:
        return DataType::Temporal(TypeId::kTime, CountFractionalDigits(value));
      case ValueKind::kString:
        return value.GetString().size() <= kStringParameterLength
                   ? DataType::Varchar(kStringParameterLength)
                   : DataType::Text(kLongTextLength);
      case ValueKind::kJson:
        return DataType::Json();
      default:
        return DataType::Null();
    }
  }();
  return type.WithNullable(value.is_null());
}

uint8_t GetParameterSignature(const Value& value) {
  const auto kind = static_cast<uint8_t>(value.kind());
  if (value.kind() < ValueKind::kDecimal) return kind;
  const DataType type = GetParameterType(value);
  if (value.kind() == ValueKind::kDecimal) return 0x80 | type.scale;
  return type.scale != 0 || type.id == TypeId::kText ? 0x40 | kind : kind;
}

StatusOr<Value> ParseNumericLiteral(std::string_view text) {
  uint64_t integer = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), integer);
  if (error == std::errc() && end == text.data() + text.size()) {
    return integer >> 63 == 0 ? Value::Int(static_cast<int64_t>(integer)) : Value::Uint(integer);
  }
  NumberSyntax syntax{};
  if (text.find_first_of("eE") == std::string_view::npos) {
    const Decimal number = ParseDecimalPrefix(text, &syntax);
    if (syntax == NumberSyntax::kComplete && number.GetIntegerDigits() <= kMaxDecimalPrecision) {
      return Value::FromDecimal(number);
    }
  }
  const double number = ParseDoublePrefix(text, &syntax);
  if (syntax == NumberSyntax::kComplete) return Value::Double(number);
  return MakeError(errors::kIllegalValue, "Illegal double '{:.192}' value found during parsing",
                   text);
}

void ConvertLatin1Bytes(const DataType& source, Collation target, Value* value) {
  if (target == Collation::kBinary && IsLatin1(source.collation)) {
    value->SetString(EncodeLatin1(value->GetString()));
  } else if (IsLatin1(target) && source.IsBinaryString()) {
    value->SetString(DecodeLatin1(value->GetString()));
  }
}

Value GetZeroValue(const DataType& type) {
  if (type.id == TypeId::kJson) return Value::Json("null");
  if (type.id == TypeId::kDecimal) return Value::FromDecimal(Decimal(0, type.scale));
  if (type.id == TypeId::kEnum) return Value::String(type.members->front());
  if (type.IsString()) {
    return Value::String(
        std::string(type.id == TypeId::kChar && type.IsBinaryString() ? type.length : 0, '\0'));
  }
  Value value;
  value.SetScalar(GetValueKind(type), int64_t{0});
  return value;
}

Status CastValue(const DataType& source, const DataType& target, ConversionContext& context,
                 Value* value) {
  if (value->is_null() || target.id == TypeId::kNull) return OkStatus();
  if (target.IsString()) return CastToString(source, target, context, value);
  if (target.id == TypeId::kJson) return CastToJson(source, context, value);
  if (target.id == TypeId::kTimestamp && value->kind() == ValueKind::kTimestamp) return OkStatus();
  if (target.id == TypeId::kDate && source.HasDate()) {
    *value = Value::FromDate(GetLocalDateTime(*value, context.time_zone));
    return OkStatus();
  }
  if (target.HasDate()) return CastToDate(source, target, context, value);
  if (target.id == TypeId::kTime) return CastToTime(source, target, context, value);
  if (target.id == TypeId::kYear && source.id != TypeId::kYear)
    return CastToYear(source, context, value);
  if (target.IsInteger() && source.IsTemporal() && source.scale > 0) {
    // Rounds the time, not its digits: 10:00:59.9 gives 100100.
    const DataType whole_seconds =
        DataType::Temporal(source.HasDate() ? TypeId::kDateTime : TypeId::kTime);
    TL_RETURN_IF_ERROR(CastValue(source, whole_seconds, context, value));
    return CastValue(whole_seconds, target, context, value);
  }
  PrepareForNumericContext(source, context, value);
  if (target.IsInteger()) return CastToInteger(target, context, value);
  if (target.id == TypeId::kDecimal) return CastToDecimal(target, context, value);
  return CastToDouble(target, context, value);
}

}  // namespace twinleaf
