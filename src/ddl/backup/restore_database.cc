#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "ddl/backup/backup.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/load/bulk_load.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::ddl {
namespace {

using catalog::Table;

constexpr size_t kTasksPerLeaf = 4;

class Restorer {
 public:
  Restorer(const std::string& name, const BackupFiles& files, OwnedJob& job,
           TaskService& task_service)
      : name_(name), files_(files), job_(job), task_service_(task_service) {}

  StatusOr<uint64_t> Run() {
    TL_RETURN_IF_ERROR(ReadManifest());
    TL_RETURN_IF_ERROR(RunTasks(BackupTask::VERIFY,
                                [this](uint64_t /*row_count*/) { return job_.CheckInterrupt(); }));
    TL_RETURN_IF_ERROR(job_.Start([this](ChangeBuilder& builder) { return Plan(builder); }));
    context_.set_job_id(job_.id());
    uint64_t loaded_row_count = 0;
    Status status = RunTasks(BackupTask::LOAD, [&](uint64_t row_count) {
      loaded_row_count = row_count;
      job_.ReportProgress(row_count);
      return job_.CheckRunning();
    });
    if (status.ok() && first_table_.has_value()) status = MergeRuns();
    TL_RETURN_IF_ERROR(job_.Finish(status, loaded_row_count));
    return loaded_row_count;
  }

 private:
  Status ReadManifest() {
    TL_ASSIGN_OR_RETURN(const Manifest manifest, files_.ReadManifest());
    topology::CatalogState state;
    *state.mutable_entries() = manifest.catalog_entries();
    TL_ASSIGN_OR_RETURN(source_, catalog::Catalog::Decode(state));
    if (source_->databases().size() != 1) {
      return files_.MakeDamageError("the manifest is inconsistent");
    }
    context_ = MakeTaskContext(files_, source_->databases().begin()->second);
    for (const PartitionContents& contents : manifest.partitions()) {
      *AddTask().mutable_contents() = contents;
    }
    context_.set_source_partition_count(manifest.partitions_size());
    context_.set_task_count(tasks_.size());
    return OkStatus();
  }

  // Like the tasks, it waits for unavailable partitions until the statement is cancelled.
  Status MergeRuns() {
    return RetryUntilCancelled(
        [this] { return job_.CheckRunning(); },
        [this] { return BuildRuns(*first_table_, context_.load_id(), entry_count_, job_); });
  }

  // Adds the steps that turn the runs into rows.
  void PlanIngestion(Step& ingestion, Step& completion, Step& rollback, ChangeBuilder& builder) {
    context_.set_load_id(builder.AllocateId());
    builder.job().set_table_id(first_table_->id);
    AddVersionChange(first_table_->id, ingestion);
    RowTask& task = *ingestion.add_tasks();
    task.set_kind(RowTask::INGEST_RUNS);
    task.set_storage_id(context_.load_id());
    AddVersionChange(first_table_->id, completion);
    completion.mutable_tables(0)->add_ingested_load_ids(context_.load_id());
    rollback.mutable_tables(0)->add_obsolete_load_ids(context_.load_id());
  }

  BackupTask& AddTask() {
    BackupTask& task = tasks_.emplace_back();
    task.set_partition(tasks_.size() - 1);
    return task;
  }

  Status RunTasks(BackupTask::Kind kind, TaskService::ProgressHandler on_progress) {
    for (BackupTask& task : tasks_) task.set_kind(kind);
    TL_ASSIGN_OR_RETURN(const std::vector<TaskReport> reports,
                        task_service_.RunTasks(context_, tasks_, kTasksPerLeaf, on_progress));
    for (const TaskReport& report : reports) entry_count_ += report.entry_count();
    return OkStatus();
  }

  Status Plan(ChangeBuilder& builder) {
    builder.DescribeJob("RESTORE DATABASE", {name_});
    TL_RETURN_IF_ERROR(ValidateNewDatabaseName(name_, builder.catalog()));
    const catalog::Database& source = source_->databases().begin()->second;
    const std::string hidden_name = MakeInternalName(name_);
    const auto rename_database = [&](const std::string& name) {
      return name == source.name ? name_ : name;
    };
    Step& load = *builder.job().add_steps();
    Step& ingestion = *builder.job().add_steps();
    Step& ingestion_completion = *builder.job().add_steps();
    Step& publication = *builder.job().add_steps();
    Step& rollback = *builder.job().add_rollback_steps();
    load.set_is_reversible(true);

    for (TaskContext::Table& entry : *context_.mutable_tables()) {
      Table table = *source_->FindTable(entry.table_id());
      table.id = builder.AllocateId();
      entry.set_target_table_id(table.id);
      table.version = 1;
      table.database = name_;
      ReplaceStorage(table, builder);
      for (catalog::ForeignKey& key : table.foreign_keys) {
        key.parent_database = rename_database(key.parent_database);
      }
      // The job counts towards the size limit of the catalog.
      TableChange& change = AddDefinition(table, publication);
      change.clear_definition();
      change.set_new_database(name_);
      builder.AddParentVersions(table, publication);
      table.database = hidden_name;
      // No visible parent may act on the hidden table.
      for (catalog::ForeignKey& key : table.foreign_keys) {
        key.parent_database = MakeInternalName(key.parent_database);
      }
      AddDefinition(table, load);
      AddDrop(table, rollback);
      TL_RETURN_IF_ERROR(builder.LockTable(table));
      if (&entry == &context_.tables(0)) first_table_ = std::move(table);
    }
    if (first_table_.has_value()) PlanIngestion(ingestion, ingestion_completion, rollback, builder);

    catalog::CatalogEditor hidden_entries(builder.catalog());
    hidden_entries.PutDatabase({hidden_name, source.collation});
    AddEntries(hidden_entries, load);
    catalog::CatalogEditor entries(builder.catalog());
    entries.DeleteDatabase(hidden_name);
    AddEntries(entries, rollback);
    entries.PutDatabase({name_, source.collation});
    for (auto [view_name, view] : source.views) {
      // A backup has no accounts, so the creator may not exist in this cluster.
      std::erase_if(view.sources, [&](const auto& table) { return table.first == source.name; });
      view.database = name_;
      view.default_database = rename_database(view.default_database);
      TL_ASSIGN_OR_RETURN(const sql::QueryPointer query, sql::ParseQuery(view.query));
      view.query = sql::FormatQuery(*query, {.rename_database = rename_database});
      entries.PutView(view);
    }
    AddEntries(entries, publication);
    return OkStatus();
  }

  const std::string& name_;
  const BackupFiles& files_;
  OwnedJob& job_;
  TaskService& task_service_;
  catalog::CatalogPointer source_;
  TaskContext context_;
  std::optional<Table> first_table_;  // The hidden one.
  std::vector<BackupTask> tasks_;
  uint64_t entry_count_ = 0;  // Of the stored runs.
};

}  // namespace

StatusOr<uint64_t> RestoreDatabase(const std::string& database, const BackupFiles& files,
                                   OwnedJob& job, TaskService& task_service) {
  return Restorer(database, files, job, task_service).Run();
}

}  // namespace twinleaf::ddl
