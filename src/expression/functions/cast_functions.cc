// The internal functions that the coercion pass inserts to convert the operands of comparisons.

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "expression/function.h"
#include "types/coercion.h"
#include "types/format.h"
#include "types/key_encoding.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

// Returns the year that a YEAR column would store for the argument, or else its numeric value.
Value ConvertYearOperand(const Invocation& call) {
  ConversionContext context = call.context;
  context.strict = false;
  Value year = call.arguments[0];
  const Status status = AssignToColumn(call.GetType(0), DataType::Year(), {}, context, &year);
  if (status.ok() && year.GetUint() != 0) return Value::Double(ConvertToDouble(year));
  Value number = call.arguments[0];
  ApplyConversion(call.GetType(0), Conversion::kDouble, call.context, &number);
  const bool is_zero_year = !number.is_null() && number.GetDouble() >= 0 && number.GetDouble() < 1;
  return is_zero_year ? Value::Double(0) : number;
}

// One invalid item makes MySQL compare a TIME column with all items as text.
Value CheckTimeItem(const Invocation& call) {
  const std::optional<ParsedTime> time = ConvertToTime(call.arguments[0], call.context);
  if (time && !time->has_trailing_text && std::abs(time->value) <= kMaxTime)
    return call.arguments[0];
  return call.Fail(MakeUnsupportedError("a TIME column IN a list with text that is no time"));
}

// If `number` is a date but for a day after the end of its month, as 20230231 is, returns the last
// instant of that month.
std::optional<DateTime> FindMonthEnd(double number, const EvaluationContext& context) {
  if (number < 1e4 || number >= 1e14) return std::nullopt;
  const int64_t digits = static_cast<int64_t>(number) / (number < 1e8 ? 1 : 1'000'000);
  if (digits % 100 > 31) return std::nullopt;
  for (int64_t day = digits; day % 100 >= 28; --day) {
    if (const auto date = ConvertToDateTime(Value::Int(day), context)) {
      if (day == digits) break;
      return DateTime{date->value.year, date->value.month, date->value.day, 23, 59, 59, 999'999};
    }
  }
  return std::nullopt;
}

// temporal_number(number, sample) converts `number` for a comparison with a column that has the
// type of `sample`. MySQL compares numbers if `number` is no date or time. The result is then the
// number of a date that gives the same order, if there is one.
Value CheckTemporalNumber(const Invocation& call) {
  const Value& number = call.arguments[0];
  if (number.is_null()) return number;
  const auto make_number = [](const Value& value) {
    return Value::FromDecimal(ConvertToDecimal(value));
  };
  const TypeId id = call.GetType(1).id;
  if (id == TypeId::kTime) {
    const std::optional<ParsedTime> time = ConvertToTime(number, call.context);
    if (time && std::abs(time->value) <= kMaxTime) return make_number(Value::Time(time->value));
  } else if (const auto date = ConvertToDateTime(number, call.context)) {
    if (id == TypeId::kDate) return make_number(Value::FromDate(date->value));
    return make_number(date->value.year < 1000 ? number : Value::FromDateTime(date->value));
  } else if (const auto end = FindMonthEnd(ConvertToDouble(number), call.context);
             end && id != TypeId::kTimestamp) {
    return make_number(Value::FromDateTime(*end));
  } else if (ConvertToDouble(number) < (id == TypeId::kDate ? 1e7 : 1e13)) {
    return make_number(number);
  }
  return call.Fail(MakeUnsupportedError(fmt::format(
      "comparison of a date or time column with the number {}, which is no date or time",
      FormatLiteral(number))));
}

// time_operand(text, scale) rounds `text` to `scale` fractional digits if it is a valid TIME.
Value RoundTimeText(const Invocation& call) {
  const std::optional<ParsedTime> time = ConvertToTime(call.arguments[0], call.context);
  if (!time || time->has_trailing_text) return call.arguments[0];
  const int scale = std::clamp<int64_t>(call.GetInt(1), 0, kMaxFractionalDigits);
  const int64_t rounded = RoundTime(time->value, scale);
  if (rounded == time->value || std::abs(rounded) > kMaxTime) return call.arguments[0];
  return Value::String(FormatValue(Value::Time(rounded), DataType::Temporal(TypeId::kTime, scale)));
}

DataType InferDateTimeCast(const TypeInput& /*input*/) {
  return DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits);
}

Value ConvertDateTimeOperand(const Invocation& call) {
  return Value::FromDateTime(call.GetDateTime(0));
}

DataType InferTimestamp(const TypeInput& /*input*/) {
  return DataType::Temporal(TypeId::kTimestamp, kMaxFractionalDigits);
}

// timestamp_operand(local_time, is_last) gives the first or last TIMESTAMP that equals
// `local_time`, or any TIMESTAMP if none does.
Value ConvertTimestampOperand(const Invocation& call) {
  Value key = Value::FromDateTime({});
  ConvertToKeyValue(call.arguments[0], DataType::Temporal(TypeId::kDateTime), call.context, &key);
  const DateTime local = key.GetDateTime();
  // In these years, an offset could leave the range of dates.
  if (local.year == 0 || local.year == 9999) return Value::Timestamp(local);
  const TimeZone zone = call.context.time_zone;
  return Value::Timestamp(call.GetInt(1) != 0 ? zone.ConvertToLatestUtc(local)
                                              : zone.ConvertToUtc(local));
}

DataType InferWidestDecimal(const TypeInput& /*input*/) {
  return DataType::Numeric(kMaxDecimalPrecision, kMaxDecimalScale);
}

// A second argument is the unconverted parameter, which unlike a literal must not be blank.
Value ConvertDecimalOperand(const Invocation& call) {
  if (call.size() > 1 && call.arguments[1].kind() == ValueKind::kString &&
      TrimWhitespace(call.GetString(1)).empty()) {
    call.Report(MakeTruncationError("DECIMAL", call.GetString(1)));
  }
  return Value::FromDecimal(ConvertToDecimal(call.arguments[0]));
}

// MySQL converts a DOUBLE to the type of a BIGINT column, so that it equals at most one integer.
// In exact_operand(number, is_signed), 2^63 stands for the highest signed one.
Value ConvertExactOperand(const Invocation& call) {
  const Value& number = call.arguments[0];
  if (number.GetDouble() == 0x1p63 && call.GetInt(1) != 0)
    return Value::FromDecimal(Decimal(INT64_MAX, 0));
  return Value::FromDecimal(std::abs(number.GetDouble()) < 0x1p53
                                ? ConvertToDecimal(number)
                                : Decimal(ConvertToInteger(number), 0));
}

Value FormatDateOperand(const Invocation& call) {
  return Value::String(FormatValue(call.arguments[0], GetLiteralType(call.arguments[0])));
}

// MySQL converts a binary literal to the character set of the column that it is compared with.
Value CheckUtf8Operand(const Invocation& call) {
  const std::string_view bytes = call.GetString(0);
  if (GetRepresentablePrefixSize(bytes, kDefaultCollation) == bytes.size())
    return call.arguments[0];
  return call.Fail(MakeError(errors::kImpossibleConversion,
                             "Cannot convert string x'{}' from binary to utf8mb4",
                             FormatHex(bytes.substr(0, 32))));
}

// convertible_text(text, sample) returns `text` if the character set of `sample` can hold it.
// The error depends on a third argument: the number of operands, or 0 for a parameter.
Value CheckConvertibleText(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  const Collation target = call.GetType(1).collation;
  if (GetRepresentablePrefixSize(text, target) == text.size()) return call.arguments[0];
  const int64_t operand_count = call.size() > 2 ? call.GetInt(2) : 2;
  return call.Fail(
      MakeError(operand_count == 0 ? errors::kImpossibleParameterConversion
                                   : GetCollationErrorCode(operand_count),
                "Illegal mix of collations: '{:.64}' cannot be converted from {} to {}", text,
                GetCollationInfo(call.GetType(0).collation).name, GetCollationInfo(target).name));
}

double GetTolerance(int scale) { return 5 / std::pow(10.0, scale + 1); }

// compare_to_scale(left, right, scale) returns -1, 0 or 1.
Value CompareToScale(const Invocation& call) {
  const double difference = call.GetDouble(0) - call.GetDouble(1);
  if (std::abs(difference) < GetTolerance(static_cast<uint8_t>(call.GetInt(2))))
    return Value::Int(0);
  return Value::Int(difference < 0 ? -1 : 1);
}

// float_operand(number, sample) returns the value of a column with the type of `sample` that equals
// `number`, or else `number`.
Value ConvertFloatOperand(const Invocation& call) {
  const double number = call.GetDouble(0);
  const DataType& column = call.GetType(1);
  ConversionContext context{.strict = true};
  Value stored = call.arguments[0];
  const bool is_equal = Decimal::FromDouble(number).scale() <= column.scale &&
                        AssignToColumn(DataType::Double(), column, {}, context, &stored).ok();
  return is_equal ? stored : call.arguments[0];
}

constexpr Function kCastFunctions[] = {
    {FunctionId::kYearOperand, "year_operand", "v", InferDouble, ConvertYearOperand},
    {FunctionId::kDatetimeOperand, "datetime_operand", "D", InferDateTimeCast,
     ConvertDateTimeOperand},
    {FunctionId::kTimestampOperand, "timestamp_operand", "vi", InferTimestamp,
     ConvertTimestampOperand, Function::kNeverNull},
    {FunctionId::kDecimalOperand, "decimal_operand", "N|v", InferWidestDecimal,
     ConvertDecimalOperand},
    {FunctionId::kExactOperand, "exact_operand", "fi", InferWidestDecimal, ConvertExactOperand,
     Function::kNeverNull},
    {FunctionId::kDateText, "date_text", "d", InferVarchar<26>, FormatDateOperand},
    {FunctionId::kUtf8Operand, "utf8_operand", "s", InferFirstType, CheckUtf8Operand,
     Function::kNeverNull},
    {FunctionId::kConvertibleText, "convertible_text", "xv|i", InferFirstType, CheckConvertibleText,
     Function::kNeverNull},
    {FunctionId::kJsonOperand, "json_operand", "q",
     [](const TypeInput&) { return DataType::Json(); },
     [](const Invocation& call) { return call.arguments[0]; }, Function::kNeverNull},
    {FunctionId::kTimeItem, "time_item", "v", InferFirstType, CheckTimeItem},
    {FunctionId::kTemporalNumber, "temporal_number", "vv", InferWidestDecimal, CheckTemporalNumber,
     Function::kAcceptsNull},
    {FunctionId::kTimeOperand, "time_operand", "xi",
     [](const TypeInput&) { return DataType::Text(); }, RoundTimeText},
    {FunctionId::kCompareToScale, "compare_to_scale", "ffi", InferInteger, CompareToScale,
     Function::kNeverNull},
    {FunctionId::kFloatOperand, "float_operand", "fv", InferDouble, ConvertFloatOperand,
     Function::kNeverNull},
};

}  // namespace

std::span<const Function> GetCastFunctions() { return kCastFunctions; }

}  // namespace twinleaf::expression
