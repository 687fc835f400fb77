#include "transaction/participant/change_log_holds.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/cluster_version.h"
#include "topology/cluster_map.h"

namespace twinleaf::transaction {

void ChangeLogHolds::HandleMapChanged(const topology::ClusterState& state) {
  const topology::BinaryLogState log = topology::ReadChangeLogState(state.catalog()).binary_log();
  // An indexer of release 0.4.0 reports nothing.
  if (log.start_timestamp() == 0 || state.cluster_version() < cluster_version::kSafetyFixes ||
      log.loss_epoch_sum() != topology::SumLossEpochs(state)) {
    log_id_ = 0;
    indexed_timestamps_.clear();
  } else if (std::exchange(log_id_, log.id()) != log.id()) {
    indexed_timestamps_.assign(log.parallel_stream_count() + 1, log.start_timestamp());
  }
  ApplyHolds();
}

void ChangeLogHolds::HandleRequest(const topology::ChangeLogRequest& request) {
  const auto& progress = request.index_progress();
  if (progress.log_id() == log_id_ && progress.stream_index() < indexed_timestamps_.size()) {
    indexed_timestamps_[progress.stream_index()] = progress.timestamp();
  }
  if (request.needed_timestamp() != 0) {
    readers_[request.cursor_id()] = {request.needed_timestamp()};
    if (!expiry_timer_.is_pending()) RemoveIdleReaders();
  }
  ApplyHolds();
}

void ChangeLogHolds::RemoveIdleReaders() {
  constexpr Duration kTimeout = std::chrono::seconds(15);
  for (auto reader = readers_.begin(); reader != readers_.end();) {
    reader =
        std::exchange(reader->second.was_used, false) ? std::next(reader) : readers_.erase(reader);
  }
  if (!readers_.empty()) expiry_timer_.Start(kTimeout, [this] { RemoveIdleReaders(); });
  ApplyHolds();
}

void ChangeLogHolds::ApplyHolds() {
  // A reader starts at an earlier ceiling.
  constexpr Duration kMargin = std::chrono::seconds(20);
  if (indexed_timestamps_.empty()) return shard_->log->HoldHistory(WallTime::max());
  Timestamp timestamp = std::ranges::min(indexed_timestamps_);
  for (const auto& [id, reader] : readers_) timestamp = std::min(timestamp, reader.timestamp);
  if (timestamp >= kMaxTimestamp) return shard_->log->HoldHistory(WallTime::max());
  // Segments have the times of the local clock, and commits those of the clock that is furthest
  // ahead.
  const Timestamp now = shard_->clock.CreateTimestamp();
  const Duration age = SubtractTimestamps(now, std::min(now, timestamp));
  shard_->log->HoldHistory(shard_->environment.clock->GetWallTime() - age - kMargin);
}

}  // namespace twinleaf::transaction
