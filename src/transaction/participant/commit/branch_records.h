#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_RECORDS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_RECORDS_H_

#include <string_view>

#include "transaction/participant/shard_state.h"

// Appends the log records of a branch. No function waits; a returned LSN is that of the record.
namespace twinleaf::transaction {

// Commits `branch`, the only one of its transaction, and makes its writes visible as pending. The
// outcome has `output`, for a coordinator that asks later. A staged branch stays prepared, and
// needs a final record after its writes are applied.
Lsn AppendCommitRecord(ShardState& shard, Branch& branch, std::string_view output);

// Logs the writes and locks of `branch`, which becomes kPrepared at a new timestamp.
Lsn AppendPrepareRecord(ShardState& shard, Branch& branch, const Participants& participants);

// Logs that the vote of the prepared `branch` is counted or withdrawn, as `branch.vote` says.
Lsn AppendVoteRecord(const Branch& branch);

// Logs the outcome that the write set of the prepared `branch` has, and deletes its prepared state.
// The record is lazy: until it is committed, the prepare records determine the outcome.
void AppendFinalRecord(ShardState& shard, const Branch& branch);

// Deletes the `part_count` staged parts of a transaction that has not prepared.
void AppendStagingAbortRecord(Partition& partition, TransactionId id, uint64_t part_count,
                              bool has_runs);

// Appends a record that commits only if no successor has started. The lease does not show that to
// a leaf: a successor skips the wait once the aggregators know it, and may hold the branch.
// The record also raises the ceiling above `id`, so later primaries refuse a WriteAndPrepare that
// is still on its way, for an epoch that the asking leaf does not know.
Lsn AppendLeadershipBarrier(Partition& partition, TransactionId id);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_RECORDS_H_
