#ifndef TWINLEAF_DDL_RECOVERY_REPORTED_ROWS_H_
#define TWINLEAF_DDL_RECOVERY_REPORTED_ROWS_H_

#include <cstdint>
#include <map>
#include <vector>

#include "access/forced_recovery.h"
#include "ddl/catalog_store.h"
#include "ddl/recovery/data_loss_report.h"
#include "ddl/recovery/reported_tables.h"
#include "execution/recovery/repair_access.h"
#include "execution/table_codec.h"

// The ordinary table that lists the row changes of one report's cut and in-doubt transactions.
// docs/operations/forced-recovery.md describes its columns.
namespace twinleaf::ddl {

// Returns null unless the table of `report` exists with its original definition.
catalog::TablePointer FindReportedRowTable(const catalog::Catalog& catalog,
                                           const DataLossReport& report);

// Adds a new table, and its database if necessary, to `editor`, and names it in `report`.
void CreateReportedRowTable(const catalog::Catalog& catalog, catalog::CatalogEditor& editor,
                            DataLossReport& report);

// Encodes the rows of such a table. Each is in the partition of its branch, which is available.
class ReportedRowEncoder {
 public:
  // `row_table` must outlive this object.
  ReportedRowEncoder(const catalog::Table& row_table, uint32_t partition_count)
      : codec_(row_table, row_table.GetPrimaryIndex()), partition_count_(partition_count) {}

  // Describes `change`, which has `change_index` in `branch`. If `change` is null, it describes
  // only the branch.
  execution::StoredEntry EncodeRow(const access::ReportedBranch& branch, size_t change_index,
                                   const ReportedChange* change);

 private:
  const execution::IndexCodec codec_;
  const uint32_t partition_count_;
  std::map<PartitionId, uint64_t> shard_keys_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_REPORTED_ROWS_H_
