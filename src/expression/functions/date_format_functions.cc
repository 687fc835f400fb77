// DATE_FORMAT, TIME_FORMAT and STR_TO_DATE.

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "base/errors.h"
#include "expression/function.h"
#include "expression/functions/calendar.h"
#include "types/coercion.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

constexpr std::string_view kDateSpecifiers = "abcDdejMmUuVvWwXxYy";
constexpr std::string_view kTimeSpecifiers = "fHhIiklprSsT";
constexpr std::string_view kTwelveHourFormat = "%I:%i:%S %p";
constexpr std::string_view kTimeFormat = "%H:%i:%S";

bool HasSpecifier(std::string_view format, std::string_view specifiers) {
  for (size_t i = 0; i + 1 < format.size(); ++i) {
    if (format[i] != '%') continue;
    if (specifiers.find(format[++i]) != std::string_view::npos) return true;
  }
  return false;
}

std::string FormatFields(const DateTime& time, std::string_view format);

std::string FormatField(const DateTime& time, char specifier) {
  const auto pad = [](int number, int width = 2) { return fmt::format("{:0{}}", number, width); };
  const int twelve_hour = (time.hour + 11) % 12 + 1;
  switch (specifier) {
    case 'Y':
      return pad(time.year, 4);
    case 'y':
      return pad(time.year % 100);
    case 'm':
      return pad(time.month);
    case 'c':
      return pad(time.month, 1);
    case 'M':
      return std::string(kMonthNames[(time.month + 11) % 12]);
    case 'b':
      return FormatField(time, 'M').substr(0, 3);
    case 'd':
      return pad(time.day);
    case 'e':
      return pad(time.day, 1);
    case 'D': {
      static constexpr const char* kSuffixes[] = {"th", "st", "nd", "rd"};
      return pad(time.day, 1) +
             kSuffixes[time.day / 10 == 1 || time.day % 10 > 3 ? 0 : time.day % 10];
    }
    case 'j':
      return pad(GetDayOfYear(time), 3);
    case 'W':
      return std::string(kWeekdayNames[GetWeekday(time)]);
    case 'a':
      return FormatField(time, 'W').substr(0, 3);
    case 'w':
      return pad((GetWeekday(time) + 1) % 7, 1);
    case 'U':
    case 'u':
    case 'V':
    case 'v':
      return pad(
          GetWeek(time, static_cast<int64_t>(std::string_view("UuVv").find(specifier))).number);
    case 'X':
    case 'x':
      return pad(GetWeek(time, specifier == 'X' ? 2 : 3).year, 4);
    case 'H':
      return pad(time.hour);
    case 'k':
      return pad(time.hour, 1);
    case 'h':
    case 'I':
      return pad(twelve_hour);
    case 'l':
      return pad(twelve_hour, 1);
    case 'p':
      return time.hour % 24 < 12 ? "AM" : "PM";
    case 'i':
      return pad(time.minute);
    case 'S':
    case 's':
      return pad(time.second);
    case 'f':
      return pad(time.microsecond, 6);
    case 'r':
      return FormatFields(time, kTwelveHourFormat);
    case 'T':
      return FormatFields(time, kTimeFormat);
    default:
      return {specifier};
  }
}

std::string FormatFields(const DateTime& time, std::string_view format) {
  std::string text;
  for (size_t i = 0; i < format.size() && text.size() <= kMaxStringSize; ++i) {
    if (format[i] == '%' && i + 1 < format.size()) {
      text += FormatField(time, format[++i]);
    } else {
      text += format[i];
    }
  }
  return text;
}

DataType InferFormatted(const TypeInput& input) {
  return MakeStringType(input.GetLength(1) * 6, kDefaultCollation);
}

Value MakeFormatted(const Invocation& call, std::string_view text) {
  if (call.GetString(1).empty()) return Value::Null();
  return text.size() > kMaxStringSize ? call.ReportTooLarge() : Value::String(text);
}

Value FormatDate(const Invocation& call) {
  const DateTime time = call.GetDateTime(0);
  const std::string_view format = call.GetString(1);
  if (time.HasZeroPart()) {
    if (time.month == 0 && HasSpecifier(format, time.year == 0 ? "abMWw" : "bM"))
      return Value::Null();
    if (HasSpecifier(format, "ajUuVvWwXx")) {
      return call.Fail(
          MakeUnsupportedError("weekday, week or day of year of a date with a zero part"));
    }
  }
  return MakeFormatted(call, FormatFields(time, format));
}

Value FormatTime(const Invocation& call) {
  if (HasSpecifier(call.GetString(1), "abDjMUuVvWwXx")) return Value::Null();
  const int64_t magnitude = std::abs(call.GetInt(0));
  const auto seconds = static_cast<int>(magnitude / kMicrosecondsPerSecond);
  const DateTime time{0,
                      0,
                      0,
                      seconds / 3600,
                      seconds / 60 % 60,
                      seconds % 60,
                      static_cast<int>(magnitude % kMicrosecondsPerSecond)};
  return MakeFormatted(call,
                       (call.GetInt(0) < 0 ? "-" : "") + FormatFields(time, call.GetString(1)));
}

// Reads a text as a format describes it.
class FormatParser {
 public:
  explicit FormatParser(std::string_view text) : rest_(text) {}

  // Stops successfully at the end of the text.
  bool Parse(std::string_view format) {
    for (size_t i = 0; i < format.size() && !(rest_ = TrimWhitespace(rest_)).empty(); ++i) {
      if (format[i] == '%' && i + 1 < format.size()) {
        if (!ParseField(format[++i])) return false;
      } else if (!IsSpace(format[i])) {
        if (rest_[0] != format[i]) return false;
        rest_.remove_prefix(1);
      }
    }
    return true;
  }

  std::optional<DateTime> Finish() const {
    DateTime time = time_;
    if (uses_twelve_hours_) {
      if (time.hour < 1 || time.hour > 12) return std::nullopt;
      time.hour = time.hour % 12 + 12 * half_of_day_;
    }
    if (week_specifier_ != 0 && weekday_ >= 0) return ApplyWeek(time);
    if (day_of_year_ == 0) return time.IsValid() ? std::optional(time) : std::nullopt;
    time.month = time.day = 1;
    if (!time.IsValid()) return std::nullopt;
    return DateTime::FromEpochMicroseconds(time.ToEpochMicroseconds() +
                                           (day_of_year_ - 1) * kMicrosecondsPerDay);
  }

  bool has_trailing_text() const { return !rest_.empty(); }

 private:
  std::optional<DateTime> ApplyWeek(DateTime time) const {
    constexpr int kDaysPerWeek = 7;
    // %V needs %X, %v needs %x, and the other two count within the calendar year.
    const char expected_specifier = week_specifier_ == 'V' ? 'X' : week_specifier_ == 'v' ? 'x' : 0;
    if (week_year_specifier_ != expected_specifier) return std::nullopt;
    if (expected_specifier != 0) time.year = week_year_;
    time.month = time.day = 1;
    if (!time.IsValid()) return std::nullopt;
    const bool starts_on_sunday = week_specifier_ == 'U' || week_specifier_ == 'V';
    const auto get_index = [&](int weekday) {
      return (weekday + (starts_on_sunday ? 1 : 0)) % kDaysPerWeek;
    };
    // Week 1 has the first Sunday of the year, or else January 4.
    const int first_index = get_index(GetWeekday(time));
    const int first_week = first_index > (starts_on_sunday ? 0 : 3) ? 0 : 1;
    const int day_count = (week_ - first_week) * kDaysPerWeek + get_index(weekday_) - first_index;
    return DateTime::FromEpochMicroseconds(time.ToEpochMicroseconds() +
                                           day_count * kMicrosecondsPerDay);
  }

  // Returns the number of digits.
  size_t ReadNumber(size_t max_digits, int* number) {
    size_t count = 0;
    for (*number = 0; count < std::min(max_digits, rest_.size()) && IsDigit(rest_[count]); ++count)
      *number = *number * 10 + (rest_[count] - '0');
    rest_.remove_prefix(count);
    return count;
  }

  // Stores `first_number` plus the index of the name.
  bool ReadName(std::span<const std::string_view> names, size_t max_size, int first_number,
                int* number) {
    for (size_t i = 0; i < names.size(); ++i) {
      const std::string name = ToLowerAscii(names[i].substr(0, max_size));
      if (ToLowerAscii(rest_.substr(0, name.size())) != name) continue;
      rest_.remove_prefix(name.size());
      *number = first_number + static_cast<int>(i);
      return true;
    }
    return false;
  }

  bool SkipWhile(int (*belongs)(int)) {
    while (!rest_.empty() && belongs(static_cast<uint8_t>(rest_[0])) != 0) rest_.remove_prefix(1);
    return true;
  }

  bool ParseField(char specifier) {
    static constexpr std::string_view kHalvesOfDay[] = {"AM", "PM"};
    switch (specifier) {
      case 'Y':
      case 'y': {
        const size_t digit_count = ReadNumber(specifier == 'Y' ? 4 : 2, &time_.year);
        if (digit_count <= 2) time_.year += time_.year < 70 ? 2000 : 1900;
        return digit_count > 0;
      }
      case 'm':
      case 'c':
        return ReadNumber(2, &time_.month) > 0;
      case 'M':
      case 'b':
        return ReadName(kMonthNames, specifier == 'b' ? 3 : 9, 1, &time_.month);
      case 'd':
      case 'e':
        return ReadNumber(2, &time_.day) > 0;
      case 'D':
        return ReadNumber(2, &time_.day) > 0 && SkipWhile(std::isalpha);
      case 'j':
        return ReadNumber(3, &day_of_year_) > 0;
      case 'W':
      case 'a':
        return ReadName(kWeekdayNames, specifier == 'a' ? 3 : 9, 0, &weekday_);
      case 'w':
        if (ReadNumber(1, &weekday_) == 0 || weekday_ > 6) return false;
        weekday_ = (weekday_ + 6) % 7;
        return true;
      case 'U':
      case 'u':
      case 'V':
      case 'v':
        week_specifier_ = specifier;
        return ReadNumber(2, &week_) > 0 && week_ <= 53 &&
               (week_ > 0 || specifier == 'U' || specifier == 'u');
      case 'X':
      case 'x':
        week_year_specifier_ = specifier;
        return ReadNumber(4, &week_year_) > 0;
      case 'h':
      case 'I':
      case 'l':
        uses_twelve_hours_ = true;
        [[fallthrough]];
      case 'H':
      case 'k':
        return ReadNumber(2, &time_.hour) > 0;
      case 'p':
        return uses_twelve_hours_ && ReadName(kHalvesOfDay, 2, 0, &half_of_day_);
      case 'i':
        return ReadNumber(2, &time_.minute) > 0;
      case 'S':
      case 's':
        return ReadNumber(2, &time_.second) > 0;
      case 'f': {
        const size_t digit_count = ReadNumber(kMaxFractionalDigits, &time_.microsecond);
        for (size_t i = digit_count; i < kMaxFractionalDigits; ++i) time_.microsecond *= 10;
        return digit_count > 0;
      }
      case 'r':
        return Parse(kTwelveHourFormat);
      case 'T':
        return Parse(kTimeFormat);
      case '#':
        return SkipWhile(std::isdigit);
      case '.':
        return SkipWhile(std::ispunct);
      case '@':
        return SkipWhile(std::isalpha);
      default:
        return false;
    }
  }

  std::string_view rest_;
  DateTime time_;
  int day_of_year_ = 0;
  int weekday_ = -1;  // From 0 for Monday.
  int week_ = 0;
  int week_year_ = 0;
  char week_specifier_ = 0;
  char week_year_specifier_ = 0;
  int half_of_day_ = 0;
  bool uses_twelve_hours_ = false;
};

DataType InferParsed(const TypeInput& input) {
  const Expression& format_argument = *input.arguments[1];
  if (format_argument.kind() != ExpressionKind::kConstant)
    return DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits);
  const std::string_view format = format_argument.constant().GetString();
  if (!HasSpecifier(format, kTimeSpecifiers)) return DataType::Temporal(TypeId::kDate);
  return DataType::Temporal(
      HasSpecifier(format, kDateSpecifiers) ? TypeId::kDateTime : TypeId::kTime,
      HasSpecifier(format, "f") ? kMaxFractionalDigits : 0);
}

Value ParseFormatted(const Invocation& call) {
  FormatParser parser(call.GetString(0));
  const std::optional<DateTime> time =
      parser.Parse(call.GetString(1)) ? parser.Finish() : std::nullopt;
  const TypeId id = call.node.type().id;
  if (!time || (id != TypeId::kTime && (time->HasZeroPart() || time->year == 0) &&
                !call.context.allow_zero_dates)) {
    return call.Report(MakeError(errors::kIncorrectFunctionValue,
                                 "Incorrect datetime value: '{:.128}' for function str_to_date",
                                 call.GetString(0)));
  }
  if (parser.has_trailing_text())
    call.Report(MakeTruncationError(GetTypeName(call.node.type()), call.GetString(0)));
  if (id == TypeId::kTime) return Value::Time(time->GetTimeOfDay());
  return id == TypeId::kDate ? Value::FromDate(*time) : Value::FromDateTime(*time);
}

constexpr Function kDateFormatFunctions[] = {
    {FunctionId::kDateFormat, "date_format", "zx", InferFormatted, FormatDate},
    {FunctionId::kTimeFormat, "time_format", "tx", InferFormatted, FormatTime},
    {FunctionId::kStrToDate, "str_to_date", "xx", InferParsed, ParseFormatted},
};

}  // namespace

std::span<const Function> GetDateFormatFunctions() { return kDateFormatFunctions; }

}  // namespace twinleaf::expression
