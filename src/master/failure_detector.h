#ifndef TWINLEAF_MASTER_FAILURE_DETECTOR_H_
#define TWINLEAF_MASTER_FAILURE_DETECTOR_H_

#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/time.h"
#include "master/copy_index.h"
#include "master/messages.pb.h"
#include "master/probe_plan.h"
#include "topology/cluster_map.h"

namespace twinleaf::master {

// Decides which nodes are down, from the heartbeats that the master receives and the probes of
// other nodes. Performs no I/O and reads no clock. docs/internals/control-plane.md lists the rules.
class FailureDetector {
 public:
  // Advances the detector's time. The caller caps `elapsed`, so that a pause of the master itself
  // does not count as silence of the other nodes.
  void AdvanceTime(Duration elapsed) { now_ += elapsed; }
  Duration now() const { return now_; }

  void RecordHeartbeat(const topology::Node& node, BootId boot_id, const Heartbeat& heartbeat);
  void RecordLinkFailure(NodeId node_id);
  // The master may be cut off. Its links recover one by one, so silence up to now proves nothing.
  void RecordQuorumLoss() { quorum_loss_time_ = now_; }

  // Returns the nodes that should be down, each with the reason.
  std::map<NodeId, std::string_view> FindFailedNodes(const topology::ClusterState& state);

  // Returns the nodes that the master has not heard from for long, although an observer reaches
  // them.
  std::set<NodeId> FindNodesCutFromMaster() const;

  // Returns the probes that would confirm or refute the suspicion of each silent node. If the
  // observers do not suffice for all of them, the silent nodes take turns.
  ProbeRequests PlanProbes(const topology::ClusterState& state);

  // Returns whether the master has heard from `node_id` within the last few heartbeat periods.
  bool IsResponsive(NodeId node_id) const;

 private:
  struct ObserverReport {
    Duration time{};
    Duration silence{};
    bool is_refused = false;
    bool has_answered = false;
  };
  struct NodeRecord {
    // Before the first heartbeat, the time at which the record was created.
    Duration heartbeat_time{};
    // Of the first heartbeat after the last silence.
    Duration return_time{};
    // The last time at which the node was silent, and no observers were left for it.
    Duration unobserved_time = Duration::min();
    bool has_sent_heartbeat = false;
    // A heartbeat came from a boot that the map did not name at the time.
    bool has_restarted = false;
    bool has_link_failed = false;
    bool has_link_delay = false;
    Duration stall{};
    // Until then the node counts as recently stalled.
    Duration recovery_time{};
    // For UpdateBackoff(). The first is set during a fault and the backoff after it. The times are
    // the last ones at which the leaf was down for either, and had the fault.
    bool is_failed = false;
    Duration down_time = Duration::min();
    Duration fault_time{};
    // Of this boot, the consecutive failures that followed soon after a recovery.
    int relapse_count = 0;
    BootId boot_id = 0;
    // FindActingPartner(), as of the last FindFailedNodes().
    NodeId partner_id = 0;
    // By observer.
    std::map<NodeId, ObserverReport> reports;
  };

  // Returns how many aggregators suspect `node`, if it is a running leaf.
  int CountSuspectingAggregators(const topology::ClusterState& state, const topology::Node& node);
  void AddAggregatorProbes(const topology::ClusterState& state, ProbeRequests& requests);
  static bool IsReachedByObserver(const NodeRecord& record);
  NodeRecord& GetRecord(NodeId node_id);
  // Returns zero if `node` has no acting partner.
  NodeId GetPartnerId(const topology::Node& node);
  std::string_view DiagnoseSilentNode(const topology::ClusterState& state,
                                      const topology::Node& node);
  std::string_view DiagnoseAggregatorLinks(const topology::ClusterState& state,
                                           const topology::Node& leaf);
  std::string_view DiagnoseResponsiveLeaf(const topology::ClusterState& state,
                                          const topology::Node& leaf, bool is_stall_widespread);
  // Notes whether the responsive `leaf` `has_fault`. Returns whether it should stay down without
  // one, because it has failed again and again.
  bool UpdateBackoff(const topology::ClusterState& state, const topology::Node& leaf,
                     bool has_fault);
  bool IsUnreachableFrom(NodeId node_id, NodeId observer_id);
  int CountAggregatorsWithoutLink(const topology::ClusterState& state, NodeId leaf_id);

  Duration now_{};
  Duration quorum_loss_time_ = Duration::min();
  absl::node_hash_map<NodeId, NodeRecord> records_;
  std::optional<CopyIndex> copies_;  // Set during FindFailedNodes().
  // The silent node that gets observers first, since when, and the first that then got none.
  NodeId first_probed_id_ = 0;
  Duration probe_turn_time_{};
  NodeId first_unobserved_id_ = 0;
};

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_FAILURE_DETECTOR_H_
