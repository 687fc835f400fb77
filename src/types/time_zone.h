#ifndef TWINLEAF_TYPES_TIME_ZONE_H_
#define TWINLEAF_TYPES_TIME_ZONE_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "types/temporal.h"

namespace twinleaf {

// A handle of an immutable time zone. The default is UTC, which is also what SYSTEM means.
class TimeZone {
 public:
  // Accepts "SYSTEM", an offset such as "+05:30", or an IANA name. The error is 1298.
  static StatusOr<TimeZone> Find(std::string_view name);

  bool is_utc() const { return zone_ == nullptr; }
  // Returns a name that Find() accepts.
  std::string_view GetName() const;

  // A date with a zero part is returned unchanged.
  DateTime ConvertToLocal(const DateTime& utc) const;
  DateTime ConvertToUtc(const DateTime& local) const;
  // Unlike ConvertToUtc(), gives the second instant of a repeated time.
  DateTime ConvertToLatestUtc(const DateTime& local) const;
  // Returns false if a change of the UTC offset skips or repeats `local`.
  bool IsUnique(const DateTime& local) const;

 private:
  struct Zone;

  const Zone* zone_ = nullptr;
};

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_TIME_ZONE_H_
