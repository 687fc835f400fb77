#ifndef TWINLEAF_DDL_RECOVERY_FORCED_RECOVERY_JOB_H_
#define TWINLEAF_DDL_RECOVERY_FORCED_RECOVERY_JOB_H_

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/weak_pointer.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/recovery/data_loss_report.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// FORCE rolls single partitions back, and closes them to clients. While this node is the master,
// this class decides their prepared transactions, repairs each table (table_repair.h) and opens the
// partitions for it. It then reports cut transactions (data_loss_reporter.h) and violated
// constraints. It also deletes the former rows (rewrite_history.h), move records and key change
// records that no repair can need any more.
class ForcedRecoveryJob {
 public:
  // Both arguments must outlive this object.
  ForcedRecoveryJob(const Resources& resources, CatalogStore& store);

 private:
  // A step that has succeeded is repeated only after an election, a FORCE or a partition's return.
  struct Availability {
    bool Includes(const Availability& other) const {
      return term == other.term && loss_epoch_sum == other.loss_epoch_sum &&
             std::ranges::includes(serving_partitions, other.serving_partitions);
    }

    uint64_t term = 0;
    uint64_t loss_epoch_sum = 0;
    std::vector<PartitionId> serving_partitions;
  };

  const topology::ClusterState& GetState() const;
  bool IsMaster() const;
  bool NeedsRepair() const;
  // Returns an ended job whose former rows can be deleted, if there is one.
  std::optional<Job> FindJobWithUnneededRows();
  Availability GetAvailability() const;
  bool HasOpenReport() const;
  bool CanDecideTransactions() const;
  bool CanFindCutTransactions() const;
  bool CanCloseReport() const;
  bool HasWork();

  void HandleMapChange();
  Status RunNextTask();
  Status DecideTransactions();
  Status FindCutTransactions();
  Status CloseReport();
  Status AnnounceFindings(const topology::ClusterState& state);
  Status RepairTables();
  // Fails once an election or a FORCE has followed `state`, in which this node was the master, or
  // once undecided transactions, for which the caller may be waiting, can be decided.
  Status CheckRepair(const topology::ClusterState& state) const;
  // Their progress in the unrepaired partitions may be lost.
  Status CancelUndecidedJobs();
  // These two add to `warnings_`.
  Status RepairCurrentTable(TableId id, const topology::ClusterState& state,
                            const LossSummary& loss);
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
  // At the last success of DecideTransactions() and of FindCutTransactions().
  Availability decision_availability_;
  Availability scan_availability_;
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
