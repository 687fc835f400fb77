#ifndef TWINLEAF_DDL_BACKUP_WALL_TIME_MAPPING_H_
#define TWINLEAF_DDL_BACKUP_WALL_TIME_MAPPING_H_

#include <cstdint>
#include <vector>

#include "ddl/backup/task.pb.h"

// Finds the commit timestamp of a wall time, the *moment*, from close records, which have both.
// Timestamps can lead the wall clocks by any amount, and lag by a second. Performs no I/O. See
// docs/internals/log-archive.md.
namespace twinleaf::ddl {

// Collects the crossings of one partition. A clock that was wrong for a while causes several.
class CrossingFinder {
 public:
  // `backup` must have ended at or before `moment`.
  CrossingFinder(uint64_t moment, const ArchivePosition& backup);

  // Takes the close records in log order.
  void AddCloseRecord(uint64_t timestamp, uint64_t wall_time);
  // Returns whether later records could add a crossing only after an unlikely error of a clock.
  bool IsComplete() const { return wall_time_ >= end_wall_time_; }
  const std::vector<LogSummary::Crossing>& crossings() const { return crossings_; }

 private:
  const uint64_t moment_;
  uint64_t timestamp_;  // These two are of the last record.
  uint64_t wall_time_;
  int64_t earlier_lead_ = INT64_MIN;
  uint64_t end_wall_time_ = UINT64_MAX;
  std::vector<LogSummary::Crossing> crossings_;
};

// Returns a timestamp of `moment` for each group of `crossings` that agree with each other.
std::vector<uint64_t> ListCandidateTimestamps(uint64_t moment,
                                              std::vector<LogSummary::Crossing> crossings);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_WALL_TIME_MAPPING_H_
