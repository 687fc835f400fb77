#include "archive/inventory.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "archive/settings.h"

namespace twinleaf::archive {

Inventory::Inventory(std::vector<Run> runs) {
  std::erase_if(runs, [](const Run& run) { return run.last_lsn() == 0; });
  std::ranges::sort(runs, {}, [](const Run& run) {
    return std::tuple(run.timeline(), run.first_lsn(), run.last_lsn());
  });
  for (Run& run : runs) {
    std::vector<LogRange>& ranges = ranges_[run.partition()];
    if (ranges.empty() || ranges.back().timeline != run.timeline() ||
        ranges.back().last_lsn + 1 < run.first_lsn()) {
      ranges.push_back({.timeline = run.timeline()});
    }
    LogRange& range = ranges.back();
    if (run.last_lsn() <= range.last_lsn) continue;
    if (run.has_expired_records()) range = {.timeline = run.timeline()};
    range.last_lsn = run.last_lsn();
    if (range.runs.empty() || !range.runs.front().has_expired_records()) {
      range.start_timestamp = std::min(range.start_timestamp, run.start_timestamp());
    }
    if (run.closed_timestamp() > range.closed_timestamp) {
      range.closed_timestamp = run.closed_timestamp();
      // A leaf's timestamps can lag those of other leaves, whose commits it would then not cover.
      range.closed_wall_time = std::min(run.closed_wall_time(), run.closed_timestamp());
    }
    range.runs.push_back(std::move(run));
  }
}

std::span<const LogRange> Inventory::GetRanges(PartitionId partition) const {
  const auto entry = ranges_.find(partition);
  return entry == ranges_.end() ? std::span<const LogRange>() : entry->second;
}

const LogRange* Inventory::FindRange(PartitionId partition, uint64_t timeline,
                                     uint64_t timestamp) const {
  for (const LogRange& range : std::views::reverse(GetRanges(partition))) {
    if (range.timeline == timeline && range.start_timestamp <= timestamp) return &range;
  }
  return nullptr;
}

const LogRange* Inventory::FindContinuation(PartitionId partition, uint64_t timeline, Lsn lsn,
                                            uint64_t timestamp) const {
  for (const LogRange& range : std::views::reverse(GetRanges(partition))) {
    const Run& first = range.runs.front();
    if (range.timeline == timeline && first.first_lsn() <= lsn + 1 &&
        (!first.has_expired_records() || range.start_timestamp <= timestamp)) {
      return &range;
    }
  }
  return nullptr;
}

std::vector<LogGap> Inventory::ListGaps(PartitionId partition, Duration min_age) const {
  const std::span<const LogRange> ranges = GetRanges(partition);
  std::vector<LogGap> gaps;
  for (size_t i = 1; i < ranges.size(); ++i) {
    const Run& next = ranges[i].runs.front();
    const uint64_t end_timestamp = ranges.back().closed_timestamp;
    const uint64_t age = end_timestamp - std::min(end_timestamp, ranges[i].start_timestamp);
    if (ranges[i - 1].timeline == next.timeline() && !next.has_expired_records() &&
        age >= CountMicroseconds(min_age)) {
      gaps.push_back(
          {partition, next.timeline(), ranges[i - 1].last_lsn + 1, next.first_lsn() - 1});
    }
  }
  return gaps;
}

std::vector<TimestampRange> Inventory::ListCompleteRanges(uint32_t partition_count) const {
  std::vector<TimestampRange> result = {{0, UINT64_MAX}};
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    for (const TimestampRange& common : std::exchange(result, {})) {
      for (const LogRange& range : GetRanges(partition)) {
        const TimestampRange overlap{
            std::max(common.start, range.start_timestamp),
            std::min(common.end, range.closed_timestamp),
            common.end <= range.closed_timestamp ? common.end_wall_time : range.closed_wall_time};
        if (overlap.start <= overlap.end) result.push_back(overlap);
      }
    }
  }
  return result;
}

}  // namespace twinleaf::archive
