#ifndef TWINLEAF_TOPOLOGY_PARTITION_TABLE_H_
#define TWINLEAF_TOPOLOGY_PARTITION_TABLE_H_

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "topology/partition.pb.h"

namespace twinleaf::topology {

// Appends `partition` in the encoding of an element of ClusterState::partitions.
void AppendPartitionField(const Partition& partition, std::string* output);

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

  // Passes the encoding of ClusterState::partitions to `write_part`. Only the partitions near those
  // that have changed since an earlier call on any version are serialized again. Thread-safe.
  Status Serialize(absl::FunctionRef<Status(std::string_view)> write_part) const;

  size_t size() const { return size_; }

 private:
  static constexpr size_t kChunkSize = 64;
  struct Chunk {
    std::array<std::shared_ptr<const Partition>, kChunkSize> partitions;
    std::once_flag encoding_flag;
    std::string encoding;
  };

  std::vector<std::shared_ptr<Chunk>> chunks_;
  size_t size_ = 0;
};

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_PARTITION_TABLE_H_
