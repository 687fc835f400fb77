#ifndef TWINLEAF_TRANSACTION_CLIENT_SESSION_H_
#define TWINLEAF_TRANSACTION_CLIENT_SESSION_H_

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "access/data_session.h"
#include "transaction/client/cluster_snapshot.h"
#include "transaction/client/open_transaction.h"
#include "transaction/client/request_batch.h"
#include "transaction/client/router.h"

namespace twinleaf::transaction {

// The statements and transactions of one client connection. session.cc has their life cycle;
// session_reads.cc and session_writes.cc have the calls.
class Session final : public access::DataSession {
 public:
  explicit Session(Router* router)
      : router_(router),

        timeout_timer_(router->environment().loop) {}

  void BeginTransaction(access::Isolation isolation) override;
  bool IsInTransaction() const override { return is_in_transaction_; }
  Status Commit() override;
  void Rollback() override;
  Status AcquireTransactionSnapshot() override;
  uint64_t CreateSavepoint() override { return last_call_number_; }
  Status RollbackToSavepoint(uint64_t savepoint) override;
  PartitionId ChooseAvailablePartition() override;
  void BeginStatement(const access::StatementOptions& options) override;
  StatusOr<std::unique_ptr<access::CallResult>> Call(
      const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
      std::span<const access::Target> targets) override;
  bool IsSnapshotPinned() const override { return snapshot_ != nullptr; }
  Status EndStatement(Status status) override;
  void Interrupt() override;

 private:
  class ReadResult;

  struct Invocation {
    const access::Program& program;
    std::string_view shared_arguments;
    std::span<const access::Target> targets;
    uint8_t write_flags = 0;  // Of Call::Flag.
  };

  bool HasTransactionSnapshot() const {
    return is_in_transaction_ && isolation_ == access::Isolation::kRepeatableRead;
  }
  Link* FindBranchLink(PartitionId partition) const {
    return transaction_ == nullptr ? nullptr : transaction_->FindBranchLink(partition);
  }

  // Returns the link of the transaction's branch, or else that of the primary, or null.
  Link* FindPrimaryLink(PartitionId partition) const;

  // Sends `message` with the targets of `request`, which is started here.
  void SendCall(const Invocation& invocation, transaction::Call message, Request& request);

  // Returns OK if the statement should try `partition` again.
  Status WaitBeforeRetry(PartitionId partition, RetryState& retry);

  // Waits briefly for the shards of `invocation` to have room, or returns errors::kRetryable.
  Status AdmitCall(const Invocation& invocation);

  // Ends the transaction if `status` says that it is over. Returns `status`.
  Status NoteFailure(Status status);

  // Returns the partition that the shard refused, or the first target of `request`.
  static PartitionId GetRefusedPartition(const Invocation& invocation, const Request& request);

  StatusOr<std::unique_ptr<access::CallResult>> CallRead(const Invocation& invocation);
  bool NeedsSnapshot(std::span<const access::Target> targets) const;
  bool CanReadAtTimestamp(const Invocation& invocation) const;
  Status AcquireSnapshot(std::span<const access::Target> targets);
  Status SendReads(const Invocation& invocation, RequestBatch& batch, PartitionId* refused);

  StatusOr<std::unique_ptr<access::CallResult>> CallWrite(const Invocation& invocation);
  // Returns the flags that let `invocation` share its row with other transactions.
  uint8_t ChooseSharingFlags(const Invocation& invocation) const;
  // Makes the transaction the only user of the rows that it has changed, as in MySQL, if
  // `invocation` could read something that their locks protect.
  Status SettleLocks(const Invocation& invocation);
  Status SettlePartitions(const access::Program& program,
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
  StatementWaiter waiter_;
  io::Timer timeout_timer_;
  bool is_in_transaction_ = false;
  bool is_single_call_ = false;
  bool is_restartable_ = false;
  bool is_admitted_ = false;
  access::Isolation isolation_ = access::Isolation::kReadCommitted;
  Duration lock_wait_timeout_{};
  uint64_t last_call_number_ = 0;
  uint64_t first_statement_call_number_ = 0;
  // The error that has ended the transaction during this statement.
  Status failure_;
  std::unique_ptr<OpenTransaction> transaction_;
  // The statement reads from `snapshot_`, or else at `read_timestamp_` unless that is zero.
  std::unique_ptr<ClusterSnapshot> snapshot_;
  Timestamp read_timestamp_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_SESSION_H_
