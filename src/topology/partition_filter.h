#ifndef TWINLEAF_TOPOLOGY_PARTITION_FILTER_H_
#define TWINLEAF_TOPOLOGY_PARTITION_FILTER_H_

#include <set>

#include "topology/cluster_map.h"

namespace twinleaf::topology {

// Selects partitions from successive versions of the map, and visits only those that have changed.
class PartitionFilter {
 public:
  // Returns the partitions of `map` that satisfy `predicate`, which must be the same function of
  // the Partition alone in each call. The result is valid until the next call.
  template <typename Predicate>
  const std::set<PartitionId>& SelectPartitions(const ClusterMap& map, Predicate predicate) {
    ids_.erase(ids_.lower_bound(map.partition_count()), ids_.end());
    for (const PartitionId id : map.partition_table().ListUnsharedIds(table_)) {
      if (predicate(map.GetPartition(id))) {
        ids_.insert(id);
      } else {
        ids_.erase(id);
      }
    }
    table_ = map.partition_table();
    return ids_;
  }

  // As above, for the partitions that have a copy on the leaf thread `endpoint`.
  const std::set<PartitionId>& SelectPartitionsOn(const ClusterMap& map, rpc::Endpoint endpoint) {
    return SelectPartitions(map, [endpoint](const Partition& partition) {
      const Copy* copy = FindCopy(partition, endpoint.node_id);
      return copy != nullptr && copy->shard() == endpoint.shard;
    });
  }

 private:
  PartitionTable table_;
  std::set<PartitionId> ids_;
};

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_PARTITION_FILTER_H_
