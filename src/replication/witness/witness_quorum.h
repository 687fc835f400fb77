#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_QUORUM_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_QUORUM_H_

#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "replication/witness/witness_client.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::replication {

// The witnesses of one partition, as its primary sees them.
//
// The primary replaces witnesses itself, and needs none of the old ones for that. From its request
// until the map answers it, a position or a lease counts only with quorums of both the old and the
// new members, so a recovery may ask whichever the map names.
class WitnessQuorum {
 public:
  struct Members {
    bool operator==(const Members&) const = default;

    std::vector<NodeId> witness_ids;
    std::vector<NodeId> lease_voter_ids;
  };

  WitnessQuorum(WitnessClient* client, const PartitionLog* log) : client_(client), log_(log) {}

  void FollowMap(const topology::Partition& partition);

  // Returns whether the witnesses store the records, and so another copy could take over.
  bool HasWitnessLog() const { return log_epoch_ != 0; }

  // Sends `state` to the witnesses.
  void PublishState(const WitnessState& state);
  const WitnessState& published_state() const { return published_state_; }

  // Sends what the witnesses lack of the published state and of the log.
  void SendUpdates();

  // Returns whether a commit must publish its position, because too few witnesses take records.
  bool NeedsPositions() const;
  // Returns the end of the records that a quorum has stored.
  LogPosition GetRecordEnd() const;
  // Returns the highest position that any recovery is certain to hear of.
  LogPosition GetWitnessedPosition() const;

  // Returns whether no copy can have taken over with the witnesses' records at `now`.
  bool HasLease(MonotonicTime now) const;

  // Runs `task` once a quorum has `position`, which is published, in its state: now, or in
  // RunWitnessedTasks(). Drops it if the witnesses stall.
  void RunWhenWitnessed(LogPosition position, Task task);
  void RunWitnessedTasks();

  void HandleTick();
  // Returns whether a record or a position has not been witnessed for several ticks.
  bool IsStalled() const;

  // Repeats lost requests, renews the lease and prepares the preferred members. Call it each tick.
  void RenewRequests(const topology::ClusterState& state, MonotonicTime now);

  // Returns the members that the master should be asked for, or null. It proposes only witnesses
  // that have stored `position`, which covers all that has depended on the present ones.
  const Members* ProposeMembers(LogPosition position);

 private:
  WitnessUpdate GetUpdate() const;
  bool RefusesRecords(NodeId witness_id) const;
  bool NeedsPositions(std::span<const NodeId> witness_ids) const;
  MonotonicTime GetLeaseExpiry(std::span<const NodeId> node_ids, size_t quorum_size,
                               bool needs_current_epoch) const;
  MonotonicTime GetWitnessLeaseExpiry(const Members& members) const;
  MonotonicTime GetLeaseExpiry(const Members& members) const;

  template <typename Getter>
  LogPosition GetQuorumPosition(const Members& members, Getter get_position) const;
  template <typename Getter>
  LogPosition GetJointPosition(Getter get_position) const;

  WitnessClient* client_;
  const PartitionLog* log_;
  WitnessState published_state_;
  std::deque<std::pair<LogPosition, Task>> waiting_tasks_;
  LogPosition awaited_position_;
  int stalled_tick_count_ = 0;  // Since `awaited_position_` was sent.
  mutable MonotonicTime lease_expiry_ = MonotonicTime::min();  // A lower bound.
  // As in the map.
  Epoch epoch_ = 0;
  Epoch log_epoch_ = 0;
  uint64_t witness_version_ = 0;
  Members members_;
  // It has no witnesses unless a change is due.
  Members next_members_;
  bool is_proposed_ = false;  // The master may yet apply a request for `next_members_`.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_QUORUM_H_
