#ifndef TWINLEAF_EXPRESSION_FUNCTIONS_CALENDAR_H_
#define TWINLEAF_EXPRESSION_FUNCTIONS_CALENDAR_H_

#include <cstdint>
#include <string_view>

#include "types/temporal.h"

// Calendar arithmetic as MySQL defines it. Internal to this library.
namespace twinleaf::expression {

inline constexpr std::string_view kMonthNames[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
inline constexpr std::string_view kWeekdayNames[] = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                     "Friday", "Saturday", "Sunday"};

// TO_DAYS('1970-01-01').
inline constexpr int64_t kEpochDayNumber = 719'528;

// TO_DAYS().
int64_t GetDayNumber(const DateTime& date);
// From 0 for Monday.
int GetWeekday(const DateTime& date);
// From 1.
int GetDayOfYear(const DateTime& date);

struct Week {
  int year;
  int number;
};

// `mode` is that of WEEK().
Week GetWeek(const DateTime& date, int64_t mode);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTIONS_CALENDAR_H_
