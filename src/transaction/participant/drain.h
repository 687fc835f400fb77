#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_DRAIN_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_DRAIN_H_

#include <memory>

#include "base/task.h"
#include "transaction/participant/shard_state.h"

// The waits of a planned move and of a graceful stop. They run on a fiber.
namespace twinleaf::transaction {

// Waits until no request is running and no snapshot is open: up to 60 s after the leaf began to
// stop, but only 2 s if the shard still has primaries, or the partner needs this leaf's restart.
void WaitForReaders(const ShardState& shard);

// Waits for the open transactions, holds back new ones while the rest end, stops writing, and calls
// `drained`. It tries again until that succeeds; only a leaf that has been stopping for 45 s ends
// open transactions. Transactions that are still prepared move with the partition.
void DrainPartition(ShardState& shard, Partition& partition, Task drained);

// Admits new transactions again, and makes DrainPartition() return. Returns false if `partition`
// has already stopped writing. It needs no fiber.
bool CancelPartitionDrain(Partition& partition);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_DRAIN_H_
