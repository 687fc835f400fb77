#ifndef TWINLEAF_TRANSACTION_COORDINATOR_READ_COORDINATOR_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_READ_COORDINATOR_H_

#include <memory>
#include <span>

#include "access/data_session.h"
#include "transaction/coordinator/clock_snapshot.h"
#include "transaction/coordinator/pinned_snapshot.h"
#include "transaction/coordinator/session_state.h"

namespace twinleaf::transaction {

// Sends the read-only calls of one session, and keeps the snapshot of its statement or transaction.
class ReadCoordinator {
 public:
  // `state` must outlive it.
  explicit ReadCoordinator(SessionState* state) : router_(state->router), state_(*state) {}

  // With `has_snapshot`, all statements until EndTransaction() read one snapshot.
  void BeginTransaction(bool has_snapshot) { has_transaction_snapshot_ = has_snapshot; }
  void EndTransaction();
  void BeginStatement(const access::StatementOptions& options);
  void EndStatement();

  // See access::DataSession.
  Status AcquireTransactionSnapshot();
  bool IsSnapshotPinned() const { return snapshot_ != nullptr; }
  Timestamp GetSnapshotTimestamp() const { return snapshot_ ? snapshot_->timestamp() : 0; }
  const access::WriteConflicts* GetWriteConflicts() const {
    return conflicts_.keys.empty() ? nullptr : &conflicts_;
  }
  StatusOr<std::unique_ptr<access::CallResult>> CallRead(const Invocation& invocation);

  // Returns whether the next call is the statement's only one, and reads the present state.
  bool ReadsPresentState() const {
    return is_single_call_ && !has_transaction_snapshot_ && snapshot_ == nullptr &&
           read_timestamp_ == 0;
  }
  // See ReadMerger::Read::copy_output. `result` is from CallRead() for one target, and is unread.
  static std::shared_ptr<const ReadMerger::Chunks> CopyOutput(const access::CallResult& result);

  // Names the transaction's snapshot in `call`, if it has one.
  void FillWriteCall(Call& call) const;
  // Notes the reply to a write call.
  void AddWriteConflicts(const Request& request);

  // Returns false if the snapshot lacks or has lost `partition`.
  bool CanRead(PartitionId partition) const {
    return snapshot_ == nullptr || snapshot_->CanRead(partition);
  }

 private:
  bool NeedsSnapshot(std::span<const access::Target> targets) const;
  bool CanReadAtTimestamp(const Invocation& invocation) const;
  // Returns false if the cluster clock is not running.
  bool TryAcquireClockSnapshot();
  // Returns null unless the snapshot is one of the cluster clock.
  ClockSnapshot* FindClockSnapshot() const;
  // Follows the failure of a read of the clock snapshot in `partition`. Returns whether to repeat
  // the read with the same snapshot, or an error if the partition is unavailable.
  StatusOr<bool> PrepareClockSnapshotRetry(const Status& failure, PartitionId partition,
                                           RetryState& retry);
  Status AcquirePinnedSnapshot(std::span<const access::Target> targets);
  StatusOr<std::optional<ScanAdmission::Ticket>> WaitForScanAdmission(const Invocation& invocation);
  Status SendSnapshotReads(const Invocation& invocation, RequestBatch& batch,
                           StreamReservation& memory);
  Link* FindLink(PartitionId partition) const;
  Status SendReads(const Invocation& invocation, RequestBatch& batch, StreamReservation& memory,
                   PartitionId* refused);

  Router* router_;
  SessionState& state_;
  bool has_transaction_snapshot_ = false;
  bool is_single_call_ = false;
  bool is_restartable_ = false;
  // The statement reads from `snapshot_`, or else at a nonzero `read_timestamp_`.
  std::unique_ptr<ClusterSnapshot> snapshot_;
  Timestamp read_timestamp_ = 0;
  access::WriteConflicts conflicts_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_READ_COORDINATOR_H_
