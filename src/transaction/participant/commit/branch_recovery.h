#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_RECOVERY_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_RECOVERY_H_

#include <memory>

#include "transaction/participant/commit/branch_finalizer.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Restores the prepared branches of a partition that has just started from its metadata, with their
// locks, and deletes the staged parts of the others. Returns false if their rows cannot be read;
// the partition then must not serve.
bool RecoverBranches(ShardState& shard, BranchFinalizer& finalizer,
                     const std::shared_ptr<Partition>& partition);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BRANCH_RECOVERY_H_
