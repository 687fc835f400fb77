#include "transaction/coordinator/session.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "base/overload_error.h"
#include "transaction/protocol/deadlock_error.h"

namespace twinleaf::transaction {

void Session::BeginTransaction(access::Isolation isolation) {
  state_.waiter.interruption = OkStatus();
  is_in_transaction_ = true;
  state_.repair_map = router_->repair_map();
  isolation_ = isolation;
  reads_.BeginTransaction(isolation == access::Isolation::kRepeatableRead);
}

std::unique_ptr<access::CommitHook>* Session::GetCommitHookSlot() {
  if (!is_in_transaction_) return nullptr;
  if (state_.transaction == nullptr)
    state_.transaction = std::make_unique<OpenTransaction>(router_);
  return &state_.transaction->commit_hook;
}

Status Session::RunCommitHook() {
  // A failed call destroys the transaction.
  const std::unique_ptr<access::CommitHook> hook = std::move(state_.transaction->commit_hook);
  if (!hook->IsDue()) return OkStatus();
  BeginStatement({});
  Status status = EndStatement(hook->Run(*this));
  if (!status.ok()) Rollback();
  return status;
}

Status Session::Commit() {
  if (state_.transaction != nullptr && state_.transaction->commit_hook != nullptr) [[unlikely]] {
    TL_RETURN_IF_ERROR(RunCommitHook());
  }
  const std::unique_ptr<OpenTransaction> transaction = std::move(state_.transaction);
  Rollback();
  return transaction == nullptr ? OkStatus() : transaction->Commit(&state_.waiter);
}

void Session::Rollback() {
  EndAdmission();
  is_in_transaction_ = false;
  reference_copy_.reset();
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
  return OkStatus();
}

PartitionId Session::ChooseAvailablePartition() {
  if (state_.transaction != nullptr && state_.transaction->has_branches())
    return ChooseReferenceCopy(state_.transaction->GetAnchor());
  has_chosen_partition_ = true;
  return FindAvailablePartition();
}

PartitionId Session::FindAvailablePartition() {
  const uint32_t count = std::max(router_->partition_count(), 1U);
  const PartitionId first = (*router_->environment().random)() % count;
  PartitionId fallback = first;
  for (PartitionId i = 0; i < router_->partition_count(); ++i) {
    const PartitionId partition = (first + i) % count;
    if (router_->IsAvailable(partition) && !state_.IsClosed(partition) &&
        reads_.CanRead(partition)) {
      if (!router_->HasStalledLeaf(partition)) return partition;
      fallback = partition;
    }
  }
  return fallback;
}

PartitionId Session::ChooseReferenceCopy(PartitionId preferred) {
  if (reference_copy_) return *reference_copy_;
  if (preferred >= router_->partition_count() || router_->IsAvailable(preferred)) {
    reference_copy_ = preferred;
  } else if (state_.transaction != nullptr && state_.transaction->has_branches()) {
    reference_copy_ = state_.transaction->GetAnchor();
  } else {
    reference_copy_ = FindAvailablePartition();
  }
  return *reference_copy_;
}

void Session::BeginStatement(const access::StatementOptions& options) {
  is_single_call_ = options.is_single_call;
  is_restartable_ = options.is_restartable;
  reads_.BeginStatement(options);
  needs_outcome_ = options.needs_outcome;
  state_.is_repair = options.is_repair;
  if (!is_in_transaction_ || state_.repair_map == nullptr) {
    state_.repair_map = router_->repair_map();
  }
  deadlock_policy_ =
      deadlock_count_ > 0 ? DeadlockPolicy::kLastAttempt : DeadlockPolicy::kAbortTransaction;
  if (options.restarts_after_deadlock && state_.transaction == nullptr) {
    deadlock_policy_ = DeadlockPolicy::kRestartStatement;
  }
  restarts_after_deadlock_ = options.restarts_after_deadlock;
  if (options.locks_all_copies) MakeLocksRevocable();
  locks_all_copies_ = options.locks_all_copies;
  lock_wait_timeout_ = options.lock_wait_timeout;
  first_statement_call_number_ = last_call_number_ + 1;
  if (deadlock_count_ == 0) first_attempt_call_number_ = first_statement_call_number_;
  state_.waiter.interruption = OkStatus();
  if (options.timeout == Duration::max()) return;
  timeout_timer_.Start(options.timeout, [this] {
    state_.waiter.interruption.Update(
        MakeError(errors::kStatementTimeout,
                  "Query execution was interrupted, maximum statement execution time exceeded"));
    state_.waiter.event.Notify();
  });
}

void Session::MakeLocksRevocable() {
  if (!restarts_after_deadlock_ || deadlock_policy_ >= DeadlockPolicy::kRestartStatement) return;
  deadlock_policy_ = DeadlockPolicy::kRevokeStatementLocks;
  earlier_lock_program_count_ = state_.transaction->lock_program_ids.size();
}

StatusOr<std::unique_ptr<access::CallResult>> Session::Call(
    const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
    std::span<const access::Target> targets) {
  confirmed_partition_.reset();
  const bool can_use_other_copy = std::exchange(has_chosen_partition_, false) && is_restartable_ &&
                                  targets.size() == 1 &&
                                  program->kind != access::Program::Kind::kWrite;
  TL_RETURN_IF_ERROR(state_.failure);
  TL_RETURN_IF_ERROR(state_.waiter.interruption);
  for (const access::Target& target : targets) {
    if (target.partition < router_->partition_count()) continue;
    return state_.NoteFailure(
        MakeError(errors::kRetryable, "partition {} is not in the cluster map", target.partition));
  }
  state_.running_program = program.get();
  const absl::Cleanup end_call = [this] { state_.running_program = nullptr; };
  for (const access::Target& target : targets) {
    if (state_.IsClosed(target.partition))
      return state_.NoteFailure(state_.CheckIsOpen(target.partition));
  }
  // The tables of a program become part of the prepared state and the commit record of its
  // branches.
  std::optional<access::Program> unlogged_program;
  if (omits_binary_log() && program->kind == access::Program::Kind::kWrite &&
      !program->tables.empty()) [[unlikely]] {
    std::vector<access::TableVersion> tables = program->tables;
    tables.push_back({access::kUnloggedCommitId});
    unlogged_program.emplace(program->kind, std::move(tables), program->code, program->effect);
  }
  const Invocation invocation{unlogged_program ? *unlogged_program : *program, shared_arguments,
                              targets};
  TL_RETURN_IF_ERROR(state_.NoteFailure(ChooseFlow(invocation.program)));
  if (state_.transaction != nullptr) {
    TL_RETURN_IF_ERROR(state_.NoteFailure(state_.transaction->CheckLinks()));
    TL_RETURN_IF_ERROR(state_.NoteFailure(EndRowSharing(invocation)));
  }
  auto result = AdmitAndCall(invocation);
  if (!result.ok()) {
    if (IsDeadlockError(result.status())) NoteDeadlock();
    const auto is_healthy = [&](PartitionId id) {
      return router_->IsAvailable(id) && !router_->HasStalledLeaf(id);
    };
    if (can_use_other_copy && state_.failure.ok() && state_.transaction == nullptr &&
        HasErrorCode(result.status(), errors::kRetryable) && !is_healthy(targets[0].partition) &&
        is_healthy(ChooseAvailablePartition())) {
      return MakeRetryError(access::RetryReason::kPartitionUnavailable,
                            "the chosen partition {} is unavailable", targets[0].partition);
    }
    // The locks of a refused first statement protect nothing, and would keep the scarce memory.
    if (deadlock_policy_ == DeadlockPolicy::kRestartStatement && is_in_transaction_ &&
        HasErrorCode(result.status(), errors::kTransactionTooLarge)) {
      state_.transaction = nullptr;
    }
    if (deadlock_policy_ != DeadlockPolicy::kRestartStatement ||
        result.status() != MakeDeadlockError()) {
      return state_.NoteFailure(result.status());
    }
    state_.transaction = nullptr;
    return MakeDeadlockRestartError();
  }
  for (const access::Target& target : targets) router_->NoteSuccess(target.partition);
  if (program->kind == access::Program::Kind::kWrite && !targets.empty() &&
      program->effect != access::Program::Effect::kLockOnly) {
    ChooseReferenceCopy(targets[0].partition);
    if (targets.size() == 1) confirmed_partition_ = targets[0].partition;
  }
  return result;
}

Status Session::EndStatement(Status status) {
  timeout_timer_.Cancel();
  if (!is_in_transaction_) EndAdmission();
  state_.waiter.interruption = OkStatus();
  reads_.EndStatement();
  status = state_.NoteFailure(std::move(status));
  const bool will_restart = access::NeedsRestart(status);
  if (!will_restart) {
    contended_copy_.reset();
    deadlock_count_ = 0;
  } else if (access::GetRetryReason(status) == access::RetryReason::kDeadlock &&
             deadlock_count_ < UINT8_MAX) {
    ++deadlock_count_;
  }
  // The answer, or the error, may depend on a write that a lost lock would have excluded.
  if (is_in_transaction_ && state_.transaction != nullptr) {
    state_.NoteFailure(state_.transaction->CheckLocks(confirmed_partition_, &state_.waiter))
        .IgnoreError();
  }
  if (state_.transaction == nullptr) reference_copy_.reset();
  if (!state_.failure.ok()) {
    Rollback();
    return std::exchange(state_.failure, OkStatus());
  }
  if (state_.transaction == nullptr) return status;
  if (!is_in_transaction_) {
    if (status.ok()) return Commit();
    RollbackAndWait();
  } else if (!status.ok()) {
    const bool releases_locks =
        will_restart && deadlock_policy_ == DeadlockPolicy::kRevokeStatementLocks;
    state_.transaction->UndoCalls(first_statement_call_number_, releases_locks);
    if (releases_locks) state_.transaction->lock_program_ids.resize(earlier_lock_program_count_);
  }
  return status;
}

void Session::Interrupt() {
  state_.waiter.interruption.Update(
      MakeError(errors::kInterrupted, "Query execution was interrupted"));
  state_.waiter.event.Notify();
}

Status Session::ChooseFlow(const access::Program& program) {
  FlowId& flow = state_.waiter.flow;
  if (is_admitted_) {
    flow.is_admitted = true;
    return OkStatus();
  }
  const auto hash = static_cast<uint32_t>(router_->HasSentProgram(program) ? program.id.first : 0);
  // A shape inside a transaction counts separately.
  flow = {account_id(), hash << 1 | uint32_t{is_in_transaction_}};
  is_admitted_ = router_->call_admission().AdmitTransaction(flow);
  if (is_admitted_) return state_.waiter.interruption;
  return MakeOverloadError("transactions that start like this one need a leaf that is overloaded");
}

void Session::EndAdmission() {
  if (!std::exchange(is_admitted_, false)) return;
  router_->call_admission().RecordTransaction(state_.waiter.flow, state_.called_links);
  state_.called_links.clear();
}

bool Session::CanMergeRead(const Invocation& invocation) const {
  return invocation.program.is_deterministic && invocation.targets.size() == 1 &&
         reads_.ReadsPresentState() && state_.transaction == nullptr &&
         state_.waiter.fencing_token == 0 && state_.repair_map == nullptr && !state_.is_repair;
}

StatusOr<std::unique_ptr<access::CallResult>> Session::AdmitAndCall(const Invocation& invocation) {
  const auto admit = [&] { return state_.WaitForAdmission(invocation.targets); };
  const auto send = [&] {
    return invocation.program.kind == access::Program::Kind::kWrite ? CallWrite(invocation)
                                                                    : reads_.CallRead(invocation);
  };
  if (!CanMergeRead(invocation)) {
    TL_RETURN_IF_ERROR(admit());
    return send();
  }
  const access::Target& target = invocation.targets[0];
  const Link* link = router_->FindLink(target.partition);
  return router_->read_merger().RunRead({{invocation.program.id, account_id(), target.partition,
                                          invocation.shared_arguments, target.arguments},
                                         link != nullptr && link->windows.is_overloaded(),
                                         &state_.waiter,
                                         admit,
                                         send,
                                         ReadCoordinator::CopyOutput});
}

}  // namespace twinleaf::transaction
