#include "transaction/coordinator/commit_decision.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "io/phase_timer.h"
#include "transaction/recovery/withdrawal_registry.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

using Action = Resolve::Action;
using namespace std::chrono_literals;

// Longer than a failover. With the detection of the failure it is shorter than kOutcomeTimeout, so
// readers of the transaction's rows get no error.
constexpr Duration kVoteTimeout = 2s;
// Twice the time that a failover may take, and well below the retention of outcomes.
constexpr Duration kClientTimeout = 20s;

// The resolver's callbacks share it with the client's fiber, which can end first.
struct ResolutionProgress {
  Router* router = nullptr;
  InDoubtTransaction commit;
  io::FiberEvent event;
  std::optional<Resolution> outcome;
  bool has_requested_withdrawal = false;
  std::shared_ptr<const void> undecided_commits;  // See StatementWaiter.
};

void Decide(ResolutionProgress& progress, Resolution resolution) {
  TL_CHECK(!progress.outcome.has_value(), "a transaction is decided twice");
  const InDoubtTransaction& commit = progress.commit;
  if (resolution.state == TransactionState::kPrepared) {
    resolution.state = TransactionState::kCommitted;
  }
  if (resolution.state == TransactionState::kCommitted) {
    AnnounceCommit(*progress.router, commit.transaction,
                   std::max(commit.vote_timestamp, resolution.timestamp), commit.participants);
  } else if (resolution.state == TransactionState::kAborted) {
    AnnounceAbort(*progress.router, commit.transaction, commit.participants);
  }
  progress.outcome = std::move(resolution);
  progress.undecided_commits = nullptr;
  progress.event.Notify();
}

// Any earlier vote may now be withdrawn, so a commit needs a new answer of every participant.
void RequestWithdrawal(const std::shared_ptr<ResolutionProgress>& progress) {
  const InDoubtTransaction& commit = progress->commit;
  progress->has_requested_withdrawal = true;
  progress->router->resolver().Start(
      Action::kWithdrawVote, {progress->router->coordinator_id(), commit.transaction}, commit.clock,
      commit.participants, Resolver::kNoTimeout,
      [progress](Resolution resolution, auto) { Decide(*progress, std::move(resolution)); });
}

}  // namespace

bool IsInDoubt(const Router& router, const Request& request) {
  if (!request.status.ok()) return HasErrorCode(request.status, errors::kInDoubt);
  return std::ranges::any_of(request.partitions, [&](PartitionId partition) {
    return router.FindLink(partition) != request.link;
  });
}

Resolution ResolveCommit(Router& router, StatementWaiter& waiter, InDoubtTransaction commit) {
  TL_CHECK(!commit.missing_votes.empty() &&
           commit.missing_votes.size() <= commit.participants.size());
  const auto progress = std::make_shared<ResolutionProgress>();
  progress->router = &router;
  progress->commit = std::move(commit);
  progress->undecided_commits = waiter.undecided_commits.expired()
                                    ? std::make_shared<const bool>()
                                    : waiter.undecided_commits.lock();
  waiter.undecided_commits = progress->undecided_commits;
  router.resolver().Start(Action::kQuery, {router.coordinator_id(), progress->commit.transaction},
                          progress->commit.clock, progress->commit.missing_votes, kVoteTimeout,
                          [progress](Resolution resolution, auto) {
                            resolution.state == TransactionState::kUnavailable
                                ? RequestWithdrawal(progress)
                                : Decide(*progress, std::move(resolution));
                          });
  const io::PhaseScope phase(Phase::kClusterWait);
  WaitUntil(router.environment().loop, progress->event, kClientTimeout,
            [&] { return progress->outcome.has_value(); });
  Resolution outcome = std::move(progress->outcome).value_or(Resolution());
  if (outcome.state == TransactionState::kCommitted) {
    router.cluster_clock().WaitUntilCommitHasPassed(
        progress->commit.transaction, std::max(progress->commit.vote_timestamp, outcome.timestamp));
  }
  const PartitionList& participants = progress->commit.participants;
  if (outcome.state == TransactionState::kAborted && progress->has_requested_withdrawal &&
      participants.size() > 1 &&
      !RegisterWithdrawal(router.recovery_client(),
                          {router.coordinator_id(), progress->commit.transaction},
                          participants[0])) {
    return {};
  }
  return outcome;
}

void AnnounceCommit(Router& router, Timestamp transaction, Timestamp commit_timestamp,
                    std::span<const PartitionId> participants) {
  if (participants.size() == 1) return ReleaseOutcome(router, transaction, participants[0]);
  router.resolver().Start(Action::kCommit, {router.coordinator_id(), transaction}, commit_timestamp,
                          participants, Resolver::kNoTimeout,
                          [&router, transaction](const Resolution& resolution,
                                                 std::span<const PartitionId> partitions) {
                            if (resolution.state != TransactionState::kCommitted) return;
                            if (resolution.is_outcome_needed) return;
                            for (const PartitionId id : partitions) {
                              ReleaseOutcome(router, transaction, id);
                            }
                          });
}

void AnnounceAbort(Router& router, Timestamp transaction,
                   std::span<const PartitionId> participants) {
  if (participants.size() == 1) return;
  router.resolver().Start(Action::kAbort, {router.coordinator_id(), transaction}, 0, participants,
                          Resolver::kNoTimeout, [](const Resolution&, auto) {});
}

Status MakeOutcomeUnknownError(TransactionState state, PartitionId partition) {
  return MakeError(errors::kOutcomeUnknown,
                   "the transaction may or may not be committed: partition {} {}", partition,
                   state == TransactionState::kExpired ? "no longer has its outcome"
                                                       : "did not get a primary in time");
}

void ReleaseOutcome(Router& router, Timestamp transaction, PartitionId partition) {
  if (Link* link = router.FindLink(partition))
    router.DeferMessage(*link, OutcomeRelease{partition, transaction});
}

}  // namespace twinleaf::transaction
