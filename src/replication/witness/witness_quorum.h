#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_QUORUM_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_QUORUM_H_

#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "replication/witness/witness_client.h"
#include "topology/partition.pb.h"

namespace twinleaf::replication {

// The witnesses of one partition, as its primary sees them.
//
// The primary replaces witnesses itself, and needs none of the old ones for that. From its request
// until the map answers it, a position counts only with quorums of both the old and the new set, so
// a restart may ask whichever set the map names.
class WitnessQuorum {
 public:
  WitnessQuorum(WitnessClient* client, PartitionId id) : client_(client), id_(id) {}

  void FollowMap(const topology::Partition& partition);

  // Sends `state` to the witnesses.
  void PublishState(const WitnessState& state);
  const WitnessState& published_state() const { return published_state_; }

  // Returns the highest position that a restarted copy is certain to hear of.
  LogPosition GetWitnessedPosition() const;

  // Runs `task` once `position`, which is published, is witnessed: now, or in RunWitnessedTasks().
  // Drops it if the witnesses stall.
  void RunWhenWitnessed(LogPosition position, Task task);
  void RunWitnessedTasks();

  void HandleTick();
  // Returns whether a published position has not been witnessed for several ticks.
  bool IsStalled() const;

  // Repeats lost requests and prepares the preferred witnesses. Call it each tick.
  void RenewRequests();

  // Returns the witnesses that the master should be asked for, or none. It proposes only a set that
  // has stored `position`, which covers all that has depended on the present witnesses.
  std::span<const NodeId> ProposeWitnesses(LogPosition position);

 private:
  void SendPublishedState();
  LogPosition GetQuorumPosition(std::span<const NodeId> witness_ids) const;

  WitnessClient* client_;
  const PartitionId id_;
  WitnessState published_state_;
  std::deque<std::pair<LogPosition, Task>> waiting_tasks_;
  LogPosition awaited_position_;
  int stalled_tick_count_ = 0;  // Since `awaited_position_` was published.
  // As in the map.
  Epoch epoch_ = 0;
  uint64_t witness_version_ = 0;
  std::vector<NodeId> witness_ids_;
  // The next witnesses, or none.
  std::vector<NodeId> candidate_ids_;
  bool is_proposed_ = false;  // The master may yet apply a request for `candidate_ids_`.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_QUORUM_H_
