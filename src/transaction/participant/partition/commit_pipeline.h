#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_COMMIT_PIPELINE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_COMMIT_PIPELINE_H_

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "io/fiber.h"
#include "io/phase_timer.h"
#include "replication/replicated_log.h"
#include "transaction/log/metadata.h"
#include "transaction/log/record.h"

namespace twinleaf::transaction {

// In bytes. Larger writes wait during a write stall of the row store. See StoreBackpressure.
inline constexpr size_t kMaxSmallWriteSize = size_t{4} << 10;

enum class Urgency {
  kImmediate,
  kLazy,  // No client waits for the record. See replication::ReplicatedLog::AppendLazily().
};

// The log records of one term of a partition's primary, from their append to their commit, and the
// fibers that wait for them.
class CommitPipeline {
 public:
  // `log` must outlive this object.
  CommitPipeline(PartitionId id, replication::ReplicatedLog* log) : id_(id), log_(log) {}

  // Returns the LSN of `record`. The pipeline must be writable. Use Partition::AppendRecord(),
  // which also maintains the ceiling.
  Lsn AppendRecord(const Record& record, Urgency urgency);

  // These add a mutation to the next record, or to one of its own after a while.
  void DeleteLater(const MetadataKey& key) { DeleteMetadata(key, &deferred_mutations_); }
  void PutLater(const MetadataKey& key, Timestamp value) {
    PutMetadata(key, value, &deferred_mutations_);
  }

  // Ends the delay of record `lsn` if it is lazy.
  void ExpediteRecord(Lsn lsn);

  // Returns whether the records up to `lsn` are committed and no other leaf serves the partition.
  bool IsCommittedUnderLease(Lsn lsn) {
    return !is_stopped_ && lsn <= committed_lsn_ && log_->HasLease(id_);
  }
  bool HasLease() { return IsCommittedUnderLease(0); }

  // These suspend the fiber until the corresponding test succeeds. They return false if the
  // pipeline stops or stalls first.
  bool WaitUntilCommittedUnderLease(Lsn lsn);
  bool WaitForLease() { return WaitUntilCommittedUnderLease(0); }

  // Returns whether the log is blocked, or waiters have timed out and it has not recovered since.
  bool IsStalled() { return is_blocked_ || (is_stalled_ && !IsCommittedUnderLease(last_lsn_)); }

  // Returns false once `reserve_size` bytes have been appended during a write stall of the row
  // store. The reserve carries small writes over the short stalls that replicating large ones
  // causes. A record counts with at most kMaxSmallWriteSize, so that no large write uses it up.
  bool AdmitWriter(bool is_store_stalled, size_t reserve_size);

  // A writer has timed out during the present write stall, so others need not wait for its end.
  // AdmitWriter() clears this once the stall has ended.
  void MarkWriteStallLong() { is_write_stall_long_ = true; }
  bool is_write_stall_long() const { return is_write_stall_long_; }

  // After Stop(), it returns what was committed then.
  LogPosition GetCommittedPosition() const {
    return is_stopped_ ? final_position_ : log_->GetCommittedPosition(id_);
  }

  void HandleLogSynced(Lsn lsn);
  void HandleCommitted(Lsn lsn);
  void HandleLeaseRestored() { WakeWaiters(committed_lsn_); }
  void HandleBlockedChanged(bool is_blocked);
  // The records that were appended can still commit.
  void StopWriting() { is_writable_ = false; }
  void Stop();

  // Returns whether further ticks are needed.
  bool Tick();

  bool is_writable() const { return is_writable_; }
  bool is_stopped() const { return is_stopped_; }
  Lsn committed_lsn() const { return committed_lsn_; }
  Lsn last_lsn() const { return last_lsn_; }

 private:
  struct Waiter {
    io::FiberEvent* event = nullptr;
    io::PhaseTimer* timer = nullptr;  // Of its fiber, or null.
  };

  void WakeWaiters(Lsn lsn);

  const PartitionId id_;
  replication::ReplicatedLog* log_;
  bool is_writable_ = true;
  bool is_stopped_ = false;
  bool is_stalled_ = false;
  bool is_blocked_ = false;
  LogPosition final_position_;
  Lsn synced_lsn_ = 0;
  Lsn committed_lsn_ = 0;
  Lsn last_lsn_ = 0;
  Lsn last_immediate_lsn_ = 0;
  std::optional<size_t> stalled_write_size_;  // Appended since the row store stalled.
  bool is_write_stall_long_ = false;
  absl::btree_multimap<Lsn, Waiter> waiters_;
  int stalled_tick_count_ = 0;
  std::string payload_;  // A buffer that is empty between calls.
  std::string deferred_mutations_;
  int deferred_tick_count_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_COMMIT_PIPELINE_H_
