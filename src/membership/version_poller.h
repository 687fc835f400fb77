#ifndef TWINLEAF_MEMBERSHIP_VERSION_POLLER_H_
#define TWINLEAF_MEMBERSHIP_VERSION_POLLER_H_

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "base/identifiers.h"
#include "base/task.h"
#include "consensus/acceptor.h"
#include "consensus/protocol.h"
#include "io/environment.h"
#include "membership/map_distributor.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::membership {

// Finds the newest map without a master, by asking every aggregator and voter for its version.
// Concurrent calls share one poll.
class VersionPoller {
 public:
  struct Result {
    uint64_t majority_version = 0;  // See ControlClient::FetchMapFromPeers().
    bool is_map_newest = false;     // See ControlClient::SynchronizeMapWithVoters().
  };
  using Callback = absl::AnyInvocable<void(Result)>;

  VersionPoller(const io::Environment& environment, rpc::Transport* transport,
                MapDistributor* distributor);

  void FetchNewestMap(Callback callback);
  bool has_polled() const { return has_polled_; }

  // `acceptor` is this node's.
  void HandleQuery(NodeId node_id, uint64_t query_id, const consensus::Acceptor& acceptor);
  void HandleReply(NodeId node_id, const VersionReply& reply);
  void HandleLinkFailure(NodeId node_id);
  void HandleMapChange();

 private:
  void StartPoll();
  void HandleTick();
  // Fetches the newest reported version, or ends the poll if nothing is missing.
  void AdvancePoll();
  void FinishPoll();
  uint64_t GetMajorityVersion() const;

  rpc::Transport* transport_;
  MapDistributor* distributor_;
  uint64_t query_id_;
  std::vector<Callback> callbacks_;  // Not empty during a poll.
  std::vector<Callback> next_callbacks_;
  std::set<NodeId> awaited_ids_;
  // These have not answered an earlier poll, so later polls ask them but do not wait for them.
  std::set<NodeId> silent_ids_;
  // From the replies to this poll.
  std::map<NodeId, uint64_t> reported_versions_;
  consensus::Votes votes_;
  consensus::Value newest_value_;

  uint64_t newest_version_ = 0;
  NodeId newest_node_id_ = 0;
  int tick_count_ = 0;
  bool has_polled_ = false;
  io::Timer tick_timer_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_VERSION_POLLER_H_
