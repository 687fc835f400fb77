#ifndef TWINLEAF_TRANSACTION_CLIENT_READ_COORDINATOR_H_
#define TWINLEAF_TRANSACTION_CLIENT_READ_COORDINATOR_H_

#include <memory>
#include <optional>
#include <span>

#include "access/data_session.h"
#include "transaction/client/cluster_snapshot.h"
#include "transaction/client/lazy_snapshot.h"
#include "transaction/client/session_state.h"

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
  bool IsSnapshotPinned() const { return snapshot_ != nullptr || lazy_snapshot_; }
  const access::WriteConflicts* GetWriteConflicts() const {
    return conflicts_.keys.empty() ? nullptr : &conflicts_;
  }
  StatusOr<std::unique_ptr<access::CallResult>> CallRead(
      const std::shared_ptr<const access::Program>& program, const Invocation& invocation);

  // Names the transaction's snapshot in `call`, if it has one.
  void FillWriteCall(Call& call);
  // Notes the reply to a write call.
  void AddWriteConflicts(const Request& request);
  // Earlier reads may have seen those writes, so repeating them can no longer validate them.
  void NoteUndoneWrites() {
    if (lazy_snapshot_) lazy_snapshot_->read_log().MarkIncomplete();
  }

  // Returns false if the snapshot lacks `partition`.
  bool CanRead(PartitionId partition) const {
    return snapshot_ == nullptr || snapshot_->FindLink(partition) != nullptr;
  }

 private:
  bool NeedsSnapshot(std::span<const access::Target> targets) const;
  bool CanReadAtTimestamp(const Invocation& invocation) const;
  Status AcquireSnapshot(std::span<const access::Target> targets);
  Status SendLazyCall(const Invocation& invocation, RequestBatch& batch, PartitionId* refused);
  Status SendLazyReads(const std::shared_ptr<const access::Program>& program,
                       const Invocation& invocation, RequestBatch& batch);
  Status SendSnapshotReads(const Invocation& invocation, RequestBatch& batch);
  Link* FindLink(PartitionId partition) const;
  Status SendReads(const Invocation& invocation, RequestBatch& batch, PartitionId* refused);

  Router* router_;
  SessionState& state_;
  bool has_transaction_snapshot_ = false;
  bool is_single_call_ = false;
  bool is_restartable_ = false;
  // The statement reads from one of the snapshots, or else at a nonzero `read_timestamp_`.
  std::unique_ptr<ClusterSnapshot> snapshot_;
  std::optional<LazySnapshot> lazy_snapshot_;
  Timestamp read_timestamp_ = 0;
  // Of the present call: the limit of the sum of its windows, and Call::window_size.
  size_t max_total_window_size_ = 0;
  size_t window_size_ = 0;
  std::optional<SnapshotPredictor> predictor_;
  // The next transaction is probably the retry, which should not fail again.
  bool has_lazy_snapshot_failed_ = false;
  access::WriteConflicts conflicts_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_READ_COORDINATOR_H_
