#ifndef TWINLEAF_LOCKING_LOCK_COVERAGE_H_
#define TWINLEAF_LOCKING_LOCK_COVERAGE_H_

#include <map>
#include <optional>
#include <vector>

#include "locking/lock_messages.pb.h"
#include "locking/protocol.h"
#include "rpc/transport.h"
#include "topology/cluster_map.h"

namespace twinleaf::locking {

// Returns the start of the leaf that has sent the write report of `reply`, on the holder's clock.
MonotonicTime GetReportStartTime(const LockReply& reply);

// A holder's evidence that its lock excludes other sessions. A conflicting statement needs both a
// SQL thread and a leaf that let it pass, so each thread must either enforce the lock or be fenced
// by the leaves. Performs no I/O and reads no clock.
class LockCoverage {
 public:
  // Records an ENFORCING `reply` of the boot `boot_id` of `participant`.
  void AddConfirmation(rpc::Endpoint participant, BootId boot_id, const LockReply& reply,
                       MonotonicTime now);
  void Clear() { *this = {}; }

  // All requests with a send time of at least `send_time` must name `arbiter_ids`.
  void SetArbiters(std::vector<NodeId> arbiter_ids, MonotonicTime send_time);
  const std::vector<NodeId>& arbiter_ids() const { return arbiter_ids_; }
  // Returns whether the boot `boot_id` of `participant` has confirmed the arbiters, and so enforces
  // the lock beyond its lease.
  bool RetainsLock(rpc::Endpoint participant, BootId boot_id) const;
  // Returns whether `participant` has confirmed the arbiters, and its lease has not expired.
  bool HasLease(rpc::Endpoint participant, MonotonicTime now) const;
  // Returns whether a request since `send_time` has listed a thread as enforcing that has not
  // confirmed the arbiters.
  bool HasPublishedUninformedThread(MonotonicTime send_time) const;

  // Sets the fields of `request` that name the last confirmation of `participant`.
  void FillLastReply(rpc::Endpoint participant, LockRequest& request) const;

  // Returns LockRequest::enforcing_thread_ids for the requests that are sent at `now`.
  std::vector<ThreadId> PublishEnforcingThreads(const topology::ClusterMap& map, MonotonicTime now);

  // Returns the time until which every SQL thread of `map` enforces the lock, or is fenced by a
  // copy of at least half of the partitions while at least half of the arbiters have a lease.
  MonotonicTime ComputeExpiryTime(const topology::ClusterMap& map) const;

  // Returns whether `leaf` may have been without an effective fence between its last confirmation
  // and `reply`.
  bool HasGap(rpc::Endpoint leaf, BootId boot_id, const LockReply& reply, MonotonicTime now) const;
  // Returns whether the write report of `reply` shows a write, in that gap and after `grant_time`,
  // of a thread that did not enforce the lock throughout.
  bool HasUncoveredWrite(rpc::Endpoint leaf, const LockReply& reply, MonotonicTime grant_time,
                         MonotonicTime now) const;

 private:
  // The latest uninterrupted enforcement of one participant.
  struct Confirmation {
    BootId boot_id = 0;
    int64_t enforcement_time = 0;  // As in LockReply.
    MonotonicTime first_reply_time;
    MonotonicTime lease_start_time;
    // The same for the replies without LockReply::has_voted_for_expiry.
    std::optional<MonotonicTime> arbiter_lease_start_time;
    int64_t reply_time = 0;  // As in LockReply.
    // When requests last listed this boot of a SQL thread as enforcing.
    MonotonicTime publication_time = MonotonicTime::min();
  };

  const Confirmation* FindConfirmation(rpc::Endpoint participant) const;
  // Returns the latest send time whose request half of the partitions have confirmed, if any.
  std::optional<MonotonicTime> FindFenceTime(const topology::ClusterMap& map) const;
  // The same for half of the arbiters.
  std::optional<MonotonicTime> FindQuorumTime() const;

  std::map<rpc::Endpoint, Confirmation> confirmations_;
  std::vector<NodeId> arbiter_ids_;
  MonotonicTime arbiter_send_time_ = MonotonicTime::min();
};

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_LOCK_COVERAGE_H_
