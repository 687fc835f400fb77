#ifndef TWINLEAF_TOPOLOGY_PARTITION_TABLE_H_
#define TWINLEAF_TOPOLOGY_PARTITION_TABLE_H_

#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/identifiers.h"
#include "topology/partition.pb.h"

namespace twinleaf::topology {

// The partitions of one version of the map, as an immutable tree of two levels. Versions share
// their unchanged partitions, so an update or a comparison does not visit those.
class PartitionTable {
 public:
  using Changes = std::vector<std::pair<PartitionId, std::shared_ptr<const Partition>>>;

  // Returns a table with `changes`. Ids from size() on extend the table, and must leave no gap.
  PartitionTable ApplyChanges(Changes changes) const;
  // Returns the ascending ids of the partitions that this table does not share with `other`. They
  // include all that differ.
  std::vector<PartitionId> ListUnsharedIds(const PartitionTable& other) const;

  size_t size() const { return size_; }

 private:
  static constexpr size_t kChunkSize = 64;
  using Chunk = std::array<std::shared_ptr<const Partition>, kChunkSize>;

  std::vector<std::shared_ptr<Chunk>> chunks_;
  size_t size_ = 0;
};

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_PARTITION_TABLE_H_
