#ifndef TWINLEAF_LOCKING_CLUSTER_LOCK_H_
#define TWINLEAF_LOCKING_CLUSTER_LOCK_H_

#include <map>
#include <optional>

#include "base/status.h"
#include "io/event_loop.h"
#include "locking/lock_coverage.h"
#include "locking/lock_service.h"
#include "locking/unverified_leaves.h"

namespace twinleaf::locking {

// The holder's side of one lock. It first has all SQL threads drain and block their conflicting
// statements, then has the leaves fence the threads that have not answered, and then renews these
// leases until its destruction, which releases the lock. Used only on the loop of its service.
class ClusterLock {
 public:
  // Starts the acquisition. `listener` runs when IsConfirmed() or CheckValidity() may have changed,
  // and must not destroy the lock. `service` must outlive the lock. For `is_urgent`, see
  // kUrgentPriority.
  ClusterLock(LockService* service, ResourceSet resources, bool is_urgent, Task listener);
  ClusterLock(const ClusterLock&) = delete;
  ClusterLock& operator=(const ClusterLock&) = delete;
  ~ClusterLock();

  LockId id() const { return id_; }
  const ResourceSet& resources() const { return resources_; }

  // Returns whether the lock is granted, and every responsive participant has answered since the
  // last StartConfirmation(). This thread's cluster map is then as new as theirs.
  bool IsConfirmed() const { return is_confirmed_; }
  void StartConfirmation();

  // Fails for good with errors::kConnectionAborted once a granted lock may have admitted another
  // session, and with errors::kRetryable if too few nodes answer for a grant.
  Status CheckValidity();
  // Returns a warning that names the nodes of UnverifiedLeaves, if there are any.
  Status CheckVerified() const;

  // For the service.
  void HandleReply(const rpc::Message& message, const LockReply& reply);
  void HandleLinkFailure(rpc::Endpoint endpoint);

 private:
  struct Participant {
    bool IsResponsive(MonotonicTime now) const {
      return !is_unreachable && now - unanswered_time.value_or(now) < kReplyTimeout;
    }

    bool is_leaf = false;
    // It is down in the map or its link has failed, and it has not answered since.
    bool is_unreachable = false;
    bool needs_write_report = false;
    // The send time of the first request after its last reply.
    std::optional<MonotonicTime> unanswered_time;
    std::optional<LockReply> reply;  // The last one of the present attempt.
  };

  void SendRound();
  void UpdateParticipants();
  void SendRequest(rpc::Endpoint endpoint, Participant& participant, MonotonicTime now);
  void SendReleases(bool includes_threads);
  // Withdraws all enforcement, which lets preceding locks and blocked transactions go on.
  void StartNextAttempt();

  // Runs Evaluate() once for the replies that arrive together.
  void ScheduleEvaluation();
  void Evaluate();
  void AdvanceAcquisition(MonotonicTime now);
  // Returns whether all responsive participants and all listed threads know the arbiters. Otherwise
  // it makes the acquisition wait for another round.
  bool AnnounceArbiters(MonotonicTime now);
  // Returns whether the acquisition or the confirmation has to wait for a participant.
  bool AwaitsParticipant(MonotonicTime now) const;
  void Fail(Status reason);

  LockService* service_;
  const LockId id_;
  const ResourceSet resources_;
  Task listener_;
  LockMessage request_;  // Of the last round.
  std::map<rpc::Endpoint, Participant> participants_;
  LockCoverage coverage_;
  UnverifiedLeaves unverified_leaves_;
  bool includes_leaves_ = false;
  bool is_confirmed_ = false;
  Duration round_period_;
  Duration attempt_duration_;
  MonotonicTime attempt_deadline_;
  MonotonicTime confirmation_start_time_;
  // Since when every responsive participant enforces the lock, and that is not enough for a grant.
  std::optional<MonotonicTime> shortfall_time_;
  std::optional<MonotonicTime> grant_time_;
  MonotonicTime expiry_time_;  // Of a granted lock. It never decreases.
  Status failure_;
  io::Timer round_timer_;
  io::Timer evaluation_timer_;
};

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_CLUSTER_LOCK_H_
