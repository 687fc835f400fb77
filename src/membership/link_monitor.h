#ifndef TWINLEAF_MEMBERSHIP_LINK_MONITOR_H_
#define TWINLEAF_MEMBERSHIP_LINK_MONITOR_H_

#include <array>
#include <cstddef>
#include <map>

#include "base/identifiers.h"
#include "base/time.h"

namespace twinleaf::membership {

// Measures by how much recent round trips exceed the shortest one to the same node in the last 10
// to 20 minutes of heartbeats. So the result does not include the distance between two sites.
class LinkMonitor {
 public:
  void AddRoundTrip(NodeId node_id, Duration round_trip);

  // Returns the median of the recent excesses, or half of the second highest if that is more.
  // Packet loss delays only some round trips, each by a retransmission.
  Duration GetDelay() const;

 private:
  // The shortest round trips of two consecutive windows of samples.
  struct Minimum {
    Duration previous = Duration::max();
    Duration current = Duration::max();
    size_t sample_count = 0;
  };

  std::map<NodeId, Minimum> min_round_trips_;
  std::array<Duration, 20> delays_{};
  size_t sample_count_ = 0;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_LINK_MONITOR_H_
