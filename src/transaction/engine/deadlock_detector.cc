#include "transaction/engine/deadlock_detector.h"

#include <algorithm>
#include <tuple>

#include "transaction/deadlock_error.h"

namespace twinleaf::transaction {
namespace {

// Ends a probe that circles in a cycle without its initiator.
constexpr uint32_t kMaxHopCount = 512;
// A row can have thousands of holders. Its waiters share the first number of probes, and each has
// at least the second. The members of a cycle never leave, so they become the oldest holders.
constexpr size_t kProbeCountPerLock = 1024;
constexpr size_t kMinProbeCountPerWaiter = 8;

TransactionId GetYounger(TransactionId left, TransactionId right) {
  return std::tie(left.start_timestamp, left.coordinator_id) >
                 std::tie(right.start_timestamp, right.coordinator_id)
             ? left
             : right;
}

// Earlier waiters in the queue need no probe: they wait for the same holders.
void SendProbeToHolders(ShardState& shard, const Branch& waiter, DeadlockProbe probe) {
  if (waiter.victim_rank > probe.victim_rank) {
    probe.victim_rank = waiter.victim_rank;
    probe.youngest = waiter.id;
  } else if (waiter.victim_rank == probe.victim_rank) {
    probe.youngest = GetYounger(probe.youngest, waiter.id);
  }
  ++probe.hop_count;
  // A waiter that could share the lock is blocked only by the queue. No client gets an error if its
  // first request times out or starts again.
  const Lock& lock = *waiter.awaited_lock;
  const auto& first = static_cast<const Branch&>(lock.waiters.front());
  if (!lock.is_owner_lock() && lock.mode == access::LockMode::kShared &&
      waiter.awaited_mode == lock.mode &&
      (first.has_short_lock_wait || first.victim_rank > waiter.victim_rank)) {
    probe.target = first.id;
    return HandleDeadlockProbe(shard, probe);
  }
  size_t remaining_count =
      std::max(kProbeCountPerLock / waiter.awaited_lock->waiter_count, kMinProbeCountPerWaiter);
  for (const LockOwner* owner : waiter.awaited_lock->holders) {
    const auto& holder = static_cast<const Branch&>(*owner);
    if (&holder == &waiter || holder.is_prepared()) continue;
    if (remaining_count-- == 0) return;
    probe.target = holder.id;
    if (Peer* peer = shard.FindPeer(holder.peer_id)) peer->channel.Send(probe);
  }
}

}  // namespace

void StartDeadlockProbe(ShardState& shard, const Branch& waiter) {
  SendProbeToHolders(shard, waiter, {waiter.id, waiter.id, waiter.id});
}

// Holders wait at the head of the queue.
void BreakUpgradeDeadlock(ShardState& shard, Branch& waiter) {
  Lock& lock = *waiter.awaited_lock;
  if (lock.waiter_count < 2 || !lock.HasHolder(waiter)) return;
  auto& other = static_cast<Branch&>(*std::next(lock.waiters.begin()));
  if (!lock.HasHolder(other) || other.has_short_lock_wait) return;
  const bool is_victim = waiter.victim_rank == other.victim_rank
                             ? GetYounger(waiter.id, other.id) == waiter.id
                             : waiter.victim_rank > other.victim_rank;
  shard.branches.EndBranch(is_victim ? waiter : other, MakeDeadlockError());
}

void HandleDeadlockProbe(ShardState& shard, DeadlockProbe probe) {
  if (probe.hop_count > kMaxHopCount) return;
  const bool has_returned = probe.target == probe.initiator;
  if (has_returned) probe.initiator = probe.youngest;
  for (const BranchPointer& branch : shard.branches.ListTransaction(probe.target)) {
    if (branch->awaited_lock == nullptr || branch->has_short_lock_wait) continue;
    if (has_returned && probe.target == probe.youngest) {
      shard.branches.EndBranch(*branch, MakeDeadlockError());
    } else {
      SendProbeToHolders(shard, *branch, probe);
    }
  }
}

}  // namespace twinleaf::transaction
