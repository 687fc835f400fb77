#ifndef TWINLEAF_MEMBERSHIP_PEER_CLOCKS_H_
#define TWINLEAF_MEMBERSHIP_PEER_CLOCKS_H_

#include <map>
#include <optional>
#include <utility>

#include "base/identifiers.h"
#include "base/time.h"
#include "topology/cluster_map.h"

namespace twinleaf::membership {

// A reading of another node's wall clock. It is continued on the local monotonic clock, so that it
// does not follow a step of the local wall clock.
struct RemoteClockReading {
  // The result is behind the remote clock by the delay of the message.
  WallTime GetWallTime(MonotonicTime now) const {
    return wall_time + std::chrono::duration_cast<WallTime::duration>(now - arrival_time);
  }

  WallTime wall_time;
  MonotonicTime arrival_time;
};

// The nodes of one machine share a clock, so each failure domain counts as one clock. In a cluster
// with only one domain, each node does.
bool SharesClock(const topology::ClusterMap& map, NodeId first_id, NodeId second_id);

// What the master has reported about the wall clocks of the cluster.
struct ClusterClockReading {
  // See ControlClient::CorrectWallTime().
  WallTime CorrectWallTime(WallTime local_time, MonotonicTime now) const;

  RemoteClockReading median;
  std::optional<RemoteClockReading> master;  // Nothing if this node shares the master's clock.
  Duration round_trip{};
};

// The wall clocks that the heartbeats of other nodes have reported to this one. Performs no I/O and
// reads no clock.
class PeerClocks {
 public:
  explicit PeerClocks(NodeId local_id) : local_id_(local_id) {}

  void AddReading(NodeId node_id, RemoteClockReading reading);

  // Discards old readings, and computes the medians again with one reading for each other clock.
  void UpdateMedian(const topology::ClusterMap& map, MonotonicTime now);

  // Returns the lower median of the readings, or nothing if there are none.
  std::optional<WallTime> GetMedianTime(MonotonicTime now) const {
    return median_ ? std::optional(median_->GetWallTime(now)) : std::nullopt;
  }

  // Returns the median of `local_time` and the readings, or nothing unless two clocks agree or
  // three report.
  std::optional<WallTime> GetClusterMedianTime(WallTime local_time, MonotonicTime now) const;

 private:
  const NodeId local_id_;
  std::map<NodeId, RemoteClockReading> readings_;
  std::optional<RemoteClockReading> median_;
  // The two readings between which the median with the local clock lies.
  std::optional<std::pair<RemoteClockReading, RemoteClockReading>> middle_readings_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_PEER_CLOCKS_H_
