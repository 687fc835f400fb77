#ifndef TWINLEAF_ARCHIVE_SETTINGS_H_
#define TWINLEAF_ARCHIVE_SETTINGS_H_

#include <chrono>
#include <cstdint>

#include "archive/archive.pb.h"
#include "base/time.h"
#include "io/clock.h"
#include "topology/cluster_map.pb.h"
#include "topology/control_client.h"

namespace twinleaf::archive {

inline constexpr uint64_t kDefaultExpirySeconds = uint64_t{7} * 24 * 3600;

// A reader that looks for the records of a wall time starts this much earlier.
inline constexpr Duration kMaxClockSkew = std::chrono::seconds(10);

// Returns the defaults if `catalog` has no valid entry.
Settings ReadSettings(const topology::CatalogState& catalog);

// Adds `settings` to `change`, which is based on `catalog`. While they have a location, schema
// changes are logged and idle partitions are closed often.
void PutSettings(Settings settings, const topology::CatalogState& catalog,
                 topology::CatalogChange& change);

// Commit timestamps are close to the microseconds since 1970.
constexpr uint64_t CountMicroseconds(Duration duration) {
  return duration / std::chrono::microseconds(1);
}
constexpr uint64_t CountMicroseconds(WallTime time) {
  return time.time_since_epoch() / std::chrono::microseconds(1);
}

// Returns the microseconds since 1970 by the majority of the nodes' clocks.
inline uint64_t ReadWallTime(const io::Clock& clock, const topology::ControlClient& control) {
  return CountMicroseconds(control.CorrectWallTime(clock.GetWallTime()));
}

// Returns the timestamp below which objects have expired at the time `now`.
uint64_t GetExpiryTimestamp(const Settings& settings, WallTime now);

// Returns how often a partition gets a new base copy. It bounds the log that the restore of a pair
// replays, and keeps that log from expiring.
Duration GetMaxCopyAge(const Settings& settings);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_SETTINGS_H_
