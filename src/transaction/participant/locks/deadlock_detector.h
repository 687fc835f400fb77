#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_DEADLOCK_DETECTOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_DEADLOCK_DETECTOR_H_

#include "transaction/participant/shard_state.h"

// Edge chasing, after Chandy, Misra and Haas. A probe goes from a waiter to the holders of its
// lock, through their coordinators, which know where each transaction is running. A probe that
// returns to its initiator has found a cycle, and continues to the victim on it.
namespace twinleaf::transaction {

// Sends probes for `waiter`, which is waiting for a lock.
void StartDeadlockProbe(ShardState& shard, const Branch& waiter);

// Ends one of them if `waiter` and another holder of its lock both wait for that lock.
void BreakUpgradeDeadlock(ShardState& shard, Branch& waiter);

// Forwards `probe`, or ends the waiting branches of its victim.
void ForwardDeadlockProbe(ShardState& shard, DeadlockProbe probe);

// Returns the LockOwner::victim_rank of a request. A statement that can run again ranks above any
// that cannot, and its rank falls with each deadlock that it has lost, so that it does not starve.
uint8_t GetVictimRank(const LockOptions& options);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_DEADLOCK_DETECTOR_H_
