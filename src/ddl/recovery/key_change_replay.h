#ifndef TWINLEAF_DDL_RECOVERY_KEY_CHANGE_REPLAY_H_
#define TWINLEAF_DDL_RECOVERY_KEY_CHANGE_REPLAY_H_

#include <absl/functional/function_ref.h>

#include <chrono>
#include <span>
#include <vector>

#include "execution/recovery/repair_access.h"
#include "topology/cluster_map.pb.h"

// The readers of the key change records (execution/recovery/key_change_record.h). Call them on a
// fiber.
namespace twinleaf::ddl {

// FORCE can accept an old disk of this age and still find each moved row.
inline constexpr std::chrono::hours kKeyChangeRetention{24};

using BatchVisitor = absl::FunctionRef<Status(const std::vector<execution::StoredEntry>&,
                                              execution::RepairTransaction&)>;
// Calls the visitor for each batch of a range in some partitions, and commits what it has written.
using RangeVisitor =
    absl::FunctionRef<Status(std::span<const PartitionId>, const KeyRange&, BatchVisitor)>;
// Saves a row whose key another row has.
using RowDisplacer =
    absl::FunctionRef<Status(const execution::StoredEntry&, execution::RepairTransaction&)>;

// Completes the moves of the index `index_id` that one of `partitions` has stored and an unrepaired
// partition of `state` has missed. Each such row then exists only at the target of its last known
// move. Repeating any part is harmless.
Status ReplayKeyChangeRecords(const topology::ClusterState& state, catalog::StorageId index_id,
                              std::span<const PartitionId> partitions, RangeVisitor visit_range,
                              RowDisplacer displace_row);

// Deletes the entries of `partition` that are older than kKeyChangeRetention at the time `now`.
Status DeleteExpiredKeyChangeRecords(access::DataClient& client, PartitionId partition,
                                     WallTime now, absl::FunctionRef<Status()> check_cancellation);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_KEY_CHANGE_REPLAY_H_
