#ifndef TWINLEAF_REPLICATION_RESTART_WITNESS_REPLAY_H_
#define TWINLEAF_REPLICATION_RESTART_WITNESS_REPLAY_H_

#include <map>
#include <optional>

#include "base/weak_pointer.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

// Finds out from the witnesses where a partition's log ends, and appends the records that the local
// copy lacks. The log changes only within the Replay functions. Call QueryWitnesses() and one of
// them whenever the shard advances, which each answer causes.
class WitnessReplay {
 public:
  enum class Progress {
    kPending,
    kComplete,  // The log has the records, which may not be durable yet.
    kGap,       // The witnesses that answer have no records that continue the log that far.
  };

  // With a `fence_epoch`, the witnesses and the lease voters ignore earlier primaries from their
  // answer on.
  WitnessReplay(ShardContext* context, PartitionLog* log, Epoch fence_epoch = 0)
      : context_(context), log_(log), fence_epoch_(fence_epoch) {}

  // Returns whether the rows of `copy`, which is not in sync, can be continued with such records.
  static bool CanContinueStaleCopy(const ShardContext& context, const CopyState& copy);

  void QueryWitnesses();

  // Returns whether each witness that is up has answered or failed to.
  bool HasAskedAll() const;
  // Returns whether the answers include one from each quorum that has committed a record.
  bool HasReadQuorum() const;
  // Returns whether that also holds without a witness whose disk is stale.
  bool HasVerifiedQuorum() const;
  // Returns whether a fence on the witnesses that have answered stops the primary, even if one of
  // them returns with a stale disk.
  bool HasFenceQuorum() const;
  // Returns whether the answers also include one from each majority of the lease voters.
  bool HasFencedLease() const;

  WitnessState GetMergedState() const;
  // Returns the highest position in the answers and the log.
  LogPosition GetTarget() const;
  bool CanReachTarget() const;

  // Extends the log to GetTarget(). It truncates records that are not in that history, and applies
  // only those that are known to be committed.
  Progress ReplayToTarget();
  // These extend it as far as the records reach without a gap, and return whether that is done. The
  // first leaves out those that are not known to be committed; the second does so only if a later
  // primary may have refused them.
  bool ReplayCommittedPrefix();
  bool ReplayLongestPrefix();

 private:
  using NodeIds = google::protobuf::RepeatedField<NodeId>;

  struct Source {
    std::optional<WitnessSummary> summary;
    bool is_query_pending = false;
    bool has_finished_query = false;
    MonotonicTime next_query_time = MonotonicTime::min();
  };

  const topology::Partition& GetPartition() const { return context_->GetPartition(log_->id()); }
  // Only a later boot reports a refusal, and that boot cannot serve without a new epoch.
  bool HasPrimaryEnded() const {
    return GetPartition().refusal() != topology::Partition::NO_REFUSAL;
  }
  void QuerySource(NodeId node_id);
  void SetSummary(NodeId node_id, std::optional<WitnessSummary> summary);
  size_t CountAnswers(const NodeIds& node_ids, bool must_be_verified = false) const;
  // Returns the chain of records to `end`, if it continues the log.
  std::optional<RecordChain> FindChain(LogPosition end) const;
  std::optional<RecordChain> FindLongestChain() const;
  bool ReplayChain(const RecordChain& chain, Lsn last_lsn);
  void AppendRun(const RecordRun& run, const RecordChain& chain, Lsn first_lsn, Lsn last_lsn);
  void ReadRun(LogPosition position);
  // The parts of a large commit stay in memory until its last record, so only a few partitions of
  // a shard replay one at a time. Returns whether this one may read its next run.
  bool AdmitRead();
  void EndLargeReplay();

  ShardContext* context_;
  PartitionLog* log_;
  const Epoch fence_epoch_;
  const bool had_primary_ended_ = HasPrimaryEnded();  // Before the first query.
  Epoch log_epoch_ = 0;  // Of the witness log that `sources_` describes.
  std::map<NodeId, Source> sources_;
  RecordRangeSet records_;        // Of all sources.
  NodeId read_source_id_ = 0;     // Nonzero while a run is being read.
  std::optional<RecordRun> run_;  // Read, and not appended yet.
  WeakPointerFactory<WitnessReplay> weak_factory_{this};
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_WITNESS_REPLAY_H_
