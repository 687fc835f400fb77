#include "transaction/client/open_transaction.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

// Twice the time that a failover may take, and well below the retention of outcomes.
constexpr Duration kResolutionTimeout = std::chrono::seconds(20);

}  // namespace

OpenTransaction::~OpenTransaction() {
  for (const UsedLink& used : links_) {
    if (used.link->generation == used.generation) {
      used.link->channel.Send(Rollback{start_timestamp_, 0});
    }
  }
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
  for (const PartitionId partition : request.partitions) {
    branch_links_[partition] = request.link;
    if (request.has_previous_writer) handover_partitions.push_back(partition);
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
      if (link != used.link) continue;
      return MakeError(errors::kRetryable,
                       "the transaction was rolled back: the leaf of partition {} has failed or "
                       "does not answer; try again",
                       partition);
    }
  }
  return OkStatus();
}

void OpenTransaction::UndoCalls(uint64_t first_call_number) {
  for (const UsedLink& used : links_) {
    if (used.last_call_number >= first_call_number) {
      router_->Defer(*used.link, Rollback{start_timestamp_, first_call_number});
    }
  }
}

void OpenTransaction::SendPrepares(std::span<const PartitionId> participants, Timestamp clock,
                                   RequestBatch& batch) {
  for (const auto& [partition, link] : branch_links_) batch.AddTarget(link, partition);
  for (Request& request : batch.requests()) {
    router_->StartRequest(request);
    Prepare message{request.id, start_timestamp_, clock, request.target_indexes, GetAnchor()};
    message.last_dependent_call_number = last_dependent_call_number;
    if (message.partitions[0] == message.anchor) {
      message.participants.assign(participants.begin(), participants.end());
    }
    request.link->channel.Send(message);
  }
}

Status OpenTransaction::Commit(StatementWaiter* waiter) {
  TL_RETURN_IF_ERROR(CheckLinks());
  if (!has_writes_) return OkStatus();
  // Branches that only hold locks take part too: their vote shows that they still hold them.
  absl::InlinedVector<PartitionId, 4> participants;
  for (const auto& [partition, link] : branch_links_) participants.push_back(partition);
  const Timestamp clock = router_->clock().CreateTimestamp();
  RequestBatch batch(router_, waiter);
  SendPrepares(participants, clock, batch);
  return FinishCommit(participants, clock, batch);
}

Status OpenTransaction::FinishCommit(std::span<const PartitionId> participants, Timestamp clock,
                                     RequestBatch& batch) {
  // From here on, only a participant that can never be prepared allows a rollback.
  auto links = links_;
  links_.clear();
  if (const Request* refusal = batch.Wait(
          false, [](const Request& request) { return request.is_in_flight(); },
          [](const Request& request) {
            return !request.status.ok() && !HasErrorCode(request.status, kInDoubt);
          })) {
    links_ = std::move(links);
    return refusal->status;
  }
  Timestamp timestamp = 0;
  List<PartitionId> doubtful;
  for (const Request& request : batch.requests()) {
    if (IsInDoubt(*router_, request)) {
      doubtful.insert(doubtful.end(), request.target_indexes.begin(), request.target_indexes.end());
    } else {
      timestamp = std::max(timestamp, request.timestamp);
    }
  }
  if (!doubtful.empty()) {
    const Resolution resolution = ResolveCommit(*router_, start_timestamp_, clock, doubtful);
    if (resolution.state == TransactionState::kAborted) {
      links_ = std::move(links);
      return MakeError(errors::kRetryable,
                       "the transaction was rolled back: the primary of partition {} failed before "
                       "it was prepared; try again",
                       doubtful[0]);
    }
    if (resolution.state != TransactionState::kPrepared &&
        resolution.state != TransactionState::kCommitted) {
      return MakeOutcomeUnknownError(resolution.state, doubtful[0]);
    }
    timestamp = std::max(timestamp, resolution.timestamp);
  }
  if (participants.size() == 1) {
    ForgetOutcome(*router_, start_timestamp_, participants[0]);
    return OkStatus();
  }
  router_->resolver().Start(
      Resolve::Action::kCommit, {router_->coordinator_id(), start_timestamp_}, timestamp,
      participants, kResolutionTimeout,
      [router = router_, transaction = start_timestamp_](const Resolution& resolution,
                                                         std::span<const PartitionId> partitions) {
        if (resolution.state != TransactionState::kCommitted) return;
        for (const PartitionId id : partitions) ForgetOutcome(*router, transaction, id);
      });
  return OkStatus();
}

bool IsInDoubt(const Router& router, const Request& request) {
  if (!request.status.ok()) return HasErrorCode(request.status, kInDoubt);
  return std::ranges::any_of(request.partitions, [&](PartitionId partition) {
    return router.FindLink(partition) != request.link;
  });
}

Resolution ResolveCommit(Router& router, Timestamp transaction, Timestamp clock,
                         std::span<const PartitionId> partitions) {
  // The fiber can be destroyed with its connection while the resolver goes on.
  struct Result {
    io::FiberEvent event;
    Resolution resolution;
  };
  const auto result = std::make_shared<Result>();
  router.resolver().Start(Resolve::Action::kQuery, {router.coordinator_id(), transaction}, clock,
                          partitions, kResolutionTimeout, [result](Resolution resolution, auto) {
                            result->resolution = std::move(resolution);
                            result->event.Notify();
                          });
  result->event.Wait();
  return std::move(result->resolution);
}

Status MakeOutcomeUnknownError(TransactionState state, PartitionId partition) {
  return MakeError(errors::kOutcomeUnknown,
                   "the transaction may or may not be committed: partition {} {}", partition,
                   state == TransactionState::kExpired ? "no longer has its outcome"
                                                       : "did not get a primary in time");
}

void ForgetOutcome(Router& router, Timestamp transaction, PartitionId partition) {
  if (Link* link = router.FindLink(partition)) router.Defer(*link, Forget{partition, transaction});
}

}  // namespace twinleaf::transaction
