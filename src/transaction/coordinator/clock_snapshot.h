#ifndef TWINLEAF_TRANSACTION_COORDINATOR_CLOCK_SNAPSHOT_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_CLOCK_SNAPSHOT_H_

#include <map>

#include "io/event_loop.h"
#include "transaction/coordinator/cluster_snapshot.h"
#include "transaction/coordinator/request_batch.h"

namespace twinleaf::transaction {

// A snapshot that is only a time of the cluster clock. No shard hears of it before it is read
// there, unless it reaches kSnapshotRegistrationAge.
class ClockSnapshot final : public ClusterSnapshot {
 public:
  // `map` is the router's from before `time` was chosen. `router` must outlive the snapshot.
  ClockSnapshot(Router* router, ClusterTime time, topology::ClusterMapPointer map);
  ~ClockSnapshot() override;

  Link* FindLink(PartitionId partition) const override;
  bool CanRead(PartitionId partition) const override { return IsUsable(FindLink(partition)); }

  // Sends the later reads of `partition` to the next shard that had a copy when the snapshot began.
  // One of them may have handed the partition to its present primary. Returns false if none is
  // left.
  bool TryNextFormerCopy(PartitionId partition);
  // See Read::moved_partitions.
  List<PartitionId> ListMovedPartitions() const;

 private:
  // Does nothing if the shard of `link` has the registration.
  void RegisterOnLink(Link& link);
  void RegisterOnAllShards();

  const topology::ClusterMapPointer map_;
  std::map<PartitionId, Link*> former_primaries_;
  std::map<rpc::Endpoint, uint64_t> registered_generations_;  // See Link::generation.
  io::Timer registration_timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_CLOCK_SNAPSHOT_H_
