#ifndef TWINLEAF_TRANSACTION_CLIENT_CLUSTER_SNAPSHOT_H_
#define TWINLEAF_TRANSACTION_CLIENT_CLUSTER_SNAPSHOT_H_

#include <span>
#include <vector>

#include "transaction/client/request_batch.h"
#include "transaction/client/router.h"

namespace twinleaf::transaction {

// One consistent state of several partitions, which their shards keep until it is destroyed.
class ClusterSnapshot {
 public:
  explicit ClusterSnapshot(Router* router)
      : router_(router), id_(router->clock().CreateTimestamp()) {}
  ClusterSnapshot(const ClusterSnapshot&) = delete;
  ClusterSnapshot& operator=(const ClusterSnapshot&) = delete;
  ~ClusterSnapshot();

  // Pins those of `partitions` that are available, and fixes the timestamp. Fails only if it is
  // interrupted. Call it once. `is_read_next` promises a read of all of them at once, which
  // then carries the second round. See PinSnapshot for `needs_history`.
  Status Acquire(std::span<const PartitionId> partitions, bool is_read_next, bool needs_history,
                 StatementWaiter* waiter);

  // Returns the link on which `partition` is pinned, or null.
  Link* FindLink(PartitionId partition) const;

  // Notes that every shard has been sent a read with Call::kReleasesSnapshot, and has answered.
  void MarkReleased() { links_.clear(); }

  uint64_t id() const { return id_; }
  uint64_t catalog_version() const { return catalog_version_; }

 private:
  Router* router_;
  const uint64_t id_;
  uint64_t catalog_version_ = 0;
  std::vector<Link*> links_;
  std::vector<Link*> links_by_partition_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_CLUSTER_SNAPSHOT_H_
