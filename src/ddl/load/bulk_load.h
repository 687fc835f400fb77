#ifndef TWINLEAF_DDL_LOAD_BULK_LOAD_H_
#define TWINLEAF_DDL_LOAD_BULK_LOAD_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "access/sorted_run.h"
#include "catalog/table.h"
#include "ddl/context.h"
#include "ddl/jobs/job.pb.h"
#include "ddl/load/staged_load.h"
#include "execution/maintenance/bulk_load.h"

// Adds any number of rows to a table atomically, through sorted runs. See
// journal/design/bulk-load.md. All functions must be called on a fiber.
namespace twinleaf::ddl {

class ChangeBuilder;

// Adds the steps of a load to the builder's job, whose owner stores and builds the runs in the
// first one. Unless `nonempty_table_error` is OK, the load fails with it if the table gets a row.
access::LoadId PlanLoad(const catalog::Table& table, const Status& nonempty_table_error,
                        ChangeBuilder& builder);

struct LoadSize {
  uint64_t row_count = 0;
  uint64_t entry_count = 0;  // In all indexes and partitions.
};

// Stores the runs of the load with StoreRuns(). `catalog` has the current version of the table.
using RunLoader = absl::FunctionRef<StatusOr<LoadSize>(
    const catalog::Catalog& catalog, access::LoadId load_id, ProgressReporter report)>;

// Returns false if `table` has changed, or errors::kNoMaster, without a call of `load`. Checks the
// unique keys, but no foreign key. Near the end, the table's writers wait and then its readers.
StatusOr<bool> LoadSortedRuns(const catalog::TablePointer& table, RunLoader load, OwnedJob& job);

// Stores the runs of a finished `builder`. It outlasts a failover, but not the loss of a pair.
Status StoreRuns(const Resources& resources, const catalog::Table& table,
                 const execution::RunBuilder& builder);

// Stores the runs of `copy` in all partitions, for a load that `job` owns. Returns the number
// of their entries.
StatusOr<uint64_t> CopyIndexToRuns(const catalog::Table& table, const execution::RunCopy& copy,
                                   OwnedJob& job);

// Makes the in-sync copies of all partitions merge the complete runs of a load that `job` owns.
// The version of `table` is the one that fences the load. Fails unless each copy has all entries,
// which are `expected_entry_count` in all partitions together. A repeated key gives the status of
// an access::DuplicateEntry.
Status BuildRuns(const catalog::Table& table, access::LoadId load_id, uint64_t expected_entry_count,
                 OwnedJob& job);

// Stores the marker of `stage`, and waits until the in-sync copies of `partition` have reached it.
// Returns the lowest number of entries that one of them has merged.
StatusOr<uint64_t> AdvanceLoad(const Resources& resources, const catalog::Table& table,
                               PartitionId partition, access::LoadId load_id,
                               access::LoadStage stage,
                               absl::FunctionRef<Status()> check_interrupt);

// Brings a load to `stage` in the in-sync copies of all partitions of `cursor`.
Status AdvanceRuns(const Resources& resources, const catalog::Table& table, access::LoadId load_id,
                   access::LoadStage stage, const Cursor& cursor,
                   absl::FunctionRef<Status()> check_interrupt);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_LOAD_BULK_LOAD_H_
