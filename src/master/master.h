#ifndef TWINLEAF_MASTER_MASTER_H_
#define TWINLEAF_MASTER_MASTER_H_

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "consensus/leader.h"
#include "io/environment.h"
#include "master/changes.h"
#include "master/degradation_detector.h"
#include "master/failure_detector.h"
#include "master/map_editor.h"
#include "master/map_tracker.h"
#include "master/messages.pb.h"
#include "master/node_lifecycle.h"
#include "master/takeover_events.h"
#include "rpc/transport.h"
#include "topology/cluster_map.h"

namespace twinleaf::master {

// The only writer of the cluster map, for one term. It collects heartbeats and requests, applies
// all that are waiting to the next version, adds the steps that the map itself calls for, and
// commits that version. So the failure of a leaf and the promotion of all its partitions are one
// version. Used only on the control loop.
class Master {
 public:
  // Also gets the partitions that differ from the previous version of this term.
  using CommitHandler =
      absl::AnyInvocable<void(const topology::ClusterState&, std::span<const PartitionId>)>;

  // `leader` has committed `state` in its own term, and is destroyed together with the master.
  // `description` is this node's. `commit_handler` receives each new version.
  Master(const io::Environment& environment, rpc::Transport* transport, consensus::Leader* leader,
         topology::ClusterState state, const topology::Node& description,
         CommitHandler commit_handler);

  // Adds the master's part to `reply`.
  void HandleHeartbeat(Requester sender, const Heartbeat& heartbeat, HeartbeatReply& reply);
  void HandleChangeRequest(Requester requester, ChangeRequest request);
  void HandleLinkFailure(NodeId node_id);

  // Answers the requests that are waiting. Call it before a deposed master is destroyed.
  void FailPendingRequests();

  // Returns whether a quorum has confirmed this master recently.
  bool HasQuorum() const;

  // Returns whether no request is waiting for an answer.
  bool IsIdle() const { return unproposed_requests_.empty() && proposed_requests_.empty(); }

 private:
  struct Request {
    Requester requester;
    ChangeRequest message;
    // A quorum has confirmed the master since the request arrived.
    bool is_confirmed = false;
    Status result;
  };
  struct Failover {
    MonotonicTime start_time;
    std::vector<int> partition_ids;
  };

  bool IsStateConfirmed() const;
  void HandleTick();
  void ScheduleDetection();
  void DetectFailures();
  void ScheduleStep(bool is_urgent);
  void RunStep();
  uint64_t UpdatePairs(MapEditor& editor);
  void AdvancePartitions(MapEditor& editor, const std::set<NodeId>& lost_ids);
  void ApplyRequests(MapEditor& editor);
  std::set<NodeId> HandleDownNodes(MapEditor& editor);
  void StartFailovers(const std::set<NodeId>& leaf_ids);
  std::set<NodeId> FindFreshLeaves();
  void ReportCompletedFailovers(MapEditor& editor);
  std::set<NodeId> UpdateVoters(MapEditor& editor, uint64_t layout_number,
                                const std::set<NodeId>& lost_ids);
  void HandleCommit();
  void AnswerProposedRequests();
  MonotonicTime GetTime() const { return environment_.clock->GetMonotonicTime(); }

  io::Environment environment_;
  rpc::Transport* transport_;
  consensus::Leader* leader_;
  CommitHandler commit_handler_;
  // The last proposal, except during a step.
  topology::ClusterState state_;
  MapTracker tracker_{&state_};
  // The inputs with which these policies last ran. The numbers are from RefreshLayout().
  std::pair<uint64_t, bool> pairing_inputs_;
  std::tuple<uint64_t, std::set<NodeId>, std::set<NodeId>> voter_inputs_;
  std::set<NodeId> chosen_voter_ids_;
  Nominations nominations_;
  uint64_t committed_version_ = 0;
  // An operator has forced this election.
  bool is_forced_ = false;
  // The nodes that have known of no later version.
  std::set<NodeId> confirming_node_ids_;
  bool is_proposing_ = false;
  bool is_step_urgent_ = false;
  MonotonicTime step_time_;
  // Each proposal moves it by one version period past the later of itself and the present.
  MonotonicTime version_budget_time_;
  MonotonicTime tick_time_;
  MonotonicTime detection_time_;
  MonotonicTime probe_time_;
  // Of the first and the last planned move since the last pause in the moves.
  MonotonicTime first_move_time_;
  MonotonicTime last_move_time_;

  FailureDetector detector_;
  DegradationDetector degradation_detector_;
  std::map<NodeId, std::string_view> failed_nodes_;
  // In the detector's time: when nodes went down, when they last started or were down, and when a
  // leaf last joined.
  std::map<NodeId, Duration> down_times_;
  std::map<NodeId, Duration> fresh_times_;
  Duration join_time_{};
  CopyTimes copy_times_;
  std::map<NodeId, Failover> failovers_;

  std::map<NodeId, topology::Node> descriptions_;
  uint64_t next_request_number_ = 0;
  std::map<uint64_t, Request> unproposed_requests_;
  std::vector<Request> proposed_requests_;

  io::Timer tick_timer_;
  io::Timer step_timer_;
  io::Timer detection_timer_;
};

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_MASTER_H_
