// Sums and differences of dates and times, and the functions that take an interval unit.

#include <algorithm>

#include "base/errors.h"
#include "expression/function.h"
#include "expression/functions/calendar.h"
#include "types/coercion.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

using Definition = Expression::Definition;

enum Field : uint8_t { kYear, kMonth, kDay, kHour, kMinute, kSecond, kMicrosecond };

// The size of each field, in months for the first two and in microseconds for the others.
constexpr int64_t kFieldSizes[] = {12,
                                   1,
                                   kMicrosecondsPerDay,
                                   kMicrosecondsPerHour,
                                   kMicrosecondsPerMinute,
                                   kMicrosecondsPerSecond,
                                   1};

struct Unit {
  bool CountsMonths() const { return last <= kMonth; }

  std::string_view name;
  Field first;
  Field last;
  int factor = 1;
};

constexpr Unit kUnits[] = {
    {"day", kDay, kDay},
    {"hour", kHour, kHour},
    {"minute", kMinute, kMinute},
    {"second", kSecond, kSecond},
    {"month", kMonth, kMonth},
    {"year", kYear, kYear},
    {"week", kDay, kDay, 7},
    {"quarter", kMonth, kMonth, 3},
    {"microsecond", kMicrosecond, kMicrosecond},
    {"year_month", kYear, kMonth},
    {"day_hour", kDay, kHour},
    {"day_minute", kDay, kMinute},
    {"day_second", kDay, kSecond},
    {"day_microsecond", kDay, kMicrosecond},
    {"hour_minute", kHour, kMinute},
    {"hour_second", kHour, kSecond},
    {"hour_microsecond", kHour, kMicrosecond},
    {"minute_second", kMinute, kSecond},
    {"minute_microsecond", kMinute, kMicrosecond},
    {"second_microsecond", kSecond, kMicrosecond},
};

const Unit* FindUnit(const Expression& name) {
  const Unit* unit = std::ranges::find(kUnits, name.constant().GetString(), &Unit::name);
  return unit == std::end(kUnits) ? nullptr : unit;
}

template <size_t UnitIndex, Function::TypeRule Rule, Function::Kernel Kernel>
StatusOr<ExpressionPtr> BindWithUnit(Definition definition) {
  const Expression& name = *definition.arguments[UnitIndex];
  if (FindUnit(name) == nullptr)
    return MakeError(errors::kSyntax, "Unknown interval unit {}", FormatExpression(name));
  return BindKernel(std::move(definition), Rule, Kernel);
}

// Parses an amount such as '1 12:30'. If numbers are missing, those present are the last fields.
std::optional<Int128> ParseCompoundAmount(std::string_view text, const Unit& unit) {
  const bool negative = TrimWhitespace(text).starts_with('-');
  std::vector<std::string_view> numbers;
  for (const auto* start = text.begin();
       (start = std::find_if(start, text.end(), IsDigit)) != text.end();) {
    if (numbers.size() > static_cast<size_t>(unit.last - unit.first)) return std::nullopt;
    start = numbers.emplace_back(start, std::find_if_not(start, text.end(), IsDigit)).end();
  }
  Int128 amount = 0;
  for (int field = unit.last; !numbers.empty(); --field, numbers.pop_back()) {
    NumberSyntax syntax{};
    Int128 number = std::min(ParseIntegerPrefix(numbers.back(), &syntax), Int128{1} << 64);
    for (size_t i = numbers.back().size(); field == kMicrosecond && i < kMaxFractionalDigits; ++i)
      number *= 10;
    amount += number * kFieldSizes[field];
  }
  return negative ? -amount : amount;
}

// Returns argument 1 in months or in microseconds.
std::optional<Int128> GetAmount(const Invocation& call, const Unit& unit) {
  Value amount = call.arguments[1];
  const bool is_compound = unit.first != unit.last;
  ApplyConversion(call.GetType(1),
                  is_compound            ? Conversion::kText
                  : unit.last == kSecond ? Conversion::kComparableDecimal
                                         : Conversion::kInteger,
                  call.context, &amount);
  if (amount.is_null()) return std::nullopt;
  if (is_compound) return ParseCompoundAmount(amount.GetString(), unit);
  if (unit.last == kSecond) return ConvertSecondsToMicroseconds(amount);
  return amount.GetInt128() * kFieldSizes[unit.last] * unit.factor;
}

std::optional<DateTime> AddMicroseconds(const DateTime& start, Int128 amount) {
  constexpr Int128 kLimit = Int128{1} << 62;
  return DateTime::FromEpochMicroseconds(
      static_cast<int64_t>(std::clamp(start.ToEpochMicroseconds() + amount, -kLimit, kLimit)));
}

std::optional<DateTime> AddMonths(DateTime date, Int128 amount) {
  const Int128 months = date.year * 12 + date.month - 1 + amount;
  if (months < 0 || months >= 10'000 * 12) return std::nullopt;
  date.year = static_cast<int>(months / 12);
  date.month = static_cast<int>(months % 12) + 1;
  date.day = std::min(date.day, GetDaysInMonth(date.year, date.month));
  return date;
}

Value ReportOverflow(const Invocation& call) {
  return call.Report(
      MakeError(errors::kDateTimeOverflow, "Datetime function: datetime field overflow"));
}

// Returns a temporal `value` as the call's type. Functions of a text give a text, with a fraction
// only if there is one.
Value MakeResult(const Invocation& call, Value value) {
  if (call.node.type().IsString() && !value.is_null())
    ApplyConversion(GetLiteralType(value), Conversion::kText, call.context, &value);
  return value;
}

DataType InferDateSum(const TypeInput& input) {
  const DataType& start = input.GetType(0);
  const Unit& unit = *FindUnit(*input.arguments[2]);
  if (!start.IsTemporal()) return DataType::Varchar(29);
  if (start.id == TypeId::kDate && unit.last <= kDay) return start;
  int digits = unit.last == kMicrosecond ? kMaxFractionalDigits : 0;
  if (unit.first == kSecond)
    digits = std::max(
        digits, std::min<int>(GetArithmeticType(input.GetType(1)).scale, kMaxFractionalDigits));
  const bool stays_time =
      start.id == TypeId::kTime && (unit.first >= kHour || unit.last == kMicrosecond);
  return DataType::Temporal(stays_time ? TypeId::kTime : TypeId::kDateTime,
                            std::max<int>(start.scale, digits));
}

template <int Sign>
Value AddInterval(const Invocation& call) {
  const Unit& unit = *FindUnit(*call.node.arguments()[2]);
  const std::optional<Int128> amount = GetAmount(call, unit);
  if (!amount) return Value::Null();
  Value start = call.arguments[0];
  if (call.node.type().id == TypeId::kTime) {
    const Int128 time = start.GetInt() + Sign * *amount;
    return time < -kMaxTime || time > kMaxTime ? ReportOverflow(call)
                                               : Value::Time(static_cast<int64_t>(time));
  }
  ApplyConversion(call.GetType(0), Conversion::kDateTime, call.context, &start);
  if (start.is_null()) return start;
  const auto sum = unit.CountsMonths() ? AddMonths(start.GetDateTime(), Sign * *amount)
                                       : AddMicroseconds(start.GetDateTime(), Sign * *amount);
  if (!sum) return ReportOverflow(call);
  return MakeResult(call, start.kind() == ValueKind::kDate && unit.last <= kDay
                              ? Value::FromDate(*sum)
                              : Value::FromDateTime(*sum));
}

Value CountUnitsBetween(const Invocation& call) {
  const Unit& unit = *FindUnit(*call.node.arguments()[0]);
  DateTime start = call.GetDateTime(1);
  DateTime end = call.GetDateTime(2);
  const int64_t unit_size = kFieldSizes[unit.last] * unit.factor;
  if (!unit.CountsMonths())
    return Value::Int((end.ToEpochMicroseconds() - start.ToEpochMicroseconds()) / unit_size);
  const int sign = end.Pack() < start.Pack() ? -1 : 1;
  if (sign < 0) std::swap(start, end);
  const bool is_incomplete =
      std::pair(end.day, end.GetTimeOfDay()) < std::pair(start.day, start.GetTimeOfDay());
  return Value::Int(
      sign * ((end.year - start.year) * 12 + end.month - start.month - (is_incomplete ? 1 : 0)) /
      unit_size);
}

// Returns whether `text` is a time, although it may parse as a date: '10:11:12.000000' as
// 2010-11-12 at the hour 0.
bool HasTimeSyntax(std::string_view text) {
  text = TrimWhitespace(text);
  return text.size() < 12 ||
         (text.find(':') < text.find('.') && text.find_first_of(" T") == std::string_view::npos);
}

// Converts an argument to a date and time if it has a date, and otherwise to a TIME.
Value ReadDateOrTime(const Invocation& call, size_t index,
                     Conversion date_conversion = Conversion::kDateTime) {
  Value value = call.arguments[index];
  const DataType& type = call.GetType(index);
  bool has_date = type.HasDate();
  if (!type.IsTemporal()) {
    const std::optional<ParsedDateTime> parsed = ConvertToDateTime(value, call.context);
    has_date = parsed && parsed->has_time &&
               (!type.IsString() || !HasTimeSyntax(value.GetString())) &&
               (!type.IsNumeric() || ConvertToDouble(value) >= 1);
  }
  ApplyConversion(type, has_date ? date_conversion : Conversion::kTime, call.context, &value);
  return value;
}

Value Extract(const Invocation& call) {
  const Unit& unit = *FindUnit(*call.node.arguments()[0]);
  Value value = unit.last > kDay ? ReadDateOrTime(call, 1, Conversion::kComparableDateTime)
                                 : call.arguments[1];
  if (unit.last <= kDay)
    ApplyConversion(call.GetType(1), Conversion::kDateFields, call.context, &value);
  if (value.is_null()) return value;
  const bool is_time = value.kind() == ValueKind::kTime;
  const DateTime date = is_time ? DateTime() : value.GetDateTime();
  if (unit.name == "week" && date.HasZeroPart())
    return call.Fail(MakeUnsupportedError("the week of a date with a zero part"));
  if (unit.name == "week") return Value::Int(GetWeek(date, 0).number);
  if (unit.name == "quarter") return Value::Int((date.month + 2) / 3);
  const int64_t time = is_time ? std::abs(value.GetInt()) : date.GetTimeOfDay();
  const int64_t fields[] = {date.year,
                            date.month,
                            date.day,
                            time / kMicrosecondsPerHour,
                            time / kMicrosecondsPerMinute % 60,
                            time / kMicrosecondsPerSecond % 60,
                            time % kMicrosecondsPerSecond};
  int64_t digits = 0;
  for (int field = unit.first; field <= unit.last; ++field)
    digits = digits * (field == kMicrosecond ? kMicrosecondsPerSecond : 100) + fields[field];
  return Value::Int(value.GetInt() < 0 ? -digits : digits);
}

DataType InferTimeDifference(const TypeInput& input) {
  return DataType::Temporal(TypeId::kTime, std::max(GetFractionalDigits(*input.arguments[0]),
                                                    GetFractionalDigits(*input.arguments[1])));
}

DataType InferTimeSum(const TypeInput& input) {
  DataType type = InferTimeDifference(input);
  if (input.GetType(0).HasDate()) type.id = TypeId::kDateTime;
  return input.GetType(0).IsTemporal() ? type : DataType::Varchar(29);
}

template <int Sign>
Value AddTime(const Invocation& call) {
  const Value start = ReadDateOrTime(call, 0);
  const Value amount = ReadDateOrTime(call, 1);
  if (start.is_null() || amount.kind() != ValueKind::kTime) return Value::Null();
  if (start.kind() == ValueKind::kTime)
    return MakeResult(call, MakeClampedTime(call, start.GetInt() + Sign * amount.GetInt()));
  const std::optional<DateTime> sum = AddMicroseconds(start.GetDateTime(), Sign * amount.GetInt());
  return sum ? MakeResult(call, Value::FromDateTime(*sum)) : ReportOverflow(call);
}

Value SubtractTimes(const Invocation& call) {
  const bool has_date = call.GetType(0).HasDate() || call.GetType(1).HasDate();
  const auto read_argument = [&](size_t index) {
    if (!has_date || !call.GetType(index).IsString())
      return ReadDateOrTime(call, index, Conversion::kDateFields);
    Value date = call.arguments[index];
    ApplyConversion(call.GetType(index), Conversion::kDateFields, call.context, &date);
    return date;
  };
  const Value left = read_argument(0);
  const Value right = read_argument(1);
  if (left.is_null() || left.kind() != right.kind()) return Value::Null();
  if (left.kind() == ValueKind::kTime) return MakeClampedTime(call, left.GetInt() - right.GetInt());
  return MakeClampedTime(
      call, left.GetDateTime().ToEpochMicroseconds() - right.GetDateTime().ToEpochMicroseconds());
}

Value SubtractDates(const Invocation& call) {
  return Value::Int(GetDayNumber(call.GetDateTime(0)) - GetDayNumber(call.GetDateTime(1)));
}

constexpr Function kIntervalFunctions[] = {
    {FunctionId::kDateAdd, "date_add", "vvv", BindWithUnit<2, InferDateSum, AddInterval<1>>},
    {FunctionId::kDateSub, "date_sub", "vvv", BindWithUnit<2, InferDateSum, AddInterval<-1>>},
    {FunctionId::kTimestampdiff, "timestampdiff", "vdd",
     BindWithUnit<0, InferInteger, CountUnitsBetween>},
    {FunctionId::kExtract, "extract", "vv", BindWithUnit<0, InferInteger, Extract>},
    {FunctionId::kAddtime, "addtime", "vv", InferTimeSum, AddTime<1>},
    {FunctionId::kSubtime, "subtime", "vv", InferTimeSum, AddTime<-1>},
    {FunctionId::kTimediff, "timediff", "vv", InferTimeDifference, SubtractTimes},
    {FunctionId::kDatediff, "datediff", "dd", InferInteger, SubtractDates},
};

}  // namespace

std::span<const Function> GetIntervalFunctions() { return kIntervalFunctions; }

}  // namespace twinleaf::expression
