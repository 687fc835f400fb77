#ifndef TWINLEAF_ARCHIVE_INVENTORY_H_
#define TWINLEAF_ARCHIVE_INVENTORY_H_

#include <compare>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "archive/archive.pb.h"
#include "base/identifiers.h"
#include "base/time.h"

namespace twinleaf::archive {

// The runs that together hold consecutive records of one timeline of a partition. They include all
// its changes above `start_timestamp`, up to `closed_timestamp`.
struct LogRange {
  uint64_t timeline = 0;
  Lsn last_lsn = 0;
  uint64_t start_timestamp = UINT64_MAX;
  uint64_t closed_timestamp = 0;
  uint64_t closed_wall_time = 0;
  std::vector<Run> runs;  // By their first LSN. They can overlap.
};

struct TimestampRange {
  bool operator==(const TimestampRange&) const = default;

  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t end_wall_time = 0;
};

// Consecutive records that the archive lacks between two ranges of one timeline.
struct LogGap {
  auto operator<=>(const LogGap&) const = default;

  PartitionId partition = 0;
  uint64_t timeline = 0;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
};

// What an archive holds at one moment.
class Inventory {
 public:
  explicit Inventory(std::vector<Run> runs);

  // Returns the ranges of `partition` in log order. There is a gap between each two.
  std::span<const LogRange> GetRanges(PartitionId partition) const;
  // Returns the last range of the timeline that starts at or before `timestamp`, or null.
  const LogRange* FindRange(PartitionId partition, uint64_t timeline,
                            uint64_t timestamp = UINT64_MAX) const;
  // Returns the last range of the timeline that has the record after `lsn`, or that ends before it
  // and can still grow, or null. No object with a later record may be at or below `timestamp`.
  const LogRange* FindContinuation(PartitionId partition, uint64_t timeline, Lsn lsn,
                                   uint64_t timestamp) const;

  // Returns the gaps of `partition` that its log has passed by at least `min_age`.
  std::vector<LogGap> ListGaps(PartitionId partition, Duration min_age = {}) const;

  // Returns the ascending ranges in which none of the partitions has a gap.
  std::vector<TimestampRange> ListCompleteRanges(uint32_t partition_count) const;

 private:
  std::map<PartitionId, std::vector<LogRange>> ranges_;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_INVENTORY_H_
