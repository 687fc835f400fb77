#ifndef TWINLEAF_MEMBERSHIP_STATUS_COLLECTOR_H_
#define TWINLEAF_MEMBERSHIP_STATUS_COLLECTOR_H_

#include <cstdint>
#include <set>
#include <vector>

#include "base/identifiers.h"
#include "io/environment.h"
#include "membership/map_distributor.h"
#include "membership/membership.pb.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::membership {

// Answers ControlClient::QueryClusterStatus(). One query runs at a time, and all callers that
// arrive meanwhile share the next.
class StatusCollector {
 public:
  using Callback = topology::ControlClient::ClusterStatusCallback;

  StatusCollector(const io::Environment& environment, rpc::Transport* transport,
                  MapDistributor* distributor);

  void Query(Callback callback);
  // Returns whether a query has begun within the usual periods of monitoring.
  bool HasQueriedRecently() const;
  void HandleReply(NodeId node_id, StatusReply reply);
  void HandleLinkFailure(NodeId node_id);

 private:
  void StartQuery();
  void StopWaitingFor(NodeId node_id);
  bool IsQueryComplete() const;
  void FinishQuery();

  const io::Clock* clock_;
  rpc::Transport* transport_;
  MapDistributor* distributor_;
  uint64_t query_id_;
  MonotonicTime query_time_ = MonotonicTime::min();
  std::set<NodeId> awaited_ids_;
  // The leaves that the map has as down are awaited only until any leaf has replied. Without a
  // master, no new map says that one has returned.
  std::set<NodeId> awaited_down_leaf_ids_;
  // The nodes that have not replied since a query timed out.
  std::set<NodeId> silent_ids_;
  std::vector<topology::NodeStatus> reports_;
  std::vector<Callback> callbacks_;
  std::vector<Callback> next_callbacks_;
  // Pending while a query runs.
  io::Timer timer_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_STATUS_COLLECTOR_H_
