#include "ddl/load/staged_load.h"

#include "base/errors.h"
#include "ddl/backup/owned_job.h"
#include "ddl/load/bulk_load.h"
#include "execution/maintenance/schema_change.h"

namespace twinleaf::ddl {
namespace {

struct StagedLoad {
  access::LoadId load_id = 0;
  // It has the version of the published definition, so a rollback fences the loader.
  catalog::Table staged_table;
};

StagedLoad PlanStagedLoad(const catalog::Table& table, ChangeBuilder& builder) {
  const Status nonempty_table_error =
      MakeError(errors::kConcurrentChange,
                "Another statement added rows to '{}' while a large file was being loaded into "
                "it; no row of the file was loaded",
                table.name);
  StagedLoad load{PlanLoad(table, nonempty_table_error, builder), table};
  Job& job = builder.job();
  for (catalog::Index& index : load.staged_table.indexes) {
    index.id = builder.AllocateId();
    for (auto* steps : {job.mutable_steps(), job.mutable_rollback_steps()}) {
      steps->rbegin()->mutable_tables(0)->add_obsolete_storage_ids(index.id);
    }
  }
  load.staged_table.materialized_views.clear();
  return load;
}

StatusOr<catalog::CatalogPointer> MakeStagingCatalog(const catalog::Table& staged_table,
                                                     const Resources& resources,
                                                     const ChangeBuilder& builder) {
  topology::CatalogState state = resources.control_client->GetMap()->state().catalog();
  catalog::CatalogEditor editor(builder.catalog());
  editor.PutTable(staged_table);
  for (const auto& [key, value] : editor.change().puts()) (*state.mutable_entries())[key] = value;
  return catalog::Catalog::Decode(state);
}

}  // namespace

Status ConvertBatchError(const Status& status) {
  const bool is_retryable =
      HasErrorCode(status, errors::kOutcomeUnknown) || HasErrorCode(status, errors::kStaleSchema);
  if (!is_retryable) return status;
  return MakeError(errors::kRetryable, "No row was loaded, because a batch failed: {}",
                   GetMessage(status));
}

StatusOr<bool> LoadEmptyTable(const catalog::TablePointer& table, TableLoader load, OwnedJob& job) {
  const Resources& resources = job.resources();
  const StatusOr<bool> has_rows = execution::HasRows(*resources.data_client, table);
  if (HasErrorCode(has_rows.status(), errors::kStaleSchema)) return false;
  TL_RETURN_IF_ERROR(has_rows.status());
  if (*has_rows) return false;

  StagedLoad plan;
  catalog::CatalogPointer staging;
  Status status = job.Start([&](ChangeBuilder& builder) -> Status {
    // This waits for another load of the table, which then gives it a new version.
    TL_RETURN_IF_ERROR(builder.LockTable(*table));
    const catalog::TablePointer current = builder.catalog().FindTable(table->id);
    if (current == nullptr || current->version != table->version) {
      return MakeError(errors::kStaleSchema, "Table '{}' has changed", table->name);
    }
    plan = PlanStagedLoad(*table, builder);
    TL_ASSIGN_OR_RETURN(staging, MakeStagingCatalog(plan.staged_table, resources, builder));
    return OkStatus();
  });
  if (HasErrorCode(status, errors::kStaleSchema)) return false;
  TL_RETURN_IF_ERROR(status);

  const StatusOr<uint64_t> row_count = load(*staging, [&](uint64_t loaded_count) {
    job.ReportProgress(loaded_count);
    return job.CheckRunning();
  });
  status = row_count.status();
  uint64_t entry_count = 0;
  for (size_t i = 0; status.ok() && i < table->indexes.size(); ++i) {
    const StatusOr<uint64_t> copied_count = CopyIndexToRuns(
        *table, {plan.load_id, plan.staged_table.indexes[i].id, table->indexes[i].id}, job);
    status = copied_count.status();
    entry_count += copied_count.value_or(0);
  }
  if (status.ok()) status = BuildRuns(*table, plan.load_id, entry_count, job);
  TL_RETURN_IF_ERROR(job.Finish(status, row_count.value_or(0)));
  return true;
}

}  // namespace twinleaf::ddl
