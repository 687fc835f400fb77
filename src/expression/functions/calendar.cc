#include "expression/functions/calendar.h"

namespace twinleaf::expression {

int64_t GetDayNumber(const DateTime& date) {
  return date.GetDate().ToEpochMicroseconds() / kMicrosecondsPerDay + kEpochDayNumber;
}

int GetWeekday(const DateTime& date) {
  return static_cast<int>((GetDayNumber(date) + 5 + 7 * 100) % 7);
}

int GetDayOfYear(const DateTime& date) {
  return static_cast<int>(GetDayNumber(date) - GetDayNumber({date.year, 1, 1})) + 1;
}

Week GetWeek(const DateTime& date, int64_t mode) {
  const bool starts_on_monday = (mode & 1) != 0;
  const bool spans_years = (mode & 2) != 0;  // Otherwise the days before week 1 are week 0.
  const bool needs_four_days = starts_on_monday != ((mode & 4) != 0);
  const auto get_first_day = [&](int year) {
    const int days_into_week = (GetWeekday({year, 1, 1}) + (starts_on_monday ? 0 : 1)) % 7;
    const bool is_first_week = days_into_week < (needs_four_days ? 4 : 1);
    return GetDayNumber({year, 1, 1}) - days_into_week + (is_first_week ? 0 : 7);
  };
  const int64_t day = GetDayNumber(date);
  int year = date.year;
  if (day < get_first_day(year)) {
    if (!spans_years) return {year, 0};
    --year;
  } else if (spans_years && day >= get_first_day(year + 1)) {
    ++year;
  }
  return {year, static_cast<int>((day - get_first_day(year)) / 7 + 1)};
}

}  // namespace twinleaf::expression
