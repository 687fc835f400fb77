#ifndef TWINLEAF_TOPOLOGY_MIGRATIONS_UNWITNESSED_PARTITION_H_
#define TWINLEAF_TOPOLOGY_MIGRATIONS_UNWITNESSED_PARTITION_H_

#include "topology/partition.pb.h"

namespace twinleaf::topology {

// Returns whether `partition`, if it has one in-sync copy, has had only that one since release
// 0.2.0. A primary of a later release has witnesses or a dropped replica before it serves alone.
inline bool PredatesWitnesses(const Partition& partition) {
  return partition.witness_version() == 0 && partition.drop_epoch() == 0;
}

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_MIGRATIONS_UNWITNESSED_PARTITION_H_
