#include "membership/peer_clocks.h"

#include <algorithm>
#include <chrono>
#include <vector>

namespace twinleaf::membership {
namespace {

constexpr Duration kMaxReadingAge = std::chrono::seconds(5);

}  // namespace

void PeerClocks::AddReading(NodeId node_id, RemoteClockReading reading) {
  if (node_id != local_id_) readings_[node_id] = reading;
}

void PeerClocks::UpdateMedian(const topology::ClusterMap& map, MonotonicTime now) {
  std::erase_if(readings_, [now](const auto& entry) {
    return now - entry.second.arrival_time > kMaxReadingAge;
  });
  median_.reset();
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
  std::vector<WallTime>& times =
      other_domain_times.empty() ? same_domain_times : other_domain_times;
  if (times.empty()) return;
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  median_ = RemoteClockReading{*median, now};
}

}  // namespace twinleaf::membership
