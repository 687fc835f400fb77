#include "transaction/participant/locks/deadlock_detector.h"

#include <algorithm>
#include <tuple>

#include "transaction/participant/lock_reporter.h"
#include "transaction/protocol/deadlock_error.h"

namespace twinleaf::transaction {
namespace {

// Ends a probe that circles in a cycle without its initiator.
constexpr uint32_t kMaxHopCount = 512;
// A row can have thousands of holders and waiters. The waiters share the first number of probes,
// and each has at least the second. Each round starts at a random holder, so all get their turn.
constexpr size_t kProbeCountPerLock = 1024;
constexpr size_t kMinProbeCountPerWaiter = 8;

constexpr uint8_t kLastAttemptRank = 0;
constexpr uint8_t kAbortRank = 1;
constexpr uint8_t kMinRestartRank = 2;
constexpr uint8_t kMaxRestartRank = 127;

TransactionId GetYounger(TransactionId left, TransactionId right) {
  return std::tie(left.start_timestamp, left.coordinator_id) >
                 std::tie(right.start_timestamp, right.coordinator_id)
             ? left
             : right;
}

// Returns the DeadlockProbe::blocking_call_number for the wait of `waiter` for `holder`.
uint64_t FindBlockingCall(const Branch& holder, const Branch& waiter) {
  return holder.lock_savepoint_call_number == 0 ||
                 BlocksAtSavepoint(holder, holder.lock_savepoint, waiter)
             ? 0
             : holder.lock_savepoint_call_number;
}

// A new attempt of a statement does not end a cycle through the lock of an earlier statement.
uint8_t GetRankInCycle(const Branch& waiter, uint64_t blocking_call_number) {
  return blocking_call_number < waiter.first_revocable_call_number ? kAbortRank
                                                                   : waiter.victim_rank;
}

void AddVictimCandidate(const Branch& waiter, DeadlockProbe& probe) {
  const uint8_t rank = GetRankInCycle(waiter, probe.blocking_call_number);
  if (rank > probe.victim_rank) {
    probe.victim_rank = rank;
    probe.youngest = waiter.id;
  } else if (rank == probe.victim_rank) {
    probe.youngest = GetYounger(probe.youngest, waiter.id);
  }
}

// Earlier waiters in the queue need no probe: they wait for the same holders.
void SendProbeToHolders(ShardState& shard, const Branch& waiter, DeadlockProbe probe) {
  ++probe.hop_count;
  const Lock& lock = *waiter.awaited_lock;
  // A waiter that could share the lock is blocked only by the queue. No client gets an error if its
  // first request times out or starts again.
  const auto& first_waiter = static_cast<const Branch&>(lock.waiters.front());
  if (!lock.is_owner_lock() && lock.mode == access::LockMode::kShared &&
      waiter.awaited_mode == lock.mode &&
      (first_waiter.has_short_lock_wait ||
       first_waiter.victim_rank > std::min(waiter.victim_rank, kAbortRank))) {
    probe.blocking_call_number = first_waiter.first_revocable_call_number;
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
    probe.blocking_call_number = FindBlockingCall(holder, waiter);
    if (Peer* peer = shard.FindPeer(holder.peer_id)) peer->channel.Send(probe);
  }
}

void AbortVictim(ShardState& shard, Branch& victim, uint8_t rank) {
  RecordDeadlock(shard, victim);
  if (victim.first_revocable_call_number != 0 && rank >= kMinRestartRank) {
    return victim.Interrupt(MakeDeadlockRestartError());
  }
  shard.branches.EndBranch(victim, MakeDeadlockError());
}

}  // namespace

void StartDeadlockProbe(ShardState& shard, const Branch& waiter) {
  DeadlockProbe probe{waiter.id, waiter.id, waiter.id};
  AddVictimCandidate(waiter, probe);
  SendProbeToHolders(shard, waiter, probe);
}

// Holders wait at the head of the queue.
void BreakUpgradeDeadlock(ShardState& shard, Branch& waiter) {
  Lock& lock = *waiter.awaited_lock;
  if (lock.waiter_count < 2 || !lock.HasHolder(waiter)) return;
  auto& other = static_cast<Branch&>(*std::next(lock.waiters.begin()));
  if (!lock.HasHolder(other) || other.has_short_lock_wait) return;
  const uint8_t rank = GetRankInCycle(waiter, FindBlockingCall(waiter, other));
  const uint8_t other_rank = GetRankInCycle(other, FindBlockingCall(other, waiter));
  const bool is_victim =
      rank == other_rank ? GetYounger(waiter.id, other.id) == waiter.id : rank > other_rank;
  AbortVictim(shard, is_victim ? waiter : other, std::max(rank, other_rank));
}

void ForwardDeadlockProbe(ShardState& shard, DeadlockProbe probe) {
  if (probe.hop_count > kMaxHopCount) return;
  const bool has_returned = probe.target == probe.initiator;
  for (const BranchPointer& branch : shard.branches.ListTransaction(probe.target)) {
    if (branch->awaited_lock == nullptr || branch->has_short_lock_wait) continue;
    DeadlockProbe next = probe;
    AddVictimCandidate(*branch, next);
    if (has_returned) next.initiator = next.youngest;
    if (has_returned && next.target == next.youngest) {
      AbortVictim(shard, *branch, next.victim_rank);
    } else {
      SendProbeToHolders(shard, *branch, next);
    }
  }
}

uint8_t GetVictimRank(const LockOptions& options) {
  if (options.deadlock_policy == DeadlockPolicy::kLastAttempt) return kLastAttemptRank;
  if (options.deadlock_policy == DeadlockPolicy::kAbortTransaction) return kAbortRank;
  return std::max<int>(kMaxRestartRank - options.deadlock_count, kMinRestartRank);
}

}  // namespace twinleaf::transaction
