#include "transaction/participant/versions/partition_history.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace twinleaf::transaction {
namespace {

// A read of a past state indexes the changes of about one segment.
constexpr size_t kMaxSegmentSize = 16 << 10;
// The memory of a change, beside its mutations. A segment that replaces a write set has as much.
constexpr size_t kChangeOverhead = sizeof(WriteSet) + 64;

}  // namespace

void PartitionHistory::AddSegment(std::shared_ptr<storage::RowReader> rows, MonotonicTime now) {
  if (!segments_.empty() && segments_.back().changes.empty() &&
      segments_.back().max_row_timestamp == max_row_timestamp_) {
    // The older snapshot would keep obsolete rows of other partitions.
    segments_.back().rows = std::move(rows);
  } else {
    segments_.push_back({std::move(rows), max_row_timestamp_, now});
  }
}

void PartitionHistory::RaiseMaxTimestamp(Timestamp timestamp) {
  max_row_timestamp_ = std::max(max_row_timestamp_, timestamp);
  max_timestamp_ = std::max(max_timestamp_, timestamp);
}

void PartitionHistory::AddChange(Timestamp timestamp, std::shared_ptr<WriteSet> write_set) {
  RaiseMaxTimestamp(timestamp);
  Segment& segment = segments_.back();
  auto state = registered_states_.lower_bound(timestamp);
  size_t size = kChangeOverhead;
  if (write_set == nullptr) {
    registered_states_.erase(state, registered_states_.end());
  } else {
    for (; state != registered_states_.end(); ++state)
      state->second.write_sets.push_back(write_set);
    size += write_set->batch().size() + write_set->increments.size();
  }
  segment.size += size;
  size_ += size;
  segment.min_change_timestamp = std::min(segment.min_change_timestamp, timestamp);
  segment.changes.push_back({timestamp, std::move(write_set)});
}

// A primary adds each barrier twice: when it appends the record, and when that is applied.
void PartitionHistory::AddSchemaBarrier(Timestamp timestamp, access::TableVersion minimum) {
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  if (minimum.version == 0) return;
  barriers_.insert(std::ranges::upper_bound(barriers_, timestamp, {}, &SchemaBarrier::timestamp),
                   {timestamp, minimum});
}

void PartitionHistory::DropSegments(MonotonicTime min_time,
                                    std::span<const Timestamp> registered_timestamps) {
  std::erase_if(registered_states_, [&](const auto& entry) {
    return !std::ranges::binary_search(registered_timestamps, entry.first);
  });
  for (; segments_.size() > 1 && segments_[1].start_time < min_time; segments_.pop_front()) {
    for (auto timestamp =
             std::ranges::lower_bound(registered_timestamps, segments_[0].max_row_timestamp);
         timestamp != registered_timestamps.end() && *timestamp < segments_[1].max_row_timestamp;
         ++timestamp) {
      if (auto state = FindState(*timestamp)) registered_states_[*timestamp] = *std::move(state);
    }
    size_ -= segments_.front().size;
  }
  const Timestamp min_timestamp = registered_states_.empty() ? segments_.front().max_row_timestamp
                                                             : registered_states_.begin()->first;
  std::erase_if(barriers_,
                [&](const SchemaBarrier& barrier) { return barrier.timestamp <= min_timestamp; });
}

std::optional<PastState> PartitionHistory::FindState(Timestamp timestamp) const {
  auto segment = std::ranges::upper_bound(segments_, timestamp, {}, &Segment::max_row_timestamp);
  if (segment == segments_.begin()) {
    const auto entry = registered_states_.find(timestamp);
    if (entry == registered_states_.end()) return std::nullopt;
    return entry->second;
  }
  PastState state{(--segment)->rows};
  for (; segment != segments_.end(); ++segment) {
    if (segment->min_change_timestamp > timestamp) continue;
    for (const Change& change : segment->changes) {
      if (change.timestamp > timestamp) continue;
      if (change.write_set == nullptr) return std::nullopt;
      state.write_sets.push_back(change.write_set);
    }
  }
  return state;
}

std::shared_ptr<const MinimumSchemaVersions> PartitionHistory::GetMinimumVersions(
    Timestamp timestamp,
    const std::shared_ptr<const MinimumSchemaVersions>& present_versions) const {
  auto barrier = std::ranges::upper_bound(barriers_, timestamp, {}, &SchemaBarrier::timestamp);
  if (barrier == barriers_.end()) return present_versions;
  auto versions = std::make_shared<MinimumSchemaVersions>(*present_versions);
  for (; barrier != barriers_.end(); ++barrier) {
    uint64_t& version = versions->try_emplace(barrier->minimum.table_id, UINT64_MAX).first->second;
    version = std::min(version, barrier->minimum.version - 1);
  }
  return versions;
}

bool PartitionHistory::HasSingleStateFrom(Timestamp timestamp) const {
  return registered_states_.empty() &&
         std::max(timestamp, max_row_timestamp_) == segments_.front().max_row_timestamp;
}

bool PartitionHistory::IsLastSegmentLong() const { return segments_.back().size > kMaxSegmentSize; }

}  // namespace twinleaf::transaction
