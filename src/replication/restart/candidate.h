#ifndef TWINLEAF_REPLICATION_RESTART_CANDIDATE_H_
#define TWINLEAF_REPLICATION_RESTART_CANDIDATE_H_

#include <optional>
#include <string_view>

#include "replication/restart/witness_replay.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

// The attempt of a stale copy, during one epoch, to take over from the only in-sync copy.
//
// It first replays the committed records that the witnesses have, which disturbs no other node. If
// it can reach the end of the log, it asks the master for its nomination, which begins an epoch. In
// that epoch it fences the former primary, replays the rest, outlasts the lease, syncs an empty
// record, and then asks to become the only in-sync copy.
class Candidate {
 public:
  Candidate(ShardContext* context, PartitionLog* log);

  // Returns whether the map needs a candidate, and the rows of `copy` can be continued.
  static bool IsEligible(const ShardContext& context, const CopyState& copy);

  Epoch epoch() const { return epoch_; }

  // Adds what the master should change to `request`. The log changes only if `is_log_writable`.
  void Advance(bool is_log_writable, topology::PartitionChanges* request);

 private:
  enum class Verdict {
    kUndecided,
    kComplete,    // The target has every committed record.
    kUncompared,  // It has every record that any node has acted on.
  };

  const topology::Partition& GetPartition() const { return context_->GetPartition(log_->id()); }
  void AdvanceTakeover(topology::PartitionChanges* request);
  // Only answers of aggregators from `poll_time` on count.
  Verdict VerifyTarget(MonotonicTime poll_time);
  Verdict ReportObstacle(std::string_view obstacle);

  ShardContext* context_;
  PartitionLog* log_;
  const Epoch epoch_;
  const bool is_nominated_;
  const MonotonicTime start_time_;
  WitnessReplay replay_;
  std::optional<MonotonicTime> lease_end_time_;  // Of the former primary, once it is fenced.
  io::Timer lease_timer_;
  Verdict verdict_ = Verdict::kUndecided;
  std::string_view obstacle_;  // The last that was logged.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_CANDIDATE_H_
