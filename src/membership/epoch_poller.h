#ifndef TWINLEAF_MEMBERSHIP_EPOCH_POLLER_H_
#define TWINLEAF_MEMBERSHIP_EPOCH_POLLER_H_

#include <vector>

#include "consensus/acceptor.h"
#include "consensus/protocol.h"
#include "membership/map_distributor.h"
#include "topology/control_client.h"

namespace twinleaf::membership {

// Reads the partitions' epochs from the values that the voters have accepted, which needs no
// master. The saved maps of all nodes can be older than the last committed version.
class EpochPoller {
 public:
  using Callback = topology::ControlClient::EpochCallback;

  EpochPoller(rpc::Transport* transport, MapDistributor* distributor)
      : transport_(transport), distributor_(distributor) {}

  // As ControlClient::QueryEpochs().
  void QueryEpochs(Callback callback);

  // Repeats the queries of a poll.
  void HandleTick();
  // `acceptor` is this node's.
  void HandleQuery(NodeId node_id, BootId boot_id, const consensus::Acceptor& acceptor);
  void HandleReply(NodeId node_id, const EpochReply& reply);

 private:
  void SendQueriesIfDue();
  void MergeEpoch(PartitionId id, Epoch epoch);
  void FinishPoll();

  rpc::Transport* transport_;
  MapDistributor* distributor_;
  std::vector<Callback> callbacks_;  // Not empty during a poll.
  uint64_t tick_count_ = 0;
  consensus::Votes votes_;
  consensus::Value newest_value_;
  std::vector<Epoch> epochs_;
  // This node's last answer, which saves parsing the same map for each leaf.
  MembershipMessage answer_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_EPOCH_POLLER_H_
