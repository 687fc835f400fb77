#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_BRANCH_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_BRANCH_H_

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/node_memory.h"
#include "io/long_work.h"
#include "transaction/participant/escrow/escrow_table.h"
#include "transaction/participant/options.h"
#include "transaction/participant/partition/partition.h"

namespace twinleaf::transaction {

class SpilledOutput;

// Identifies the state of one coordinator at one shard, between two link failures. Never reused.
using PeerId = uint64_t;

// The part of a transaction in one partition: open while it buffers writes, then prepared.
struct Branch : LockOwner, std::enable_shared_from_this<Branch> {
  // Any state can be followed by kEndPending and kEnded, in that order. The other transitions are:
  //   kRunning <-> kIdle <-> kPreparePending -> kPrepared <-> kAbortPending
  enum class State : uint8_t {
    kIdle,            // It can take another call or a request to prepare.
    kRunning,         // A program runs.
    kPreparePending,  // It waits for its previous writer, or for a later turn of the loop.
    kPrepared,        // Its prepare record has been appended.
    kAbortPending,    // A leaf has reported an abort, which needs a proof of primacy.
    kEndPending,      // Its outcome is set. A large branch ends in a later turn of the loop.
    kEnded,           // It has no locks and has left the BranchTable.
  };

  struct UndoEntry {
    uint64_t call_number = 0;
    std::string key;
    bool was_written = false;
    std::optional<std::string> previous_value;
  };

  struct CallWrites {
    uint64_t call_number = 0;
    WriteBuffer writes;
  };

  State state() const { return state_; }
  // Asserts that the transition is valid.
  void SetState(State state);

  bool has_ended() const { return state_ == State::kEnded; }
  bool is_decided() const { return state_ >= State::kEndPending; }
  // Stays true in the states after kPrepared.
  bool is_prepared() const { return write_set != nullptr; }
  bool is_anchor() const { return participants.anchor == partition->id(); }
  bool HasWrites() const;

  // Waits for the outcome of `commit_dependency`. Returns false after `timeout` or an interruption.
  bool WaitForCommitDependency(io::EventLoop* loop, Duration timeout);

  // Makes the running program fail with `reason`.
  void Interrupt(const Status& reason);

  // Buffers a write, or a deletion if `value` is empty. With a `call_number` it can be undone.
  void Write(std::string_view key, std::optional<std::string_view> value, uint64_t call_number);
  // Like Write(), for a call that later ones have followed. Undoing only those keeps the write.
  void WriteForEarlierCall(std::string_view key, std::string_view value, uint64_t call_number);
  void UndoCalls(uint64_t first_call_number);
  // See Rollback::releases_locks. The calls must have been undone.
  void RevokeLocks(uint64_t first_call_number);

  // Copies or replaces the writes of the last call, which must have made no increments.
  CallWrites CopyCallWrites(uint64_t call_number) const;
  void ReplaceCallWrites(const CallWrites& call);

  void DiscardUndoLog(const io::LongWorkScheduler& scheduler) {
    scheduler.DestroyInBackground(std::exchange(undo_log, {}));
  }
  // Replaces `spilled_runs`, also for the next readers of `writes`.
  void SetSpilledRuns(std::shared_ptr<const SpilledRuns> runs) {
    GetMutableWrites().spilled_runs = spilled_runs = std::move(runs);
  }
  // Ignores spilled writes. Valid until the branch is prepared.
  bool HasWritten(std::string_view key) const {
    return writes != nullptr ? writes->contains(key)
                             : staged_set != nullptr && staged_set->index().contains(key);
  }

  TransactionId id;
  std::shared_ptr<Partition> partition;
  PeerId peer_id = 0;
  Status interruption;  // Of the running program.
  EscrowAccount escrow;
  size_t size = 0;               // What counts against EngineOptions::max_branch_size.
  size_t memory_size = 0;        // What counts against the node's memory budget.
  size_t value_size = 0;         // The part of both that the values of its writes take.
  size_t key_size = 0;           // Of the keys that it has written or deleted.
  size_t short_memory_size = 0;  // `memory_size` when it last counted as short.
  size_t before_image_size = 0;  // The part of `size` that only its commit record will have.
  // The values that locked keys had before its writes, where it has kept them for the change log.
  absl::btree_map<std::string, std::optional<std::string>, std::less<>> before_images;
  // The part of `size` that is on disk. Unless it is zero, the branch counts as large.
  size_t spilled_size = 0;
  // What its move records add to the limits of EngineOptions.
  size_t extra_size_limit = 0;
  size_t extra_key_limit = 0;
  size_t argument_size = 0;  // Of its latest call, for all targets on this shard.
  bool is_autocommit = false;
  // The lowest version of each table that it has used.
  TableVersionList tables;
  // One of its programs has LoadedProgram::ChangesVisibleRows(), or it has run none on this copy.
  bool may_change_visible_rows = true;

  // While it is open. Readers on other threads share `writes`, so it is copied on write.
  std::shared_ptr<WriteBuffer> writes;
  std::vector<UndoEntry> undo_log;
  // Null until it has spilled. Once it is staged, these are the runs of `staged_set`.
  std::shared_ptr<const SpilledRuns> spilled_runs;
  std::map<uint64_t, std::shared_ptr<const SpilledOutput>> spilled_outputs;  // By call number.
  // The locks before the latest statement with DeadlockPolicy::kRevokeStatementLocks, and the
  // number of that statement's first such call in this partition, or zero.
  LockSavepoint lock_savepoint;
  uint64_t lock_savepoint_call_number = 0;

  // The writes of the prepared transaction that has handed over a lock, until their outcome is
  // known. The branch runs nothing else and is not prepared before that.
  std::shared_ptr<WriteSet> commit_dependency;
  // Set while the buffered writes of its last call are based on those: what the call writes
  // without them.
  std::optional<CallWrites> fallback_writes;

  // See StagedCommitter. `staged_set` replaces `writes`, and becomes `write_set`.
  bool is_staged = false;
  std::shared_ptr<WriteSet> staged_set;
  uint64_t staged_part_count = 0;
  std::unique_ptr<storage::DiskClaim> disk_claim;  // See AdmitCommit().
  uint64_t applied_part_count = 0;

  // While it is prepared.
  std::shared_ptr<WriteSet> write_set;
  Timestamp prepare_timestamp = 0;
  Participants participants;
  // A change of `vote` takes effect when the record `vote_lsn` is committed.
  Vote vote = Vote::kRevocable;
  Lsn vote_lsn = 0;
  // A forced recovery determines the outcome. Meanwhile the branch accepts no decision, and its
  // vote is neither reported nor changed.
  bool is_frozen = false;
  // Empty while an attempt at a resolution is in progress.
  std::optional<int> ticks_until_resolution;

 private:
  WriteBuffer& GetMutableWrites();

  State state_ = State::kIdle;
};

using BranchPointer = std::shared_ptr<Branch>;

// Returns a set of `writes`, which may be null, with their entries for `change_logs`. Its state is
// kPreparing, and it has no timestamp yet.
std::shared_ptr<WriteSet> EncodeWriteSet(TransactionId id, const WriteBuffer* writes,
                                         std::string increments, const ChangeLogs& change_logs,
                                         access::FieldCodec field_codec);

// The branches of one shard. The lists that it returns stay valid while branches end.
class BranchTable {
 public:
  using BranchList = absl::InlinedVector<BranchPointer, 2>;

  BranchTable(const EngineOptions* options, const io::LongWorkScheduler* long_work)
      : options_(options), long_work_(long_work) {}
  BranchTable(const BranchTable&) = delete;
  BranchTable& operator=(const BranchTable&) = delete;

  // Returns null if there is none.
  BranchPointer FindBranch(TransactionId id, PartitionId partition) const;
  BranchPointer FindOrCreateBranch(TransactionId id, const std::shared_ptr<Partition>& partition);

  // Releases the locks and removes the branch. A program that is running fails with `reason`.
  void EndBranch(Branch& branch, const Status& reason = OkStatus());

  // Accounts for one more write or lock of `size` bytes, or returns errors::kTransactionTooLarge.
  // Suspends the fiber while the budget is full and other branches are about to end.
  Status ChargeMemory(Branch& branch, size_t size);
  // Like ChargeMemory(), without limits.
  void AddMemory(Branch& branch, size_t size);

  // Follows a spill of the buffered writes and locks.
  void ReleaseSpilledMemory(Branch& branch);

  // Like Branch::UndoCalls(). If that undoes all writes of a large branch, it takes constant time
  // and releases the memory of their values.
  void UndoCalls(Branch& branch, uint64_t first_call_number);

  BranchList ListTransaction(TransactionId id) const { return ListRange(id, id); }
  BranchList ListCoordinator(uint64_t coordinator_id) const;
  BranchList ListPartition(const Partition& partition) const;
  BranchList ListAll() const { return ListRange({}, {UINT64_MAX, UINT64_MAX}); }
  BranchList ListPrepared() const;
  bool HasCoordinator(uint64_t coordinator_id) const;

 private:
  BranchList ListRange(TransactionId first, TransactionId last) const;

  void ReleaseMemory(Branch& branch, size_t size);

  const EngineOptions* options_;
  const io::LongWorkScheduler* long_work_;
  absl::btree_map<std::pair<TransactionId, PartitionId>, BranchPointer> branches_;
  size_t total_memory_size_ = 0;
  size_t short_memory_size_ = 0;
  // At least `total_memory_size_`. It changes in steps, so that short transactions share no
  // counter.
  MemoryReservation reservation_;
};

size_t SumBranchSizes(const BranchTable::BranchList& branches);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_BRANCH_H_
