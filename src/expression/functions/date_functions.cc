// The current time, the parts of dates and times, and their conversions.

#include <algorithm>

#include "base/errors.h"
#include "expression/function.h"
#include "expression/functions/calendar.h"
#include "types/coercion.h"

namespace twinleaf::expression {
namespace {

using Definition = Expression::Definition;

// The latest second that UNIX_TIMESTAMP and FROM_UNIXTIME handle: 3001-01-18 23:59:59.
constexpr int64_t kMaxUnixTime = 32'536'771'199;

// The argument of NOW(3) and its relatives gives the fractional digits.
template <TypeId Id>
DataType InferClock(const TypeInput& input) {
  return DataType::Temporal(
      Id, input.arguments.empty() ? 0 : static_cast<int>(*GetConstantInteger(*input.arguments[0])));
}

template <bool InUtc>
Value ReadClock(const Invocation& call) {
  const bool is_sysdate = call.node.HasAny(kVolatile);
  DateTime now =
      GetLocalStatementTime({.time_zone = InUtc ? TimeZone() : call.context.time_zone,
                             .statement_time = is_sysdate ? std::chrono::system_clock::now()
                                                          : call.context.statement_time});
  const DataType& type = call.node.type();
  now.microsecond =
      static_cast<int>(Decimal(now.microsecond, 0)
                           .Rescale(type.scale - kMaxFractionalDigits, Rounding::kTruncate)
                           .coefficient());
  if (type.id == TypeId::kTime) return Value::Time(now.GetTimeOfDay());
  if (type.id == TypeId::kTimestamp) return Value::Timestamp(now);
  return type.id == TypeId::kDate ? Value::FromDate(now) : Value::FromDateTime(now);
}

template <TypeId Id, bool InUtc = false>
StatusOr<ExpressionPtr> BindClock(Definition definition) {
  const int64_t digits =
      definition.arguments.empty() ? 0 : GetConstantInteger(*definition.arguments[0]).value_or(-1);
  if (digits < 0 || digits > kMaxFractionalDigits) {
    return MakeError(errors::kPrecisionTooBig,
                     "The precision of '{}' must be a constant from 0 to 6.",
                     definition.function->GetName());
  }
  return BindKernel(std::move(definition), InferClock<Id>, ReadClock<InUtc>);
}

// A number of seconds with the fractional digits of the argument.
DataType InferSeconds(const TypeInput& input) {
  const int digits =
      input.arguments.empty() ? 0 : GetFractionalDigits(*input.arguments[0], /*needs_date=*/true);
  return digits == 0 ? DataType::BigInt() : DataType::Numeric(12 + digits, digits);
}

Value MakeSeconds(const Invocation& call, int64_t microseconds) {
  if (call.node.type().IsInteger()) return Value::Int(microseconds / kMicrosecondsPerSecond);
  // Whole seconds have no fraction in MySQL, which decides the digits of a quotient.
  const int scale = microseconds % kMicrosecondsPerSecond == 0 ? 0 : kMaxFractionalDigits;
  return Value::FromDecimal(Decimal(microseconds, kMaxFractionalDigits).Rescale(scale));
}

Value GetUnixTimestamp(const Invocation& call) {
  if (call.size() == 0)
    return MakeSeconds(call, call.context.statement_time.time_since_epoch().count() / 1000);
  Value time = call.arguments[0];
  const bool is_utc = time.kind() == ValueKind::kTimestamp;
  if (!is_utc) ApplyConversion(call.GetType(0), Conversion::kDateTime, call.context, &time);
  if (time.is_null()) return MakeSeconds(call, 0);
  const int64_t microseconds =
      (is_utc ? time.GetDateTime() : call.context.time_zone.ConvertToUtc(time.GetDateTime()))
          .ToEpochMicroseconds();
  const int64_t seconds = microseconds / kMicrosecondsPerSecond;
  return MakeSeconds(call, seconds < 1 || seconds > kMaxUnixTime ? 0 : microseconds);
}

template <TypeId Id, size_t ArgumentIndex = 0>
DataType InferFromSeconds(const TypeInput& input) {
  return DataType::Temporal(Id, std::min<int>(GetArithmeticType(input.GetType(ArgumentIndex)).scale,
                                              kMaxFractionalDigits));
}

Value ConvertFromUnixTime(const Invocation& call) {
  const int64_t microseconds = ConvertSecondsToMicroseconds(call.arguments[0]);
  if (microseconds < 0 || microseconds / kMicrosecondsPerSecond > kMaxUnixTime)
    return Value::Null();
  return Value::FromDateTime(
      call.context.time_zone.ConvertToLocal(*DateTime::FromEpochMicroseconds(microseconds)));
}

StatusOr<ExpressionPtr> BindFromUnixTime(Definition definition) {
  if (definition.arguments.size() == 1)
    return BindKernel(std::move(definition), InferFromSeconds<TypeId::kDateTime>,
                      ConvertFromUnixTime);
  TL_ASSIGN_OR_RETURN(definition.arguments[0],
                      MakeCall(FunctionId::kFromUnixtime, {definition.arguments[0]}));
  return MakeCall(FunctionId::kDateFormat, std::move(definition.arguments));
}

template <TypeId Id>
StatusOr<ExpressionPtr> BindTemporalCast(Definition definition) {
  ExpressionList& arguments = definition.arguments;
  arguments[0] = MakeCast(arguments[0], DataType::Temporal(Id, GetFractionalDigits(*arguments[0])));
  return arguments.size() == 1 ? arguments[0]
                               : MakeCall(FunctionId::kAddtime, std::move(arguments));
}

Value ConvertTimeZone(const Invocation& call) {
  const StatusOr<TimeZone> source = TimeZone::Find(call.GetString(1));
  const StatusOr<TimeZone> target = TimeZone::Find(call.GetString(2));
  for (const Status& status : {source.status(), target.status()}) {
    if (HasErrorCode(status, errors::kUnknownTimeZone)) return Value::Null();
    if (!status.ok()) return call.Fail(status);
  }
  const DateTime utc = source->ConvertToUtc(call.GetDateTime(0));
  const int64_t seconds = utc.ToEpochMicroseconds() / kMicrosecondsPerSecond;
  return Value::FromDateTime(seconds < 1 || seconds > kMaxUnixTime ? call.GetDateTime(0)
                                                                   : target->ConvertToLocal(utc));
}

DataType InferDate(const TypeInput& /*input*/) { return DataType::Temporal(TypeId::kDate); }
DataType InferDateTime(const TypeInput& input) {
  return DataType::Temporal(TypeId::kDateTime, GetFractionalDigits(*input.arguments[0]));
}

// The operand of CAST(timestamp AT TIME ZONE zone AS DATETIME). As in MySQL, the zone must be UTC.
StatusOr<ExpressionPtr> BindAtTimeZone(Expression::Definition definition) {
  const Value& zone = definition.arguments[1]->constant();
  const std::string_view name = zone.kind() == ValueKind::kString ? zone.GetString() : "";
  if (name != "+00:00" && name != "UTC") {
    return MakeError(errors::kUnknownTimeZone, "Unknown or incorrect time zone: '{}'", name);
  }
  const TypeId type = definition.arguments[0]->type().id;
  if (type != TypeId::kTimestamp && type != TypeId::kNull) {
    return MakeError(errors::kInvalidCast, "Cannot cast value to TIMESTAMP WITH TIME ZONE.");
  }
  return BindKernel(std::move(definition), InferDateTime, [](const Invocation& call) {
    const DateTime time = call.arguments[0].GetDateTime();
    const bool is_utc = call.arguments[0].kind() == ValueKind::kTimestamp;
    return Value::FromDateTime(is_utc ? time : call.context.time_zone.ConvertToUtc(time));
  });
}

template <int DateTime::*Field>
Value GetDatePart(const Invocation& call) {
  return Value::Int(call.GetDateTime(0).*Field);
}

template <int64_t Unit, int64_t Modulus>
Value GetTimePart(const Invocation& call) {
  return Value::Int(std::abs(call.GetInt(0)) / Unit % Modulus);
}

Value GetWeekNumber(const Invocation& call) {
  return Value::Int(GetWeek(call.GetDateTime(0), call.size() > 1 ? call.GetInt(1) : 0).number);
}

Value GetYearAndWeek(const Invocation& call) {
  const Week week = GetWeek(call.GetDateTime(0), (call.size() > 1 ? call.GetInt(1) : 0) | 2);
  return Value::Int(week.year * 100 + week.number);
}

Value GetLastDay(const Invocation& call) {
  const DateTime date = call.GetDateTime(0);
  if (date.month == 0) return Value::Null();
  return Value::FromDate({date.year, date.month, GetDaysInMonth(date.year, date.month)});
}

Value MakeDateFromDayNumber(int64_t day_number) {
  const auto date = DateTime::FromEpochMicroseconds(
      (std::clamp<int64_t>(day_number, 0, 10'000'000) - kEpochDayNumber) * kMicrosecondsPerDay);
  return date ? Value::FromDate(*date) : Value::Null();
}

Value ConvertFromDays(const Invocation& call) {
  constexpr int64_t kFirstDayOfYearOne = 366;
  return call.GetInt(0) < kFirstDayOfYearOne ? Value::FromDate({})
                                             : MakeDateFromDayNumber(call.GetInt(0));
}

int64_t ExpandYear(int64_t year) { return year >= 100 ? year : year + (year < 70 ? 2000 : 1900); }

Value MakeDate(const Invocation& call) {
  if (call.GetInt(0) < 0 || call.GetInt(0) > 9999 || call.GetInt(1) < 1 ||
      call.GetInt(1) > 10'000'000)
    return Value::Null();
  return MakeDateFromDayNumber(GetDayNumber({static_cast<int>(ExpandYear(call.GetInt(0))), 1, 1}) +
                               call.GetInt(1) - 1);
}

Value MakeTime(const Invocation& call) {
  const int64_t hours = std::clamp<int64_t>(call.GetInt(0), -1000, 1000);
  const int64_t microseconds = ConvertSecondsToMicroseconds(call.arguments[2]);
  if (call.GetInt(1) < 0 || call.GetInt(1) > 59 || ConvertToDouble(call.arguments[2]) <= -1e-9 ||
      microseconds >= kMicrosecondsPerMinute)
    return Value::Null();
  const int64_t magnitude = std::abs(hours) * kMicrosecondsPerHour +
                            call.GetInt(1) * kMicrosecondsPerMinute + microseconds;
  return MakeClampedTime(call, hours < 0 ? -magnitude : magnitude);
}

Value ConvertSecondsToTime(const Invocation& call) {
  return MakeClampedTime(call, ConvertSecondsToMicroseconds(call.arguments[0]));
}

// A period is YYMM or YYYYMM. Returns the months since the year 0.
StatusOr<int64_t> ConvertPeriod(const Invocation& call, size_t index) {
  const int64_t period = call.GetInt(index);
  if (period <= 0 || period % 100 == 0 || period % 100 > 12) {
    return MakeError(errors::kInvalidArgument, "Incorrect arguments to {}",
                     call.node.GetFunctionName());
  }
  return ExpandYear(period / 100) * 12 + period % 100 - 1;
}

StatusOr<Value> AddToPeriod(const Invocation& call) {
  TL_ASSIGN_OR_RETURN(const int64_t start, ConvertPeriod(call, 0));
  const Int128 months = Int128{start} + call.GetInt(1);
  return Value::Int(static_cast<int64_t>(months / 12 * 100 + months % 12 + 1));
}

StatusOr<Value> SubtractPeriods(const Invocation& call) {
  TL_ASSIGN_OR_RETURN(const int64_t left, ConvertPeriod(call, 0));
  TL_ASSIGN_OR_RETURN(const int64_t right, ConvertPeriod(call, 1));
  return Value::Int(left - right);
}

constexpr unsigned kClock = kUsesStatementTime | Function::kNeverNull;

constexpr Function kDateFunctions[] = {
    {FunctionId::kNow, "now current_timestamp localtime localtimestamp", "|v",
     BindClock<TypeId::kDateTime>, kClock},
    {FunctionId::kSysdate, "sysdate", "|v", BindClock<TypeId::kDateTime>, kClock | kVolatile},
    {FunctionId::kCurdate, "curdate current_date", "", BindClock<TypeId::kDate>, kClock},
    {FunctionId::kCurtime, "curtime current_time", "|v", BindClock<TypeId::kTime>, kClock},
    {FunctionId::kUtcTimestamp, "utc_timestamp", "|v", BindClock<TypeId::kDateTime, true>, kClock},
    {FunctionId::kStatementTimestamp, "statement_timestamp", "|v",
     BindClock<TypeId::kTimestamp, true>, kClock},
    {FunctionId::kUtcDate, "utc_date", "", BindClock<TypeId::kDate, true>, kClock},
    {FunctionId::kUtcTime, "utc_time", "|v", BindClock<TypeId::kTime, true>, kClock},
    {FunctionId::kUnixTimestamp, "unix_timestamp", "|v", InferSeconds, GetUnixTimestamp, kClock},
    {FunctionId::kFromUnixtime, "from_unixtime", "n|v", BindFromUnixTime, kUsesStatementTime},
    {FunctionId::kConvertTz, "convert_tz", "dxx", InferDateTime, ConvertTimeZone},
    {FunctionId::kAtTimeZone, "at_time_zone", "vv", BindAtTimeZone},
    {FunctionId::kDate, "date", "v", BindTemporalCast<TypeId::kDate>},
    {FunctionId::kTime, "time", "v", BindTemporalCast<TypeId::kTime>},
    {FunctionId::kTimestamp, "timestamp", "v|v", BindTemporalCast<TypeId::kDateTime>},
    {FunctionId::kYear, "year", "z", InferInteger, GetDatePart<&DateTime::year>},
    {FunctionId::kMonth, "month", "z", InferInteger, GetDatePart<&DateTime::month>},
    {FunctionId::kDay, "day dayofmonth", "z", InferInteger, GetDatePart<&DateTime::day>},
    {FunctionId::kHour, "hour", "t", InferInteger, GetTimePart<kMicrosecondsPerHour, 1000>},
    {FunctionId::kMinute, "minute", "t", InferInteger, GetTimePart<kMicrosecondsPerMinute, 60>},
    {FunctionId::kSecond, "second", "t", InferInteger, GetTimePart<kMicrosecondsPerSecond, 60>},
    {FunctionId::kMicrosecond, "microsecond", "t", InferInteger,
     GetTimePart<1, kMicrosecondsPerSecond>},
    {FunctionId::kQuarter, "quarter", "z", InferInteger,
     [](const Invocation& call) { return Value::Int((call.GetDateTime(0).month + 2) / 3); }},
    {FunctionId::kWeekday, "weekday", "d", InferInteger,
     [](const Invocation& call) { return Value::Int(GetWeekday(call.GetDateTime(0))); }},
    {FunctionId::kDayofweek, "dayofweek", "d", InferInteger,
     [](const Invocation& call) {
       return Value::Int((GetWeekday(call.GetDateTime(0)) + 1) % 7 + 1);
     }},
    {FunctionId::kDayofyear, "dayofyear", "d", InferInteger,
     [](const Invocation& call) { return Value::Int(GetDayOfYear(call.GetDateTime(0))); }},
    {FunctionId::kWeek, "week", "d|i", InferInteger, GetWeekNumber},
    {FunctionId::kWeekofyear, "weekofyear", "d", InferInteger,
     [](const Invocation& call) { return Value::Int(GetWeek(call.GetDateTime(0), 3).number); }},
    {FunctionId::kYearweek, "yearweek", "d|i", InferInteger, GetYearAndWeek},
    {FunctionId::kDayname, "dayname", "d", InferVarchar<9>,
     [](const Invocation& call) {
       return Value::String(kWeekdayNames[GetWeekday(call.GetDateTime(0))]);
     }},
    {FunctionId::kMonthname, "monthname", "z", InferVarchar<9>,
     [](const Invocation& call) {
       const int month = call.GetDateTime(0).month;
       return month == 0 ? Value::Null() : Value::String(kMonthNames[month - 1]);
     }},
    {FunctionId::kLastDay, "last_day", "z", InferDate, GetLastDay},
    {FunctionId::kToDays, "to_days", "d", InferInteger,
     [](const Invocation& call) { return Value::Int(GetDayNumber(call.GetDateTime(0))); }},
    {FunctionId::kToSeconds, "to_seconds", "d", InferInteger,
     [](const Invocation& call) {
       return Value::Int(
           (call.GetDateTime(0).ToEpochMicroseconds() + kEpochDayNumber * kMicrosecondsPerDay) /
           kMicrosecondsPerSecond);
     }},
    {FunctionId::kFromDays, "from_days", "i", InferDate, ConvertFromDays},
    {FunctionId::kMakedate, "makedate", "ii", InferDate, MakeDate},
    {FunctionId::kMaketime, "maketime", "iin", InferFromSeconds<TypeId::kTime, 2>, MakeTime},
    {FunctionId::kTimeToSec, "time_to_sec", "t", InferInteger,
     [](const Invocation& call) { return MakeSeconds(call, call.GetInt(0)); }},
    {FunctionId::kSecToTime, "sec_to_time", "n", InferFromSeconds<TypeId::kTime>,
     ConvertSecondsToTime},
    {FunctionId::kPeriodAdd, "period_add", "ii", InferInteger, UnwrapResult<AddToPeriod>,
     Function::kNeverNull},
    {FunctionId::kPeriodDiff, "period_diff", "ii", InferInteger, UnwrapResult<SubtractPeriods>,
     Function::kNeverNull},
};

}  // namespace

int64_t ConvertSecondsToMicroseconds(const Value& seconds) {
  constexpr Int128 kLimit = Int128{1} << 61;
  return static_cast<int64_t>(
      std::clamp((ConvertToDecimal(seconds) * Decimal(kMicrosecondsPerSecond, 0)).ToInteger(),
                 -kLimit, kLimit));
}

Value MakeClampedTime(const Invocation& call, int64_t microseconds) {
  if (std::abs(microseconds) > kMaxTime) {
    std::string text;
    AppendTime(microseconds, 0, &text);
    call.Report(MakeTruncationError("time", text));
  }
  return Value::Time(std::clamp(microseconds, -kMaxTime, kMaxTime));
}

std::span<const Function> GetDateFunctions() { return kDateFunctions; }

}  // namespace twinleaf::expression
