#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_BRANCH_SPILLER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_BRANCH_SPILLER_H_

#include <cstddef>

#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Returns whether `branch` should spill before it buffers `next_size` more bytes.
bool ShouldSpillBranch(const ShardState& shard, const Branch& branch, size_t next_size);

// Moves the buffered writes of `branch`, and the locks that nobody waits for, to its SpilledRuns.
// It suspends the fiber. The branch must be running or staging,
// without increments or a commit dependency.
// After an error it still has all its writes and locks.
Status SpillBranch(ShardState& shard, Branch& branch);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_BRANCH_SPILLER_H_
