#ifndef TWINLEAF_TRANSACTION_COORDINATOR_SESSION_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_SESSION_H_

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "access/data_session.h"
#include "transaction/coordinator/move_record_placer.h"
#include "transaction/coordinator/read_coordinator.h"
#include "transaction/coordinator/session_state.h"

namespace twinleaf::transaction {

class WriteResult;

// The statements and transactions of one client connection. session.cc has their life cycle;
// session_writes.cc has the write calls, and ReadCoordinator the reads.
class Session final : public access::DataSession {
 public:
  Session(Router* router, const MoveRecordPlacer* move_record_placer)
      : router_(router),
        move_record_placer_(move_record_placer),
        state_{router},
        timeout_timer_(router->environment().loop) {}

  void BeginTransaction(access::Isolation isolation) override;
  bool IsInTransaction() const override { return is_in_transaction_; }
  Status Commit() override;
  void Rollback() override;
  void RollbackAndWait() override;
  std::unique_ptr<access::CommitHook>* GetCommitHookSlot() override;
  Status AcquireTransactionSnapshot() override { return reads_.AcquireTransactionSnapshot(); }
  uint64_t CreateSavepoint() override { return last_call_number_; }
  Status RollbackToSavepoint(uint64_t savepoint) override;
  PartitionId ChooseAvailablePartition() override;
  PartitionId ChooseReferenceCopy(PartitionId preferred) override;
  std::optional<access::MoveRecordPlacement> PlaceMoveRecord(PartitionId partition,
                                                             uint32_t index_id) override {
    return move_record_placer_->PlaceRecord(partition, index_id);
  }
  void ReportUnrecordedMove(uint32_t index_id) override {
    move_record_placer_->ReportUnrecordedMove(index_id);
  }
  void SetFencingToken(uint64_t map_version) override { state_.waiter.fencing_token = map_version; }
  void SetAdmittedCatalogVersion(uint64_t catalog_version) override {
    admitted_catalog_version_ = catalog_version;
  }
  std::weak_ptr<const void> WatchUndecidedCommits() const override {
    return state_.waiter.undecided_commits;
  }
  void BeginStatement(const access::StatementOptions& options) override;
  StatusOr<std::unique_ptr<access::CallResult>> Call(
      const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
      std::span<const access::Target> targets) override;
  bool IsSnapshotPinned() const override { return reads_.IsSnapshotPinned(); }
  uint64_t GetSnapshotTimestamp() const override { return reads_.GetSnapshotTimestamp(); }
  const access::WriteConflicts* GetWriteConflicts() const override {
    return reads_.GetWriteConflicts();
  }
  Status EndStatement(Status status) override;
  void Interrupt() override;

 private:
  // An error has rolled back the transaction.
  Status RunCommitHook();
  // Returns an overload error if the call would start a transaction that must be refused later.
  Status ChooseFlow(const access::Program& program);
  // Follows the end of a transaction, or of a statement outside one.
  void EndAdmission();
  // Waits for room on the links of `invocation`, or returns an overload error, and then calls them.
  StatusOr<std::unique_ptr<access::CallResult>> AdmitAndCall(const Invocation& invocation);
  bool CanMergeRead(const Invocation& invocation) const;

  StatusOr<std::unique_ptr<access::CallResult>> CallWrite(const Invocation& invocation);
  // Lets the statement release the locks of its further calls and run again, if that ends a
  // deadlock. See journal/design/lock-order.md.
  void MakeLocksRevocable();
  RowSharing ChooseRowSharing(const Invocation& invocation) const;
  // Makes the transaction the only user of the rows that it has changed, as in MySQL, if
  // `invocation` could read something that their locks protect.
  Status EndRowSharing(const Invocation& invocation);
  // Sends UpgradeLocks to each of `partitions`, and removes it from the list.
  Status UpgradePartitionLocks(PartitionList& partitions);
  // Returns whether the shard answers a ping.
  bool ConfirmLink(Link* link);
  Status RunAutocommitWrite(const Invocation& invocation, std::string* output);
  // Runs an insertion that is a whole transaction, and commits it in the same round. Returns
  // nothing if it has not been applied and needs the ordinary two rounds.
  std::optional<Status> TryInsertAndCommit(const Invocation& invocation);
  Status RunWrites(const Invocation& invocation, List<uint32_t> target_indexes,
                   WriteResult& result);
  // Notes the reply to a request that locks rows of `partition` and has not been refused. Returns
  // errors::kRetryable if the transaction is lost.
  Status AddWriteReply(const Request& request, PartitionId partition);
  LockOptions MakeLockOptions(bool may_hold_locks) const;
  // Sets the fields of `call` that do not depend on its targets or its type.
  void FillWriteCall(Timestamp transaction, bool may_hold_locks, WriteCall& call) const;
  Status WaitForWrites(RequestBatch& batch);
  // Returns a random partition, which is available if any is.
  PartitionId FindAvailablePartition();

  Router* router_;
  const MoveRecordPlacer* move_record_placer_;
  SessionState state_;
  ReadCoordinator reads_{&state_};
  io::Timer timeout_timer_;
  bool is_in_transaction_ = false;
  access::Isolation isolation_ = access::Isolation::kReadCommitted;  // Of the latest transaction.
  std::optional<PartitionId> reference_copy_;
  // The only target of the statement's latest call, if that was a write and has succeeded.
  std::optional<PartitionId> confirmed_partition_;
  bool is_single_call_ = false;
  bool is_restartable_ = false;
  bool has_chosen_partition_ = false;  // ChooseAvailablePartition() has routed the next call.
  bool needs_outcome_ = true;
  DeadlockPolicy deadlock_policy_ = DeadlockPolicy::kAbortTransaction;
  bool locks_all_copies_ = false;
  // Where an attempt of such a statement has lost a deadlock. The next one locks that copy first.
  std::optional<PartitionId> contended_copy_;
  size_t earlier_lock_program_count_ = 0;  // Of the transaction, before the revocable calls.
  bool restarts_after_deadlock_ = false;
  uint8_t deadlock_count_ = 0;  // See LockOptions::deadlock_count.
  bool is_admitted_ = false;    // The transaction, or else the statement, has made a call.
  Duration lock_wait_timeout_{};
  uint64_t admitted_catalog_version_ = 0;
  uint64_t last_call_number_ = 0;
  uint64_t first_statement_call_number_ = 0;
  uint64_t first_attempt_call_number_ = 0;  // The same, before the statement lost any deadlock.
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_SESSION_H_
