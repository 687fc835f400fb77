#include "transaction/coordinator/commit_round.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "transaction/coordinator/commit_decision.h"

namespace twinleaf::transaction {

Status MakeFailedLeafError(PartitionId partition) {
  return MakeError(errors::kRetryable,
                   "the transaction was rolled back: the leaf of partition {} has failed, does "
                   "not answer or was replaced; try again",
                   partition);
}

PartitionList CommitRound::ListPartitions(const Request& request) const {
  PartitionList partitions;
  for (const uint32_t index : request.target_indexes) partitions.push_back(targets_[index]);
  return partitions;
}

PartitionList CommitRound::SortParticipants() const {
  PartitionList partitions = targets_;
  std::ranges::sort(partitions);
  return partitions;
}

Participants CommitRound::DescribeParticipants(const Request& request) const {
  const bool needs_list = targets_.size() <= kMaxSharedParticipantCount ||
                          std::ranges::count(request.target_indexes, anchor_index_) != 0;
  return {targets_[anchor_index_], needs_list ? SortParticipants() : PartitionList()};
}

Status CommitRound::DecideOutcome(Timestamp clock) {
  TL_CHECK(!targets_.empty() && clock >= transaction_);
  InDoubtTransaction commit{
      .transaction = transaction_, .clock = clock, .participants = SortParticipants()};
  // A participant that refuses will never have a vote.
  if (const Request* refusal =
          batch_.Wait(false, std::mem_fn(&Request::is_in_flight), [](const Request& request) {
            return !request.status.ok() && !HasErrorCode(request.status, errors::kInDoubt);
          })) {
    AnnounceAbort(router_, transaction_, commit.participants);
    return refusal->status;
  }
  for (const Request& request : batch_.requests()) {
    if (IsInDoubt(router_, request)) {
      for (const uint32_t index : request.target_indexes)
        commit.missing_votes.push_back(targets_[index]);
    } else {
      commit.vote_timestamp = std::max(commit.vote_timestamp, request.timestamp);
    }
  }
  if (commit.missing_votes.empty()) {
    AnnounceCommit(router_, transaction_, commit.vote_timestamp, commit.participants);
    // A vote reveals no commit, so RequestBatch has not waited for this one.
    if (targets_.size() == 1) return OkStatus();
    for (const Request& request : batch_.requests()) {
      router_.cluster_clock().WaitUntilPassed(
          {request.revealed_time.generation, commit.vote_timestamp});
    }
    return OkStatus();
  }
  const PartitionId failed_partition = commit.missing_votes[0];
  const TransactionState state = ResolveCommit(router_, batch_.waiter(), std::move(commit)).state;
  if (state == TransactionState::kCommitted) return OkStatus();
  return state == TransactionState::kAborted ? MakeFailedLeafError(failed_partition)
                                             : MakeOutcomeUnknownError(state, failed_partition);
}

Status CommitRound::WaitForReplies(bool fails_on_suspicion) {
  const Request* failed =
      batch_.Wait(false, std::mem_fn(&Request::is_in_flight), [&](const Request& request) {
        return !request.status.ok() || (fails_on_suspicion && NeedsRerouting(request));
      });
  if (failed == nullptr) return OkStatus();
  if (HasErrorCode(failed->status, errors::kRetryable) ||
      HasErrorCode(failed->status, errors::kTemporarySpaceFull))
    return failed->status;
  return MakeFailedLeafError(targets_[failed->target_indexes[0]]);
}

}  // namespace twinleaf::transaction
