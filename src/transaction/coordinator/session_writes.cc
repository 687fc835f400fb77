#include <functional>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "transaction/coordinator/commit_decision.h"
#include "transaction/coordinator/session.h"
#include "transaction/protocol/deadlock_error.h"

namespace twinleaf::transaction {
namespace {

using Effect = access::Program::Effect;

class WriteResult final : public access::CallResult {
 public:
  explicit WriteResult(size_t stream_count) : outputs_(stream_count), is_read_(stream_count) {}

  size_t GetStreamCount() const override { return outputs_.size(); }

  StatusOr<std::string_view> ReadChunk(size_t stream_index) override {
    if (std::exchange(is_read_[stream_index], true)) return std::string_view();
    return outputs_[stream_index];
  }

  std::span<std::string> outputs() { return {outputs_.data(), outputs_.size()}; }

 private:
  List<std::string> outputs_;
  List<bool> is_read_;
};

}  // namespace

StatusOr<std::unique_ptr<access::CallResult>> Session::CallWrite(const Invocation& invocation) {
  const size_t target_count = invocation.targets.size();
  auto result = std::make_unique<WriteResult>(target_count);
  if (is_single_call_ && !is_in_transaction_ && state_.transaction == nullptr) {
    const std::optional<Status> status =
        target_count == 1 ? RunAutocommitWrite(invocation, result->outputs().data())
                          : TryInsertAndCommit(invocation);
    if (status && !status->ok()) return *status;
    if (status) return result;
  }
  if (state_.transaction == nullptr)
    state_.transaction = std::make_unique<OpenTransaction>(router_);
  const bool is_lock_only = invocation.program.effect == Effect::kLockOnly;
  if (is_lock_only &&
      std::ranges::count(state_.transaction->lock_program_ids, invocation.program.id) != 0) {
    return result;
  }
  const uint64_t catalog_version = is_lock_only ? router_->catalog_version() : 0;
  ++last_call_number_;
  List<uint32_t> indexes(target_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  Invocation write = invocation;
  write.write_flags = ChooseSharingFlags(invocation);
  Status status;
  if (target_count > 1 && target_count == router_->partition_count()) {
    const auto run_alone = [&](uint32_t index) {
      if (status.ok()) status = RunWrites(write, {index}, result->outputs());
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
  if (status.ok()) status = RunWrites(write, std::move(indexes), result->outputs());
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

uint8_t Session::ChooseSharingFlags(const Invocation& invocation) const {
  const Effect effect = invocation.program.effect;
  if (effect < Effect::kRowChange || !is_in_transaction_ || invocation.targets.size() != 1 ||
      locks_all_copies_)
    return 0;
  return Call::kAllowsEarlyLockRelease |
         (effect == Effect::kIncrement ? Call::kAllowsIncrements : 0);
}

Status Session::UpgradeLocks(const Invocation& invocation) {
  Effect effect = invocation.program.effect;
  // A key of another type can turn the lookup of a row into a scan of all partitions.
  if (effect != Effect::kInsertion && invocation.targets.size() != 1) effect = Effect::kAny;
  if (effect == Effect::kInsertion || effect == Effect::kIncrement) return OkStatus();
  state_.transaction->last_dependent_call_number = last_call_number_;
  TL_RETURN_IF_ERROR(
      UpgradePartitionLocks(invocation.program, state_.transaction->increment_partitions));
  // A previous writer still has its other locks.
  if (effect == Effect::kRowChange) return OkStatus();
  return UpgradePartitionLocks(invocation.program, state_.transaction->early_release_partitions);
}

// One at a time and in the order of the statements, which is the application's lock order.
Status Session::UpgradePartitionLocks(const access::Program& program,
                                      absl::InlinedVector<PartitionId, 4>& partitions) {
  for (; !partitions.empty(); partitions.erase(partitions.begin())) {
    const access::Target target{partitions.front()};
    std::string output;
    TL_RETURN_IF_ERROR(
        RunWrites({program, {}, {&target, 1}, Call::kUpgradesLocks}, {0}, {&output, 1}));
  }
  return OkStatus();
}

transaction::Call Session::MakeWriteCall(Timestamp transaction, uint8_t flags) {
  // Transactions that share a row must not miss each other's later updates.
  const bool keeps_unchanged_rows =
      isolation_ != access::Isolation::kReadCommitted ||
      (state_.transaction != nullptr && !state_.transaction->increment_partitions.empty());
  transaction::Call call{
      .flags = static_cast<uint16_t>(flags | deadlock_flag_ |
                                     (keeps_unchanged_rows ? Call::kKeepsUnchangedRows : 0)),
      .transaction = transaction,
      .clock = router_->clock().latest(),
      .call_number = last_call_number_,
      .lock_wait_milliseconds = static_cast<uint64_t>(std::max<int64_t>(
          std::chrono::duration_cast<std::chrono::milliseconds>(lock_wait_timeout_).count(), 0))};
  reads_.FillWriteCall(call);
  return call;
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
                          std::span<std::string> outputs) {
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
    for (Request& request : batch.requests()) {
      state_.transaction->AddCall(request.link, last_call_number_);
      state_.SendCall(
          invocation,
          MakeWriteCall(state_.transaction->start_timestamp(),
                        invocation.write_flags | (may_hold_locks ? Call::kHoldsLocks : 0)),
          request);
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
      if (locks_all_copies_ && (HasErrorCode(request.status, errors::kRestartStatement) ||
                                request.status == MakeDeadlockError())) {
        contended_copy_ = invocation.GetRefusedPartition(request);
      }
      if (HasErrorCode(request.status, errors::kRetryable)) return request.status;
      if (HasErrorCode(request.status, errors::kInDoubt) ||
          (request.status.ok() && request.outputs.size() != request.target_indexes.size())) {
        return MakeError(errors::kRetryable,
                         "partition {} is unavailable: its leaf has failed; try again",
                         invocation.GetRefusedPartition(request));
      }
      state_.transaction->AddBranches(request);
      reads_.AddWriteConflicts(request);
      if (!request.status.ok()) continue;
      for (size_t i = 0; i < request.outputs.size(); ++i) {
        outputs[request.target_indexes[i]] = std::move(request.outputs[i]);
      }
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
  RequestBatch batch(router_, &state_.waiter);
  List<PartitionId> participants;
  size_t argument_size = 0;
  for (const access::Target& target : invocation.targets) {
    Link* link = router_->FindLink(target.partition);
    argument_size += target.arguments.size();
    if (!IsUsable(link) || !router_->IsConfirmed(*link) || argument_size > kMaxArgumentSize) {
      return std::nullopt;
    }
    batch.AddTarget(link, participants.size());
    participants.push_back(target.partition);
  }
  std::ranges::sort(participants);

  OpenTransaction transaction(router_);
  for (Request& request : batch.requests()) {
    transaction.AddCall(request.link, 0);
    transaction::Call message = MakeWriteCall(transaction.start_timestamp(), Call::kPrepares);
    message.anchor = participants[0];
    if (participants.size() <= kMaxSharedParticipantCount ||
        request.link == router_->FindLink(message.anchor)) {
      message.participants = participants;
    }
    state_.SendCall(invocation, std::move(message), request);
    // The requests of a commit have partition ids as their targets.
    for (uint32_t& index : request.target_indexes) index = invocation.targets[index].partition;
  }
  Status status = transaction.FinishCommit(participants, transaction.start_timestamp(), batch);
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
      state_.SendCall(invocation, MakeWriteCall(transaction, Call::kAutocommit), request);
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
