#ifndef TWINLEAF_DDL_RECOVERY_DATA_LOSS_REPORTER_H_
#define TWINLEAF_DDL_RECOVERY_DATA_LOSS_REPORTER_H_

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "access/forced_recovery.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/recovery/data_loss_report.h"
#include "ddl/recovery/reported_tables.h"

namespace twinleaf::ddl {

// Returns the sorted ids.
std::vector<PartitionId> ListServingPartitions(const topology::ClusterState& state);

// The steps of the recovery after FORCE that fill the open DataLossReport. An object serves one
// attempt, on a fiber of the master. Repeating any step is harmless.
class DataLossReporter {
 public:
  using Finding = DataLossReport::Finding;

  // The arguments must outlive this object. It uses the partitions that serve in `state`.
  DataLossReporter(const Resources& resources, CatalogStore& store,
                   const topology::ClusterState& state)
      : resources_(resources), store_(store), state_(state) {}

  // Returns the open report, or an empty one with the next id.
  StatusOr<DataLossReport> ReadReport() const;

  // Adds the intervals of the unrepaired partitions and the tables that they may affect. It opens a
  // report if necessary. The later steps need an open report.
  Status RecordLostIntervals();

  // Ends the prepared transactions that involve a forced partition, and records those in doubt.
  Status DecideTransactions();

  Status RecordCutTransactions();
  Status RecordUncertainMoves(const catalog::Table& table);

  // Calls `announce` with the warnings of new findings, if there are any.
  Status AnnounceFindings(absl::FunctionRef<Status(std::vector<std::string>)> announce);

  // Also deletes the oldest reports.
  Status CloseReport();

 private:
  using ReportEdit =
      absl::FunctionRef<void(const catalog::Catalog&, catalog::CatalogEditor&, DataLossReport&)>;

  StatusOr<SnapshotPointer> SynchronizeAsMaster();
  // Stores the report if `edit` changes it. Repeats that after a conflict with another change.
  Status UpdateReport(ReportEdit edit);

  StatusOr<access::RecoveryScope> MakeScope();
  Status StoreBranches(const std::vector<access::ReportedBranch>& branches);
  StatusOr<catalog::TablePointer> FindOrCreateRowTable();
  void AddRowCounts(DataLossReport& report) const;

  const Resources& resources_;
  CatalogStore& store_;
  const topology::ClusterState& state_;
  catalog::CatalogPointer catalog_;  // That of `tables_`.
  ReportedTables tables_;
  // By the hash of each branch that this object has stored. The maximum stands for a whole branch.
  absl::flat_hash_map<uint64_t, uint64_t> stored_change_counts_;
  // By the hash of each fragmented branch, the number of changes since its latest first fragment.
  absl::flat_hash_map<uint64_t, uint64_t> next_change_indexes_;
  std::map<std::pair<Finding::Kind, TableId>, uint64_t> row_counts_;
  uint64_t cut_row_count_ = 0;
  std::set<TableId> loaded_table_ids_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_DATA_LOSS_REPORTER_H_
