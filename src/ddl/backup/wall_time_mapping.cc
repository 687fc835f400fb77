#include "ddl/backup/wall_time_mapping.h"

#include <algorithm>
#include <span>
#include <utility>

namespace twinleaf::ddl {
namespace {

using Crossing = LogSummary::Crossing;

// All durations are in microseconds. An available partition is closed every 500 ms.
constexpr uint64_t kMaxClosePeriod = 1'500'000;
constexpr uint64_t kLeadWindow = 600'000;
constexpr uint64_t kLookAhead = 5'000'000;
// Crossings whose timestamps differ by more stem from different clocks.
constexpr uint64_t kMaxDisagreement = 1'000'000;
// A leaf's clock lags the cluster clock by the delay of a message, but commits do not.
constexpr int64_t kMaxIgnoredLag = 5'000;

int64_t ComputeLead(uint64_t timestamp, uint64_t wall_time) {
  return static_cast<int64_t>(timestamp - wall_time);
}

// Otherwise the partition was unavailable at the moment, or a clock has stepped over it.
bool IsContinuous(const Crossing& crossing) {
  return crossing.later_wall_time() - crossing.earlier_wall_time() <= kMaxClosePeriod;
}

// Returns a timestamp that the primary's hybrid clock had reached at `moment`. That clock advances
// with at least 7/8 of the real time. If a wall clock has stepped, only one of the two bounds
// holds.
uint64_t ComputeReachedTimestamp(uint64_t moment, const Crossing& crossing) {
  const uint64_t elapsed_time = (moment - crossing.earlier_wall_time()) / 8 * 7;
  const uint64_t remaining_time = (crossing.later_wall_time() - moment) / 8 * 7;
  const uint64_t difference = crossing.later_timestamp() - crossing.earlier_timestamp();
  return crossing.earlier_timestamp() +
         std::min(elapsed_time, difference - std::min(difference, remaining_time));
}

uint64_t ComputeTimestamp(uint64_t moment, std::span<const Crossing> crossings) {
  int64_t earlier_lead = INT64_MIN;
  int64_t later_lead = INT64_MIN;
  uint64_t lowest_timestamp = UINT64_MAX;
  uint64_t highest_timestamp = 0;
  uint64_t max_timestamp = UINT64_MAX;
  for (const Crossing& crossing : crossings) {
    earlier_lead = std::max(earlier_lead, crossing.earlier_lead());
    later_lead = std::max(later_lead, crossing.later_lead());
    const uint64_t timestamp = ComputeReachedTimestamp(moment, crossing);
    lowest_timestamp = std::min(lowest_timestamp, timestamp);
    highest_timestamp = std::max(highest_timestamp, timestamp);
    max_timestamp = std::min(max_timestamp, crossing.later_timestamp());
  }
  // Unless the timestamps lag, every commit after the moment has a timestamp above it.
  const int64_t lead = std::min(earlier_lead, later_lead);
  const uint64_t timestamp = lead < -kMaxIgnoredLag ? moment + lead : moment;
  if (IsContinuous(crossings.front())) return std::max(timestamp, lowest_timestamp);
  // The partitions have stopped at different times, and the last one's commits count too.
  return std::min(std::max(timestamp, highest_timestamp), max_timestamp);
}

}  // namespace

CrossingFinder::CrossingFinder(uint64_t moment, const ArchivePosition& backup)
    : moment_(moment),
      timestamp_(backup.end_timestamp()),
      wall_time_(std::min(backup.end_wall_time(), moment - 1)) {}

void CrossingFinder::AddCloseRecord(uint64_t timestamp, uint64_t wall_time) {
  if (timestamp <= timestamp_) return;
  const int64_t lead = ComputeLead(timestamp, wall_time);
  if (wall_time < moment_) {
    earlier_lead_ = wall_time + kLeadWindow < moment_ ? lead : std::max(earlier_lead_, lead);
    end_wall_time_ = UINT64_MAX;
  } else if (wall_time_ < moment_) {
    Crossing& crossing = crossings_.emplace_back();
    crossing.set_earlier_timestamp(timestamp_);
    crossing.set_earlier_wall_time(wall_time_);
    crossing.set_later_timestamp(timestamp);
    crossing.set_later_wall_time(wall_time);
    crossing.set_earlier_lead(std::max(earlier_lead_, ComputeLead(timestamp_, wall_time_)));
    crossing.set_later_lead(lead);
    // If this record's clock was ahead, the real time reaches the moment before that.
    end_wall_time_ = wall_time + (moment_ - wall_time_) + kLookAhead;
    earlier_lead_ = INT64_MIN;
  } else if (wall_time <= moment_ + kLeadWindow) {
    crossings_.back().set_later_lead(std::max(crossings_.back().later_lead(), lead));
  }
  timestamp_ = timestamp;
  wall_time_ = wall_time;
}

std::vector<uint64_t> ListCandidateTimestamps(uint64_t moment, std::vector<Crossing> crossings) {
  if (std::ranges::any_of(crossings, IsContinuous)) {
    std::erase_if(crossings, [](const Crossing& crossing) { return !IsContinuous(crossing); });
  }
  const auto get_bounds = [&](const Crossing& crossing) {
    if (!IsContinuous(crossing)) {
      return std::pair(crossing.earlier_timestamp(), crossing.later_timestamp());
    }
    const uint64_t timestamp = ComputeReachedTimestamp(moment, crossing);
    return std::pair(timestamp, timestamp + kMaxDisagreement);
  };
  std::ranges::sort(crossings, {}, get_bounds);
  std::vector<uint64_t> timestamps;
  for (auto first = crossings.begin(); first != crossings.end();) {
    const auto end = std::find_if(first, crossings.end(), [&](const Crossing& crossing) {
      return get_bounds(crossing).first > get_bounds(*first).second;
    });
    timestamps.push_back(ComputeTimestamp(moment, {first, end}));
    first = end;
  }
  return timestamps;
}

}  // namespace twinleaf::ddl
