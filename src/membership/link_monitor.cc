#include "membership/link_monitor.h"

#include <algorithm>

namespace twinleaf::membership {

void LinkMonitor::AddRoundTrip(NodeId node_id, Duration round_trip) {
  Duration& minimum = min_round_trips_.try_emplace(node_id, round_trip).first->second;
  minimum = std::min(minimum, round_trip);
  delays_[sample_count_++ % delays_.size()] = round_trip - minimum;
}

Duration LinkMonitor::GetDelay() const {
  auto delays = delays_;
  std::ranges::sort(delays);
  return std::max(delays[delays.size() / 2], delays[delays.size() - 2] / 2);
}

}  // namespace twinleaf::membership
