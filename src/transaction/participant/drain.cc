#include "transaction/participant/drain.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "io/fiber.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDrainPollPeriod = 2ms;
constexpr Duration kDrainTimeout = 2000ms;
constexpr Duration kSealTimeout = 200ms;
// A drain may hold back new transactions for kMaxAwaitedAge once in this period. A leaf that has
// been stopping for the second time may always do so.
constexpr Duration kLongHoldPeriod = 60s;
constexpr Duration kStopLongHoldDelay = 10s;
// The time for a graceful stop, and the part of it after which a last attempt at a drain begins.
constexpr Duration kStopTimeout = 60s;
constexpr Duration kStopRollbackDelay = 45s;
// A transaction that was held back may have locks that an open one needs, so a drain admits such
// transactions after this time. It doubles, so that slow ones can all end between two admissions.
constexpr Duration kFirstAdmissionDelay = 120ms;
// An admission lasts this long, because the next owner of such a lock can be a newer transaction.
constexpr Duration kAdmissionDuration = 40ms;
constexpr Duration kMaxDrainPause = 8s;
// In a long hold, new transactions wait until the open ones have reached this age. With the rest of
// the drain that is less than the 10 s that a failover may take.
constexpr Duration kMaxAwaitedAge = 8s;

MonotonicTime GetTime(const ShardState& shard) {
  return shard.environment.clock->GetMonotonicTime();
}

bool HasBeenStoppingFor(const ShardState& shard, Duration duration) {
  return shard.stop_time && GetTime(shard) - *shard.stop_time >= duration;
}

bool IsPartnerStopping(const ShardState& shard) {
  const topology::ClusterMap& map = *shard.control->GetMap();
  const topology::Node* node = map.FindNode(shard.control->GetNodeId());
  const topology::Node* partner = node == nullptr ? nullptr : map.FindNode(node->partner_id());
  return partner != nullptr && partner->is_stopping();
}

bool IsOpen(const BranchPointer& branch) { return !branch->has_ended() && !branch->is_prepared(); }

// One call of DrainPartition(). Once it is cancelled, it changes nothing in the partition.
class Drain {
 public:
  Drain(ShardState* shard, Partition* partition) : shard_(*shard), partition_(*partition) {}

  // Returns whether the partition has stopped writing, and can be handed over.
  bool Run() {
    // The log is not re-entered from its own callback.
    io::YieldFiber();
    WaitUntilNoBranchIsOpen();
    if (IsCancelled()) return false;
    partition_.drain().max_start_timestamp = 1;  // Below every transaction.
    for (const BranchPointer& branch : ListBranches()) {
      if (branch->is_prepared()) continue;
      partition_.NoteLostLocks();
      shard_.branches.EndBranch(*branch, MakeLostBranchError(partition_.id()));
    }
    // A snapshot outlives the move if it is sealed, below a ceiling that has been logged here.
    partition_.drain().accepts_pins = false;
    PollUntil(kSealTimeout, [&] { return !partition_.versions().has_subscribers(); });
    if (IsCancelled()) return false;
    // The final ceiling then covers the timestamps of the reads that have begun.
    shard_.clock.CreateTimestamp();
    partition_.StopWriting();
    partition_.pipeline().WaitUntilCommittedUnderLease(partition_.pipeline().last_lsn());
    return !partition_.is_stopped();
  }

 private:
  bool IsCancelled() const {
    return partition_.is_stopped() || partition_.drain().cancellation_count != cancellation_count_;
  }
  bool HasTimedOut() const { return HasBeenStoppingFor(shard_, kStopRollbackDelay); }
  BranchTable::BranchList ListBranches() const { return shard_.branches.ListPartition(partition_); }

  // Returns true once `condition` holds or the drain is cancelled, and false after `timeout`.
  bool PollUntil(Duration timeout, absl::FunctionRef<bool()> condition) const {
    for (const MonotonicTime start_time = GetTime(shard_); !IsCancelled() && !condition();
         io::SleepFiber(kDrainPollPeriod)) {
      if (GetTime(shard_) - start_time >= timeout) return false;
    }
    return true;
  }

  // Also returns if the drain is cancelled or overdue.
  void WaitUntilNoBranchIsOpen() {
    MonotonicTime long_hold_time = GetTime(shard_) + kLongHoldPeriod;
    for (Duration pause = kDrainTimeout;;) {
      const Duration wait_duration = WaitForOpenBranches();
      if (IsCancelled()) return;
      const bool is_long_hold =
          GetTime(shard_) >= long_hold_time || HasBeenStoppingFor(shard_, kStopLongHoldDelay);
      // A hold would have delayed others in vain, and the next one probably would too.
      if (wait_duration > (is_long_hold ? kMaxAwaitedAge : kDrainTimeout) && !HasTimedOut())
        continue;
      HoldBackNewBranches();
      if (is_long_hold) {
        WaitForYoungBranches();
        long_hold_time = GetTime(shard_) + kLongHoldPeriod;
      }
      if (IsCancelled() || (is_long_hold && HasTimedOut()) ||
          std::ranges::none_of(ListBranches(), IsOpen)) {
        return;
      }
      partition_.drain().max_start_timestamp = 0;
      PollUntil(pause, [&] { return HasTimedOut() || ListBranches().empty(); });
      pause = std::min(2 * pause, kMaxDrainPause);
    }
  }

  // Delays no statement. Returns how long it has waited.
  Duration WaitForOpenBranches() {
    const MonotonicTime start_time = GetTime(shard_);
    for (const BranchPointer& branch : ListBranches()) {
      while (!PollUntil(warning_time_ - GetTime(shard_),
                        [&] { return !IsOpen(branch) || HasTimedOut(); })) {
        spdlog::warn("partition {}: its move is waiting for the end of open transactions",
                     partition_.id());
        warning_time_ = GetTime(shard_) + kLongHoldPeriod;
      }
    }
    return GetTime(shard_) - start_time;
  }

  // Prepared branches could move too, but a snapshot that stays here would not learn their outcome.
  void HoldBackNewBranches() {
    const auto is_empty = [&] { return ListBranches().empty(); };
    for (Duration delay = kFirstAdmissionDelay; delay < kDrainTimeout / 2; delay *= 2) {
      partition_.drain().max_start_timestamp = std::numeric_limits<Timestamp>::max();
      if (PollUntil(kAdmissionDuration, is_empty)) return;
      partition_.drain().max_start_timestamp = shard_.clock.CreateTimestamp();
      if (PollUntil(delay, is_empty)) return;
    }
  }

  // New branches must be held back.
  void WaitForYoungBranches() {
    const auto is_young = [&](const BranchPointer& branch) {
      return IsOpen(branch) &&
             branch->id.start_timestamp + kMaxAwaitedAge / 1us > shard_.clock.CreateTimestamp();
    };
    PollUntil(kMaxAwaitedAge, [&] { return std::ranges::none_of(ListBranches(), is_young); });
  }

  ShardState& shard_;
  Partition& partition_;
  const uint64_t cancellation_count_ = partition_.drain().cancellation_count;
  MonotonicTime warning_time_ = GetTime(shard_) + kLongHoldPeriod;
};

}  // namespace

void WaitForReaders(const ShardState& shard) {
  const auto is_idle = [](const auto& entry) {
    return !entry.second->HasRequests() && entry.second->snapshots.empty();
  };
  const MonotonicTime start_time = GetTime(shard);
  const MonotonicTime deadline = shard.stop_time.value_or(start_time) + kStopTimeout;
  while (!std::ranges::all_of(shard.peers, is_idle) &&
         (GetTime(shard) < start_time + kDrainTimeout ||
          (shard.partitions.empty() && GetTime(shard) < deadline && !IsPartnerStopping(shard)))) {
    io::SleepFiber(kDrainPollPeriod);
  }
}

void DrainPartition(ShardState& shard, Partition& partition, Task drained) {
  if (Drain(&shard, &partition).Run()) drained();
}

bool CancelPartitionDrain(Partition& partition) {
  if (!partition.is_writable()) return false;
  ++partition.drain().cancellation_count;
  partition.drain().max_start_timestamp = 0;
  partition.drain().accepts_pins = true;
  return true;
}

}  // namespace twinleaf::transaction
