#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_H_

#include <absl/container/btree_map.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "access/program.h"
#include "io/fiber.h"
#include "replication/replicated_log.h"
#include "storage/row_store.h"
#include "transaction/participant/change_log.h"
#include "transaction/participant/escrow/escrow_table.h"
#include "transaction/participant/locks/lock_table.h"
#include "transaction/participant/metadata.h"
#include "transaction/participant/versions/overlay.h"

namespace twinleaf::transaction {

// The minimum version of each fenced table.
using MinimumSchemaVersions = absl::btree_map<TableId, uint64_t>;
using WriteSetList = std::list<std::shared_ptr<WriteSet>>;

// How far a new timestamp ceiling can be ahead of the clock. A failover can take this much longer,
// and a read at a timestamp needs a record first if the partition has had none for this long.
inline constexpr Duration kMaxCeilingLead = std::chrono::milliseconds(200);

// One term of a shard as the primary of a partition: the log records in flight and the state that
// is derived from them. A later term is a new object; operations in progress keep a stopped one.
class Partition {
 public:
  enum class Urgency { kImmediate, kLazy };

  // Loads the metadata of `id`, except the transactions.
  Partition(PartitionId id, Epoch epoch, replication::ReplicatedLog* log, storage::RowStore* store,
            const HybridClock* clock);

  // Returns whether a request that was routed with `epoch` may start. A request for an earlier
  // term is refused, because a later primary may have declared that it will never be applied.
  bool AcceptsEpoch(Epoch epoch) const { return is_writable_ && epoch >= start_epoch_; }

  // At or above the timestamps of all records of earlier epochs.
  Timestamp epoch_timestamp() const {
    return std::max(epoch_change_timestamp_, inherited_ceiling());
  }

  // Returns false once `reserve_size` bytes have been appended during a write stall of the row
  // store. The reserve carries small writes over the short stalls that replicating large ones
  // causes.
  bool AdmitWriter(size_t reserve_size);

  // Returns errors::kStaleSchema if one of `tables` has been fenced.
  Status CheckSchemaBarriers(std::span<const access::TableVersion> tables) const;
  // Ends the change log of an older version of the table, and starts `change_log` if it has a key
  // prefix and `minimum` has not been fenced.
  void RaiseSchemaBarrier(access::TableVersion minimum, const SchemaVersionBarrier& request);

  // Makes `write_set` visible to readers and snapshots, according to its state.
  void AddWriteSet(const std::shared_ptr<WriteSet>& write_set);
  void RemoveWriteSet(const WriteSet& write_set);
  // Precedes the first of several records that apply the committed `write_set`.
  void StartApplying(const WriteSet& write_set);
  // Makes the prepared `write_set` visible, before its commit record is appended.
  void CommitWriteSet(WriteSet& write_set, Timestamp timestamp);

  // Appends a record of `rows` and `metadata` that uses `timestamp`. Once it is committed,
  // `write_set` becomes kPrepared if it is kPreparing, and otherwise is committed and removed.
  // A kPending one is not removed if `rows` lacks its batch. The partition must be writable.
  Lsn Append(std::string_view rows, std::string_view metadata, Timestamp timestamp, Urgency urgency,
             std::shared_ptr<WriteSet> write_set = nullptr);

  // Adds the deletion of `key` to the next record, or to one of its own after a while.
  void DeleteLater(const MetadataKey& key);

  // Ends the delay of record `lsn` if it is lazy.
  void ExpediteRecord(Lsn lsn);

  // Logs a higher timestamp ceiling if that of a read is close to the present one.
  void RaiseCeiling(Timestamp timestamp);

  // Waits until no later primary can use a timestamp at or below `timestamp`. Returns false if
  // that cannot be established.
  bool WaitForCeiling(Timestamp timestamp);

  // Returns whether the records up to `lsn` are committed and no other leaf serves the partition.
  bool IsCommittedUnderLease(Lsn lsn) {
    return !is_stopped_ && lsn <= committed_lsn_ && log_->HasLease(id_);
  }

  // Waits until IsCommittedUnderLease(lsn). Returns false if the partition stops or stalls first.
  bool WaitUntilCommittedUnderLease(Lsn lsn);

  // Returns whether the log is blocked, or waiters have timed out and it has not recovered since.
  bool IsStalled() { return is_blocked_ || (is_stalled_ && !IsCommittedUnderLease(last_lsn_)); }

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
  void HandleLeaseRestored() { WakeWaiters(committed_lsn_); }
  // Also lowers the ceiling to the timestamps in use, so that the next primary need not wait.
  void HandleBlockedChanged(bool is_blocked);
  void StopWriting();
  void Stop();

  // Returns whether further ticks are needed.
  bool Tick();

  PartitionId id() const { return id_; }
  Epoch epoch() const { return epoch_; }
  bool is_writable() const { return is_writable_; }
  bool is_stopped() const { return is_stopped_; }
  Lsn last_lsn() const { return last_lsn_; }
  // At or above every timestamp that an earlier term has used or refused.
  Timestamp inherited_ceiling() const { return inherited_ceiling_; }
  Timestamp committed_ceiling() const { return committed_ceiling_; }
  const storage::Metadata& metadata() const { return store_->GetMetadata(id_); }
  const std::shared_ptr<const MinimumSchemaVersions>& minimum_versions() const {
    return minimum_versions_;
  }
  const ChangeLogs& change_logs() const { return change_logs_; }
  const WriteSetList& write_sets() const { return write_sets_; }
  // The last applied write sets. Those that it lacks are at or below history_start().
  const std::deque<std::shared_ptr<WriteSet>>& history() const { return history_; }
  Timestamp history_start() const { return history_start_; }
  Timestamp max_applied_timestamp() const { return max_applied_timestamp_; }
  // At or above the timestamp of every write that is applied or known to be committed.
  Timestamp max_commit_timestamp() const {
    return std::max(max_applied_timestamp_, max_decided_timestamp_);
  }
  const Overlay& overlay() const { return overlay_; }
  LockTable& locks() { return locks_; }
  EscrowTable& escrow() { return escrow_; }

  // The lists of the unsealed snapshots, to which AddWriteSet() appends.
  std::vector<std::vector<std::shared_ptr<WriteSet>>*> write_set_subscribers;
  MonotonicTime start_time;
  // The calls that it has accepted.
  uint64_t request_count = 0;
  // During a drain, transactions that started after this are refused. Zero otherwise.
  Timestamp drain_timestamp = 0;
  // A drain ends without effect when this changes.
  uint64_t cancelled_drain_count = 0;
  // A job repeats its fence while another partition is unavailable, and each ingestion flushes.
  uint32_t last_ingested_load_id = 0;
  // False at the end of a drain.
  bool accepts_pins = true;
  // Outcomes at or below this are old enough for the next sweep.
  Timestamp sweep_timestamp = 0;

 private:
  struct PendingRecord {
    Lsn lsn = 0;
    Timestamp ceiling = 0;
    std::shared_ptr<WriteSet> write_set;
    bool is_prepare = false;
    bool is_applied_later = false;
  };

  Timestamp GetCeilingLead(Timestamp timestamp) const;
  bool IsNearCeiling(Timestamp timestamp) const;
  void WakeWaiters(Lsn lsn);
  void AddToHistory(std::shared_ptr<WriteSet> write_set);

  const PartitionId id_;
  const Epoch start_epoch_;
  Epoch epoch_;
  replication::ReplicatedLog* log_;
  storage::RowStore* store_;
  const HybridClock* clock_;
  bool is_writable_ = true;
  bool is_stopped_ = false;
  bool is_stalled_ = false;
  bool is_blocked_ = false;

  Timestamp epoch_change_timestamp_ = 0;
  LogPosition final_position_;  // What was committed at Stop().
  Lsn committed_lsn_ = 0;
  Lsn last_lsn_ = 0;
  Lsn last_immediate_lsn_ = 0;
  std::optional<size_t> stalled_write_size_;  // Appended since the row store stalled.
  std::deque<PendingRecord> pending_records_;
  absl::btree_multimap<Lsn, io::FiberEvent*> waiters_;
  int stalled_tick_count_ = 0;

  // The start of the next record. Between records it holds the deletions of DeleteLater().
  std::string next_record_;
  int deletion_tick_count_ = 0;

  Timestamp ceiling_ = 0;
  Timestamp inherited_ceiling_ = 0;
  Timestamp committed_ceiling_ = 0;
  Timestamp max_appended_timestamp_ = 0;
  Timestamp max_read_timestamp_ = 0;
  Lsn ceiling_lsn_ = 0;
  std::shared_ptr<const MinimumSchemaVersions> minimum_versions_;
  ChangeLogs change_logs_;

  WriteSetList write_sets_;  // In log order for each key.
  Overlay overlay_;
  std::deque<std::shared_ptr<WriteSet>> history_;
  Timestamp history_start_ = 0;
  Timestamp max_applied_timestamp_ = 0;
  Timestamp max_decided_timestamp_ = 0;
  LockTable locks_;
  EscrowTable escrow_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_H_
