#ifndef TWINLEAF_DDL_RECOVERY_TABLE_REPAIR_H_
#define TWINLEAF_DDL_RECOVERY_TABLE_REPAIR_H_

#include <absl/functional/function_ref.h>

#include <set>
#include <string>
#include <vector>

#include "catalog/table.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/jobs/job.h"
#include "ddl/recovery/data_loss_report.h"

namespace twinleaf::ddl {

struct RepairResult {
  // The unique indexes whose keys now repeat.
  std::set<catalog::StorageId> violated_index_ids;
  // Rows may be missing or exist twice, because no surviving partition has records of their moves.
  bool has_uncertain_moves = false;
  // What else the operator has to correct.
  std::vector<std::string> warnings;
};

bool AreAllPartitionsServing(const topology::ClusterState& state);

// Makes the stored entries of `table` agree with its definition and with each other, after FORCE
// has taken back the partitions that `state` shows as unrepaired. No client can use those, so none
// changes an entry that depends on them. Repeating any part is harmless. The partitions have lost
// no write before the interval of `loss`.
//
// Waits for unavailable partitions and for locks, until `check_cancellation` fails or the table
// changes. Must be called on a fiber. Concurrent calls share `*large_scan_count`, which bounds
// their memory.
StatusOr<RepairResult> RepairTable(const Resources& resources, CatalogStore& store,
                                   const topology::ClusterState& state, const JobMap& jobs,
                                   const LossSummary& loss, const catalog::Table& table,
                                   size_t* large_scan_count,
                                   absl::FunctionRef<Status()> check_cancellation);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_TABLE_REPAIR_H_
