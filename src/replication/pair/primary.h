#ifndef TWINLEAF_REPLICATION_PAIR_PRIMARY_H_
#define TWINLEAF_REPLICATION_PAIR_PRIMARY_H_

#include <memory>
#include <optional>
#include <vector>

#include "replication/pair/replica_stream.h"
#include "replication/restart/restart_verifier.h"
#include "replication/shard_context.h"
#include "replication/witness/gap_detector.h"
#include "replication/witness/witness_quorum.h"

namespace twinleaf::replication {

// The role of the copy that the map names as primary, for as long as `primary_epoch` is unchanged.
//
// Commits and leases need every in-sync copy, and every copy whose admission may be on its way to
// the master. Without an in-sync replica, they need the witnesses. The primary begins each epoch
// with an empty record, so the logs remember the epoch and a replaced primary's tail cannot
// survive.
class Primary {
 public:
  Primary(ShardContext* context, CopyState* copy);
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;

  Epoch primary_epoch() const { return primary_epoch_; }
  bool IsStarted() const { return phase_ >= Phase::kServing; }
  // See PrimaryObserver::HandleBlockedChanged().
  bool is_blocked() const { return is_blocked_; }
  const std::vector<std::unique_ptr<ReplicaStream>>& streams() const { return streams_; }

  // Tells the observer that the partition stops. Destruction must follow.
  void Stop();

  Lsn Append(std::string_view batch, Urgency urgency);
  // As ReplicatedLog::RunWhenWitnessed().
  void RunWhenWitnessed(Task task);
  bool HasLease();
  // Tells the observer if a lease that it has missed is back.
  void ReportRestoredLease();

  void HandlePartitionMessage(const Peer& sender, const PartitionMessage& section);
  void HandleLinkFailure(rpc::Endpoint endpoint);
  void HandleLogSynced();
  void HandleWitnessAnswer();
  // Sends new records to the witnesses, if those store them.
  void SendWitnessRecords();
  void HandleTick();

  // Commits the records that all required copies have stored.
  void AdvanceCommit();

  // Acts on the present map and time, and adds what the master should change to `request`.
  void Advance(topology::PartitionChanges* request);

 private:
  enum class Phase {
    kDiverged,        // A copy has records that this one lacks, and an operator must choose.
    kVerifying,       // The leaf has restarted, and its disk may be old.
    kAwaitingLeases,  // A former primary may still hold a lease from this copy.
    kCommittingTail,  // The records of earlier epochs are being committed.
    kServing,
    kDraining,     // The observer ends its transactions for a planned move.
    kHandingOver,  // It has, and the master is asked to complete the move.
  };

  ReplicaStream* FindStream(NodeId node_id) const;
  bool IsLeaseValid() const;
  void UpdateBlockedState();
  void FollowMap(const topology::Partition& partition);
  void HandleProbeReply(ReplicaStream& stream, const wire::ProbeReply& reply);
  void StopForDivergence();
  void ReportRefusal(topology::Partition::Refusal refusal, topology::PartitionChanges* request);
  void AdvanceVerification(topology::PartitionChanges* request);
  bool AdvanceForcedReplay(topology::PartitionChanges* request);
  void AdvanceStart();
  topology::RestartPoint GetPromotionPoint() const;
  Lsn GetValidEndLsn() const;
  void CutSupersededTail();
  void PublishPosition(LogPosition position);
  Lsn WitnessStoredRecords(Lsn stored_lsn);
  void AdvanceWitnesses(topology::PartitionChanges* request);
  MonotonicTime GetGrantExpiry() const;
  bool AreLeaseHoldersFenced();
  void AdvanceStream(ReplicaStream& stream, topology::PartitionChanges* request);
  void AdvanceMove(topology::PartitionChanges* request);
  bool IsMoveDelayedByCommit();
  void PrepareDrain();
  void StartDrain();
  void CancelMove();

  ShardContext* context_;
  CopyState* copy_;
  PartitionLog& log_;
  const Epoch primary_epoch_;
  // When this role began, and with which map.
  const MonotonicTime start_time_;
  const uint64_t start_map_version_;
  // The end of the verified log before this object appended to it.
  LogPosition start_position_ = log_.last();
  Epoch epoch_ = 0;
  bool is_boot_confirmed_ = false;  // The map names this boot of the leaf.
  bool is_only_copy_ = false;       // No replica is in sync.
  Phase phase_ = Phase::kAwaitingLeases;
  std::vector<std::unique_ptr<ReplicaStream>> streams_;
  std::optional<RestartVerifier> verifier_;  // Present in kVerifying.
  std::optional<WitnessReplay>
      forced_replay_;  // Present from FORCE to the report of its loss point.
  std::optional<topology::PartitionChange> loss_point_change_;
  WitnessQuorum witnesses_;
  GapDetector gap_detector_;
  // The last witness log that had no room for a record which this object committed.
  Epoch gap_log_epoch_ = 0;
  bool is_lease_awaited_ = false;
  bool is_blocked_ = false;
  io::Timer lease_timer_;

  // Exists from the preparation of a planned move to its end. Callbacks hold weak references.
  struct Move {
    NodeId target_node_id = 0;
    MonotonicTime hand_over_time;
  };
  std::shared_ptr<Move> move_;
  MonotonicTime next_move_time_ = MonotonicTime::min();
  std::optional<MonotonicTime> large_commit_deadline_;  // Set while a move could begin.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PAIR_PRIMARY_H_
