#include "transaction/coordinator/open_transaction.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "transaction/coordinator/commit_decision.h"

namespace twinleaf::transaction {
namespace {

Status MakeFailedLeafError(PartitionId partition) {
  return MakeError(errors::kRetryable,
                   "the transaction was rolled back: the leaf of partition {} has failed, does "
                   "not answer or was replaced; try again",
                   partition);
}

// Returns the status of a round without prepare records. `failed` may be null.
Status TranslateFailure(const Request* failed) {
  if (failed == nullptr) return OkStatus();
  if (HasErrorCode(failed->status, errors::kRetryable)) return failed->status;
  return MakeFailedLeafError(failed->target_indexes[0]);
}

// Waits for the read-only votes of `batch`.
Status ConfirmLocks(RequestBatch& batch) {
  return TranslateFailure(batch.Wait(
      false, [](const Request& request) { return request.is_in_flight(); },
      [](const Request& request) { return NeedsRerouting(request) || !request.status.ok(); }));
}

}  // namespace

OpenTransaction::~OpenTransaction() { SendRollbacks(); }

void OpenTransaction::SendRollbacks() {
  for (const UsedLink& used : links_) {
    if (used.link->generation == used.generation) {
      used.link->channel.Send(Rollback{start_timestamp_, 0});
    }
  }
}

void OpenTransaction::RollbackAndWait(StatementWaiter* waiter) {
  SendRollbacks();
  RequestBatch batch(router_, waiter);
  for (const UsedLink& used : links_) {
    if (used.link->generation == used.generation) batch.AddTarget(used.link, 0);
  }
  links_.clear();
  // A shard handles the messages of a link in order.
  for (Request& request : batch.requests()) {
    router_->StartRequest(request);
    request.link->channel.Send(Ping{.request_id = request.id});
  }
  batch.Wait(
      false, [](const Request& ping) { return ping.is_in_flight() && !ping.link->is_suspected; },
      [](const Request&) { return false; });
}

void OpenTransaction::AddCall(Link* link, uint64_t call_number) {
  const auto used = std::ranges::find(links_, link, &UsedLink::link);
  if (used == links_.end()) {
    links_.push_back({link, link->generation, call_number});
  } else {
    // The link may have failed while the transaction had no branch on it.
    *used = {link, link->generation, call_number};
  }
}

void OpenTransaction::AddBranches(const Request& request) {
  has_writes_ |= request.has_writes;
  needs_staging_ |= request.needs_staging;
  for (const PartitionId partition : request.partitions) {
    branch_links_[partition] = request.link;
    if (request.has_commit_dependency) early_release_partitions.push_back(partition);
    if (request.has_increments && std::ranges::count(increment_partitions, partition) == 0) {
      increment_partitions.push_back(partition);
    }
  }
}

Link* OpenTransaction::FindBranchLink(PartitionId partition) const {
  const auto entry = branch_links_.find(partition);
  return entry == branch_links_.end() ? nullptr : entry->second;
}

Status OpenTransaction::CheckLinks() const {
  for (const UsedLink& used : links_) {
    if (used.link->generation == used.generation && !used.link->is_suspected) continue;
    for (const auto& [partition, link] : branch_links_) {
      if (link == used.link) return MakeFailedLeafError(partition);
    }
  }
  return OkStatus();
}

uint64_t OpenTransaction::GetLastCallNumber() const {
  uint64_t call_number = 0;
  for (const UsedLink& used : links_) call_number = std::max(call_number, used.last_call_number);
  return call_number;
}

void OpenTransaction::UndoCalls(uint64_t first_call_number, bool releases_locks) {
  absl::erase_if(copy_positions,
                 [&](const auto& entry) { return entry.second.call_number >= first_call_number; });
  for (const UsedLink& used : links_) {
    if (used.last_call_number < first_call_number) continue;
    const Rollback message{start_timestamp_, first_call_number, releases_locks};
    releases_locks ? used.link->channel.Send(message) : router_->DeferMessage(*used.link, message);
  }
}

void OpenTransaction::SendPrepares(std::span<const PartitionId> participants, Timestamp clock,
                                   RequestBatch& batch) {
  for (const auto& [partition, link] : branch_links_) batch.AddTarget(link, partition);
  for (Request& request : batch.requests()) {
    if (has_writes_) request.prepare_count = request.target_indexes.size();
    router_->StartRequest(request);
    Prepare message{request.id, start_timestamp_, clock, request.target_indexes, GetAnchor()};
    message.last_dependent_call_number = last_dependent_call_number;
    message.is_read_only = !has_writes_;
    if (participants.size() <= kMaxSharedParticipantCount ||
        message.partitions[0] == message.anchor) {
      message.participants.assign(participants.begin(), participants.end());
    }
    request.link->channel.Send(message);
  }
}

// A replaced primary can still have its lease, and would confirm locks that have passed on.
Status OpenTransaction::CheckPrimaries() const {
  for (const auto& [partition, link] : branch_links_) {
    if (router_->FindLink(partition) != link) return MakeFailedLeafError(partition);
  }
  return CheckLinks();
}

Status OpenTransaction::CheckLocks(std::optional<PartitionId> confirmed,
                                   StatementWaiter* waiter) const {
  TL_RETURN_IF_ERROR(CheckPrimaries());
  RequestBatch batch(router_, waiter);
  for (const auto& [partition, link] : branch_links_) {
    if (partition != confirmed) batch.AddTarget(link, partition);
  }
  for (Request& request : batch.requests()) {
    router_->StartRequest(request);
    request.link->channel.Send(Prepare{.request_id = request.id,
                                       .transaction = start_timestamp_,
                                       .partitions = request.target_indexes,
                                       .is_read_only = true,
                                       .keeps_branches = true});
  }
  return ConfirmLocks(batch);
}

Status OpenTransaction::StageBranches(StatementWaiter* waiter) const {
  RequestBatch batch(router_, waiter);
  for (const auto& [partition, link] : branch_links_) batch.AddTarget(link, partition);
  // One shard stages all its branches before it prepares any.
  if (batch.requests().size() == 1) return OkStatus();
  for (Request& request : batch.requests()) {
    router_->StartRequest(request);
    request.link->channel.Send(Prepare{.request_id = request.id,
                                       .transaction = start_timestamp_,
                                       .partitions = request.target_indexes,
                                       .only_stages = true});
  }
  return TranslateFailure(batch.Wait(
      false, [](const Request& request) { return request.is_in_flight(); },
      [](const Request& request) { return !request.status.ok(); }));
}

Status OpenTransaction::Commit(StatementWaiter* waiter) {
  for (const UsedLink& used : links_) {
    if (has_writes_) router_->WaitForPrepareCapacity(*used.link);
  }
  TL_RETURN_IF_ERROR(CheckPrimaries());
  if (needs_staging_ && has_writes_) TL_RETURN_IF_ERROR(StageBranches(waiter));
  // Beside a write, a branch that only holds locks logs a prepare record too. If it merely
  // confirmed them, a failover could pass them on before the writes are prepared.
  absl::InlinedVector<PartitionId, 4> participants;
  for (const auto& [partition, link] : branch_links_) participants.push_back(partition);
  const Timestamp clock = router_->clock().CreateTimestamp();
  RequestBatch batch(router_, waiter);
  SendPrepares(participants, clock, batch);
  return has_writes_ ? FinishCommit(participants, clock, batch) : ConfirmLocks(batch);
}

Status OpenTransaction::FinishCommit(std::span<const PartitionId> participants, Timestamp clock,
                                     RequestBatch& batch) {
  TL_CHECK(!participants.empty() && std::ranges::is_sorted(participants) &&
           clock >= start_timestamp_);
  // From here on, only a participant that will never have a vote allows a rollback.
  auto links = std::exchange(links_, {});
  if (const Request* refusal = batch.Wait(
          false, [](const Request& request) { return request.is_in_flight(); },
          [](const Request& request) {
            return !request.status.ok() && !HasErrorCode(request.status, errors::kInDoubt);
          })) {
    links_ = std::move(links);
    AnnounceAbort(*router_, start_timestamp_, participants);
    return refusal->status;
  }
  InDoubtTransaction commit{.transaction = start_timestamp_, .clock = clock};
  for (const Request& request : batch.requests()) {
    if (IsInDoubt(*router_, request)) {
      commit.missing_votes.insert(commit.missing_votes.end(), request.target_indexes.begin(),
                                  request.target_indexes.end());
    } else {
      commit.vote_timestamp = std::max(commit.vote_timestamp, request.timestamp);
    }
  }
  if (commit.missing_votes.empty()) {
    AnnounceCommit(*router_, start_timestamp_, commit.vote_timestamp, participants);
    return OkStatus();
  }
  commit.participants.assign(participants.begin(), participants.end());
  const PartitionId failed_partition = commit.missing_votes[0];
  const TransactionState state = ResolveCommit(*router_, batch.waiter(), std::move(commit)).state;
  if (state == TransactionState::kCommitted) return OkStatus();
  if (state != TransactionState::kAborted) return MakeOutcomeUnknownError(state, failed_partition);
  links_ = std::move(links);
  return MakeFailedLeafError(failed_partition);
}

}  // namespace twinleaf::transaction
