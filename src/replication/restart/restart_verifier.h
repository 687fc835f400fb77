#ifndef TWINLEAF_REPLICATION_RESTART_RESTART_VERIFIER_H_
#define TWINLEAF_REPLICATION_RESTART_RESTART_VERIFIER_H_

#include <map>
#include <optional>

#include "replication/restart/witness_replay.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

// Decides whether the log of a primary whose leaf has restarted, perhaps with an old disk, holds
// every committed record. Silence is never evidence, and a later position that any node reports is
// a veto. At most one of the partition's copies and witnesses is assumed to have an old disk.
//
// A record that was committed without a replica is known to the witnesses, from which the log
// gets it. Any other is in the log of that replica. If that copy does not answer, every aggregator
// must say what it has seen since the position that the witnesses know.
class RestartVerifier {
 public:
  enum class Verdict {
    kUndecided,   // Evidence is missing, or the log is incomplete. See refusal().
    kCurrent,     // The log ends no earlier than that of any other copy, so the epoch can continue.
    kComplete,    // The log has every committed record. Another copy may have later ones.
    kUncompared,  // The log has every record that any node has acted on, but a replica is silent.
    kStale,       // An in-sync replica has committed records that the log lacks.
  };

  RestartVerifier(ShardContext* context, PartitionLog* log);

  // Takes the reply of `node_id` to a probe. If commits have depended on that copy and its tail
  // ends later, the log adopts it: those records may have been acknowledged.
  void CompareLogs(NodeId node_id, const wire::ProbeReply& reply);

  // Returns whether `copy` must be probed again, because its reply was not compared under an older
  // map.
  bool ForgetUnusedReply(const topology::Copy& copy);

  // A former primary can acknowledge writes until `grant_expiry`, so only later answers of the
  // aggregators are complete.
  Verdict GetVerdict(MonotonicTime grant_expiry);

  // Why the last verdict was kUndecided, or NO_REFUSAL if the usual answers are still awaited.
  topology::Partition::Refusal refusal() const { return refusal_; }

 private:
  struct CopyAnswer {
    LogPosition last;
    bool is_compared = false;
    bool is_intact = false;  // Its log was not cut at a damaged frame.
    bool is_forked = false;  // See FindForkLsn().
  };

  const topology::Partition& GetPartition() const { return context_->GetPartition(log_->id()); }
  bool IsReferenceCopy(const topology::Copy& copy) const;
  bool AdoptTail(const wire::ProbeReply& reply);
  bool HasComparedCopy(bool must_be_intact) const;
  bool CanContinueEpoch() const;
  std::optional<WitnessState> QueryWitnesses();
  WitnessReplay::Progress ReplayWitnessLog();
  bool IsVetoed() const;
  Verdict VerifyLogPosition(const std::optional<WitnessState>& witnessed,
                            MonotonicTime grant_expiry);
  Verdict RefuseService(topology::Partition::Refusal refusal);
  Verdict AwaitVerification(topology::Partition::Refusal refusal);

  ShardContext* context_;
  PartitionLog* log_;
  const MonotonicTime start_time_;
  WitnessReplay replay_;
  bool is_replayed_ = false;  // The log has reached the target of a read quorum of the witnesses.
  std::map<NodeId, CopyAnswer> answers_;
  // The latest position that a witness has stored, or that a copy has committed.
  LogPosition reported_position_;
  bool is_stale_ = false;
  bool is_diverged_ = false;
  topology::Partition::Refusal refusal_ = topology::Partition::NO_REFUSAL;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_RESTART_VERIFIER_H_
