#ifndef TWINLEAF_REPLICATION_MIGRATIONS_UPGRADE_VERIFICATION_H_
#define TWINLEAF_REPLICATION_MIGRATIONS_UPGRADE_VERIFICATION_H_

#include <algorithm>
#include <cstdint>
#include <map>

#include "topology/cluster_map.h"
#include "topology/migrations/unwitnessed_partition.h"

// Release 0.2.0 had no witnesses, so no other node knows the position of a copy that has served
// alone under it. The map's history can still show that its disk is old. See
// journal/design/unverifiable-disks.md.
namespace twinleaf::replication {

// What a leaf shard has found on its disk at the start of this boot.
struct DiskContents {
  uint64_t map_version = 0;  // Zero without a saved map.
  // A master of a later release than 0.2.0 has written that map.
  bool has_upgraded_map = false;
  std::map<PartitionId, Epoch> last_epochs;
};

// Returns whether commits may have depended on `copy` after `last_epoch`, that of the primary's
// log. Release 0.2.0 did not record which epoch began with the drop, so any that the log lacks may
// have.
inline bool MayBeLastUnwitnessedReplica(const topology::Partition& partition,
                                        const topology::Copy& copy, Epoch last_epoch) {
  return copy.boot_id() != 0 && last_epoch < partition.epoch() &&
         last_epoch >= std::max(partition.loss_epoch(), partition.forced_epoch());
}

// Returns why the only copies of `shard` that predate witnesses must not serve, or NO_REFUSAL.
// `state` has the shard's present boot.
topology::Partition::Refusal CheckUnwitnessedDisk(const topology::ClusterState& state,
                                                  rpc::Endpoint shard, const DiskContents& disk);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_MIGRATIONS_UPGRADE_VERIFICATION_H_
