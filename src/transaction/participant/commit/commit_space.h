#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_SPACE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_SPACE_H_

#include <cstdint>
#include <span>

#include "transaction/participant/shard_state.h"

// Refuses commits for which the disk lacks space. That must precede their decision, because a
// failed write of the log or of a flush stops the node. See journal/design/large-commits.md.
namespace twinleaf::transaction {

// For the undecided `branches` of one transaction. Large ones claim their space until
// they end. Small ones can use half of the disk's reserve. Deletions can use what the flushes do
// not need, and the records of schema changes and of the outcomes of loads can use all of it.
Status AdmitCommit(ShardState& shard, std::span<const BranchPointer> branches);

// Sets the claim of `branch` to what `byte_count` bytes of rows need.
void ClaimCommitSpace(ShardState& shard, Branch& branch, uint64_t byte_count);
// Lowers the claim of `branch`, if it has one, when it logs `byte_count` bytes of its rows.
void ReleaseCommitSpace(Branch& branch, uint64_t byte_count);
// Fails with errors::kTemporarySpaceFull if `branch` has a claim and the disk lacks room for the
// claims of the leaf.
Status CheckCommitSpace(const ShardState& shard, const Branch& branch);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_COMMIT_SPACE_H_
