#include "transaction/engine/version_history.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace twinleaf::transaction {
namespace {

// Bounds the sets that a read must index.
constexpr size_t kMaxSegmentLength = 32;

}  // namespace

bool VersionHistory::NeedsSegment() const {
  return is_enabled() &&
         (segments_.empty() || segments_.back().later_sets.size() >= kMaxSegmentLength);
}

void VersionHistory::StartSegment(std::shared_ptr<storage::RowReader> rows,
                                  Timestamp max_timestamp) {
  TL_CHECK(segments_.empty() || segments_.back().max_timestamp <= max_timestamp);
  // An old snapshot of the row store keeps the garbage of all its partitions.
  if (!segments_.empty() && segments_.back().later_sets.empty()) segments_.pop_back();
  segments_.push_back({std::move(rows), max_timestamp});
}

void VersionHistory::AddAppliedSet(const std::shared_ptr<WriteSet>& write_set) {
  if (segments_.empty()) return;
  const size_t size = sizeof(WriteSet) + write_set->batch().size() + write_set->increments.size();
  segments_.back().later_sets.push_back(write_set);
  segments_.back().size += size;
  size_ += size;
  while (size_ > max_size_) DropOldestSegment();
}

void VersionHistory::Clear() {
  segments_.clear();
  size_ = 0;
}

void VersionHistory::Tick(int max_tick_count) {
  for (size_t i = 0; i + 1 < segments_.size(); ++i) ++segments_[i].tick_count;
  while (!segments_.empty() && segments_.front().tick_count > max_tick_count) DropOldestSegment();
}

std::shared_ptr<storage::RowReader> VersionHistory::FindRows(
    Timestamp timestamp, std::vector<std::shared_ptr<WriteSet>>* later_sets) const {
  auto first = std::ranges::upper_bound(segments_, timestamp, {}, &Segment::max_timestamp);
  if (first == segments_.begin()) return nullptr;
  for (auto segment = --first; segment != segments_.end(); ++segment) {
    std::ranges::copy(segment->later_sets, std::back_inserter(*later_sets));
  }
  return first->rows;
}

void VersionHistory::DropOldestSegment() {
  size_ -= segments_.front().size;
  segments_.pop_front();
}

}  // namespace twinleaf::transaction
