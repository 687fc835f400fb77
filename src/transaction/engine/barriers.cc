#include "transaction/engine/barriers.h"

#include <algorithm>
#include <limits>
#include <string>
#include <vector>

#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollPeriod = 2ms;
constexpr Duration kMaxFencePollPeriod = 50ms;
constexpr Duration kDrainTimeout = 2000ms;
constexpr Duration kSealTimeout = 200ms;
// Above the default lock wait timeout. It keeps an abandoned transaction from preventing a move.
constexpr Duration kMaxMoveDelay = 60s;
// A transaction that was held back may have locks that an open one needs, so a drain admits such
// transactions after this time. It doubles, so that slow ones can all end between two admissions.
constexpr Duration kFirstAdmissionDelay = 120ms;
// An admission lasts this long, because the next owner of such a lock can be a newer transaction.
constexpr Duration kAdmissionDuration = 40ms;
constexpr Duration kMaxDrainPause = 8s;
// After kMaxMoveDelay, new transactions wait until the open ones have reached this age. With the
// rest of the drain that is less than the 10 s that a failover may take.
constexpr Duration kMinRollbackAge = 8s;

// A recovered branch has no list of tables, so it may have used any. The batch of any prepared or
// staged branch was encoded for the change logs of the older version.
bool UsesOlderVersion(const Branch& branch, access::TableVersion minimum) {
  if (branch.peer_id == 0 || branch.is_prepared() || branch.is_staged) return true;
  return std::ranges::any_of(branch.tables, [&](const access::TableVersion& table) {
    return table.table_id == minimum.table_id && table.version < minimum.version;
  });
}

StatusOr<std::string> EncodeRangeDeletions(const Fence& request) {
  std::string batch;
  if (request.ingested_load_id != 0) {
    const KeyRange range = access::GetLoadRange(request.ingested_load_id);
    storage::AppendMutation({storage::Mutation::Kind::kIngest, range.begin, range.end}, &batch);
    return batch;
  }
  for (const Fence::Range& range : request.obsolete_ranges) {
    if (range.begin.empty() || storage::IsMetadataKey(range.begin) || range.end <= range.begin) {
      return MakeError(errors::kInvalidArgument,
                       "an obsolete range needs bounds and must not include metadata keys");
    }
    storage::AppendMutation({storage::Mutation::Kind::kDeleteRange, range.begin, range.end},
                            &batch);
  }
  return batch;
}

MonotonicTime GetTime(const ShardState& shard) {
  return shard.environment.clock->GetMonotonicTime();
}

bool IsStopping(const ShardState& shard) {
  const topology::Node* node = shard.control->GetMap()->FindNode(shard.control->GetNodeId());
  return node != nullptr && node->is_stopping();
}

bool IsOpen(const BranchPointer& branch) { return !branch->has_ended() && !branch->is_prepared(); }

// Delays no statement.
void WaitForOpenBranches(ShardState& shard, const Partition& partition, MonotonicTime deadline) {
  for (const BranchPointer& branch : shard.branches.ListPartition(partition)) {
    while (IsOpen(branch) && GetTime(shard) < deadline && !IsStopping(shard))
      io::SleepFiber(kPollPeriod);
  }
}

// Prepared branches could move too, but a snapshot that stays here would not learn their outcome.
bool WaitUntilEmpty(ShardState& shard, const Partition& partition, Duration timeout) {
  for (const MonotonicTime deadline = GetTime(shard) + timeout;
       !shard.branches.ListPartition(partition).empty(); io::SleepFiber(kPollPeriod)) {
    if (GetTime(shard) >= deadline) return false;
  }
  return true;
}

void HoldBackNewBranches(ShardState& shard, Partition& partition) {
  for (Duration delay = kFirstAdmissionDelay; delay < kDrainTimeout / 2; delay *= 2) {
    partition.drain_timestamp = std::numeric_limits<Timestamp>::max();
    if (WaitUntilEmpty(shard, partition, kAdmissionDuration)) return;
    partition.drain_timestamp = shard.clock.CreateTimestamp();
    if (WaitUntilEmpty(shard, partition, delay)) return;
  }
}

// New branches must be held back.
void WaitForYoungBranches(ShardState& shard, const Partition& partition) {
  const auto is_young = [&](const BranchPointer& branch) {
    return IsOpen(branch) &&
           branch->id.start_timestamp + kMinRollbackAge / 1us > shard.clock.CreateTimestamp();
  };
  const MonotonicTime deadline = GetTime(shard) + kMinRollbackAge;
  while (GetTime(shard) < deadline && !IsStopping(shard) &&
         std::ranges::any_of(shard.branches.ListPartition(partition), is_young)) {
    io::SleepFiber(kPollPeriod);
  }
}

void DrainBranches(ShardState& shard, Partition& partition) {
  const MonotonicTime deadline = GetTime(shard) + kMaxMoveDelay;
  for (Duration pause = kDrainTimeout;; pause = std::min(2 * pause, kMaxDrainPause)) {
    WaitForOpenBranches(shard, partition, deadline);
    HoldBackNewBranches(shard, partition);
    if (std::ranges::none_of(shard.branches.ListPartition(partition), IsOpen) ||
        GetTime(shard) >= deadline || IsStopping(shard)) {
      break;
    }
    partition.drain_timestamp = 0;
    if (WaitUntilEmpty(shard, partition, pause)) break;
  }
  WaitForYoungBranches(shard, partition);
  partition.drain_timestamp = 1;  // Below every transaction.
  for (const BranchPointer& branch : shard.branches.ListPartition(partition)) {
    if (branch->is_prepared()) continue;
    shard.branches.EndBranch(*branch, MakeLostBranchError(partition.id()));
  }
}

}  // namespace

void FencePartitions(ShardState& shard, Peer& peer, const Fence& request) {
  const uint64_t request_id = request.request_id;
  const Operation operation(&shard, peer, request_id);
  const access::TableVersion minimum{request.minimum.id, request.minimum.version};
  const access::TableVersion awaited{minimum.table_id,
                                     request.waits_for_all_versions ? UINT64_MAX : minimum.version};
  const access::LoadId load_id = request.ingested_load_id;
  const StatusOr<std::string> deletions = EncodeRangeDeletions(request);
  if (!deletions.ok()) return operation.SendStatus(deletions.status());
  if (storage::IsMetadataKey(request.change_log.key_prefix)) {
    return operation.SendStatus(
        MakeError(errors::kInvalidArgument, "a change log must not consist of metadata keys"));
  }
  std::vector<std::shared_ptr<Partition>> partitions;
  for (const PartitionEpoch target : request.partitions) {
    partitions.push_back(shard.FindServingPartition(target));
    if (partitions.back() == nullptr) return shard.RefuseRequest(peer, request_id, target.id);
  }
  const auto refuse = [&](const Partition& partition) {
    if (Peer* present_peer = operation.FindPeer()) {
      shard.RefuseRequest(*present_peer, request_id, partition.id());
    }
  };
  for (const auto& partition : partitions) partition->RaiseFence(minimum, request.change_log);
  for (const auto& partition : partitions) {
    for (const BranchPointer& branch : shard.branches.ListPartition(*partition)) {
      for (Duration delay = kPollPeriod; !branch->has_ended() && UsesOlderVersion(*branch, awaited);
           delay = std::min(2 * delay, kMaxFencePollPeriod)) {
        io::SleepFiber(delay);
        if (operation.is_cancelled()) return;
      }
    }
    if (!partition->is_writable()) return refuse(*partition);
    if (load_id != 0 && std::exchange(partition->last_ingested_load_id, load_id) == load_id) {
      continue;
    }
    if (!deletions->empty()) partition->Append(*deletions, {}, 0, Partition::Urgency::kImmediate);
  }
  Reply reply;
  for (const auto& partition : partitions) {
    if (!partition->WaitUntilCanAnswer(partition->last_lsn())) return refuse(*partition);
    reply.partitions.push_back(partition->DescribePosition());
  }
  operation.SendReply(reply);
}

void WaitForReaders(const ShardState& shard) {
  const auto is_idle = [](const auto& entry) {
    return entry.second->operations.empty() && entry.second->snapshots.empty();
  };
  for (Duration elapsed{}; !std::ranges::all_of(shard.peers, is_idle) && elapsed < kDrainTimeout;
       elapsed += kPollPeriod) {
    io::SleepFiber(kPollPeriod);
  }
}

void DrainPartition(ShardState& shard, Partition& partition, Task drained) {
  DrainBranches(shard, partition);
  // A snapshot outlives the move if it is sealed, below a ceiling that has been logged here.
  partition.accepts_pins = false;
  for (Duration elapsed{}; !partition.write_set_subscribers.empty() && elapsed < kSealTimeout;
       elapsed += kPollPeriod) {
    io::SleepFiber(kPollPeriod);
  }
  // The final ceiling then covers the timestamps of the reads that have begun.
  shard.clock.CreateTimestamp();
  partition.StopWriting();
  partition.WaitUntilCanAnswer(partition.last_lsn());
  if (!partition.is_stopped()) drained();
}

}  // namespace twinleaf::transaction
