#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_CLOCK_FENCE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_CLOCK_FENCE_H_

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "transaction/clock/clock_bounds.h"
#include "transaction/clock/clock_protocol.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// A leaf shard's part of the cluster clock. While the shard is enrolled in a generation, it admits
// only the requests of coordinators that have joined it. Each partition logs the ClockIntervals in
// which that was so, and serves the snapshots in them.
class ClockFence {
 public:
  // `handle_requests` gets each payload that AdmitPayload() has deferred. `shard` must outlive the
  // fence.
  ClockFence(ShardState* shard, rpc::Transport::MessageHandler handle_requests);

  // Returns false if `message` is deferred until its sender joins the generation, or that ends.
  bool AdmitPayload(const rpc::Message& message) {
    return shard_.clock_generation == 0 || CheckHeader(message);
  }

  // Must precede the partition's first request.
  void HandlePrimaryStarted(Partition& partition);

 private:
  struct DeferredPayload {
    BootId sender_boot_id = 0;
    std::string bytes;
  };

  // Establishes a timestamp from which the partitions without an open interval serve snapshots.
  struct Enrollment {
    uint64_t id = 0;
    // At or above the prepare timestamps of the transactions outside the generation. Zero while
    // such a transaction can still prepare.
    Timestamp max_prepare_timestamp = 0;
    // The same for their commit timestamps.
    Timestamp max_commit_timestamp = 0;
    bool is_complete = false;
  };

  void HandleHeartbeat(const rpc::Endpoint& sender, const ClockHeartbeat& heartbeat);
  void HandleStop(const rpc::Endpoint& sender, const ClockStop& stop);
  void HandleEnd(const rpc::Endpoint& sender, const ClockEnd& end);

  bool CheckHeader(const rpc::Message& message);
  void SendInvitation(rpc::Endpoint coordinator);
  void ReleasePayloads(rpc::Endpoint sender);

  void OpenGeneration(ClockGeneration generation, rpc::Endpoint server);
  void StartEnrollment();
  void AdvanceEnrollment();
  void SendEnrollment();
  // `timestamp` is a cluster time after the server got the enrollment.
  void CompleteEnrollment(Timestamp timestamp);

  // Asks the server to end the generation, and ends it here if the server does not answer.
  void StartClosing();
  // No snapshot at or below `end_timestamp` may start from now on.
  void CloseGeneration(Timestamp end_timestamp);
  // Returns null unless the shard remembers the end of `generation`.
  const ClusterTime* FindClosedGeneration(ClockGeneration generation) const;
  // Drops the intervals that no snapshot can need, and logs the others.
  void LogIntervals(Partition& partition);
  void Tick();

  ShardState& shard_;
  rpc::Transport::MessageHandler handle_requests_;

  // Of ShardState::clock_generation.
  rpc::Endpoint server_;
  ClockLowerBound lower_bound_;
  Enrollment enrollment_;
  // The coordinators whose requests from before the generation may still be running.
  std::set<rpc::Endpoint> unjoined_coordinators_;
  std::map<rpc::Endpoint, std::vector<DeferredPayload>> deferred_payloads_;
  std::set<rpc::Endpoint> stop_requesters_;
  int silent_tick_count_ = 0;

  std::deque<ClusterTime> closed_generations_;  // With the ends of their intervals.
  io::Timer enrollment_timer_{shard_.environment.loop};
  io::Timer close_timer_{shard_.environment.loop};
  io::Timer tick_timer_{shard_.environment.loop};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_CLOCK_FENCE_H_
