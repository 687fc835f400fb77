#include "types/temporal.h"

#include <date/date.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <iterator>
#include <utility>

#include "types/utf8.h"

namespace twinleaf {
namespace {

// Indexed by the number of fractional digits.
constexpr int kFractionUnits[] = {1'000'000, 100'000, 10'000, 1'000, 100, 10, 1};

// Consumes the parts of a date or time from the front of a text.
class Scanner {
 public:
  explicit Scanner(std::string_view text) : rest_(text) { SkipSpaces(); }

  char Peek(size_t index = 0) const { return index < rest_.size() ? rest_[index] : '\0'; }
  bool HasText() const { return !std::ranges::all_of(rest_, IsSpace); }
  std::string_view rest() const { return rest_; }

  bool Consume(char expected) {
    if (rest_.empty() || Peek() != expected) return false;
    rest_.remove_prefix(1);
    return true;
  }

  size_t CountDigits() const { return std::ranges::find_if_not(rest_, IsDigit) - rest_.begin(); }

  // Saturates at a value that is too large for any field.
  int ReadNumber(size_t max_digits = std::string_view::npos) {
    int64_t number = 0;
    for (; max_digits > 0 && IsDigit(Peek()); --max_digits, rest_.remove_prefix(1)) {
      number = std::min<int64_t>(number * 10 + (Peek() - '0'), 2'000'000'000);
    }
    return static_cast<int>(number);
  }

  // Reads an optional fraction as microseconds. Rounding can make it a whole second.
  // MySQL rounds a date by the first excess digit, and a TIME by the last.
  int ReadFraction(int* digit_count, bool rounds_by_last_digit = false) {
    if (!Consume('.')) return 0;
    *digit_count = static_cast<int>(std::min<size_t>(CountDigits(), 6));
    const int fraction = ReadNumber(6) * kFractionUnits[*digit_count];
    const bool rounds_up =
        IsDigit(Peek()) && Peek(rounds_by_last_digit ? CountDigits() - 1 : 0) >= '5';
    ReadNumber();
    return fraction + (rounds_up ? 1 : 0);
  }

  std::string_view ReadDelimiters() {
    size_t size = 0;
    while (IsSpace(Peek(size)) || std::ispunct(static_cast<uint8_t>(Peek(size))) != 0) ++size;
    return std::exchange(rest_, rest_.substr(size)).substr(0, size);
  }

  // Returns whether there was white space.
  bool SkipSpaces() {
    const size_t size = std::ranges::find_if_not(rest_, IsSpace) - rest_.begin();
    rest_.remove_prefix(size);
    return size > 0;
  }

 private:
  std::string_view rest_;
};

// Reads "+HH:MM" or "-HH:MM" if that is all that remains.
std::optional<int> ReadUtcOffset(Scanner& scanner) {
  Scanner attempt = scanner;
  const bool negative = attempt.Consume('-');
  if ((!negative && !attempt.Consume('+')) || attempt.CountDigits() != 2) return std::nullopt;
  const int hours = attempt.ReadNumber();
  if (!attempt.Consume(':') || attempt.CountDigits() != 2) return std::nullopt;
  const int minutes = attempt.ReadNumber();
  if (attempt.HasText() || minutes > 59 || hours * 60 + minutes > 14 * 60) return std::nullopt;
  if (negative && hours == 0 && minutes == 0) return std::nullopt;
  scanner = attempt;
  return (hours * 60 + minutes) * (negative ? -60 : 60);
}

// The fields of a text that has the form of a date, before their ranges are checked.
struct DateTimeFields {
  ParsedDateTime parsed;
  size_t field_count = 0;
  size_t year_digits = 0;
  int fraction = 0;
  bool has_delimiter = false;
  bool has_space = false;
};

// Returns whether they include white space.
bool ReadDelimiters(Scanner& scanner, DateTimeFields& fields) {
  const std::string_view delimiters = scanner.ReadDelimiters();
  const bool has_space = std::ranges::any_of(delimiters, IsSpace);
  fields.has_delimiter |= !delimiters.empty();
  fields.has_space |= has_space;
  return has_space;
}

// Reads what follows the seconds. Returns false for a malformed UTC offset.
bool ReadSecondsSuffix(Scanner& scanner, DateTimeFields& fields) {
  const bool has_point = scanner.Peek() == '.';
  const size_t old_size = scanner.rest().size();
  fields.fraction = scanner.ReadFraction(&fields.parsed.fractional_digits);
  if (has_point && fields.parsed.fractional_digits == 0) return true;
  const bool has_excess_digits =
      old_size - scanner.rest().size() > std::string_view(".000000").size();
  if (scanner.Peek() == '+' || scanner.Peek() == '-') {
    fields.parsed.utc_offset_seconds = ReadUtcOffset(scanner);
    // After excess digits, MySQL checks the ranges of the fields first.
    return fields.parsed.utc_offset_seconds ||
           (has_excess_digits && !fields.parsed.value.IsValid());
  }
  if (has_point && !has_excess_digits) ReadDelimiters(scanner, fields);
  return true;
}

std::optional<DateTimeFields> ReadDateTimeFields(Scanner scanner) {
  constexpr int kMaxField = 999'999;
  if (!IsDigit(scanner.Peek())) return std::nullopt;
  const size_t run_size =
      std::min(scanner.rest().find_first_not_of("0123456789T"), scanner.rest().size());
  const bool is_compact = run_size == scanner.rest().size() || scanner.Peek(run_size) == '.';
  DateTimeFields fields{.year_digits = scanner.CountDigits()};
  if (is_compact) fields.year_digits = run_size == 4 || run_size == 8 || run_size >= 14 ? 4 : 2;
  DateTime& value = fields.parsed.value;
  int* const targets[] = {&value.year, &value.month,  &value.day,
                          &value.hour, &value.minute, &value.second};
  for (int* const target : targets) {
    if (!IsDigit(scanner.Peek())) break;
    const size_t compact_digits = fields.field_count++ == 0 ? fields.year_digits : 2;
    *target = is_compact ? scanner.ReadNumber(compact_digits) : scanner.ReadNumber();
    if (*target > kMaxField) return std::nullopt;
    if (target == &value.second) {
      if (!ReadSecondsSuffix(scanner, fields)) return std::nullopt;
    } else if (target != &value.day || !scanner.Consume('T')) {
      if (ReadDelimiters(scanner, fields) && target != &value.day) return std::nullopt;
    }
  }
  fields.parsed.has_time = fields.field_count > 3;
  fields.parsed.has_trailing_text = scanner.HasText();
  return fields;
}

std::optional<ParsedDateTime> ValidateDateTimeFields(DateTimeFields fields) {
  DateTime& value = fields.parsed.value;
  if (fields.year_digits == 2 && value != DateTime{}) value.year += value.year < 70 ? 2000 : 1900;
  if (fields.field_count < 3 || !value.IsValid()) return std::nullopt;
  if (fields.fraction < kMicrosecondsPerSecond) {
    value.microsecond = fields.fraction;
    return fields.parsed;
  }
  const auto carried =
      DateTime::FromEpochMicroseconds(value.ToEpochMicroseconds() + fields.fraction);
  if (!carried || value.HasZeroPart()) return std::nullopt;
  value = *carried;
  return fields.parsed;
}

void AppendTwoDigits(char prefix, int number, std::string* output) {
  const char text[] = {prefix, static_cast<char>('0' + number / 10),
                       static_cast<char>('0' + number % 10)};
  output->append(text, sizeof(text));
}

void AppendFraction(int microseconds, int fractional_digits, std::string* output) {
  if (fractional_digits == 0) return;
  const fmt::format_int digits(microseconds + kMicrosecondsPerSecond);
  output->append(1, '.').append(digits.data() + 1, std::min(fractional_digits, 6));
}

}  // namespace

std::optional<DateTime> DateTime::FromEpochMicroseconds(int64_t microseconds) {
  constexpr int64_t kFirstDay = -719'528;  // 0000-01-01
  constexpr int64_t kEndDay = 2'932'897;   // 10000-01-01
  if (microseconds < kFirstDay * kMicrosecondsPerDay ||
      microseconds >= kEndDay * kMicrosecondsPerDay) {
    return std::nullopt;
  }
  const int64_t since_first_day = microseconds - kFirstDay * kMicrosecondsPerDay;
  const date::year_month_day day{
      date::sys_days(date::days(since_first_day / kMicrosecondsPerDay + kFirstDay))};
  const auto seconds =
      static_cast<int>(since_first_day % kMicrosecondsPerDay / kMicrosecondsPerSecond);
  return DateTime{static_cast<int>(day.year()),
                  static_cast<int>(static_cast<unsigned>(day.month())),
                  static_cast<int>(static_cast<unsigned>(day.day())),
                  seconds / 3600,
                  seconds / 60 % 60,
                  seconds % 60,
                  static_cast<int>(since_first_day % kMicrosecondsPerSecond)};
}

int64_t DateTime::ToEpochMicroseconds() const {
  const date::sys_days first_of_month = date::year(year) / std::max(month, 1) / 1;
  return (first_of_month.time_since_epoch().count() + day - 1) * kMicrosecondsPerDay +
         GetTimeOfDay();
}

bool DateTime::IsValid() const {
  return year <= 9999 && month <= 12 && day <= (month == 0 ? 31 : GetDaysInMonth(year, month)) &&
         hour < 24 && minute < 60 && second < 60 && microsecond < kMicrosecondsPerSecond;
}

int64_t DateTime::GetTimeOfDay() const {
  return hour * kMicrosecondsPerHour + minute * kMicrosecondsPerMinute +
         second * kMicrosecondsPerSecond + microsecond;
}

int GetDaysInMonth(int year, int month) {
  const date::year_month_day_last last_day =
      date::year(year) / std::clamp(month, 1, 12) / date::last;
  return static_cast<int>(static_cast<unsigned>(last_day.day()));
}

std::optional<ParsedDateTime> ParseDateTime(std::string_view text) {
  const std::optional<DateTimeFields> fields = ReadDateTimeFields(Scanner(text));
  return fields ? ValidateDateTimeFields(*fields) : std::nullopt;
}

std::optional<ParsedTime> ParseTime(std::string_view text) {
  Scanner scanner(text);
  const bool negative = scanner.Consume('-');
  const auto fields = scanner.rest().size() >= 12 ? ReadDateTimeFields(scanner) : std::nullopt;
  if (fields && (fields->has_space || !fields->has_delimiter)) {
    const std::optional<ParsedDateTime> full = ValidateDateTimeFields(*fields);
    if (!full) return std::nullopt;
    return ParsedTime{full->value.GetTimeOfDay(), full->fractional_digits, full->has_trailing_text};
  }
  if (!IsDigit(scanner.Peek()) && scanner.Peek() != '.' && scanner.Peek() != ':')
    return std::nullopt;
  int64_t hours = scanner.ReadNumber();
  int64_t minutes = 0;
  int64_t seconds = 0;
  const auto consume_before_digit = [&](char delimiter) {
    return IsDigit(scanner.Peek(1)) && scanner.Consume(delimiter);
  };
  const bool has_days =
      scanner.SkipSpaces() && IsDigit(scanner.Peek()) && scanner.rest().size() > 1;
  if (has_days && scanner.CountDigits() > 10) return std::nullopt;
  if (has_days) hours = hours * 24 + scanner.ReadNumber();
  if (consume_before_digit(':')) {
    minutes = scanner.ReadNumber();
    if (consume_before_digit(':')) seconds = scanner.ReadNumber();
  } else if (!has_days) {
    seconds = hours % 100;
    minutes = hours / 100 % 100;
    hours /= 10'000;
  }
  if (minutes > 59 || seconds > 59) return std::nullopt;
  ParsedTime parsed;
  parsed.value = std::min<int64_t>(hours, 1'000'000'000) * kMicrosecondsPerHour +
                 minutes * kMicrosecondsPerMinute + seconds * kMicrosecondsPerSecond +
                 scanner.ReadFraction(&parsed.fractional_digits, /*rounds_by_last_digit=*/true);
  const size_t sign_size = scanner.Peek(1) == '-' || scanner.Peek(1) == '+' ? 1 : 0;
  const bool has_exponent =
      (scanner.Peek() == 'e' || scanner.Peek() == 'E') && IsDigit(scanner.Peek(1 + sign_size));
  if (has_exponent) return std::nullopt;
  if (negative) parsed.value = -parsed.value;
  parsed.has_trailing_text = scanner.HasText();
  return parsed;
}

int64_t RoundTime(int64_t microseconds, int fractional_digits) {
  const int64_t unit = kFractionUnits[std::min(fractional_digits, 6)];
  return (microseconds + (microseconds < 0 ? -unit : unit) / 2) / unit * unit;
}

std::optional<DateTime> RoundDateTime(const DateTime& value, int fractional_digits) {
  DateTime rounded = value;
  rounded.microsecond = static_cast<int>(RoundTime(value.microsecond, fractional_digits));
  if (rounded.microsecond < kMicrosecondsPerSecond) return rounded;
  if (value.HasZeroPart()) return std::nullopt;
  return DateTime::FromEpochMicroseconds(rounded.ToEpochMicroseconds());
}

void AppendDate(const DateTime& value, std::string* output) {
  output->append(fmt::format_int(value.year + 100'000).data() + 2, 4);
  AppendTwoDigits('-', value.month, output);
  AppendTwoDigits('-', value.day, output);
}

void AppendDateTime(const DateTime& value, int fractional_digits, std::string* output) {
  AppendDate(value, output);
  AppendTwoDigits(' ', value.hour, output);
  AppendTwoDigits(':', value.minute, output);
  AppendTwoDigits(':', value.second, output);
  AppendFraction(value.microsecond, fractional_digits, output);
}

void AppendTime(int64_t microseconds, int fractional_digits, std::string* output) {
  const int64_t seconds = std::abs(microseconds / kMicrosecondsPerSecond);
  fmt::format_to(std::back_inserter(*output), "{}{:02}", microseconds < 0 ? "-" : "",
                 seconds / 3600);
  AppendTwoDigits(':', static_cast<int>(seconds / 60 % 60), output);
  AppendTwoDigits(':', static_cast<int>(seconds % 60), output);
  AppendFraction(static_cast<int>(std::abs(microseconds % kMicrosecondsPerSecond)),
                 fractional_digits, output);
}

}  // namespace twinleaf
