#include "transaction/participant/commit/outcome_responder.h"

#include <algorithm>

#include "base/check.h"
#include "topology/partition_rules.h"
#include "transaction/participant/commit/branch_records.h"
#include "transaction/participant/commit/in_doubt_monitor.h"
#include "transaction/resolver.h"

namespace twinleaf::transaction {
namespace {

using Action = Resolve::Action;
using State = Branch::State;

// Finalizes the vote of a prepared branch if `action` asks for that. Returns whether the answer to
// `action` may be kPrepared.
bool FinalizeVote(Branch& branch, Action action) {
  TL_CHECK(!branch.is_decided() && branch.partition->metadata().contains(
                                       MetadataKey(MetadataKind::kPrepared, branch.id).view()),
           "a vote in partition {} has no prepare record", branch.partition->id());
  if (action != Action::kCountVote && action != Action::kWithdrawVote) {
    return branch.vote != Vote::kWithdrawn;
  }
  if (branch.vote == Vote::kRevocable) {
    branch.vote = action == Action::kCountVote ? Vote::kCounted : Vote::kWithdrawn;
    branch.vote_lsn = AppendVoteRecord(branch);
  }
  return branch.vote == Vote::kCounted &&
         branch.partition->pipeline().IsCommittedUnderLease(branch.vote_lsn);
}

// Only a transaction with one participant has an output.
bool NeedsWitnesses(const ShardState& shard, const Peer& peer, const ResolveReply& reply) {
  return (reply.state == TransactionState::kPrepared ||
          reply.state == TransactionState::kCommitted) &&
         reply.partition.output.empty() && shard.IsJobThread(peer);
}

}  // namespace

void OutcomeResponder::HandleResolve(rpc::Endpoint sender, Peer* peer, const Resolve& request) {
  const Requester requester{sender, peer == nullptr ? 0 : peer->id};
  for (const PartitionEpoch target : request.partitions) {
    const auto& partition = shard_->FindPartition(target.id);
    // A primary that is behind the sender's map cannot speak for the terms in between.
    const bool is_serving =
        partition != nullptr && partition->is_writable() && target.epoch <= partition->epoch();
    if (is_serving && (request.action == Action::kCommit || request.action == Action::kAbort)) {
      HandleDecision(requester, partition, request);
    } else if (is_serving && partition->pipeline().HasLease()) {
      HandleQuery(requester, partition, request);
    } else {
      SendReply(requester, {.operation_id = request.operation_id, .partition = {target.id}});
    }
  }
}

void OutcomeResponder::HandleDecision(Requester requester,
                                      const std::shared_ptr<Partition>& partition,
                                      const Resolve& request) {
  const bool is_commit = request.action == Action::kCommit;
  if (const BranchPointer branch =
          shard_->branches.FindBranch(request.transaction, partition->id())) {
    if (is_commit) {
      finalizer_->CommitPrepared(branch, request.timestamp);
    } else if (requester.is_leaf()) {
      finalizer_->AbortBranchAsPrimary(branch);
    } else {
      finalizer_->AbortBranch(branch);
    }
    // The sender asks again.
    if (!branch->has_ended()) return;
  } else if (requester.is_leaf()) {
    AppendLeadershipBarrier(*partition, request.transaction);
  }
  const ResolveReply reply{
      .operation_id = request.operation_id,
      .state = is_commit ? TransactionState::kCommitted : TransactionState::kAborted,
      .partition = {partition->id()}};
  pending_replies_.push_back({requester, partition, partition->pipeline().last_lsn(), reply,
                              request.transaction.start_timestamp});
}

void OutcomeResponder::HandleQuery(Requester requester, const std::shared_ptr<Partition>& partition,
                                   const Resolve& request) {
  const ResolveReply reply = AnswerQuery(*partition, request);
  if (!requester.is_leaf() || !IsAbsent(reply.state)) return SendReply(requester, reply);
  pending_replies_.push_back(
      {requester, partition, AppendLeadershipBarrier(*partition, request.transaction), reply});
}

// "Aborted" needs no record. A prepare needs the open branch, which ends here and does not survive
// a change of primary. A call that commits or prepares by itself is fenced by IsRefused() here, and
// by its epoch or the ceiling later.
ResolveReply OutcomeResponder::AnswerQuery(Partition& partition, const Resolve& request) {
  const TransactionId id = request.transaction;
  ResolveReply reply{request.operation_id, TransactionState::kUnavailable, 0,
                     partition.DescribePosition()};
  if (const BranchPointer branch = shard_->branches.FindBranch(id, partition.id())) {
    if (branch->state() == State::kPreparePending || branch->is_frozen) return reply;
    if (!branch->is_prepared()) {
      finalizer_->AbortBranch(branch);
    } else if (branch->write_set->state() == WriteSet::State::kPrepared &&
               !FinalizeVote(*branch, request.action)) {
      return reply;
    } else if (request.action == Action::kQueryAnchor && branch->is_anchor()) {
      InDoubtMonitor::ExpediteResolution(*branch);
    }
  }
  for (const auto& write_set : partition.versions().write_sets()) {
    if (write_set->transaction != id) continue;
    if (write_set->state() == WriteSet::State::kCommitted) {
      partition.pipeline().ExpediteRecord(partition.pipeline().last_lsn());
    }
    // In any other state a record of the transaction is in flight, and the sender asks again.
    if (write_set->state() == WriteSet::State::kPrepared) {
      reply.state = TransactionState::kPrepared;
      reply.timestamp = write_set->timestamp();
    }
    return reply;
  }
  const auto outcome =
      FindMetadata<OutcomeValue>(partition.metadata(), MetadataKey(MetadataKind::kOutcome, id));
  if (outcome && shard_->options.safeguards.looks_up_outcomes) {
    reply.state = TransactionState::kCommitted;
    reply.timestamp = outcome->timestamp;
    reply.partition.output = outcome->output;
    return reply;
  }
  Timestamp& refusal_timestamp = refusal_timestamps_[id.coordinator_id];
  refusal_timestamp = std::max(refusal_timestamp, id.start_timestamp);
  if (id.start_timestamp <= partition.withheld_timestamp) return reply;
  const auto expiry =
      FindMetadata<Timestamp>(partition.metadata(), MetadataKey(MetadataKind::kExpiry));
  reply.state = expiry && request.timestamp <= *expiry ? TransactionState::kExpired
                                                       : TransactionState::kAborted;
  return reply;
}

void OutcomeResponder::SendReply(Requester requester, ResolveReply reply) {
  if (!requester.is_leaf()) {
    Peer& peer = *shard_->FindPeer(requester.peer_id);
    if (!NeedsWitnesses(*shard_, peer, reply)) return peer.channel.Send(reply);
  } else if (reply.state == TransactionState::kUnavailable) {
    return shard_->SendToLeaf(requester.endpoint, reply);
  }
  // No aggregator learns this position, so the witnesses must be able to veto a stale disk image.
  reply.partition.output = {};
  shard_->log->RunWhenWitnessed(reply.partition.id, [this, requester, reply] {
    if (requester.is_leaf()) return shard_->SendToLeaf(requester.endpoint, reply);
    if (Peer* peer = shard_->FindPeer(requester.peer_id)) peer->channel.Send(reply);
  });
}

void OutcomeResponder::SendPendingReply(const PendingReply& pending) {
  // The replica can have been dropped while the decision's record waited for it.
  ResolveReply reply = pending.reply;
  reply.is_outcome_needed =
      reply.state == TransactionState::kCommitted &&
      pending.start_timestamp <= pending.partition->epoch_timestamp() &&
      HasStaleCopy(shard_->control->GetMap()->GetPartition(pending.partition->id()));
  if (pending.requester.is_leaf()) return SendReply(pending.requester, reply);
  if (Peer* peer = shard_->FindPeer(pending.requester.peer_id)) {
    // The other participants will delete their outcomes, so the coordinator must be able to veto
    // a stale disk image that has only the prepare record.
    reply.partition = pending.partition->DescribePosition();
    if (NeedsWitnesses(*shard_, *peer, reply)) return SendReply(pending.requester, reply);
    peer->channel.DeferMessage(reply);
  }
}

bool OutcomeResponder::Tick() {
  std::erase_if(pending_replies_, [&](const PendingReply& pending) {
    CommitPipeline& pipeline = pending.partition->pipeline();
    if (!pipeline.IsCommittedUnderLease(pending.lsn)) return !pipeline.HasLease();
    SendPendingReply(pending);
    return true;
  });
  return !pending_replies_.empty();
}

void OutcomeResponder::HandleOutcomeRelease(const Peer& peer, const OutcomeRelease& request) {
  if (const auto& partition = shard_->FindPartition(request.partition)) {
    partition->pipeline().DeleteLater(
        MetadataKey(MetadataKind::kOutcome, {peer.coordinator_id, request.transaction}));
  }
}

bool OutcomeResponder::IsRefused(TransactionId id) const {
  if (refusal_timestamps_.empty()) return false;
  const auto entry = refusal_timestamps_.find(id.coordinator_id);
  return entry != refusal_timestamps_.end() && id.start_timestamp <= entry->second;
}

}  // namespace twinleaf::transaction
