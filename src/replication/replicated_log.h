#ifndef TWINLEAF_REPLICATION_REPLICATED_LOG_H_
#define TWINLEAF_REPLICATION_REPLICATED_LOG_H_

#include <memory>
#include <span>
#include <string_view>

#include "base/identifiers.h"
#include "base/task.h"
#include "base/time.h"
#include "topology/cluster_status.pb.h"

namespace twinleaf::storage {
class CommittedLogReader;
}  // namespace twinleaf::storage

// The boundary between the pair protocol and the transaction layer of one leaf shard. Records are
// storage write batches. All transaction state that must survive a failover is in metadata keys,
// so replicas, catch-up and moves copy bytes without interpreting them.
namespace twinleaf::replication {

class LogArchive;

// Receives the events of the partitions that the shard is primary for, on the shard's loop and
// never from inside a call to ReplicatedLog.
class PrimaryObserver {
 public:
  virtual ~PrimaryObserver() = default;

  // The partition may serve. The row store holds every record that can ever have been committed.
  // `epoch` can repeat, after a restart of the leaf or a cancelled move.
  virtual void HandlePrimaryStarted(PartitionId partition, Epoch epoch) = 0;

  // The partition has a new epoch with the same primary, after the loss of a replica for example.
  // Its log continues, so locks, open transactions and pending records stay valid.
  virtual void HandleEpochChanged(PartitionId partition, Epoch epoch) = 0;

  // The partition must not serve. Its uncommitted records may or may not commit elsewhere.
  virtual void HandlePrimaryStopped(PartitionId partition) = 0;

  // The records up to `lsn` are durable on this leaf. That only serves to measure time.
  virtual void HandleLogSynced(PartitionId /*partition*/, Lsn /*lsn*/) {}

  // The records up to `lsn` are durable on every in-sync copy and applied to the row store. The
  // protocol appends empty records of its own, so the observer's LSNs are not consecutive.
  virtual void HandleCommitted(PartitionId partition, Lsn lsn) = 0;

  // These two concern every copy, replicas included. The first follows each RowStore::Apply(), and
  // must not call the log. The second follows each RowStore::DropPartition().
  virtual void HandleRecordApplied(PartitionId /*partition*/, Lsn /*lsn*/,
                                   std::string_view /*batch*/) {}
  virtual void HandleCopyDropped(PartitionId /*partition*/) {}

  // HasLease() was false for the partition and is true again.
  virtual void HandleLeaseRestored(PartitionId partition) = 0;

  // While a partition is blocked, it needs a replica or witnesses that do not answer, and no master
  // could replace them. New records would not commit. A partition starts unblocked.
  virtual void HandleBlockedChanged(PartitionId /*partition*/, bool /*is_blocked*/) {}

  // Returns whether a successor would have to read back and apply a large commit. A planned move
  // waits for its end.
  virtual bool HasLargeCommit(PartitionId /*partition*/) { return false; }

  // Returns the requests that the partition has served since it was started.
  virtual uint64_t GetRequestCount(PartitionId /*partition*/) const { return 0; }

  // A planned move begins. The observer lets its transactions end, however long that takes, and
  // then calls `drained` and appends nothing more. HandlePrimaryStopped() follows, unless
  // CancelDrain() succeeds. Either drops a pending `drained`.
  virtual void HandleDrainRequested(PartitionId partition, Task drained) = 0;

  // The move is cancelled before `drained` was called. Returns whether the observer goes on
  // serving, with its open transactions.
  virtual bool CancelDrain(PartitionId /*partition*/) { return false; }

  // Adds the observer's counters to `status`, which lists the shard's copies.
  virtual void FillStatus(topology::NodeStatus& /*status*/) const {}
};

class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  virtual void SetObserver(PrimaryObserver* observer) = 0;
  // See replication/restart/archive_replay.h.
  virtual void SetArchive(LogArchive* /*archive*/) {}

  // Appends `batch` to a started partition and returns its LSN. All records of one loop iteration
  // share one sync and one message per replica.
  virtual Lsn Append(PartitionId partition, std::string_view batch) = 0;

  // Like Append(), for a record that no client waits for: it causes no sync or message of its own,
  // on any copy, for tens of milliseconds. A later Append() to the partition ends that delay.
  virtual Lsn AppendLazily(PartitionId partition, std::string_view batch) = 0;

  // Reads the clock and returns whether no other leaf can be serving the partition now. Test it
  // after reading the data of an answer and before sending that answer.
  virtual bool HasLease(PartitionId partition) = 0;

  // Returns the position of the last committed record of a started partition. The reply to a write
  // carries it to the aggregator's AcknowledgementTracker.
  virtual LogPosition GetCommittedPosition(PartitionId partition) const = 0;

  // Runs `task`, perhaps within this call, once the witnesses know the present committed position
  // of a started partition. Use it to tell another leaf of committed state: no aggregator learns
  // that position, so a restarted copy could not ask for it. Drops `task` if the partition stops or
  // its witnesses do not answer.
  virtual void RunWhenWitnessed(PartitionId partition, Task task) = 0;

  // Returns a reader of the retained records that this shard's copies of `partitions`, in any role,
  // have committed so far. Returns null if one of them has no copy here.
  virtual std::shared_ptr<storage::CommittedLogReader> CreateReader(
      std::span<const PartitionId> /*partitions*/, WallTime /*start_time*/) {
    return nullptr;
  }

  // See storage::LogWriter::HoldSegments().
  virtual void HoldHistory(WallTime /*start_time*/) {}

  // Like CreateReader(), but `partitions` need no copy here: the reader also returns the retained
  // records of discarded copies.
  virtual std::shared_ptr<storage::CommittedLogReader> CreateHistoryReader(
      std::span<const PartitionId> /*partitions*/, WallTime /*start_time*/) {
    return nullptr;
  }

  // Lets a `reader` that has reached its end continue with what `partitions` have committed since.
  // Returns false if one of them has no copy here; the reader is extended nevertheless.
  virtual bool ExtendReader(storage::CommittedLogReader& /*reader*/,
                            std::span<const PartitionId> /*partitions*/) {
    return false;
  }

  // Returns whether a copy may never catch up unless large writes slow down.
  virtual bool IsCatchUpTooSlow() const { return false; }

  // Returns whether the row store of another leaf's copies has recently stalled. A replica cannot
  // refuse records, so they fill its memory unless the primary's writes slow down.
  virtual bool IsReplicaWriteStalled() const { return false; }

  // Reports that a read of the partition's rows gave errors::kCorruption. If another copy is in
  // sync, that copy takes over and this one is rebuilt from it.
  virtual void ReportCorruption(PartitionId partition) = 0;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_REPLICATED_LOG_H_
