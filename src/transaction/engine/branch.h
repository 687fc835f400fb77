#ifndef TWINLEAF_TRANSACTION_ENGINE_BRANCH_H_
#define TWINLEAF_TRANSACTION_ENGINE_BRANCH_H_

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "transaction/engine/options.h"
#include "transaction/engine/partition.h"
#include "transaction/engine/program_cache.h"

namespace twinleaf::transaction {

// Identifies the state of one coordinator at one shard, between two link failures. Never reused.
using PeerId = uint64_t;

// The part of a transaction in one partition: open while it buffers writes, then prepared.
struct Branch : LockOwner, std::enable_shared_from_this<Branch> {
  struct UndoEntry {
    uint64_t call_number = 0;
    std::string key;
    bool was_written = false;
    std::optional<std::string> previous_value;
  };

  struct PendingIncrement : access::Increment {
    Lock* lock = nullptr;
    uint64_t call_number = 0;
  };

  struct IncrementCall {
    CachedProgramPointer program;
    uint64_t call_number = 0;
  };

  struct CallWrites {
    uint64_t call_number = 0;
    WriteBuffer writes;
  };

  void AddIncrement(const PendingIncrement& increment);
  // Tells the programs of `increment_calls` whether the transaction has depended on them, which it
  // has up to `last_dependent_call_number`.
  void ReportIncrementCalls(uint64_t last_dependent_call_number);
  bool HasWrites() const { return (writes != nullptr && !writes->empty()) || !increments.empty(); }
  bool is_prepared() const { return write_set != nullptr; }

  // Returns whether it can take another call or a request to prepare.
  bool IsIdle() const {
    return !is_running && !is_prepared() && !is_prepare_pending && !is_end_pending;
  }

  // Waits for the outcome of `previous_writer`. Returns false after `timeout` or an interruption.
  bool WaitForPreviousWriter(io::EventLoop* loop, Duration timeout);

  // Makes the running program fail with `reason`.
  void Interrupt(const Status& reason);

  // Buffers a write, or a deletion if `value` is empty. With a `call_number` it can be undone.
  void Write(std::string_view key, std::optional<std::string_view> value, uint64_t call_number);
  void UndoCalls(uint64_t first_call_number);
  void UndoIncrements(uint64_t first_call_number);

  // Copies or replaces the writes of the last call, which must have made no increments.
  CallWrites CopyCallWrites(uint64_t call_number) const;
  void ReplaceCallWrites(const CallWrites& call);

  // Returns the buffered writes as a batch.
  std::string EncodeWrites() const;

  TransactionId id;
  std::shared_ptr<Partition> partition;
  PeerId peer_id = 0;
  bool has_ended = false;
  // Large branches are prepared and ended in later turns of the loop.
  bool is_prepare_pending = false;
  bool is_end_pending = false;
  bool is_running = false;
  // Its wait for a lock ends soon by itself, so deadlock probes stop here.
  bool has_short_lock_wait = false;
  Status interruption;
  std::vector<PendingIncrement> increments;  // In call order.
  List<IncrementCall> increment_calls;       // Whether or not they have made increments.
  size_t size = 0;                           // The memory that it has been charged for.
  // The lowest version of each table that it has used.
  absl::InlinedVector<access::TableVersion, 2> tables;

  // While it is open. Readers on other threads share `writes`, so it is copied on write.
  std::shared_ptr<WriteBuffer> writes;
  std::vector<UndoEntry> undo_log;

  // The writes of the prepared transaction that has handed over a lock, until their outcome is
  // known. The branch runs nothing else and is not prepared before that.
  std::shared_ptr<WriteSet> previous_writer;
  // Set while the buffered writes of its last call are based on those: what the call writes
  // without them.
  std::optional<CallWrites> fallback_writes;

  // While it is prepared.
  std::shared_ptr<WriteSet> write_set;
  PartitionId anchor = 0;
  List<PartitionId> participants;
  int ticks_until_resolution = 0;
  bool is_resolving = false;
  bool is_abort_pending = false;

 private:
  WriteBuffer& GetMutableWrites();
};

using BranchPointer = std::shared_ptr<Branch>;

// The branches of one shard. The lists that it returns stay valid while branches end.
class BranchTable {
 public:
  using BranchList = absl::InlinedVector<BranchPointer, 2>;

  explicit BranchTable(const EngineOptions* options) : options_(options) {}
  BranchTable(const BranchTable&) = delete;
  BranchTable& operator=(const BranchTable&) = delete;

  // Returns null if there is none.
  BranchPointer FindBranch(TransactionId id, PartitionId partition) const;
  BranchPointer FindOrCreateBranch(TransactionId id, const std::shared_ptr<Partition>& partition);

  // Releases the locks and removes the branch. A program that is running fails with `reason`.
  void EndBranch(Branch& branch, const Status& reason = OkStatus());

  // Accounts for `size` more bytes, or returns errors::kTransactionTooLarge.
  Status ChargeMemory(Branch& branch, size_t size);

  BranchList ListTransaction(TransactionId id) const { return ListRange(id, id); }
  BranchList ListCoordinator(uint64_t coordinator_id) const;
  BranchList ListPartition(const Partition& partition) const;
  BranchList ListPrepared() const;
  bool HasCoordinator(uint64_t coordinator_id) const;

 private:
  BranchList ListRange(TransactionId first, TransactionId last) const;

  const EngineOptions* options_;
  absl::btree_map<std::pair<TransactionId, PartitionId>, BranchPointer> branches_;
  size_t total_size_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_BRANCH_H_
