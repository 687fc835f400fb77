#include "transaction/coordinator/open_transaction.h"

#include <algorithm>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "transaction/protocol/lock_promise.h"

namespace twinleaf::transaction {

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
  ExpediteIfContended();
}

// A leaf expedites the coordinator of a lock holder, which alone knows its other participants.
void OpenTransaction::ExpediteIfContended() const {
  if (links_.size() < 2) return;
  rpc::Transport& transport = router_->transport();
  const auto is_contended = [&](const UsedLink& used) {
    return transport.IsExpeditedBy(used.link->channel.endpoint());
  };
  if (std::ranges::none_of(links_, is_contended)) return;
  for (const UsedLink& used : links_) transport.Expedite(used.link->channel.endpoint());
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

void OpenTransaction::AddLockPromises(const Request& request, MonotonicTime send_time) {
  if (router_->transport().GetClusterVersion() < cluster_version::kPeakLoad) return;
  for (const PartitionId partition : request.partitions) {
    promise_end_times_[partition] = send_time + kLockPromiseDuration;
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

void OpenTransaction::AddParticipants(CommitRound& round) const {
  for (const auto& [partition, link] : branch_links_) round.AddParticipant(partition, link);
}

// A replaced primary can still have its lease, and would confirm locks that have passed on.
Status OpenTransaction::CheckPrimaries() const {
  for (const auto& [partition, link] : branch_links_) {
    if (router_->FindLink(partition) != link) return MakeFailedLeafError(partition);
  }
  return CheckLinks();
}

// Only its coordinator can withdraw the votes of a transaction. If that were lost together with a
// participant, the others would keep their locks until the pair returns.
Status OpenTransaction::CheckCoordinatorLocation() const {
  // A master of release 0.4.0 would repeat a refused batch on the leaf without end.
  if (branch_links_.size() == 1 ||
      router_->map()->state().cluster_version() < cluster_version::kSafetyFixes) {
    return OkStatus();
  }
  const topology::Node* node = router_->map()->FindNode(router_->GetNodeId());
  if (node == nullptr || node->role() != topology::Node::LEAF) return OkStatus();
  const auto is_in_own_pair = [node](const auto& branch) {
    const NodeId leaf_id = branch.second->channel.endpoint().node_id;
    return leaf_id == node->id() || leaf_id == node->partner_id();
  };
  if (std::ranges::all_of(branch_links_, is_in_own_pair) ||
      std::ranges::none_of(branch_links_, is_in_own_pair)) {
    return OkStatus();
  }
  return MakeError(errors::kRetryable,
                   "A leaf cannot coordinate a commit in both its own pair and another");
}

Status OpenTransaction::CheckLocks(std::optional<PartitionId> confirmed, StatementWaiter* waiter) {
  TL_RETURN_IF_ERROR(CheckPrimaries());
  const MonotonicTime now = router_->clock().GetMonotonicTime();
  const auto needs_validation = [&](PartitionId partition, MonotonicTime time) {
    const auto promise = promise_end_times_.find(partition);
    return partition != confirmed &&
           (promise == promise_end_times_.end() || promise->second <= time);
  };
  if (std::ranges::none_of(
          branch_links_, [&](const auto& branch) { return needs_validation(branch.first, now); })) {
    return OkStatus();
  }
  // The same round trip renews the promises that are about to expire.
  CommitRound round(router_, waiter, start_timestamp_);
  for (const auto& [partition, link] : branch_links_) {
    if (needs_validation(partition, now + kLockPromiseDuration / 2))
      round.AddParticipant(partition, link);
  }
  TL_RETURN_IF_ERROR(RunLockValidation(round, /*ends_branches=*/false));
  for (const Request& request : round.requests()) AddLockPromises(request, now);
  return OkStatus();
}

Status OpenTransaction::RunLockValidation(CommitRound& round, bool ends_branches) const {
  for (Request& request : round.requests()) {
    router_->StartRequest(request);
    request.link->channel.Send(
        ValidateLocks{request.id, start_timestamp_, round.ListPartitions(request), ends_branches});
  }
  return round.WaitForReplies(/*fails_on_suspicion=*/true);
}

Status OpenTransaction::StageBranches(StatementWaiter* waiter) const {
  CommitRound round(router_, waiter, start_timestamp_);
  AddParticipants(round);
  // One shard stages all its branches before it prepares any.
  if (round.requests().size() == 1) return OkStatus();
  for (Request& request : round.requests()) {
    router_->StartRequest(request);
    request.link->channel.Send(
        StageWrites{request.id, start_timestamp_, round.ListPartitions(request)});
  }
  return round.WaitForReplies(/*fails_on_suspicion=*/false);
}

Status OpenTransaction::Commit(StatementWaiter* waiter) {
  if (!has_writes_) {
    TL_RETURN_IF_ERROR(CheckPrimaries());
    CommitRound round(router_, waiter, start_timestamp_);
    AddParticipants(round);
    return RunLockValidation(round, /*ends_branches=*/true);
  }
  TL_RETURN_IF_ERROR(CheckCoordinatorLocation());
  for (const UsedLink& used : links_) router_->WaitForPrepareCapacity(*used.link);
  router_->cluster_clock().RaiseClockAboveSnapshots();
  TL_RETURN_IF_ERROR(CheckPrimaries());
  if (needs_staging_) TL_RETURN_IF_ERROR(StageBranches(waiter));
  ExpediteIfContended();
  // Beside a write, a branch that only holds locks logs a prepare record too. If it merely
  // confirmed them, a failover could pass them on before the writes are prepared.
  CommitRound round(router_, waiter, start_timestamp_);
  AddParticipants(round);
  const Timestamp clock = router_->clock().CreateTimestamp();
  for (Request& request : round.requests()) {
    request.prepare_count = request.target_indexes.size();
    router_->StartRequest(request);
    CommitRequest fields{request.id, start_timestamp_, round.ListPartitions(request), clock,
                         last_dependent_call_number};
    if (round.participant_count() == 1) {
      request.link->channel.Send(CommitOnePhase{std::move(fields)});
    } else {
      request.link->channel.Send(Prepare{std::move(fields), round.DescribeParticipants(request)});
    }
  }
  return FinishCommit(round, clock);
}

Status OpenTransaction::FinishCommit(CommitRound& round, Timestamp clock) {
  // From here on, the destructor may roll back only if some participant will never have a vote.
  auto links = std::move(links_);
  links_.clear();
  Status status = round.DecideOutcome(clock);
  if (!status.ok() && !HasErrorCode(status, errors::kOutcomeUnknown)) links_ = std::move(links);
  return status;
}

}  // namespace twinleaf::transaction
