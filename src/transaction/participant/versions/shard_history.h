#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_SHARD_HISTORY_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_SHARD_HISTORY_H_

#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <string_view>

#include "base/node_memory.h"
#include "io/event_loop.h"
#include "transaction/participant/partition/partition.h"
#include "transaction/participant/versions/partition_history.h"
#include "transaction/participant/versions/snapshot.h"
#include "transaction/participant/versions/staged_write_sets.h"

namespace twinleaf::transaction {

struct ShardState;

// The recent states of all copies of one shard, replicas included, so that a snapshot of the
// cluster clock survives a failover. It records only while such snapshots can exist.
class ShardHistory {
 public:
  // `shard` must outlive the history. It is not used by the constructor.
  ShardHistory(ShardState* shard, io::EventLoop* loop) : shard_(*shard), timer_(loop) {}

  // Recording ends by itself, a few seconds after the shard's generation and its last registration.
  void StartRecording();

  // Keeps the states at `timestamp` while the result exists.
  std::shared_ptr<const void> RegisterTimestamp(Timestamp timestamp);
  // Both bounds are inclusive.
  bool HasRegistration(Timestamp begin, Timestamp end) const;

  // Follows each RowStore::Apply(), and precedes Partition::HandleCommitted().
  void HandleRecordApplied(PartitionId id, Lsn lsn, std::string_view payload) {
    if (is_recording_) AddRecord(id, lsn, payload);
  }
  void HandleSchemaBarrierAppended(PartitionId id, Timestamp timestamp,
                                   access::TableVersion minimum);
  // Notes the commit of a prepared branch, whose rows are visible before they are applied.
  void HandleCommitDecided(Timestamp timestamp) {
    max_visible_timestamp_ = std::max(max_visible_timestamp_, timestamp);
  }
  void HandleCopyDropped(PartitionId id) {
    copies_.erase(id);
    staged_sets_.HandleCopyDropped(id);
  }
  void HandlePrimaryStarted(const Partition& partition);
  // Precedes Partition::Stop().
  void HandlePrimaryStopping(const std::shared_ptr<Partition>& partition);

  // Returns whether the row store is known to have no change of partition `id` above `timestamp`.
  bool IsUnchangedSince(PartitionId id, Timestamp timestamp) const;

  // These add the state at `timestamp` to `snapshot`, and return false if it is not available. The
  // second one uses a term that this shard has ended for a planned move.
  bool PinState(const std::shared_ptr<Partition>& partition, Timestamp timestamp,
                Snapshot& snapshot) const;
  bool PinMovedState(PartitionId id, Timestamp timestamp, Snapshot& snapshot) const;

  // At or above every commit during the recording that a primary of this shard has made visible.
  Timestamp max_visible_timestamp() const { return max_visible_timestamp_; }

 private:
  struct Registration {
    std::weak_ptr<const void> owner;
    // It outlasts `owner`, so that a coordinator can repeat it after a link failure.
    int orphaned_tick_count = 0;
  };

  struct MovedPartition {
    std::shared_ptr<Partition> partition;
    PartitionHistory history;
    MonotonicTime stop_time;
  };

  bool PinHistory(const PartitionHistory& history, const std::shared_ptr<Partition>& partition,
                  Timestamp timestamp, Snapshot& snapshot) const;
  void AddRecord(PartitionId id, Lsn lsn, std::string_view payload);
  // Returns null if the rows of `record` are not worth keeping, or are not known.
  std::shared_ptr<WriteSet> GetWriteSet(PartitionId id, Lsn lsn, const Record& record);
  // Starts the history of partition `id` with the present `rows`.
  void AddCopy(PartitionId id, std::shared_ptr<storage::RowReader> rows);
  void AddSegmentToAllCopies();
  // Drops the segments that ended before `min_time`, and charges the others to the memory budget.
  void DropSegments(MonotonicTime min_time);
  // Charges the segments to the memory budget, after dropping the oldest ones if they exceed
  // `max_history_size`. Those of unregistered snapshots are dropped only if the budget is full.
  void EnforceSizeLimit();
  void Tick();

  ShardState& shard_;
  bool is_recording_ = false;
  int unused_tick_count_ = 0;
  std::map<PartitionId, PartitionHistory> copies_;
  mutable StagedWriteSets staged_sets_;  // Readers fill its cache.
  std::list<MovedPartition> moved_partitions_;
  std::map<Timestamp, Registration> registrations_;
  Timestamp max_visible_timestamp_ = 0;
  MonotonicTime last_segment_time_;
  std::deque<MonotonicTime> tick_times_;  // Of the ticks within the retention.
  size_t size_ = 0;  // The bytes of `copies_`, and of the copies dropped since the last tick.
  MemoryReservation memory_;
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_SHARD_HISTORY_H_
