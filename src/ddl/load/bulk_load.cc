#include "ddl/load/bulk_load.h"

#include <algorithm>

#include "base/errors.h"
#include "ddl/backup/export_barrier.h"
#include "ddl/backup/owned_job.h"
#include "ddl/jobs/task_executor.h"
#include "ddl/load/load_stage_client.h"
#include "ddl/parallel.h"

namespace twinleaf::ddl {
namespace {

// These outlast a failover, but not the loss of a pair.
constexpr RetryLimits kLoadLimits{.max_retry_count = std::chrono::seconds(15) / kRetryDelay};
// A batch writes to this share of the partitions at a time, so that it queues little on a shard.
constexpr uint32_t kPartitionsPerWriter = 4;

Status RunInEachPartition(const Resources& resources, size_t fiber_count,
                          absl::FunctionRef<Status(PartitionId)> run) {
  return ConvertBatchError(RunOncePerPartition(
      resources.environment, MakeCursors(0, resources.data_client->GetPartitionCount()),
      fiber_count, kLoadLimits, run));
}

// Leaves out what another load changes.
std::string EncodeDefinition(catalog::Table table) {
  table.version = 0;
  table.lock.reset();
  table.materialized_views.clear();
  return catalog::EncodeTable(table);
}

}  // namespace

access::LoadId PlanLoad(const catalog::Table& table, const Status& nonempty_table_error,
                        ChangeBuilder& builder) {
  const access::LoadId load_id = builder.AllocateId();
  builder.DescribeJob("LOAD DATA", {table.database, table.name});
  Job& job = builder.job();
  job.set_table_id(table.id);
  job.add_steps()->set_is_reversible(true);

  // A load that needs an empty table writes no log entries, so the views are built afterwards.
  catalog::Table retiring_table = table;
  catalog::Table loaded_table = table;
  const size_t replaced_view_count =
      nonempty_table_error.ok() ? 0 : table.materialized_views.size();
  for (size_t i = 0; i < replaced_view_count; ++i) {
    retiring_table.materialized_views[i].is_readable = false;
    loaded_table.materialized_views[i].id = builder.AllocateId();
  }
  // A rollback can start while the former views are still read, and its last step replaces them.
  if (replaced_view_count != 0) AddDefinition(retiring_table, *job.add_rollback_steps());
  catalog::Table lockable_table = retiring_table;
  lockable_table.lock = {.table_id = table.id, .storage_id = load_id, .is_load = true};
  Step& publication = *job.add_steps();
  publication.set_is_reversible(true);
  AddDefinition(lockable_table, publication);

  // This step has no fence, so a lost pair does not keep it from finding an earlier outcome.
  RowTask& task = *job.add_steps()->add_tasks();
  task.set_kind(RowTask::COMMIT_LOAD);
  task.set_storage_id(load_id);
  if (!nonempty_table_error.ok()) task.set_failure(EncodeStatus(nonempty_table_error));

  AddDefinition(lockable_table, *job.add_steps()).add_ingested_load_ids(load_id);
  for (Step* last_step : {job.add_steps(), job.add_rollback_steps()}) {
    TableChange& change = AddDefinition(loaded_table, *last_step);
    for (size_t i = 0; i < replaced_view_count; ++i) {
      change.add_obsolete_storage_ids(table.materialized_views[i].id);
    }
    change.add_obsolete_load_ids(load_id);
    change.add_obsolete_storage_ids(load_id);
  }
  return load_id;
}

StatusOr<uint64_t> AdvanceLoad(const Resources& resources, const catalog::Table& table,
                               PartitionId partition, access::LoadId load_id,
                               access::LoadStage stage,
                               absl::FunctionRef<Status()> check_interrupt) {
  TL_RETURN_IF_ERROR(
      execution::StoreLoadMarker(*resources.data_client, table, partition, load_id, stage));
  return resources.load_stages->AdvanceLoad(partition, load_id, stage, check_interrupt);
}

StatusOr<bool> LoadSortedRuns(const catalog::TablePointer& table, RunLoader load, OwnedJob& job) {
  access::LoadId load_id = 0;
  catalog::CatalogPointer catalog;
  Status status = job.Start([&](ChangeBuilder& builder) -> Status {
    // This waits for another load of the table.
    TL_RETURN_IF_ERROR(builder.LockTable(*table));
    const catalog::TablePointer current = builder.catalog().FindTable(table->id);
    if (current == nullptr || EncodeDefinition(*current) != EncodeDefinition(*table)) {
      return MakeError(errors::kStaleSchema, "Table '{}' has changed", table->name);
    }
    load_id = PlanLoad(*current, OkStatus(), builder);
    TL_ASSIGN_OR_RETURN(catalog, catalog::Catalog::Decode(
                                     job.resources().control_client->GetMap()->state().catalog()));
    return OkStatus();
  });
  if (HasErrorCode(status, errors::kStaleSchema)) return false;
  TL_RETURN_IF_ERROR(status);

  const catalog::TablePointer current = catalog->FindTable(table->id);
  const StatusOr<LoadSize> size = load(*catalog, load_id, [&](uint64_t loaded_count) {
    job.ReportProgress(loaded_count);
    return job.CheckRunning();
  });
  status = size.ok() ? BuildRuns(*current, load_id, size->entry_count, job) : size.status();
  TL_RETURN_IF_ERROR(job.Finish(execution::ExplainDuplicateEntry(status, *current),
                                size.ok() ? size->row_count : 0));
  return true;
}

Status StoreRuns(const Resources& resources, const catalog::Table& table,
                 const execution::RunBuilder& builder) {
  access::DataClient& client = *resources.data_client;
  return RunInEachPartition(
      resources, client.GetPartitionCount() / kPartitionsPerWriter, [&](PartitionId partition) {
        const std::string_view run = builder.GetRun(partition);
        return run.empty() ? OkStatus() : execution::StoreRun(client, table, partition, run);
      });
}

StatusOr<uint64_t> CopyIndexToRuns(const catalog::Table& table, const execution::RunCopy& copy,
                                   OwnedJob& job) {
  access::DataClient& client = *job.resources().data_client;
  const auto copy_batch = [&](Cursor& cursor) -> Status {
    const std::string first_key =
        cursor.key().empty() ? execution::MakeKeyPrefix(copy.source_id) : cursor.key();
    TL_ASSIGN_OR_RETURN(
        const execution::CopiedRun run,
        execution::CopyEntriesToRun(client, table, cursor.partition(), copy, first_key));
    cursor.set_row_count(cursor.row_count() + run.entry_count);
    cursor.set_key(run.next_key);
    if (run.next_key.empty()) cursor.set_partition(cursor.partition() + 1);
    return OkStatus();
  };
  Cursors cursors = MakeCursors(0, client.GetPartitionCount());
  TL_RETURN_IF_ERROR(ConvertBatchError(RunTask(
      job.resources().environment, {copy_batch, [&] { return job.CheckRunning(); }, kLoadLimits},
      cursors, client.GetPartitionCount() / kPartitionsPerWriter)));
  uint64_t entry_count = 0;
  for (const Cursor& cursor : cursors) entry_count += cursor.row_count();
  return entry_count;
}

Status BuildRuns(const catalog::Table& table, access::LoadId load_id, uint64_t expected_entry_count,
                 OwnedJob& job) {
  const Resources& resources = job.resources();
  const auto check_running = [&] { return job.CheckRunning(); };
  // The merge reads the row store, which a staged commit reaches only after its acknowledgement.
  // Any fence waits for those commits, and that of version 0 refuses no statement.
  const auto wait_for_commits = [&](Cursor& /*cursor*/) {
    return resources.data_client->RaiseTableBarrier({table.id, 0}, {});
  };
  TL_RETURN_IF_ERROR(ConvertBatchError(
      RunSingleBatch(resources.environment, {wait_for_commits, check_running, kLoadLimits})));
  uint64_t entry_count = 0;
  const auto build_partition = [&](PartitionId partition) -> Status {
    TL_ASSIGN_OR_RETURN(const uint64_t count,
                        AdvanceLoad(resources, table, partition, load_id, access::LoadStage::kBuild,
                                    check_running));
    entry_count += count;
    return OkStatus();
  };
  TL_RETURN_IF_ERROR(RunInEachPartition(resources, SIZE_MAX, build_partition));
  if (entry_count == expected_entry_count) {
    // A pair that is restored with its runs can still ingest them.
    TryExportLoad(resources, check_running);
    return OkStatus();
  }
  return MakeError(
      errors::kInternal,
      "No row was loaded, because the leaves have {} rows and index entries, expected {}",
      entry_count, expected_entry_count);
}

Status AdvanceRuns(const Resources& resources, const catalog::Table& table, access::LoadId load_id,
                   access::LoadStage stage, const Cursor& cursor,
                   absl::FunctionRef<Status()> check_interrupt) {
  const auto advance = [&](PartitionId partition) {
    return AdvanceLoad(resources, table, partition, load_id, stage, check_interrupt).status();
  };
  return RunOncePerPartition(resources.environment,
                             MakeCursors(cursor.partition(), cursor.end_partition()), SIZE_MAX,
                             kNoRetries, advance);
}

}  // namespace twinleaf::ddl
