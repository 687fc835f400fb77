#ifndef TWINLEAF_TRANSACTION_COORDINATOR_COMMIT_ROUND_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_COMMIT_ROUND_H_

#include <cstdint>

#include "transaction/coordinator/request_batch.h"
#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {

// One round of requests to the participants of a transaction, with one request for each leaf shard.
// Every commit with votes ends here, whichever message asks for them.
class CommitRound {
 public:
  // `transaction` is a start timestamp of the router's clock.
  CommitRound(Router* router, StatementWaiter* waiter, Timestamp transaction)
      : router_(*router), transaction_(transaction), batch_(router, waiter) {}

  // Adds the next target. All are added before the first request starts, without a wait in between.
  void AddParticipant(PartitionId partition, Link* link) {
    batch_.AddTarget(link, targets_.size());
    targets_.push_back(partition);
    if (partition < targets_[anchor_index_]) anchor_index_ = targets_.size() - 1;
  }

  // Returns the partitions that `request` goes to.
  PartitionList ListPartitions(const Request& request) const;
  // Returns what the shard of `request` must know about the other participants.
  Participants DescribeParticipants(const Request& request) const;

  // Waits for the votes, finds the outcome if some are missing, and announces it. The requests were
  // sent when the router's clock was `clock`. Returns OK after a commit, errors::kOutcomeUnknown,
  // or else the cause of the abort.
  Status DecideOutcome(Timestamp clock);

  // For a round that logs no vote: waits for the replies until one fails, or until a link is
  // suspected if `fails_on_suspicion` is set. Returns OK or errors::kRetryable.
  Status WaitForReplies(bool fails_on_suspicion);

  size_t participant_count() const { return targets_.size(); }
  List<Request>& requests() { return batch_.requests(); }

 private:
  PartitionList SortParticipants() const;

  Router& router_;
  const Timestamp transaction_;
  PartitionList targets_;  // By Request::target_indexes.
  uint32_t anchor_index_ = 0;
  RequestBatch batch_;
};

// Returns the errors::kRetryable of a transaction that has lost its branch in `partition`.
Status MakeFailedLeafError(PartitionId partition);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_COMMIT_ROUND_H_
