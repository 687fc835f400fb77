#include "replication/restart/divergence.h"

#include <algorithm>

#include "topology/partition_rules.h"

namespace twinleaf::replication {
namespace {

bool IsAfterMissedRestart(const topology::Copy* copy, LogPosition position) {
  if (copy == nullptr) return false;
  const topology::RestartPoint& point = copy->missed_restart();
  return position.epoch < point.new_epoch() &&
         position > LogPosition{point.last_epoch(), point.last_lsn()};
}

// After a crash, a copy's rows can reflect records of its tail. That matters only if an epoch has
// begun without all committed records.
bool CanTruncateLog(const topology::Partition& partition, LogPosition committed, LogPosition last,
                    Lsn common_lsn) {
  return common_lsn >= committed.lsn &&
         (common_lsn == last.lsn || committed.epoch >= partition.uncompared_epoch());
}

}  // namespace

bool CanTruncateLocalLog(const ShardContext& context, const PartitionLog& log, Lsn common_lsn) {
  const topology::Partition& partition = context.GetPartition(log.id());
  if (CanTruncateLog(partition, log.committed(), log.last(), common_lsn)) return true;
  // Records that damage has removed from the tail could not be compared with the rows.
  const topology::Copy* copy = topology::FindCopy(partition, context.local.node_id);
  return copy != nullptr && !context.log_writer->HasLostRecordsOf(copy->boot_id()) &&
         common_lsn >= std::max(log.committed().lsn, log.max_reflected_lsn());
}

Divergence ClassifyDivergence(const topology::Partition& partition, const PartitionLog& primary_log,
                              NodeId node_id, LogPosition committed,
                              std::span<const LogPosition> epoch_ends,
                              std::optional<Lsn> fork_lsn) {
  const LogPosition last = epoch_ends.back();
  const Lsn common_lsn = fork_lsn.value_or(primary_log.FindCommonLsn(epoch_ends));
  const topology::Copy* copy = topology::FindCopy(partition, node_id);
  // A replica learns of commits late, so a forced epoch can have given up acknowledged records of
  // its tail. And the forced copy's rows can reflect records that its damaged log does not show.
  if (committed.epoch < partition.loss_epoch()) {
    return common_lsn < last.lsn ? Divergence::kAccepted : Divergence::kUnrelated;
  }
  if (primary_log.IsKnownToLack(committed) ||
      (common_lsn < committed.lsn && (fork_lsn || IsAfterMissedRestart(copy, committed)))) {
    return committed.epoch < partition.uncompared_epoch() ? Divergence::kAccepted
                                                          : Divergence::kUnexplained;
  }
  // Only a later epoch supersedes a tail.
  if (common_lsn < last.lsn && last.epoch >= partition.epoch()) return Divergence::kUnexplained;
  // A primary that kept running proves that no client saw the tail that it lacks. One that
  // restarted proves it only if the map and the witnesses had current disks, so that tail is saved.
  const bool lacks_tail_since_restart =
      IsAfterMissedRestart(copy, last) ||
      (copy != nullptr && copy->has_missed_restart() &&
       last.epoch >= copy->missed_restart().new_epoch() && primary_log.IsKnownToLack(last));
  if (fork_lsn || (common_lsn < last.lsn && lacks_tail_since_restart)) return Divergence::kAccepted;
  // A crash during the deletion of a copy can leave rows of records that its log no longer shows.
  if (copy != nullptr && copy->boot_id() == 0 &&
      committed.epoch < std::max(partition.uncompared_epoch(), partition.forced_epoch())) {
    return Divergence::kUnrelated;
  }
  return CanTruncateLog(partition, committed, last, common_lsn) ? Divergence::kNone
                                                                : Divergence::kUnrelated;
}

}  // namespace twinleaf::replication
