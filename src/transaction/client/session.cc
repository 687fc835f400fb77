#include "transaction/client/session.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "transaction/deadlock_error.h"

namespace twinleaf::transaction {
namespace {

// A statement needs room on all of its leaves, so it may sleep several times for each target.
constexpr size_t kAdmissionWaitsPerTarget = 3;
constexpr size_t kMaxAdmissionWaitCount = 600;

}  // namespace

void Session::BeginTransaction(access::Isolation isolation) {
  state_.waiter.interruption = OkStatus();
  is_in_transaction_ = true;
  initial_catalog_version_ = router_->catalog_version();
  is_serializable_ = isolation == access::Isolation::kSerializable;
  reads_.BeginTransaction(isolation == access::Isolation::kRepeatableRead);
}

Status Session::Commit() {
  const std::unique_ptr<OpenTransaction> transaction = std::move(state_.transaction);
  Rollback();
  return transaction == nullptr ? OkStatus() : transaction->Commit(&state_.waiter);
}

void Session::Rollback() {
  is_in_transaction_ = false;
  reads_.EndTransaction();
  state_.transaction = nullptr;
}

void Session::RollbackAndWait() {
  const std::unique_ptr<OpenTransaction> transaction = std::move(state_.transaction);
  Rollback();
  if (transaction != nullptr) transaction->RollbackAndWait(&state_.waiter);
}

Status Session::RollbackToSavepoint(uint64_t savepoint) {
  if (state_.transaction != nullptr) state_.transaction->UndoCalls(savepoint + 1);
  reads_.NoteUndoneWrites();
  return OkStatus();
}

void Session::ReleaseTriedLocks(uint64_t savepoint) {
  if (state_.transaction != nullptr) state_.transaction->ReleaseTriedLocks(savepoint + 1);
}

PartitionId Session::ChooseAvailablePartition() {
  if (state_.transaction != nullptr && state_.transaction->has_branches())
    return state_.transaction->GetAnchor();
  const uint32_t count = std::max(router_->partition_count(), 1U);
  const PartitionId first = (*router_->environment().random)() % count;
  for (PartitionId i = 0; i < router_->partition_count(); ++i) {
    const PartitionId partition = (first + i) % count;
    if (router_->IsAvailable(partition) && reads_.CanRead(partition)) {
      return partition;
    }
  }
  return first;
}

void Session::BeginStatement(const access::StatementOptions& options) {
  is_single_call_ = options.is_single_call;
  reads_.BeginStatement(options);
  needs_outcome_ = options.needs_outcome;
  lost_deadlock_count_ = std::exchange(has_lost_deadlock_, false) ? lost_deadlock_count_ + 1 : 0;
  deadlock_flag_ = lost_deadlock_count_ > 0 ? Call::kIsLastAttempt : 0;
  if (options.restarts_after_deadlock && state_.transaction == nullptr) {
    deadlock_flag_ = Call::kRestartsAfterDeadlock;
  }
  is_admitted_ = false;
  lock_wait_timeout_ = options.lock_wait_timeout;
  first_statement_call_number_ = last_call_number_ + 1;
  state_.waiter.interruption = OkStatus();
  if (options.timeout == Duration::max()) return;
  timeout_timer_.Start(options.timeout, [this] {
    state_.waiter.interruption.Update(
        MakeError(errors::kStatementTimeout,
                  "Query execution was interrupted, maximum statement execution time exceeded"));
    state_.waiter.event.Notify();
  });
}

StatusOr<std::unique_ptr<access::CallResult>> Session::Call(
    const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
    std::span<const access::Target> targets) {
  TL_RETURN_IF_ERROR(state_.failure);
  TL_RETURN_IF_ERROR(state_.waiter.interruption);
  if (state_.transaction != nullptr)
    TL_RETURN_IF_ERROR(state_.NoteFailure(state_.transaction->CheckLinks()));
  for (const access::Target& target : targets) {
    if (target.partition < router_->partition_count()) continue;
    return state_.NoteFailure(
        MakeError(errors::kRetryable, "partition {} is not in the cluster map", target.partition));
  }
  const Invocation invocation{*program, shared_arguments, targets};
  if (!std::exchange(is_admitted_, true))
    TL_RETURN_IF_ERROR(state_.NoteFailure(AdmitCall(invocation)));
  if (state_.transaction != nullptr)
    TL_RETURN_IF_ERROR(state_.NoteFailure(UpgradeLocks(invocation)));
  auto result = program->kind == access::Program::Kind::kWrite
                    ? CallWriteThroughGates(invocation)
                    : reads_.CallRead(program, invocation);
  if (!result.ok()) {
    if (deadlock_flag_ != Call::kRestartsAfterDeadlock || result.status() != MakeDeadlockError()) {
      return state_.NoteFailure(result.status());
    }
    state_.transaction = nullptr;
    has_lost_deadlock_ = true;
    return MakeError(errors::kRestartStatement, "the statement was the victim of a deadlock");
  }
  for (const access::Target& target : targets) router_->NoteSuccess(target.partition);
  return result;
}

Status Session::EnsureFence(access::TableVersion minimum) {
  // The deadlock detector does not know of this wait.
  constexpr Duration kTimeout = std::chrono::seconds(5);
  return state_.NoteFailure(fencer_->EnsureFence(minimum, kTimeout, state_.waiter));
}

Status Session::EndStatement(Status status) {
  timeout_timer_.Cancel();
  state_.waiter.interruption = OkStatus();
  reads_.EndStatement();
  // Entries that were locked one after another can disagree if a failover has freed the first.
  if (HasErrorCode(status, errors::kCorruption) && state_.transaction != nullptr) [[unlikely]] {
    state_.NoteFailure(state_.transaction->CheckPrimaries()).IgnoreError();
  }
  status = state_.NoteFailure(std::move(status));
  if (!state_.failure.ok()) {
    Rollback();
    return std::exchange(state_.failure, OkStatus());
  }
  if (state_.transaction == nullptr) return status;
  if (!is_in_transaction_) {
    if (status.ok()) return Commit();
    RollbackAndWait();
  } else if (!status.ok()) {
    state_.transaction->UndoCalls(first_statement_call_number_);
  }
  return status;
}

void Session::Interrupt() {
  state_.waiter.interruption.Update(
      MakeError(errors::kInterrupted, "Query execution was interrupted"));
  state_.waiter.event.Notify();
}

Status Session::AdmitCall(const Invocation& invocation) {
  // A transaction that holds locks is what others wait for.
  if (state_.transaction != nullptr && state_.transaction->has_branches()) return OkStatus();
  const bool is_scan = invocation.program.kind == access::Program::Kind::kScan;
  int remaining_wait_count = static_cast<int>(
      std::min(kAdmissionWaitsPerTarget * (is_scan ? 1 : invocation.targets.size()),
               kMaxAdmissionWaitCount));
  for (const access::Target& target : invocation.targets) {
    TL_RETURN_IF_ERROR(router_->WaitForAdmission(target.partition, is_scan, &remaining_wait_count));
  }
  return OkStatus();
}

}  // namespace twinleaf::transaction
