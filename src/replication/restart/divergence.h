#ifndef TWINLEAF_REPLICATION_RESTART_DIVERGENCE_H_
#define TWINLEAF_REPLICATION_RESTART_DIVERGENCE_H_

#include <optional>
#include <span>

#include "replication/partition_log.h"
#include "replication/shard_context.h"
#include "topology/partition.pb.h"

// The rules for a copy with records that its primary lacks.
namespace twinleaf::replication {

enum class Divergence {
  kNone,  // The copy can continue from the common records, after which it has at most a superseded
          // tail.
  kUnrelated,   // It needs a snapshot, and is not known to have committed records of its own.
  kAccepted,    // It needs a snapshot, and has records of its own that the map has given up.
  kUnexplained  // It has records of its own that may have been acknowledged.
};

// Returns whether the local `log` can be cut after `common_lsn`, because its rows cannot reflect
// any later record.
bool CanTruncateLocalLog(const ShardContext& context, const PartitionLog& log, Lsn common_lsn);

// Compares the log of a verified primary with that of `node_id`, whose `epoch_ends` are not empty.
// `fork_lsn` is the result of FindForkLsn().
Divergence ClassifyDivergence(const topology::Partition& partition, const PartitionLog& primary_log,
                              NodeId node_id, LogPosition committed,
                              std::span<const LogPosition> epoch_ends, std::optional<Lsn> fork_lsn);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_DIVERGENCE_H_
