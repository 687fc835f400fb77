#include "membership/peer_clocks.h"

#include <algorithm>
#include <chrono>
#include <string_view>
#include <vector>

namespace twinleaf::membership {
namespace {

constexpr Duration kMaxReadingAge = std::chrono::seconds(5);
// Beyond the round trip. It covers the delay of the heartbeats from which the median stems.
constexpr Duration kMaxClockDeviation = std::chrono::milliseconds(250);
// It outlasts an election.
constexpr Duration kMaxClusterReadingAge = std::chrono::seconds(30);

bool HasOneFailureDomain(const topology::ClusterMap& map) {
  const auto& nodes = map.state().nodes();
  return std::ranges::all_of(nodes, [&](const topology::Node& node) {
    return node.failure_domain() == nodes[0].failure_domain();
  });
}

// Reorders `times`, which must not be empty.
WallTime FindLowerMedian(std::vector<WallTime>& times) {
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  return *median;
}

}  // namespace

bool SharesClock(const topology::ClusterMap& map, NodeId first_id, NodeId second_id) {
  const topology::Node* first = map.FindNode(first_id);
  const topology::Node* second = map.FindNode(second_id);
  return first == second || first == nullptr || second == nullptr ||
         (first->failure_domain() == second->failure_domain() && !HasOneFailureDomain(map));
}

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
  if (!middle_readings_) {
    // Two clocks decide the time only if they agree.
    const bool is_confirmed =
        median_ && std::chrono::abs(median_->GetWallTime(now) - local_time) <= kMaxClockDeviation;
    return is_confirmed ? std::optional(local_time) : std::nullopt;
  }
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
  if (local_node == nullptr || readings_.empty()) return;
  const bool has_one_domain = HasOneFailureDomain(map);
  std::vector<WallTime> times;
  std::map<std::string_view, std::vector<WallTime>> times_by_domain;
  for (const auto& [id, reading] : readings_) {
    const topology::Node* node = map.FindNode(id);
    if (node == nullptr) continue;
    (has_one_domain ? times : times_by_domain[node->failure_domain()])
        .push_back(reading.GetWallTime(now));
  }
  times_by_domain.erase(local_node->failure_domain());
  for (auto& [domain, domain_times] : times_by_domain)
    times.push_back(FindLowerMedian(domain_times));
  if (times.empty()) return;
  median_ = RemoteClockReading{FindLowerMedian(times), now};
  if (times.size() < 2) return;
  std::ranges::sort(times);
  const size_t index = (times.size() + 1) / 2;
  middle_readings_ = {{times[index - 1], now}, {times[index], now}};
}

}  // namespace twinleaf::membership
