#include "membership/peer_clocks.h"

#include <algorithm>
#include <chrono>
#include <vector>

namespace twinleaf::membership {
namespace {

constexpr Duration kMaxReadingAge = std::chrono::seconds(5);
// Beyond the round trip. It covers the delay of the heartbeats from which the median stems.
constexpr Duration kMaxClockDeviation = std::chrono::milliseconds(250);
// It outlasts an election.
constexpr Duration kMaxClusterReadingAge = std::chrono::seconds(30);

}  // namespace

WallTime ClusterClockReading::CorrectWallTime(WallTime local_time, MonotonicTime now) const {
  const auto is_confirmed_by = [&](const RemoteClockReading& reading) {
    return std::chrono::abs(reading.GetWallTime(now) - local_time) <=
           kMaxClockDeviation + round_trip;
  };
  // Delayed heartbeats lower the median, so the master's clock can confirm the local one too.
  if (is_confirmed_by(median) || (master && is_confirmed_by(*master))) return local_time;
  return now - median.arrival_time > kMaxClusterReadingAge ? local_time : median.GetWallTime(now);
}

std::optional<WallTime> PeerClocks::GetClusterMedianTime(WallTime local_time,
                                                         MonotonicTime now) const {
  if (!middle_readings_) return std::nullopt;
  return std::clamp(local_time, middle_readings_->first.GetWallTime(now),
                    middle_readings_->second.GetWallTime(now));
}

void PeerClocks::AddReading(NodeId node_id, RemoteClockReading reading) {
  if (node_id != local_id_) readings_[node_id] = reading;
}

void PeerClocks::UpdateMedian(const topology::ClusterMap& map, MonotonicTime now) {
  std::erase_if(readings_, [now](const auto& entry) {
    return now - entry.second.arrival_time > kMaxReadingAge;
  });
  median_.reset();
  middle_readings_.reset();
  const topology::Node* local_node = map.FindNode(local_id_);
  if (local_node == nullptr) return;
  std::vector<WallTime> same_domain_times;
  std::vector<WallTime> other_domain_times;
  for (const auto& [id, reading] : readings_) {
    const topology::Node* node = map.FindNode(id);
    if (node == nullptr) continue;
    const bool is_same_domain = node->failure_domain() == local_node->failure_domain();
    (is_same_domain ? same_domain_times : other_domain_times).push_back(reading.GetWallTime(now));
  }
  std::vector<WallTime> all_times = same_domain_times;
  all_times.insert(all_times.end(), other_domain_times.begin(), other_domain_times.end());
  std::ranges::sort(all_times);
  if (const size_t index = (all_times.size() + 1) / 2; all_times.size() >= 2) {
    middle_readings_ = {{all_times[index - 1], now}, {all_times[index], now}};
  }
  std::vector<WallTime>& times =
      other_domain_times.empty() ? same_domain_times : other_domain_times;
  if (times.empty()) return;
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  median_ = RemoteClockReading{*median, now};
}

}  // namespace twinleaf::membership
