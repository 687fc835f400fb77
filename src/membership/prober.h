#ifndef TWINLEAF_MEMBERSHIP_PROBER_H_
#define TWINLEAF_MEMBERSHIP_PROBER_H_

#include <map>

#include "base/identifiers.h"
#include "master/messages.pb.h"
#include "rpc/transport.h"

namespace twinleaf::membership {

// Probes the nodes that the master or a local shard suspects, at their control loops, which have no
// request queues. It counts silence in ticks, so a pause of this node is not attributed to another.
// Without suspects it sends nothing.
class Prober {
 public:
  explicit Prober(rpc::Transport* transport) : transport_(transport) {}

  // Probes `node_id` for the next few ticks.
  void Suspect(NodeId node_id);

  // Call it once per heartbeat period.
  void HandleTick();
  // `is_boot_in_map` is false if the node has restarted, and no master has registered that yet.
  void HandleProbeReply(NodeId node_id, bool is_boot_in_map);

  // Returns whether the failure is the one that shows that a suspect refuses connections.
  bool HandleLinkFailure(NodeId node_id);

  void AddProbeResults(master::Heartbeat& heartbeat) const;

 private:
  struct Target {
    int remaining_tick_count = 0;
    int answered_tick_count = 0;
    // Both since the last reply.
    int silent_tick_count = 0;
    int link_failure_count = 0;
    bool is_probe_answered = false;
    bool has_answered = false;  // Any probe, with the boot that the map names.
  };

  void SendProbe(NodeId node_id);

  rpc::Transport* transport_;
  std::map<NodeId, Target> targets_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_PROBER_H_
