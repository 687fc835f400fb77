#ifndef TWINLEAF_DDL_RECOVERY_MOVE_HISTORY_H_
#define TWINLEAF_DDL_RECOVERY_MOVE_HISTORY_H_

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "execution/recovery/move_record.h"
#include "execution/recovery/repair_access.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::ddl {

// The move records (execution/recovery/move_record.h) of one table whose transactions the
// unrepaired partitions of `state` have missed.
class MoveHistory {
 public:
  using Records = std::vector<std::optional<execution::MoveRecord>>;

  // `state` must outlive this object.
  explicit MoveHistory(const topology::ClusterState& state) : state_(state) {}

  // Call it for all stored records of the table, before ReadRecords().
  void AddHolders(std::span<const execution::StoredEntry> stored_records);

  // Returns the latest record under `prefix` for the partition and the key of each of `entries`.
  StatusOr<Records> ReadRecords(const std::string& prefix,
                                std::span<const execution::StoredEntry> entries,
                                execution::RepairTransaction& transaction) const;

 private:
  const topology::Partition& GetPartition(PartitionId id) const {
    return state_.partitions(static_cast<int>(id));
  }

  const topology::ClusterState& state_;
  // For each unrepaired partition, those that hold records about it.
  std::map<PartitionId, std::set<PartitionId>> holders_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_MOVE_HISTORY_H_
