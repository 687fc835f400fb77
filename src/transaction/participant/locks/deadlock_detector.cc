#include "transaction/participant/locks/deadlock_detector.h"

#include <algorithm>
#include <tuple>

#include "transaction/protocol/deadlock_error.h"

namespace twinleaf::transaction {
namespace {

// Ends a probe that circles in a cycle without its initiator.
constexpr uint32_t kMaxHopCount = 512;
// A row can have thousands of holders and waiters. The waiters share the first number of probes,
// and each has at least the second. Each round starts at a random holder, so all get their turn.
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
  const Lock& lock = *waiter.awaited_lock;
  // A waiter that could share the lock is blocked only by the queue. No client gets an error if its
  // first request times out or starts again.
  const auto& first_waiter = static_cast<const Branch&>(lock.waiters.front());
  if (!lock.is_owner_lock() && lock.mode == access::LockMode::kShared &&
      waiter.awaited_mode == lock.mode &&
      (first_waiter.has_short_lock_wait || first_waiter.victim_rank > waiter.victim_rank)) {
    probe.target = first_waiter.id;
    return ForwardDeadlockProbe(shard, probe);
  }
  const size_t holder_count = lock.holders.size();
  const size_t probe_count = std::min(
      holder_count, std::max(kProbeCountPerLock / lock.waiter_count, kMinProbeCountPerWaiter));
  const size_t first =
      probe_count == holder_count ? 0 : (*shard.environment.random)() % holder_count;
  for (size_t i = first; i < first + probe_count; ++i) {
    const auto& holder = static_cast<const Branch&>(*lock.holders[i % holder_count]);
    if (&holder == &waiter || holder.is_prepared()) continue;
    probe.target = holder.id;
    if (Peer* peer = shard.FindPeer(holder.peer_id)) peer->channel.Send(probe);
  }
}

void AbortVictim(ShardState& shard, Branch& victim) {
  if (victim.has_revocable_locks) return victim.Interrupt(MakeDeadlockRestartError());
  shard.branches.EndBranch(victim, MakeDeadlockError());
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
  AbortVictim(shard, is_victim ? waiter : other);
}

void ForwardDeadlockProbe(ShardState& shard, DeadlockProbe probe) {
  if (probe.hop_count > kMaxHopCount) return;
  const bool has_returned = probe.target == probe.initiator;
  if (has_returned) probe.initiator = probe.youngest;
  for (const BranchPointer& branch : shard.branches.ListTransaction(probe.target)) {
    if (branch->awaited_lock == nullptr || branch->has_short_lock_wait) continue;
    if (has_returned && probe.target == probe.youngest) {
      AbortVictim(shard, *branch);
    } else {
      SendProbeToHolders(shard, *branch, probe);
    }
  }
}

}  // namespace twinleaf::transaction
