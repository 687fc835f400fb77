#include "transaction/participant/commit/in_doubt_monitor.h"

#include <chrono>
#include <optional>
#include <span>

namespace twinleaf::transaction {
namespace {

using Action = Resolve::Action;
using namespace std::chrono_literals;

// How long a prepared branch waits for its coordinator's decision.
constexpr int kDecisionTickCount = CountTicks(1000ms);
// How long it waits while the coordinator answers pings. In a burst of commits, a resolution of
// each slow one would multiply the load.
constexpr int kMaxDecisionTickCount = CountTicks(10s);
// Longer than the silence after which a coordinator is pinged.
constexpr int kSilenceTickCount = CountTicks(600ms);
// How long it waits if the coordinator may be gone, and between two attempts at a resolution.
constexpr int kRetryTickCount = CountTicks(100ms);
constexpr Duration kResolutionTimeout = 10s;

void ScheduleNextAttempt(Branch& branch) { branch.ticks_until_resolution = kRetryTickCount; }

// Does nothing while an attempt is in progress.
void LimitResolutionDelay(Branch& branch, int max_tick_count) {
  if (branch.ticks_until_resolution > max_tick_count)
    branch.ticks_until_resolution = max_tick_count;
}

bool HasWithdrawnVote(const Branch& branch) {
  return branch.vote == Vote::kWithdrawn &&
         branch.partition->pipeline().IsCommittedUnderLease(branch.vote_lsn);
}

}  // namespace

void InDoubtMonitor::AwaitDecision(Branch& branch) {
  branch.ticks_until_resolution = kMaxDecisionTickCount;
}

void InDoubtMonitor::ExpediteResolution(Branch& branch) { LimitResolutionDelay(branch, 0); }

void InDoubtMonitor::HandlePeerLost(const Peer& peer) {
  for (const BranchPointer& branch : shard_->branches.ListCoordinator(peer.coordinator_id)) {
    if (branch->is_prepared()) {
      LimitResolutionDelay(*branch, kRetryTickCount);
    } else {
      if (!branch->is_autocommit) branch->partition->NoteLostLocks();
      finalizer_->AbortBranch(branch);
    }
  }
}

bool InDoubtMonitor::Tick() {
  const BranchTable::BranchList branches = shard_->branches.ListPrepared();
  for (const BranchPointer& branch : branches) {
    // It may be waiting for a failover, and then abort.
    branch->offers_early_release = false;
    if (HasWithdrawnVote(*branch)) finalizer_->AbortBranch(branch);
    std::optional<int>& tick_count = branch->ticks_until_resolution;
    if (!tick_count || branch->is_decided() || branch->is_frozen) continue;
    if (*tick_count > kRetryTickCount &&
        *tick_count <= kMaxDecisionTickCount - kDecisionTickCount) {
      const Peer* peer = shard_->FindPeer(branch->peer_id);
      if (peer == nullptr || peer->silent_tick_count >= kSilenceTickCount) tick_count = 0;
    }
    if (--*tick_count > 0) continue;
    tick_count.reset();
    branch->is_anchor() ? ResolveAsAnchor(branch, Action::kQuery) : AskAnchor(branch);
  }
  return !branches.empty();
}

// An outcome is deleted only after every participant has logged it. So if a participant has none
// for that reason, the abort that follows finds no branch anywhere.
// A counted vote cannot be withdrawn, so none is counted while a participant does not answer.
void InDoubtMonitor::ResolveAsAnchor(const BranchPointer& branch, Action action) {
  const auto decide = [this, branch, action](const Resolution& resolution,
                                             std::span<const PartitionId> participants) {
    if (resolution.state == TransactionState::kUnavailable) return ScheduleNextAttempt(*branch);
    if (resolution.state == TransactionState::kPrepared && action == Action::kQuery) {
      return ResolveAsAnchor(branch, Action::kCountVote);
    }
    const bool is_committed = resolution.state == TransactionState::kPrepared ||
                              resolution.state == TransactionState::kCommitted;
    resolver_->Start(is_committed ? Action::kCommit : Action::kAbort, branch->id,
                     resolution.timestamp, participants, kResolutionTimeout,
                     [branch](const Resolution&, auto) { ScheduleNextAttempt(*branch); });
  };
  resolver_->Start(action, branch->id, 0, branch->participants.partitions, kResolutionTimeout,
                   decide);
}

void InDoubtMonitor::AskAnchor(const BranchPointer& branch) {
  resolver_->Start(Action::kQueryAnchor, branch->id, 0, {&branch->participants.anchor, 1},
                   kResolutionTimeout, [this, branch](const Resolution& resolution, auto) {
                     if (resolution.state == TransactionState::kCommitted) {
                       finalizer_->CommitPrepared(branch, resolution.timestamp);
                     } else if (IsAbsent(resolution.state)) {
                       finalizer_->AbortBranchAsPrimary(branch);
                     }
                     ScheduleNextAttempt(*branch);
                   });
}

}  // namespace twinleaf::transaction
