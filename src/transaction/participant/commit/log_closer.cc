#include "transaction/participant/commit/log_closer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>

namespace twinleaf::transaction {
namespace {

constexpr int kCloseTickCount = CountTicks(std::chrono::milliseconds(100));

// Returns, by partition, the lowest prepare timestamp of a branch whose final record is not
// appended. That includes decided branches: large ones are logged after their decision.
absl::flat_hash_map<PartitionId, Timestamp> FindOldestPrepares(const BranchTable& branches) {
  absl::flat_hash_map<PartitionId, Timestamp> timestamps;
  for (const BranchPointer& branch : branches.ListPrepared()) {
    Timestamp& oldest =
        timestamps.try_emplace(branch->partition->id(), kMaxTimestamp).first->second;
    oldest = std::min(oldest, branch->prepare_timestamp);
  }
  return timestamps;
}

}  // namespace

LogCloser::LogCloser(ShardState* shard) : shard_(shard), idle_timer_(shard->environment.loop) {
  idle_timer_.StartPeriodic(shard->options.idle_close_period,
                            [this] { ClosePartitions(/*includes_idle_partitions=*/true); });
}

bool LogCloser::Tick() {
  const bool has_unclosed_records = std::ranges::any_of(shard_->partitions, [](const auto& entry) {
    return entry.second->limits().HasUnclosedRecords();
  });
  if (has_unclosed_records && ++tick_count_ == kCloseTickCount) {
    tick_count_ = 0;
    ClosePartitions(/*includes_idle_partitions=*/false);
  }
  return has_unclosed_records;
}

void LogCloser::ClosePartitions(bool includes_idle_partitions) {
  // Every branch that is not prepared yet will get a higher timestamp.
  const Timestamp now = shard_->clock.CreateTimestamp();
  const uint64_t wall_time = shard_->clock.GetWallTimestamp();
  const auto oldest_prepares = FindOldestPrepares(shard_->branches);
  for (const auto& [id, partition] : shard_->partitions) {
    const TimestampLimits& limits = partition->limits();
    if (!includes_idle_partitions && !limits.HasUnclosedRecords()) continue;
    const auto oldest = oldest_prepares.find(id);
    const Timestamp timestamp =
        oldest == oldest_prepares.end() ? now : std::min(now, oldest->second - 1);
    // A log that commits nothing gets at most one close record.
    if (timestamp <= limits.closed_timestamp() || !partition->is_writable() ||
        !partition->pipeline().IsCommittedUnderLease(limits.close_lsn())) {
      continue;
    }
    partition->pipeline().PutLater(MetadataKey(MetadataKind::kClosed), timestamp);
    partition->AppendRecord(
        {.type = RecordType::kClose, .timestamp = timestamp, .wall_time = wall_time},
        Urgency::kLazy);
  }
}

}  // namespace twinleaf::transaction
