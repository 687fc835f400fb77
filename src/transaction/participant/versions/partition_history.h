#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_PARTITION_HISTORY_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_PARTITION_HISTORY_H_

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "storage/row_store.h"
#include "transaction/participant/partition/schema_versions.h"
#include "transaction/participant/versions/overlay.h"

namespace twinleaf::transaction {

// The applied changes of one partition up to some timestamp.
struct PastState {
  std::shared_ptr<storage::RowReader> rows;
  std::vector<std::shared_ptr<WriteSet>> write_sets;  // Those that `rows` lacks, in log order.
};

// The recent states of one copy of a partition: a sequence of segments, each of which is a snapshot
// of the row store and the changes that were applied after it. It performs no I/O.
class PartitionHistory {
 public:
  // Starts a segment. `rows` has every change so far.
  void AddSegment(std::shared_ptr<storage::RowReader> rows, MonotonicTime now);
  // Notes that the row store may have changes up to `timestamp`.
  void RaiseMaxTimestamp(Timestamp timestamp);
  // Adds an applied change to the last segment. If `write_set` is null, only later segments can
  // supply the states from `timestamp` on.
  void AddChange(Timestamp timestamp, std::shared_ptr<WriteSet> write_set);
  void AddSchemaBarrier(Timestamp timestamp, access::TableVersion minimum);

  // Drops the segments that ended before `min_time`, but keeps the states at the sorted
  // `registered_timestamps`.
  void DropSegments(MonotonicTime min_time, std::span<const Timestamp> registered_timestamps);

  // Returns nothing if the state is no longer, or was never, available.
  std::optional<PastState> FindState(Timestamp timestamp) const;
  // Returns `present_versions`, lowered below the barriers after `timestamp`.
  std::shared_ptr<const MinimumSchemaVersions> GetMinimumVersions(
      Timestamp timestamp,
      const std::shared_ptr<const MinimumSchemaVersions>& present_versions) const;

  // Returns whether the history has only one state, and that state is at or above `timestamp`.
  bool HasSingleStateFrom(Timestamp timestamp) const;
  // Returns whether reads would gain from a new segment.
  bool IsLastSegmentLong() const;
  // At or above every applied change and every barrier.
  Timestamp max_timestamp() const { return max_timestamp_; }
  // The bytes of the write sets in the segments.
  size_t size() const { return size_; }

 private:
  struct Change {
    Timestamp timestamp = 0;
    std::shared_ptr<WriteSet> write_set;
  };

  struct Segment {
    std::shared_ptr<storage::RowReader> rows;
    Timestamp max_row_timestamp = 0;
    MonotonicTime start_time;
    std::vector<Change> changes;
    // Prepared transactions are applied out of timestamp order.
    Timestamp min_change_timestamp = kMaxTimestamp;
    size_t size = 0;
  };

  struct SchemaBarrier {
    Timestamp timestamp = 0;
    access::TableVersion minimum;
  };

  std::deque<Segment> segments_;
  std::map<Timestamp, PastState> registered_states_;
  std::vector<SchemaBarrier> barriers_;  // Sorted by timestamp.
  Timestamp max_timestamp_ = 0;
  // Barriers do not raise it. A primary adds them before earlier changes are applied, and the
  // segment that follows a change without a write set must start at that change.
  Timestamp max_row_timestamp_ = 0;
  size_t size_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_PARTITION_HISTORY_H_
