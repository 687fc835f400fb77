#include "ddl/staged_load.h"

#include "base/errors.h"
#include "ddl/backup/owned_job.h"
#include "ddl/transition.h"
#include "execution/schema_change.h"

namespace twinleaf::ddl {
namespace {

constexpr ErrorCode kConcurrentChange{1020, "HY000"};

// Adds the steps to the builder's job, and returns the catalog for the loader.
StatusOr<catalog::CatalogPointer> PlanLoad(const catalog::TablePointer& table,
                                           const Resources& resources, ChangeBuilder& builder) {
  builder.DescribeJob("LOAD DATA", {table->database, table->name});
  builder.job().set_table_id(table->id);
  TableTransition transition{table, *table};
  for (catalog::Index& index : transition.new_table.indexes) index.id = builder.AllocateId();
  builder.job().add_steps()->set_is_reversible(true);
  PlanReplacement(transition,
                  MakeError(kConcurrentChange,
                            "Another statement added rows to '{}' while a large file was being "
                            "loaded into it; no row of the file was loaded",
                            table->name),
                  builder);
  // The staged definition has the version of the published one, so the rollback fences the loader.
  TableChange& rollback = AddDefinition(*table, *builder.job().mutable_rollback_steps(0));
  for (const catalog::Index& index : transition.new_table.indexes) {
    rollback.add_obsolete_storage_ids(index.id);
  }

  topology::CatalogState state = resources.control_client->GetMap()->state().catalog();
  catalog::CatalogEditor editor(builder.catalog());
  editor.PutTable(transition.new_table);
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

  catalog::CatalogPointer staging;
  const Status status = job.Start([&](ChangeBuilder& builder) -> Status {
    // This waits for another load of the table, which then gives it a new version.
    TL_RETURN_IF_ERROR(builder.LockTable(*table));
    const catalog::TablePointer current = builder.catalog().FindTable(table->id);
    if (current == nullptr || current->version != table->version) {
      return MakeError(errors::kStaleSchema, "Table '{}' has changed", table->name);
    }
    TL_ASSIGN_OR_RETURN(staging, PlanLoad(table, resources, builder));
    return OkStatus();
  });
  if (HasErrorCode(status, errors::kStaleSchema) || HasErrorCode(status, errors::kNoMaster)) {
    return false;
  }
  TL_RETURN_IF_ERROR(status);

  const StatusOr<uint64_t> row_count = load(*staging, [&](uint64_t loaded_count) {
    job.ReportProgress(loaded_count);
    return job.CheckRunning();
  });
  TL_RETURN_IF_ERROR(job.Finish(row_count.status(), row_count.value_or(0)));
  return true;
}

}  // namespace twinleaf::ddl
