#include "membership/link_monitor.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "master/messages.h"

namespace twinleaf::membership {

void LinkMonitor::AddRoundTrip(NodeId node_id, Duration round_trip) {
  constexpr size_t kWindowSampleCount = std::chrono::minutes(10) / master::kHeartbeatPeriod;
  Minimum& minimum = min_round_trips_[node_id];
  if (++minimum.sample_count % kWindowSampleCount == 0) {
    minimum.previous = std::exchange(minimum.current, Duration::max());
  }
  minimum.current = std::min(minimum.current, round_trip);
  delays_[sample_count_++ % delays_.size()] =
      round_trip - std::min(minimum.previous, minimum.current);
}

Duration LinkMonitor::GetDelay() const {
  auto delays = delays_;
  std::ranges::sort(delays);
  return std::max(delays[delays.size() / 2], delays[delays.size() - 2] / 2);
}

}  // namespace twinleaf::membership
