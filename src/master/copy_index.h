#ifndef TWINLEAF_MASTER_COPY_INDEX_H_
#define TWINLEAF_MASTER_COPY_INDEX_H_

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>
#include <vector>

#include "base/identifiers.h"
#include "topology/cluster_map.h"

namespace twinleaf::master {

// Finds the partitions of a leaf, so that a rule which applies to many leaves at once visits each
// partition only once. It is built by its first use, and is valid until a copy is added or removed.
class CopyIndex {
 public:
  using PartitionReference = std::reference_wrapper<const topology::Partition>;

  explicit CopyIndex(const topology::ClusterState& state) : state_(&state) {}

  // Returns the partitions that have a copy on `leaf_id`, in the order of their ids.
  std::span<const PartitionReference> GetPartitions(NodeId leaf_id) {
    if (partitions_.empty()) {
      for (const topology::Partition& partition : state_->partitions()) {
        for (const topology::Copy& copy : partition.copies()) {
          partitions_[copy.node_id()].emplace_back(partition);
        }
      }
    }
    return partitions_[leaf_id];
  }

 private:
  const topology::ClusterState* state_;
  absl::flat_hash_map<NodeId, std::vector<PartitionReference>> partitions_;
};

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_COPY_INDEX_H_
