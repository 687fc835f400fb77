#ifndef TWINLEAF_MEMBERSHIP_MASTER_HOST_H_
#define TWINLEAF_MEMBERSHIP_MASTER_HOST_H_

#include <memory>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "base/task.h"
#include "consensus/replicated_register.h"
#include "io/environment.h"
#include "master/master.h"
#include "membership/map_distributor.h"
#include "membership/master_link.h"
#include "membership/peer_clocks.h"
#include "rpc/transport.h"

namespace twinleaf::membership {

// Decides when this node stands for election, and runs the master while it leads the register.
class MasterHost {
 public:
  // `description` is this node's. All arguments outlive the host.
  MasterHost(const io::Environment& environment, rpc::Transport* transport,
             MapDistributor* distributor, const MasterLink* link,
             const topology::Node* description);

  // Must succeed before any other call. Blocks.
  Status OpenRegister(const std::string& path);

  // Call it once per heartbeat period.
  void HandleTick();
  void HandleMapChange();
  void HandleLinkFailure(NodeId node_id);

  // Any node answers these two, if only to say that it is not the master.
  void HandleHeartbeat(master::Requester sender, const master::Heartbeat& heartbeat);
  void HandleChangeRequest(master::Requester requester, master::ChangeRequest request);

  // As ControlClient::BecomeMaster().
  void BecomeMaster(bool force, StatusCallback callback);

  // From now on the node stands for no election, and offers the master role to other aggregators.
  void Resign();

  // Returns whether the node is the master and another aggregator could take over.
  bool CanHandOver() const;

  const consensus::Acceptor& acceptor() const { return register_->acceptor(); }
  bool IsMaster() const { return master_ != nullptr && master_->HasQuorum(); }

 private:
  void HandleLeadershipChange();
  bool ShouldStandForElection() const;
  // Returns how many aggregators are preferred to this one.
  int GetCandidateRank() const;
  // In ticks.
  int GetCandidacyDelay(int rank) const;
  void StartElection(consensus::ElectionMode mode, StatusCallback callback);
  std::vector<NodeId> GetSuccessors() const;
  void OfferMasterRole();

  io::Environment environment_;
  rpc::Transport* transport_;
  MapDistributor* distributor_;
  const MasterLink* link_;
  const topology::Node* description_;
  PeerClocks peer_clocks_{description_->id()};
  std::unique_ptr<consensus::ReplicatedRegister> register_;
  std::unique_ptr<master::Master> master_;
  // An operator's election is running, or is waiting for the new master's first version.
  StatusCallback operator_callback_;
  bool has_resigned_ = false;
  int resigned_tick_count_ = 0;
  // The ticks for which the node has had a reason to stand for election.
  int candidacy_tick_count_ = 0;
  uint64_t term_ = 0;
  // When this node learned of the most recent terms.
  std::vector<MonotonicTime> term_times_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_MASTER_HOST_H_
