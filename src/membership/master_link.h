#ifndef TWINLEAF_MEMBERSHIP_MASTER_LINK_H_
#define TWINLEAF_MEMBERSHIP_MASTER_LINK_H_

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/task.h"
#include "io/environment.h"
#include "master/messages.pb.h"
#include "membership/clock_monitor.h"
#include "membership/link_monitor.h"
#include "membership/map_distributor.h"
#include "membership/peer_clocks.h"
#include "rpc/transport.h"

namespace twinleaf::membership {

// A node's side of its dialogue with the master that its map names: heartbeats and requests.
// While that master is silent, heartbeats also go to other nodes, whose answers lead to newer maps.
// That is also how a node joins.
class MasterLink {
 public:
  MasterLink(const io::Environment& environment, rpc::Transport* transport,
             MapDistributor* distributor, std::vector<std::string> join_addresses);

  // Call it once per heartbeat period, with the heartbeat to send.
  void HandleTick(const master::Heartbeat& heartbeat);

  // Sends `heartbeat` to the master outside the schedule.
  void SendHeartbeat(const master::Heartbeat& heartbeat);

  // As ControlClient::SubmitChange(), or as SynchronizeMap() without a change.
  void SendRequest(std::optional<topology::MapChange> change, StatusCallback callback);

  void HandleHeartbeatReply(NodeId sender_id, const master::HeartbeatReply& reply);
  void HandleChangeReply(NodeId sender_id, const master::ChangeReply& reply);
  void HandleLinkFailure(NodeId node_id);

  // Returns whether the map names another master than before.
  bool HandleMapChange();

  // Returns whether a master with a quorum has answered recently.
  bool HasMaster() const;

  // Returns whether the master has been silent for long enough to be replaced.
  bool IsMasterLost() const;

  // Whether a link to the master has failed since its last answer, unless this node has closed it.
  bool has_link_failed() const { return has_link_failed_; }

  // As ControlClient::GetConfirmationTime().
  MonotonicTime confirmation_time() const { return confirmation_time_; }
  // The time that the master last reported, unless no clock but this node's has contributed to it.
  const std::optional<RemoteClockReading>& remote_clock() const { return remote_clock_; }
  const std::optional<ClusterClockReading>& cluster_clock() const { return cluster_clock_; }
  const ClockMonitor& clock_monitor() const { return clock_monitor_; }
  const LinkMonitor& link_monitor() const { return link_monitor_; }

 private:
  struct Request {
    master::ChangeRequest message;
    StatusCallback callback;
    int tick_count = 0;
    uint64_t term = 0;  // Of the master that it was sent to.
    std::optional<uint64_t> refusing_term;
    Status refusal;  // The reply of the master of `refusing_term`.
    // Zero until the request is sent.
    NodeId receiver_id = 0;
    // Set by the reply. The callback waits until the map has `awaited_version`.
    std::optional<Status> result;
    uint64_t awaited_version = 0;
  };

  void UpdateRemoteClock(const master::HeartbeatReply& reply);
  void UpdateClusterClock(const master::HeartbeatReply& reply, Duration round_trip);
  bool IsMasterExpected() const;
  void SendHeartbeatTo(NodeId node_id, const master::Heartbeat& heartbeat);
  void DialJoinAddresses(const master::Heartbeat& heartbeat, bool is_wide);
  void SearchForMaster(const master::Heartbeat& heartbeat);
  void AskRelay(const master::Heartbeat& heartbeat);
  NodeId ChooseRelay();
  // Sends, completes or fails each request, as far as that is possible now.
  void AdvanceRequests();
  std::optional<Status> AdvanceRequest(Request& request);

  io::Environment environment_;
  rpc::Transport* transport_;
  MapDistributor* distributor_;
  std::vector<std::string> join_addresses_;
  NodeId master_id_ = 0;
  uint64_t term_ = 0;
  uint64_t tick_count_ = 0;
  // When any other node last answered a heartbeat.
  uint64_t answer_tick_ = 0;
  // Since the master's last answer. Counting ticks ignores pauses of this node.
  int silent_tick_count_ = 0;
  MonotonicTime confirmation_time_ = MonotonicTime::min();
  bool has_answered_ = false;
  bool has_link_failed_ = false;
  // By node, the heartbeats since its last answer.
  std::map<NodeId, int> unanswered_counts_;
  bool is_closing_master_link_ = false;
  // In a large cluster, the one node that the search asks.
  struct Relay {
    NodeId node_id = 0;
    // Since its choice, or since it last reported a master.
    int idle_tick_count = 0;
    bool has_master = false;
  };
  Relay relay_;
  const MonotonicTime boot_time_ = environment_.clock->GetMonotonicTime();
  ClockMonitor clock_monitor_;
  std::optional<RemoteClockReading> remote_clock_;
  std::optional<ClusterClockReading> cluster_clock_;
  LinkMonitor link_monitor_;
  std::string last_refusal_;
  uint64_t next_request_id_;
  std::map<uint64_t, Request> requests_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_MASTER_LINK_H_
