#ifndef TWINLEAF_BINLOG_SOURCE_SYSTEM_TIME_ZONE_H_
#define TWINLEAF_BINLOG_SOURCE_SYSTEM_TIME_ZONE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace twinleaf::binlog {

// The UTC offsets of a source's time zone SYSTEM, which its binary log does not describe.
class SystemTimeZone {
 public:
  // Runs a query at the source, and returns its only row.
  using QueryRunner = absl::FunctionRef<StatusOr<std::vector<int>>(const std::string& query)>;

  // Covers the range of TIMESTAMP.
  static StatusOr<SystemTimeZone> Read(QueryRunner run_query);

  bool HasFixedOffset() const { return offsets_.size() == 1; }
  // Returns the offset at `time`, such as "+05:30".
  std::string FormatOffset(WallTime time) const;
  // Returns the start and the exclusive end, as Unix times, of each period whose local times occur
  // twice.
  std::vector<int64_t> ListRepeatedPeriodBounds() const;

 private:
  // In minutes, by the Unix time from which they apply.
  std::map<int64_t, int> offsets_ = {{INT64_MIN, 0}};
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_SYSTEM_TIME_ZONE_H_
