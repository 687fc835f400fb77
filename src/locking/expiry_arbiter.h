#ifndef TWINLEAF_LOCKING_EXPIRY_ARBITER_H_
#define TWINLEAF_LOCKING_EXPIRY_ARBITER_H_

#include <absl/functional/any_invocable.h>

#include <map>
#include <set>
#include <vector>

#include "io/environment.h"
#include "io/event_loop.h"
#include "locking/lock_registry.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::locking {

// One participant's part in the agreement that a lock has ended. The expiry of a lease does not
// show that, because the participant itself may be partitioned. So it retains the lock until a
// majority of the lock's arbiters has no lease at one instant. The holder needs the leases of half
// of them, and has then lost the lock. Has no timer while no lock exists.
class ExpiryArbiter {
 public:
  using ExpiryHandler = absl::AnyInvocable<void(LockId)>;

  // `handle_expiry` must remove the lock from `registry`. All pointers must outlive this object.
  ExpiryArbiter(const io::Environment& environment, rpc::Transport* transport,
                const topology::ControlClient* control, const LockRegistry* registry,
                ExpiryHandler handle_expiry);

  // Call it with each `reply` of the registry to a request of `holder`, before that is sent.
  void HandleRenewal(LockId id, rpc::Endpoint holder, LockReply& reply);
  // Ignores a `message` that is neither an ExpiryQuery nor an ExpiryVote.
  void HandleMessage(rpc::Endpoint sender, const LockMessage& message);

 private:
  struct Poll {
    rpc::Endpoint holder;
    // The time until which each arbiter's vote is valid.
    std::map<NodeId, MonotonicTime> vote_deadlines;
    // The send time of the first query after each receiver's last answer.
    std::map<rpc::Endpoint, MonotonicTime> unanswered_times;
  };

  MonotonicTime GetTime() const { return clock_->GetMonotonicTime(); }
  void HandleQuery(rpc::Endpoint sender, LockId id, const ExpiryQuery& query);
  void HandleVote(rpc::Endpoint sender, LockId id, const ExpiryVote& vote);
  // Sends the queries for all expired leases, and restarts the timer.
  void PollArbiters();
  void SendQuery(rpc::Endpoint receiver, LockId id, Poll& poll);

  const io::Clock* clock_;
  rpc::Transport* transport_;
  const topology::ControlClient* control_;
  const LockRegistry* registry_;
  ExpiryHandler handle_expiry_;
  // The previous boot may have confirmed a lease or voted until this time.
  const MonotonicTime start_time_ = GetTime();
  // When this participant last voted for the expiry of each lock.
  std::map<LockId, MonotonicTime> vote_times_;
  std::map<LockId, Poll> polls_;
  io::Timer poll_timer_;
};

// Asks `holder` for a LockRelease, which it sends unless it has the lock `id`.
void SendReleaseQuery(rpc::Transport& transport, rpc::Endpoint holder, LockId id);

// Returns the sorted arbiters for a lock of the node `holder_id`: a few other nodes of
// `candidate_ids`, spread over the failure domains.
std::vector<NodeId> ChooseArbiters(const topology::ClusterMap& map, NodeId holder_id,
                                   const std::set<NodeId>& candidate_ids);

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_EXPIRY_ARBITER_H_
