#ifndef TWINLEAF_TRANSACTION_CLIENT_SESSION_H_
#define TWINLEAF_TRANSACTION_CLIENT_SESSION_H_

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "access/data_session.h"
#include "base/prefetch.h"
#include "transaction/client/read_coordinator.h"
#include "transaction/client/rollback_queue.h"
#include "transaction/client/session_state.h"
#include "transaction/client/table_fencer.h"

namespace twinleaf::transaction {

// The statements and transactions of one client connection. session.cc has their life cycle;
// session_writes.cc has the write calls, and ReadCoordinator the reads.
class Session final : public access::DataSession {
 public:
  Session(Router* router, TableFencer* fencer, RollbackQueue* rollbacks)
      : router_(router),
        fencer_(fencer),
        rollbacks_(rollbacks),
        state_{router},
        timeout_timer_(router->environment().loop) {}
  ~Session() override {
    if (state_.transaction != nullptr) rollbacks_->AddTransaction(std::move(state_.transaction));
  }

  void BeginTransaction(access::Isolation isolation) override;
  bool IsInTransaction() const override { return is_in_transaction_; }
  Status Commit() override;
  void Rollback() override;
  void RollbackAndWait() override;
  Status AcquireTransactionSnapshot() override { return reads_.AcquireTransactionSnapshot(); }
  uint64_t CreateSavepoint() override { return last_call_number_; }
  Status RollbackToSavepoint(uint64_t savepoint) override;
  void ReleaseTriedLocks(uint64_t savepoint) override;
  PartitionId ChooseAvailablePartition() override;
  void SetFencingToken(uint64_t map_version) override { state_.waiter.fencing_token = map_version; }
  void BeginStatement(const access::StatementOptions& options) override;
  StatusOr<std::unique_ptr<access::CallResult>> Call(
      const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
      std::span<const access::Target> targets) override;
  Status EnsureFence(access::TableVersion minimum) override;
  bool IsSnapshotPinned() const override { return reads_.IsSnapshotPinned(); }
  const access::WriteConflicts* GetWriteConflicts() const override {
    return reads_.GetWriteConflicts();
  }
  Status EndStatement(Status status) override;
  void Interrupt() override;
  void PrefetchState() const override { PrefetchMemory(this, sizeof(*this)); }

 private:
  // Waits briefly for the shards of `invocation` to have room, or returns errors::kRetryable.
  Status AdmitCall(const Invocation& invocation);

  // Repeats CallWrite() while a WriterGate holds the transaction back, for about a second.
  StatusOr<std::unique_ptr<access::CallResult>> CallWriteThroughGates(const Invocation& invocation);
  StatusOr<std::unique_ptr<access::CallResult>> CallWrite(const Invocation& invocation);
  // Returns the flags that let `invocation` share its row with other transactions.
  uint8_t ChooseSharingFlags(const Invocation& invocation) const;
  // Makes the transaction the only user of the rows that it has changed, as in MySQL, if
  // `invocation` could read something that their locks protect.
  Status UpgradeLocks(const Invocation& invocation);
  Status UpgradePartitionLocks(const access::Program& program,
                               absl::InlinedVector<PartitionId, 4>& partitions);
  // Returns whether the shard answers a ping.
  bool ConfirmLink(Link* link);
  Status RunAutocommitWrite(const Invocation& invocation, std::string* output);
  // Runs an insertion that is a whole transaction, and commits it in the same round. Returns
  // nothing if it has not been applied and needs the ordinary two rounds.
  std::optional<Status> TryInsertAndCommit(const Invocation& invocation);
  Status RunWrites(const Invocation& invocation, List<uint32_t> target_indexes,
                   std::span<std::string> outputs);
  transaction::Call MakeWriteCall(Timestamp transaction, uint8_t flags);
  Status WaitForWrites(RequestBatch& batch);

  Router* router_;
  TableFencer* fencer_;
  RollbackQueue* rollbacks_;
  SessionState state_;
  ReadCoordinator reads_{&state_};
  io::Timer timeout_timer_;
  bool is_in_transaction_ = false;
  bool is_serializable_ = false;  // The latest transaction.
  bool is_single_call_ = false;
  bool needs_outcome_ = true;
  uint16_t deadlock_flag_ = 0;      // Call::kRestartsAfterDeadlock, Call::kIsLastAttempt or zero.
  bool has_lost_deadlock_ = false;  // In the previous attempt of the statement.
  int lost_deadlock_count_ = 0;     // In all attempts of the statement.
  uint16_t gate_flag_ = 0;          // Call::kHoldsBackWriters, Call::kMayBeHeldBack or zero.
  bool is_admitted_ = false;
  Duration lock_wait_timeout_{};
  uint64_t initial_catalog_version_ = 0;  // Of the latest transaction.
  uint64_t last_call_number_ = 0;
  uint64_t first_statement_call_number_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_SESSION_H_
