#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_CLOCK_INTERVALS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_CLOCK_INTERVALS_H_

#include <algorithm>

#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// The snapshot timestamps at which a partition's commits have all obeyed one generation of the
// cluster clock. Both bounds are inclusive.
struct ClockInterval {
  bool is_open() const { return end == kMaxTimestamp; }

  ClockGeneration generation = 0;
  Timestamp begin = 0;
  Timestamp end = kMaxTimestamp;
  TL_ENCODED_FIELDS(generation, begin, end)
};

// The value of MetadataKind::kClockIntervals. Only the last interval can be open.
struct ClockIntervals {
  bool Contains(ClusterTime time) const {
    return std::ranges::any_of(intervals, [&](const ClockInterval& interval) {
      return interval.generation == time.generation && interval.begin <= time.timestamp &&
             time.timestamp <= interval.end;
    });
  }
  bool is_open() const { return !intervals.empty() && intervals.back().is_open(); }

  List<ClockInterval> intervals;
  TL_ENCODED_FIELDS(intervals)
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_CLOCK_INTERVALS_H_
