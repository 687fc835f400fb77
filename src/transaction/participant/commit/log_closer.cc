#include "transaction/participant/commit/log_closer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr int kCloseTickCount = CountTicks(std::chrono::milliseconds(100));
// An archive can restore only up to a timestamp that idle partitions have closed too.
constexpr Duration kArchivedClosePeriod = std::chrono::milliseconds(500);
// The requests of all readers in this time share one close record.
constexpr Duration kRequestDelay = std::chrono::milliseconds(40);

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
  ScheduleIdleClose();
}

void LogCloser::ScheduleIdleClose() {
  const Duration period = shard_->options.idle_close_period;
  idle_timer_.Start(
      shard_->change_log.is_archived() ? std::min(period, kArchivedClosePeriod) : period, [this] {
        ClosePartitions(kMaxTimestamp);
        ScheduleIdleClose();
      });
}

void LogCloser::RequestClose(Timestamp timestamp) {
  shard_->clock.ObserveTimestamp(timestamp);
  requested_timestamp_ = std::max(requested_timestamp_, timestamp);
  if (request_timer_.is_pending()) return;
  request_timer_.Start(kRequestDelay, [this] { ClosePartitions(requested_timestamp_); });
}

bool LogCloser::Tick() {
  const bool has_unclosed_records = std::ranges::any_of(shard_->partitions, [](const auto& entry) {
    return entry.second->limits().HasUnclosedRecords();
  });
  if (has_unclosed_records && ++tick_count_ == kCloseTickCount) {
    tick_count_ = 0;
    ClosePartitions(/*min_timestamp=*/0);
  }
  return has_unclosed_records;
}

void LogCloser::ClosePartitions(Timestamp min_timestamp) {
  // Every branch that is not prepared yet will get a higher timestamp.
  const Timestamp now = shard_->clock.CreateTimestamp();
  const std::chrono::microseconds local_time(shard_->clock.GetWallTimestamp());
  const uint64_t wall_time =
      shard_->control->CorrectWallTime(WallTime(local_time)).time_since_epoch() / 1us;
  const auto oldest_prepares = FindOldestPrepares(shard_->branches);
  for (const auto& [id, partition] : shard_->partitions) {
    const TimestampLimits& limits = partition->limits();
    if (limits.closed_timestamp() >= min_timestamp && !limits.HasUnclosedRecords()) continue;
    const auto oldest = oldest_prepares.find(id);
    const Timestamp timestamp =
        oldest == oldest_prepares.end() ? now : std::min(now, oldest->second - 1);
    // A log that commits nothing gets at most one close record.
    if (timestamp <= limits.closed_timestamp() || !partition->is_writable() ||
        !partition->pipeline().IsCommittedUnderLease(limits.close_lsn())) {
      continue;
    }
    partition->pipeline().PutLater(MetadataKey(MetadataKind::kClosed), timestamp);
    // The record has the wall time of its own timestamp, which a prepared branch can hold back.
    const uint64_t age = std::min(now - timestamp, wall_time);
    partition->AppendRecord(
        {.type = RecordType::kClose, .timestamp = timestamp, .wall_time = wall_time - age},
        Urgency::kLazy);
  }
}

}  // namespace twinleaf::transaction
