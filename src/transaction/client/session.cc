#include "transaction/client/session.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

constexpr int kMaxAdmissionWaitCount = 3;

}  // namespace

void Session::BeginTransaction(access::Isolation isolation) {
  waiter_.interruption = OkStatus();
  is_in_transaction_ = true;
  isolation_ = isolation;
}

Status Session::Commit() {
  const std::unique_ptr<OpenTransaction> transaction = std::move(transaction_);
  Rollback();
  return transaction == nullptr ? OkStatus() : transaction->Commit(&waiter_);
}

void Session::Rollback() {
  is_in_transaction_ = false;
  snapshot_ = nullptr;
  transaction_ = nullptr;
}

Status Session::AcquireTransactionSnapshot() {
  if (!HasTransactionSnapshot() || snapshot_ != nullptr) return OkStatus();
  return AcquireSnapshot({});
}

Status Session::RollbackToSavepoint(uint64_t savepoint) {
  if (transaction_ != nullptr) transaction_->UndoCalls(savepoint + 1);
  return OkStatus();
}

PartitionId Session::ChooseAvailablePartition() {
  if (transaction_ != nullptr && transaction_->has_branches()) return transaction_->GetAnchor();
  const uint32_t count = std::max(router_->partition_count(), 1U);
  const PartitionId first = (*router_->environment().random)() % count;
  for (PartitionId i = 0; i < router_->partition_count(); ++i) {
    const PartitionId partition = (first + i) % count;
    if (router_->IsAvailable(partition) &&
        (snapshot_ == nullptr || snapshot_->FindLink(partition) != nullptr)) {
      return partition;
    }
  }
  return first;
}

void Session::BeginStatement(const access::StatementOptions& options) {
  is_single_call_ = options.is_single_call;
  is_restartable_ = options.is_restartable;
  read_timestamp_ = 0;
  is_admitted_ = false;
  lock_wait_timeout_ = options.lock_wait_timeout;
  first_statement_call_number_ = last_call_number_ + 1;
  waiter_.interruption = OkStatus();
  if (options.timeout == Duration::max()) return;
  timeout_timer_.Start(options.timeout, [this] {
    waiter_.interruption.Update(
        MakeError(errors::kStatementTimeout,
                  "Query execution was interrupted, maximum statement execution time exceeded"));
    waiter_.event.Notify();
  });
}

StatusOr<std::unique_ptr<access::CallResult>> Session::Call(
    const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
    std::span<const access::Target> targets) {
  TL_RETURN_IF_ERROR(failure_);
  TL_RETURN_IF_ERROR(waiter_.interruption);
  if (transaction_ != nullptr) TL_RETURN_IF_ERROR(NoteFailure(transaction_->CheckLinks()));
  for (const access::Target& target : targets) {
    if (target.partition < router_->partition_count()) continue;
    return NoteFailure(
        MakeError(errors::kRetryable, "partition {} is not in the cluster map", target.partition));
  }
  const Invocation invocation{*program, shared_arguments, targets};
  if (!std::exchange(is_admitted_, true)) TL_RETURN_IF_ERROR(NoteFailure(AdmitCall(invocation)));
  if (transaction_ != nullptr) TL_RETURN_IF_ERROR(NoteFailure(SettleLocks(invocation)));
  auto result =
      program->kind == access::Program::Kind::kWrite ? CallWrite(invocation) : CallRead(invocation);
  if (!result.ok()) return NoteFailure(result.status());
  for (const access::Target& target : targets) router_->NoteSuccess(target.partition);
  return result;
}

Status Session::EndStatement(Status status) {
  timeout_timer_.Cancel();
  waiter_.interruption = OkStatus();
  if (!HasTransactionSnapshot()) snapshot_ = nullptr;
  status = NoteFailure(std::move(status));
  if (!failure_.ok()) {
    Rollback();
    return std::exchange(failure_, OkStatus());
  }
  if (transaction_ == nullptr) return status;
  if (!is_in_transaction_) {
    if (status.ok()) return Commit();
    Rollback();
  } else if (!status.ok()) {
    transaction_->UndoCalls(first_statement_call_number_);
  }
  return status;
}

void Session::Interrupt() {
  waiter_.interruption.Update(MakeError(errors::kInterrupted, "Query execution was interrupted"));
  waiter_.event.Notify();
}

Link* Session::FindPrimaryLink(PartitionId partition) const {
  // Also if the branch is elsewhere: a demoted primary would answer from stale rows.
  return router_->FindLink(partition);
}

void Session::SendCall(const Invocation& invocation, transaction::Call message, Request& request) {
  const bool can_wait_for_locks = invocation.program.kind == access::Program::Kind::kWrite ||
                                  message.HasFlag(Call::kSettlesLocks);
  router_->StartRequest(request, can_wait_for_locks ? message.transaction : 0);
  message.request_id = request.id;
  message.program_slot = router_->DefineProgramOnLink(*request.link, invocation.program);
  message.shared_arguments = invocation.shared_arguments;
  message.targets.reserve(request.target_indexes.size());
  for (const uint32_t index : request.target_indexes) {
    const access::Target& target = invocation.targets[index];
    message.targets.push_back({router_->GetEpoch(target.partition),
                               FindBranchLink(target.partition) != nullptr, target.arguments});
  }
  request.link->channel.Send(message);
}

Status Session::WaitBeforeRetry(PartitionId partition, RetryState& retry) {
  TL_RETURN_IF_ERROR(router_->WaitBeforeRetry(partition, retry));
  if (transaction_ != nullptr) TL_RETURN_IF_ERROR(transaction_->CheckLinks());
  return waiter_.interruption;
}

Status Session::AdmitCall(const Invocation& invocation) {
  // A transaction that holds locks is what others wait for.
  if (transaction_ != nullptr && transaction_->has_branches()) return OkStatus();
  const bool is_scan = invocation.program.kind == access::Program::Kind::kScan;
  int remaining_wait_count = kMaxAdmissionWaitCount;
  for (const access::Target& target : invocation.targets) {
    TL_RETURN_IF_ERROR(router_->WaitForAdmission(target.partition, is_scan, &remaining_wait_count));
  }
  return OkStatus();
}

Status Session::NoteFailure(Status status) {
  if (HasErrorCode(status, errors::kRetryable) || HasErrorCode(status, errors::kOutcomeUnknown)) {
    failure_.Update(status);
    transaction_ = nullptr;
  }
  return status;
}

PartitionId Session::GetRefusedPartition(const Invocation& invocation, const Request& request) {
  return request.partitions.empty() ? invocation.targets[request.target_indexes[0]].partition
                                    : request.partitions[0];
}

}  // namespace twinleaf::transaction
