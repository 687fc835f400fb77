#ifndef TWINLEAF_TOPOLOGY_MIGRATIONS_UNWITNESSED_PARTITION_H_
#define TWINLEAF_TOPOLOGY_MIGRATIONS_UNWITNESSED_PARTITION_H_

#include <algorithm>

#include "topology/partition.pb.h"
#include "topology/partition_rules.h"

namespace twinleaf::topology {

// Returns whether `partition`, if it has one in-sync copy, has had only that one since release
// 0.2.0. A primary of a later release has witnesses or a dropped replica before it serves alone.
inline bool PredatesWitnesses(const Partition& partition) {
  return partition.witness_version() == 0 && partition.drop_epoch() == 0;
}

// Returns whether `partition` has lost its replica under release 0.3.0 or earlier, whose witnesses
// stored no records, and has had no other since.
inline bool PredatesWitnessLog(const Partition& partition) {
  return partition.witness_log_epoch() == 0 &&
         std::ranges::count_if(partition.copies(), &Copy::in_sync) == 1 &&
         (partition.drop_epoch() != 0 || HasStaleCopy(partition));
}

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_MIGRATIONS_UNWITNESSED_PARTITION_H_
