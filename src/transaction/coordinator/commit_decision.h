#ifndef TWINLEAF_TRANSACTION_COORDINATOR_COMMIT_DECISION_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_COMMIT_DECISION_H_

#include <span>

#include "transaction/coordinator/request_batch.h"
#include "transaction/coordinator/router.h"

// The second phase of a two-phase commit: finding the outcome, and sending it to the participants.
// `transaction` is a start timestamp of the router's clock. Decisions are repeated in the
// background until every participant has logged them, however long one is unavailable.
namespace twinleaf::transaction {

// A commit for which the coordinator has no refusal, and not all votes.
struct InDoubtTransaction {
  Timestamp transaction = 0;
  Timestamp clock = 0;           // The coordinator's, when it requested the commit.
  Timestamp vote_timestamp = 0;  // The highest of the votes that have arrived.
  PartitionList participants;
  PartitionList missing_votes;  // Not empty.
};

// Returns whether the commit that `request` asked for may or may not have happened. That includes
// an acknowledgement from a primary that is known to have been replaced.
bool IsInDoubt(const Router& router, const Request& request);

// Asks the present primaries for the missing votes. If those take longer than a failover, it asks
// all participants to withdraw theirs, so that a lost pair blocks no rows elsewhere. It announces
// the outcome, also if that is found only after the return. Must be called on a fiber.
// Returns kCommitted, kAborted, or else kExpired or kUnavailable for an unknown outcome.
Resolution ResolveCommit(Router& router, StatementWaiter& waiter, InDoubtTransaction commit);

// Requires a vote of each of `participants`, none of which can be withdrawn any more.
void AnnounceCommit(Router& router, Timestamp transaction, Timestamp commit_timestamp,
                    std::span<const PartitionId> participants);

// Requires that one of `participants` will never have a vote.
void AnnounceAbort(Router& router, Timestamp transaction,
                   std::span<const PartitionId> participants);

// Returns errors::kOutcomeUnknown for kUnavailable or kExpired.
Status MakeOutcomeUnknownError(TransactionState state, PartitionId partition);

// Lets the partition delete the outcome of `transaction`.
void ReleaseOutcome(Router& router, Timestamp transaction, PartitionId partition);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_COMMIT_DECISION_H_
