#include "types/parameter_type.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <limits>

#include "types/coercion.h"

namespace twinleaf {
namespace {

using Parsing = ParameterType::Parsing;
using Usage = ParameterType::Usage;

constexpr size_t kDateLength = 10;

bool IsNumber(ValueKind kind) { return kind >= ValueKind::kInt && kind <= ValueKind::kDecimal; }

bool FitsType(ValueKind kind, const DataType& type) {
  if (kind == ValueKind::kNull || kind == ValueKind::kString || kind == GetValueKind(type)) {
    return true;
  }
  switch (type.id) {
    case TypeId::kYear:
    case TypeId::kDecimal:
      return kind <= ValueKind::kUint;
    case TypeId::kDouble:
      return IsNumber(kind);
    case TypeId::kDate:
      return IsNumber(kind);
    case TypeId::kTime:
      return kind != ValueKind::kDate;
    default:
      return type.id == TypeId::kDateTime;
  }
}

// Replaces a text by the narrowest of an integer, a DECIMAL and a DOUBLE that is as wide as `type`.
void ParseNumber(const DataType& type, Usage usage, Value* value) {
  const std::string_view text = value->GetString();
  NumberSyntax syntax{};
  if (type.IsInteger()) {
    // MySQL reads a negative integer as a DECIMAL.
    const Int128 number = ParseIntegerPrefix(text, &syntax);
    if (syntax == NumberSyntax::kComplete && number >= 0 && number <= GetIntegerRange(type).max) {
      return value->SetScalar(GetValueKind(type), static_cast<uint64_t>(number));
    }
  }
  if (!type.IsFloatingPoint()) {
    const Decimal number = ParseDecimalPrefix(text, &syntax);
    if (syntax == NumberSyntax::kComplete && number.GetIntegerDigits() <= kMaxDecimalPrecision) {
      return value->SetDecimal(number.Rescale(std::min(number.scale(), kMaxDecimalScale)));
    }
  }
  const double number = ParseDoublePrefix(text, &syntax);
  // Text that overflows stays text for a column, which then reports the overflow.
  const bool is_clamped = std::abs(number) == std::numeric_limits<double>::max();
  if (syntax == NumberSyntax::kComplete || (is_clamped && usage != Usage::kInput)) {
    value->SetDouble(number);
  }
}

// Such text fits, and stays text if another value does not fit.
bool ReadsIntegerPrefix(const ParameterType& derived, const Value& value) {
  if (value.kind() != ValueKind::kString) return false;
  if (derived.parsing == Parsing::kIntegerPrefix) return true;
  if (derived.type.id != TypeId::kYear || derived.usage != Usage::kOperand) return false;
  NumberSyntax syntax{};
  const Int128 number = ParseIntegerPrefix(value.GetString(), &syntax);
  return number >= 0 && syntax != NumberSyntax::kNone;
}

// Leaves text outside 64 bits unchanged. Beside a YEAR, some functions also read the fraction.
void TruncateText(const DataType& type, Value* value) {
  NumberSyntax syntax{};
  const Int128 number = ParseIntegerPrefix(value->GetString(), &syntax);
  if (number < INT64_MIN || number > INT64_MAX) return;
  if (type.id == TypeId::kYear && syntax != NumberSyntax::kComplete) return;
  value->SetScalar(GetValueKind(type), static_cast<int64_t>(number));
}

void ParseValue(const ParameterType& derived, const ConversionContext& context, Value* value) {
  const DataType& type = derived.type;
  const bool is_text = value->kind() == ValueKind::kString;
  if (is_text ? derived.parsing == Parsing::kNone : !IsNumber(value->kind())) return;
  // MySQL would read '10:11:12' in HOUR(?) as midnight of a day in 2010.
  const bool has_date = is_text && value->GetString().find('-', 1) != std::string_view::npos;
  const bool keeps_time = derived.parsing == Parsing::kPrefersTime && !has_date;
  if (type.id == TypeId::kTime && derived.usage == Usage::kPinned && !has_date) return;
  if (keeps_time && is_text && value->GetString().find(':') != std::string_view::npos) return;
  if (type.HasDate() ||
      (type.id == TypeId::kTime && has_date &&
       (derived.usage == Usage::kPinned || value->GetString().size() > kDateLength))) {
    const std::optional<ParsedDateTime> date = ConvertToDateTime(*value, context);
    if (!date || date->has_trailing_text) return;
    const bool is_zero_number = !is_text && std::abs(ConvertToDouble(*value)) < 1;
    if (keeps_time && !is_zero_number && date->value != DateTime()) return;
    // A TIMESTAMP column needs the offset, because the local time can be ambiguous.
    if (date->utc_offset_seconds && derived.usage == Usage::kInput) return;
    const bool has_time = date->has_time || is_zero_number;
    *value = has_time ? Value::FromDateTime(date->value) : Value::FromDate(date->value);
  } else if (type.id == TypeId::kTime) {
    const std::optional<ParsedTime> time = ConvertToTime(*value, context);
    if (!time || time->has_trailing_text || std::abs(time->value) > kMaxTime) return;
    *value = Value::Time(time->value);
  } else if (is_text && type.IsNumeric() && type.id != TypeId::kBit) {
    // A YEAR column stores '0' as 2000, and 0 as 0000.
    if (type.id == TypeId::kYear && derived.usage == Usage::kInput) return;
    if (!ReadsIntegerPrefix(derived, *value)) ParseNumber(type, derived.usage, value);
  }
}

void WidenNumber(const DataType& type, Value* value) {
  if (!IsNumber(value->kind())) return;
  if (type.id == TypeId::kDecimal) value->SetDecimal(ConvertToDecimal(*value));
  if (type.id == TypeId::kDouble) value->SetDouble(ConvertToDouble(*value));
}

}  // namespace

ParameterType ParameterType::Derive(const DataType& context, Usage usage) {
  if (context.id == TypeId::kYear || context.id == TypeId::kJson) {
    return {context.WithNullable(true), usage};
  }
  if (context.id == TypeId::kNull) return {DataType::Varchar(0, Collation::kBinary), usage};
  if (context.id == TypeId::kBit) return {DataType::Bit(64), usage};
  if (context.IsInteger()) return {DataType::BigInt(context.is_unsigned), usage};
  if (context.IsFloatingPoint()) return {DataType::Double(), usage};
  if (context.IsNumeric()) {
    return {DataType::Numeric(kMaxDecimalPrecision, kMaxDecimalScale), usage};
  }
  if (context.IsTemporal()) {
    const TypeId id = context.id == TypeId::kTimestamp ? TypeId::kDateTime : context.id;
    return {DataType::Temporal(id, kMaxFractionalDigits), usage};
  }
  const Collation collation = context.IsBinaryString() ? Collation::kBinary : kDefaultCollation;
  return {DataType::Varchar(kStringParameterLength, collation), usage};
}

bool NeedsParameterConversion(ParameterTypes types, RowView values) {
  // A column parses text as a parameter would. So a plain INSERT needs no plan for each combination
  // of signs and scales among its values.
  if (std::ranges::all_of(types, [](const auto& item) { return item.usage == Usage::kInput; })) {
    return false;
  }
  for (size_t i = 0; i < types.size(); ++i) {
    const DataType& type = types[i].type;
    const ValueKind kind = values[i].kind();
    if (kind == ValueKind::kNull || kind == GetValueKind(type)) continue;
    if (FitsType(kind, type) && (type.IsNumeric() || type.IsTemporal())) return true;
  }
  return false;
}

void ConvertParameters(ParameterTypes types, const ConversionContext& context,
                       std::span<Value> values) {
  for (size_t i = 0; i < types.size(); ++i) ParseValue(types[i], context, &values[i]);
  if (!FitDerivedTypes(types, values)) return;
  for (size_t i = 0; i < types.size(); ++i) {
    if (ReadsIntegerPrefix(types[i], values[i])) TruncateText(types[i].type, &values[i]);
    if (types[i].usage == Usage::kOperand) WidenNumber(types[i].type, &values[i]);
  }
}

bool FitDerivedTypes(ParameterTypes types, RowView values) {
  return std::ranges::equal(types, values, [](const ParameterType& type, const Value& value) {
    return type.usage == Usage::kPinned || FitsType(value.kind(), type.type);
  });
}

}  // namespace twinleaf
