#ifndef TWINLEAF_MEMBERSHIP_STOP_SEQUENCE_H_
#define TWINLEAF_MEMBERSHIP_STOP_SEQUENCE_H_

#include <set>
#include <vector>

#include "base/identifiers.h"
#include "base/task.h"
#include "membership/map_distributor.h"
#include "membership/master_host.h"
#include "membership/master_link.h"

namespace twinleaf::membership {

// Implements ControlAgent::PrepareToStop(). A master hands its role over; a leaf tells the master,
// which moves its primaries to its partner and then marks it as down.
class StopSequence {
 public:
  StopSequence(NodeId node_id, const MapDistributor* distributor, MasterLink* link,
               MasterHost* host)
      : node_id_(node_id), distributor_(distributor), link_(link), host_(host) {}

  void Start(Task callback);

  // Call it once per heartbeat period.
  void HandleTick();

 private:
  bool IsFinished() const;

  NodeId node_id_;
  const MapDistributor* distributor_;
  MasterLink* link_;
  MasterHost* host_;
  std::vector<Task> callbacks_;
  int tick_count_ = 0;
  int masterless_tick_count_ = 0;
  bool is_request_pending_ = false;
  std::set<NodeId> earlier_stopping_ids_;  // The nodes that began to stop before this one.
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_STOP_SEQUENCE_H_
