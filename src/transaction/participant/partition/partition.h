#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_PARTITION_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_PARTITION_H_

#include <algorithm>
#include <optional>
#include <string_view>

#include "replication/replicated_log.h"
#include "storage/row_store.h"
#include "transaction/participant/escrow/escrow_table.h"
#include "transaction/participant/locks/lock_table.h"
#include "transaction/participant/partition/clock_intervals.h"
#include "transaction/participant/partition/commit_pipeline.h"
#include "transaction/participant/partition/schema_versions.h"
#include "transaction/participant/partition/timestamp_limits.h"
#include "transaction/participant/table_write_times.h"
#include "transaction/participant/versions/version_store.h"

namespace twinleaf::transaction {

// The progress of a planned move of the primary. See DrainPartition().
struct DrainState {
  // A transaction that has locks elsewhere may be what the drain is waiting for.
  bool AdmitsBranch(TransactionId id, bool may_hold_locks) const {
    return max_start_timestamp == 0 ||
           (may_hold_locks && id.start_timestamp <= max_start_timestamp);
  }

  // Transactions that started after this are refused. Zero while there is no drain.
  Timestamp max_start_timestamp = 0;
  // A drain ends without effect when this changes.
  uint64_t cancellation_count = 0;
  // False at the end of a drain.
  bool accepts_pins = true;
};

// One term of a shard as the primary of a partition. A later term is a new object; operations in
// progress keep a stopped one. Its parts do not refer to each other, and its own functions are
// those that involve several of them.
class Partition {
 public:
  // Loads the metadata of `id`, except the transactions; see RecoverBranches().
  Partition(PartitionId id, Epoch epoch, replication::ReplicatedLog* log, storage::RowStore* store,
            const HybridClock* clock);

  CommitPipeline& pipeline() { return pipeline_; }
  const TimestampLimits& limits() const { return limits_; }
  SchemaVersions& schema_versions() { return schema_versions_; }
  VersionStore& versions() { return versions_; }
  const VersionStore& versions() const { return versions_; }
  LockTable& locks() { return locks_; }
  EscrowTable& escrow() { return escrow_; }
  DrainState& drain() { return drain_; }
  ClockIntervals& clock_intervals() { return clock_intervals_; }

  // Returns whether a request that was routed with `epoch` may start. A request for an earlier
  // term is refused, because a later primary may have declared that it will never be applied.
  bool AcceptsEpoch(Epoch epoch) const { return is_writable() && epoch >= start_epoch_; }

  // Appends `record`, with a higher ceiling if its timestamp needs one, and returns its LSN. The
  // partition must be writable.
  Lsn AppendRecord(const Record& record, Urgency urgency);

  // Logs a higher ceiling if the `timestamp` of a read is close to the present one.
  void RaiseCeiling(Timestamp timestamp);

  // Waits until no later primary can use a timestamp at or below `timestamp`. Returns false if
  // that cannot be established.
  bool WaitForCeiling(Timestamp timestamp);

  // Must be called when an unprepared branch ends without its coordinator's knowledge.
  void NoteLostLocks();
  // Suspends the fiber until the promises of all locks that are lost by now have expired, including
  // those of earlier primaries. Whatever has got such a lock must not have an effect before that.
  void WaitForLockPromises();

  // Returns the partition's entry of a reply.
  Reply::Partition DescribePosition(std::string_view output = {}) const;

  // Returns the error for an operation that the partition cannot complete.
  Status MakeUnavailableError(ErrorCode code) const;

  // Lets replication replace this copy if `status` reports a damaged block. Returns the status
  // for the client.
  Status ReportReadError(Status status);

  void HandleEpochChanged(Epoch epoch) {
    epoch_ = epoch;
    epoch_change_timestamp_ = clock_->latest();
  }
  void HandleCommitted(Lsn lsn);
  // Also lowers the ceiling to the timestamps in use, so that the next primary need not wait.
  void StopWriting();
  void Stop();

  PartitionId id() const { return id_; }
  Epoch epoch() const { return epoch_; }
  // At or above the timestamps of all records of earlier epochs.
  Timestamp epoch_timestamp() const {
    return std::max(epoch_change_timestamp_, limits_.inherited_ceiling());
  }
  MonotonicTime start_time() const { return start_time_; }
  bool is_writable() const { return pipeline_.is_writable(); }
  bool is_stopped() const { return pipeline_.is_stopped(); }
  const storage::Metadata& metadata() const { return store_->GetMetadata(id_); }

  // The calls that it has accepted.
  uint64_t request_count = 0;
  // A job repeats its barrier while another partition is unavailable, and each ingestion flushes.
  uint32_t last_ingested_load_id = 0;
  // Outcomes at or below this are old enough for the next sweep.
  Timestamp sweep_timestamp = 0;
  // After FORCE, the partition may have lost the records of transactions that started at or before
  // this. It does not report them as aborted.
  Timestamp withheld_timestamp = 0;
  PendingTableWrites& pending_table_writes() { return pending_table_writes_; }

 private:
  Lsn AppendWithCeiling(const Record& record, Urgency urgency, Timestamp ceiling);

  const PartitionId id_;
  const Epoch start_epoch_;
  Epoch epoch_;
  Timestamp epoch_change_timestamp_ = 0;
  replication::ReplicatedLog* log_;
  storage::RowStore* store_;
  const HybridClock* clock_;
  const MonotonicTime start_time_ = clock_->GetMonotonicTime();
  // Empty once the promises of the lost locks have expired.
  std::optional<MonotonicTime> lock_loss_time_ = start_time_;

  CommitPipeline pipeline_{id_, log_};
  TimestampLimits limits_{metadata()};
  SchemaVersions schema_versions_{id_, metadata()};
  VersionStore versions_{limits_.inherited_ceiling()};
  LockTable locks_;
  EscrowTable escrow_;
  DrainState drain_;
  ClockIntervals clock_intervals_ =
      FindMetadata<ClockIntervals>(metadata(), MetadataKey(MetadataKind::kClockIntervals))
          .value_or(ClockIntervals());
  PendingTableWrites pending_table_writes_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_PARTITION_H_
