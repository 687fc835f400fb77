#ifndef TWINLEAF_LOCKING_LOCK_SERVICE_H_
#define TWINLEAF_LOCKING_LOCK_SERVICE_H_

#include <map>
#include <set>
#include <string_view>

#include "io/environment.h"
#include "io/fiber.h"
#include "locking/expiry_arbiter.h"
#include "locking/statement_gate.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::locking {

class ClusterLock;

// Connects the StatementGate and the ClusterLocks of one SQL thread to rpc::Service::kTableLock.
// It sends nothing and has no timer while no lock exists. Used only on the thread's loop.
class LockService {
 public:
  // `transport` and `control` must outlive this object.
  LockService(const io::Environment& environment, rpc::Transport* transport,
              topology::ControlClient* control);

  StatementGate& gate() { return gate_; }

  // Returns whether the master or a few leaves know a lock that conflicts with `resources` and that
  // this thread does not enforce. No leaf fences a change of the catalog, so such a change asks
  // first. Waits briefly, and must be called on a fiber.
  bool HasRemoteConflict(const ResourceSet& resources);

 private:
  friend class ClusterLock;

  struct PendingQuery {
    std::set<rpc::Endpoint> unanswered;
    bool has_conflict = false;
    io::FiberEvent event;
  };

  MonotonicTime GetTime() const { return environment_.clock->GetMonotonicTime(); }
  const topology::ClusterMap& GetMap() const { return *control_->GetMap(); }
  void SendRelease(rpc::Endpoint participant, LockId id);
  void HandleMessage(const rpc::Message& message);
  void HandleLinkFailure(rpc::Endpoint endpoint);

  io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  StatementGate gate_{environment_.clock};
  ExpiryArbiter arbiter_{environment_, transport_, control_, &gate_.registry(),
                         [this](LockId id) { gate_.HandleRelease(id); }};
  std::map<LockId, ClusterLock*> held_locks_;
  std::map<uint64_t, PendingQuery> pending_queries_;
  uint64_t next_query_id_ = transport_->GetBootId();
};

// Returns the error of every statement of a session whose lock has ended because of `cause`.
Status MakeLostLockError(std::string_view cause);

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_LOCK_SERVICE_H_
