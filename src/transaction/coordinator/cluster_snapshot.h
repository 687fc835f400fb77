#ifndef TWINLEAF_TRANSACTION_COORDINATOR_CLUSTER_SNAPSHOT_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_CLUSTER_SNAPSHOT_H_

#include <cstdint>

#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {

// One consistent state of several partitions: a PinnedSnapshot or a ClockSnapshot.
class ClusterSnapshot {
 public:
  ClusterSnapshot(const ClusterSnapshot&) = delete;
  ClusterSnapshot& operator=(const ClusterSnapshot&) = delete;
  virtual ~ClusterSnapshot() = default;

  // Returns the link on which `partition` is read, or null.
  virtual Link* FindLink(PartitionId partition) const = 0;

  // Returns false if a read of `partition` is likely to fail.
  virtual bool CanRead(PartitionId partition) const = 0;

  // Names the snapshot in `call`.
  void FillCall(Call& call) const {
    call.snapshot_id = id_;
    if (time_.generation != 0) call.snapshot_time = time_;
  }

  uint64_t id() const { return id_; }
  // The generation is zero for a pinned snapshot.
  ClusterTime time() const { return time_; }
  Timestamp timestamp() const { return time_.timestamp; }
  uint64_t catalog_version() const { return catalog_version_; }

 protected:
  explicit ClusterSnapshot(Router* router)
      : router_(router), id_(router->clock().CreateTimestamp()) {}

  Router* router_;
  ClusterTime time_;
  uint64_t catalog_version_ = 0;

 private:
  const uint64_t id_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_CLUSTER_SNAPSHOT_H_
