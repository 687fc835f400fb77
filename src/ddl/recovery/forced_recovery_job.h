#ifndef TWINLEAF_DDL_RECOVERY_FORCED_RECOVERY_JOB_H_
#define TWINLEAF_DDL_RECOVERY_FORCED_RECOVERY_JOB_H_

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/weak_pointer.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// FORCE takes single partitions back, and closes them to clients. While this node is the master,
// this class repairs each table (table_repair.h) and then opens them for it. It then reports
// violated constraints. It also deletes the former rows (rewrite_history.h), move records and
// key change records that no repair can need any more.
class ForcedRecoveryJob {
 public:
  // Both arguments must outlive this object.
  ForcedRecoveryJob(const Resources& resources, CatalogStore& store);

 private:
  const topology::ClusterState& GetState() const;
  bool IsMaster() const;
  bool NeedsRepair() const;
  // Returns an ended job whose former rows can be deleted, if there is one.
  std::optional<Job> FindJobWithUnneededRows();
  bool HasWork();

  void HandleMapChange();
  Status RunNextTask();
  Status RepairTables();
  // Fails once an election or a FORCE has followed `state`, in which this node was the master.
  Status CheckRepair(const topology::ClusterState& state) const;
  // Their progress in the unrepaired partitions may be lost.
  Status CancelUndecidedJobs();
  // These two add to `warnings_`.
  Status RepairCurrentTable(TableId id, const topology::ClusterState& state);
  Status ValidateTables();
  // Also reports and clears `warnings_`.
  Status SubmitProgress(topology::RepairProgress progress);
  // Makes the indexes `index_ids` of a table unreadable. See catalog::Table::CheckUniqueKeys().
  Status DisableIndexes(TableId id, const std::set<catalog::StorageId>& index_ids);
  Status DeleteFormerRows(const Job& job);
  // The repaired partitions have missed the deletion of dropped tables and indexes.
  bool CanDeleteUnusedStorage();
  Status DeleteUnusedStorage();
  // Returns whether all partitions serve, and none is unrepaired or has a stale copy.
  bool AreAllCopiesCurrent() const;
  bool CanDeleteMoveRecords() const;
  Status DeleteMoveRecords();
  void ScheduleKeyChangeDeletion();
  bool CanDeleteKeyChangeRecords() const;
  Status DeleteKeyChangeRecords();

  const Resources& resources_;
  CatalogStore& store_;
  // Of the latest map.
  uint64_t loss_epoch_sum_ = 0;
  std::vector<std::string> warnings_;
  size_t large_scan_count_ = 0;  // See RepairTable().
  bool is_running_ = false;
  bool has_unused_storage_ = false;
  // Each period of the wall clock begins one pass over the key change records.
  int64_t key_change_period_index_;
  std::optional<PartitionId> next_key_change_partition_;
  io::Timer key_change_timer_;
  WeakPointerFactory<ForcedRecoveryJob> weak_factory_{this};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_FORCED_RECOVERY_JOB_H_
