#include <functional>
#include <numeric>
#include <utility>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "transaction/coordinator/commit_decision.h"
#include "transaction/coordinator/session.h"
#include "transaction/coordinator/write_result.h"
#include "transaction/protocol/deadlock_error.h"
#include "transaction/protocol/transaction_number.h"

namespace twinleaf::transaction {
namespace {

using Effect = access::Program::Effect;

}  // namespace

StatusOr<std::unique_ptr<access::CallResult>> Session::CallWrite(const Invocation& invocation) {
  const size_t target_count = invocation.targets.size();
  auto result = std::make_unique<WriteResult>(&state_, target_count);
  if (is_single_call_ && !is_in_transaction_ && state_.transaction == nullptr) {
    router_->cluster_clock().RaiseClockAboveSnapshots();
    const std::optional<Status> status =
        target_count == 1 ? RunAutocommitWrite(invocation, result->GetLastChunk(0))
                          : TryInsertAndCommit(invocation);
    if (status && !status->ok()) return *status;
    if (status) return result;
  }
  if (state_.transaction == nullptr)
    state_.transaction = std::make_unique<OpenTransaction>(router_);
  if (const auto& hook = state_.transaction->commit_hook) hook->HandleWrite(invocation.program);
  const bool is_lock_only = invocation.program.effect == Effect::kLockOnly;
  if (is_lock_only &&
      std::ranges::count(state_.transaction->lock_program_ids, invocation.program.id) != 0) {
    return result;
  }
  const uint64_t catalog_version = is_lock_only ? router_->catalog_version() : 0;
  if (target_count > 1) MakeLocksRevocable();
  ++last_call_number_;
  List<uint32_t> indexes(target_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  Status status;
  if (target_count > 1 && target_count == router_->partition_count()) {
    const auto run_alone = [&](uint32_t index) {
      if (status.ok()) status = RunWrites(invocation, {index}, *result);
      indexes.erase(indexes.begin() + index);
    };
    // While it waits for the reader of that copy, it holds no other.
    const auto contended = std::ranges::find(
        invocation.targets, contended_copy_.value_or(invocation.targets[0].partition),
        &access::Target::partition);
    if (contended != invocation.targets.begin() && contended != invocation.targets.end()) {
      run_alone(contended - invocation.targets.begin());
    }
    // Two writers of one row of a reference table would each lock some copies and deadlock. This
    // way they queue on the first copy.
    run_alone(0);
  }
  if (status.ok()) status = RunWrites(invocation, std::move(indexes), *result);
  if (status.ok() && is_lock_only) {
    state_.transaction->lock_program_ids.push_back(invocation.program.id);
    if (router_->catalog_version() != catalog_version) {
      return MakeError(errors::kStaleSchema, "the catalog changed during the wait for a lock");
    }
  }
  if (status.ok()) return result;
  state_.transaction->UndoCalls(last_call_number_);
  return status;
}

RowSharing Session::ChooseRowSharing(const Invocation& invocation) const {
  const Effect effect = invocation.program.effect;
  if (effect < Effect::kRowChange || !is_in_transaction_ || invocation.targets.size() != 1 ||
      locks_all_copies_ || deadlock_policy_ == DeadlockPolicy::kRevokeStatementLocks) {
    return RowSharing::kNone;
  }
  return effect == Effect::kIncrement ? RowSharing::kIncrements : RowSharing::kEarlyLockRelease;
}

Status Session::EndRowSharing(const Invocation& invocation) {
  Effect effect = invocation.program.effect;
  // A key of another type can turn the lookup of a row into a scan of all partitions.
  if (effect != Effect::kInsertion && invocation.targets.size() != 1) effect = Effect::kAny;
  if (effect == Effect::kInsertion || effect == Effect::kIncrement) return OkStatus();
  state_.transaction->last_dependent_call_number = last_call_number_;
  TL_RETURN_IF_ERROR(UpgradePartitionLocks(state_.transaction->increment_partitions));
  // A previous writer still has its other locks.
  if (effect == Effect::kRowChange) return OkStatus();
  return UpgradePartitionLocks(state_.transaction->early_release_partitions);
}

// One at a time and in the order of the statements, which is the application's lock order.
Status Session::UpgradePartitionLocks(PartitionList& partitions) {
  const Timestamp transaction = state_.transaction->start_timestamp();
  for (RetryState retry; !partitions.empty();) {
    const PartitionId partition = partitions.front();
    // An open branch cannot move, so there is no other leaf to try.
    Link* link = router_->FindLink(partition);
    if (!IsUsable(link)) return MakeFailedLeafError(partition);
    RequestBatch batch(router_, &state_.waiter);
    batch.AddTarget(link, 0);
    Request& request = batch.requests()[0];
    router_->StartRequest(request, transaction);
    link->channel.Send(
        UpgradeLocks{request.id, transaction, partition, MakeLockOptions(/*may_hold_locks=*/true)});
    const Status status = WaitForWrites(batch);
    // The shard refuses it while its fencing barrier is pending.
    const bool is_refused = HasErrorCode(request.status, errors::kNotServing);
    if (!is_refused) TL_RETURN_IF_ERROR(AddWriteReply(request, partition));
    TL_RETURN_IF_ERROR(status);
    if (is_refused) {
      TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(partition, retry));
    } else {
      partitions.erase(partitions.begin());
      retry = {};
    }
  }
  return OkStatus();
}

LockOptions Session::MakeLockOptions(bool may_hold_locks) const {
  const int64_t timeout_milliseconds = lock_wait_timeout_ / std::chrono::milliseconds(1);
  const bool is_revocable = deadlock_policy_ == DeadlockPolicy::kRevokeStatementLocks;
  return {.timeout_milliseconds = static_cast<uint64_t>(std::max<int64_t>(timeout_milliseconds, 0)),
          .deadlock_policy = deadlock_policy_,
          .may_hold_locks = may_hold_locks,
          .deadlock_count = deadlock_count_,
          .first_revocable_call_number = is_revocable ? first_attempt_call_number_ : 0};
}

void Session::FillWriteCall(Timestamp transaction, bool may_hold_locks, WriteCall& call) const {
  call.transaction = transaction;
  call.clock = router_->clock().latest();
  call.lock_options = MakeLockOptions(may_hold_locks);
  call.admitted_catalog_version = admitted_catalog_version_;
  reads_.FillWriteCall(call);
}

Status Session::AddWriteReply(const Request& request, PartitionId partition) {
  if (locks_all_copies_ && IsDeadlockError(request.status)) contended_copy_ = partition;
  if (HasErrorCode(request.status, errors::kRetryable)) return request.status;
  if (HasErrorCode(request.status, errors::kInDoubt) ||
      (request.status.ok() && request.outputs.size() != request.target_indexes.size())) {
    return MakeError(errors::kRetryable,
                     "partition {} is unavailable: its leaf has failed; try again", partition);
  }
  state_.transaction->AddBranches(request);
  reads_.AddWriteConflicts(request);
  return OkStatus();
}

// Every write is awaited, also after an error, so that the transaction knows all its branches.
// Returns the first error, except a refusal.
Status Session::WaitForWrites(RequestBatch& batch) {
  const Request* failed = batch.Wait(
      true, [](const Request& request) { return request.is_in_flight(); },
      [](const Request& request) {
        return !request.status.ok() && !HasErrorCode(request.status, errors::kNotServing);
      });
  Status status = failed != nullptr ? failed->status : state_.waiter.interruption;
  if (status.ok()) return status;
  for (const Request& request : batch.requests()) {
    if (request.is_in_flight()) request.link->channel.Send(Cancel{request.id});
  }
  batch.WaitForAll();
  return status;
}

Status Session::RunWrites(const Invocation& invocation, List<uint32_t> target_indexes,
                          WriteResult& result) {
  for (RetryState retry; !target_indexes.empty();) {
    RequestBatch batch(router_, &state_.waiter);
    std::optional<PartitionId> refused;
    for (const uint32_t index : target_indexes) {
      const PartitionId partition = invocation.targets[index].partition;
      Link* link = router_->FindLink(partition);
      if (!IsUsable(link)) refused = partition;
      if (refused) break;
      batch.AddTarget(link, index);
    }
    if (refused) {
      TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(*refused, retry));
      continue;
    }
    const bool may_hold_locks = state_.transaction->has_branches() || invocation.targets.size() > 1;
    Write message;
    FillWriteCall(state_.transaction->start_timestamp(), may_hold_locks, message);
    set_transaction_number(MakeTransactionNumber({router_->coordinator_id(), message.transaction}));
    message.call_number = last_call_number_;
    message.row_sharing = ChooseRowSharing(invocation);
    // Transactions that share a row must not miss each other's later updates.
    message.keeps_unchanged_rows = isolation_ != access::Isolation::kReadCommitted ||
                                   !state_.transaction->increment_partitions.empty();
    const MonotonicTime send_time = router_->clock().GetMonotonicTime();
    for (Request& request : batch.requests()) {
      state_.transaction->AddCall(request.link, last_call_number_);
      state_.SendCall(invocation, message, request);
    }
    Status status = WaitForWrites(batch);
    target_indexes.clear();
    for (Request& request : batch.requests()) {
      if (HasErrorCode(request.status, errors::kNotServing)) {
        refused = invocation.GetRefusedPartition(request);
        target_indexes.insert(target_indexes.end(), request.target_indexes.begin(),
                              request.target_indexes.end());
        continue;
      }
      TL_RETURN_IF_ERROR(AddWriteReply(request, invocation.GetRefusedPartition(request)));
      if (!request.status.ok()) continue;
      if (is_in_transaction_) state_.transaction->AddLockPromises(request, send_time);
      result.TakeOutputs(last_call_number_, request);
    }
    TL_RETURN_IF_ERROR(status);
    if (refused) TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(*refused, retry));
  }
  return OkStatus();
}

std::optional<Status> Session::TryInsertAndCommit(const Invocation& invocation) {
  // A large call gains nothing, and its fastest participant would block readers until the slowest
  // is done.
  constexpr size_t kMaxArgumentSize = 256 << 10;
  if (invocation.program.effect != Effect::kInsertion || invocation.targets.empty() ||
      !invocation.shared_arguments.empty()) {
    return std::nullopt;
  }
  size_t argument_size = 0;
  for (const access::Target& target : invocation.targets) {
    Link* link = router_->FindLink(target.partition);
    argument_size += target.arguments.size();
    if (!IsUsable(link) || !router_->IsConfirmed(*link) || argument_size > kMaxArgumentSize) {
      return std::nullopt;
    }
  }
  OpenTransaction transaction(router_);
  CommitRound round(router_, &state_.waiter, transaction.start_timestamp());
  for (const access::Target& target : invocation.targets) {
    round.AddParticipant(target.partition, router_->FindLink(target.partition));
  }
  WriteAndPrepare message;
  FillWriteCall(transaction.start_timestamp(), /*may_hold_locks=*/false, message);
  set_transaction_number(MakeTransactionNumber({router_->coordinator_id(), message.transaction}));
  message.lock_options.may_wait = false;
  for (Request& request : round.requests()) {
    transaction.AddCall(request.link, 0);
    message.participants = round.DescribeParticipants(request);
    state_.SendCall(invocation, message, request);
  }
  Status status = transaction.FinishCommit(round, transaction.start_timestamp());
  const bool needs_ordinary_run = HasErrorCode(status, errors::kLockNotAvailable) ||
                                  HasErrorCode(status, errors::kNotServing) ||
                                  HasErrorCode(status, errors::kRetryable);
  if (needs_ordinary_run) return std::nullopt;
  return status;
}

bool Session::ConfirmLink(Link* link) {
  RequestBatch batch(router_, &state_.waiter);
  batch.AddTarget(link, 0);
  Request& request = batch.requests()[0];
  router_->StartRequest(request);
  link->channel.Send(Ping{.request_id = request.id});
  batch.Wait(
      true, [](const Request& ping) { return !ping.has_reply; }, NeedsRerouting);
  return request.has_reply && request.status.ok();
}

Status Session::RunAutocommitWrite(const Invocation& invocation, std::string* output) {
  const PartitionId partition = invocation.targets[0].partition;
  for (RetryState retry;;) {
    Link* link = router_->FindLink(partition);
    if (IsUsable(link) && (router_->IsConfirmed(*link) || ConfirmLink(link))) {
      // Each attempt is a transaction of its own, so a late copy of an earlier one is refused.
      const Timestamp transaction = router_->clock().CreateTimestamp();
      RequestBatch batch(router_, &state_.waiter);
      batch.AddTarget(link, 0);
      Request& request = batch.requests()[0];
      request.min_commit_timestamp = transaction;
      WriteAndCommit message;
      FillWriteCall(transaction, /*may_hold_locks=*/false, message);
      set_transaction_number(
          MakeTransactionNumber({router_->coordinator_id(), message.transaction}));
      state_.SendCall(invocation, message, request);
      if (!needs_outcome_) {
        batch.Wait(true, std::mem_fn(&Request::is_in_flight), NeedsRerouting);
        if (request.is_in_flight() || IsInDoubt(*router_, request)) {
          return MakeOutcomeUnknownError(TransactionState::kUnavailable, partition);
        }
      }
      WaitForWrites(batch).IgnoreError();
      if (IsInDoubt(*router_, request)) {
        Resolution resolution = ResolveCommit(*router_, state_.waiter,
                                              {.transaction = transaction,
                                               .clock = request.min_commit_timestamp,
                                               .participants = {partition},
                                               .missing_votes = {partition}});
        if (resolution.state == TransactionState::kCommitted) {
          *output = std::move(resolution.output);
          return OkStatus();
        }
        if (resolution.state != TransactionState::kAborted) {
          return MakeOutcomeUnknownError(resolution.state, partition);
        }
      } else if (request.status.ok()) {
        if (!request.outputs.empty()) *output = std::move(request.outputs[0]);
        if (request.has_writes) ReleaseOutcome(*router_, transaction, partition);
        return OkStatus();
      } else if (!HasErrorCode(request.status, errors::kNotServing)) {
        const bool is_cancelled = HasErrorCode(request.status, errors::kInterrupted);
        return is_cancelled && !state_.waiter.interruption.ok() ? state_.waiter.interruption
                                                                : request.status;
      }
    }
    TL_RETURN_IF_ERROR(state_.WaitBeforeRetry(partition, retry));
  }
}

}  // namespace twinleaf::transaction
