#include <absl/strings/match.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "archive/archive_pin.h"
#include "base/errors.h"
#include "catalog/routine.h"
#include "ddl/backup/backup.h"
#include "ddl/backup/log_archive.h"
#include "ddl/backup/restore_point.h"
#include "ddl/backup/restore_report.h"
#include "ddl/backup/schema_change_outcome.h"
#include "ddl/definitions/lookup_indexes.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/jobs/expiration_holds.h"
#include "ddl/load/bulk_load.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::ddl {
namespace {

using catalog::Table;

constexpr size_t kRestoreTasksPerLeaf = 4;
// Stands for the key of the primary index, which may be hidden. No index has an empty name.
constexpr const char* kRowKeyName = "";

void DisableUniqueKey(catalog::Index& index) {
  index.has_duplicates = true;
  index.state = catalog::SchemaState::kWriteOnly;
}

// Stores the rows under a new hidden key, whose values the tasks generate.
void ReplaceRowKey(Table& table, ChangeBuilder& builder) {
  if (table.HasHiddenKey()) {
    table.columns[table.GetPrimaryIndex().columns[0].position].id = table.next_column_id++;
    return;
  }
  std::string name = "former_primary";
  while (table.FindIndex(name) != nullptr) name += '_';
  table.indexes[0].name = name;
  DisableUniqueKey(table.indexes[0]);
  RemoveHiddenParts(table);
  ChoosePrimaryIndex(table, builder);
  NormalizeIndexes(table);
  AddLookupIndexes(nullptr, table, builder);
}

class Restorer {
 public:
  Restorer(const sql::BackupStatement& statement, const BackupFiles& files, OwnedJob& job,
           TaskService& task_service)
      : statement_(statement), files_(files), job_(job), task_service_(task_service) {}

  StatusOr<StatementResult> Run() {
    TL_RETURN_IF_ERROR(ReadSource());
    // Only the merge finds a repeated key, and it stops at the first. The next job omits that
    // index.
    Status status;
    size_t violation_count = 0;
    do {
      violation_count = violated_keys_.size();
      status = RunJob();
    } while (HasErrorCode(status, errors::kDuplicateEntry) &&
             violated_keys_.size() > violation_count);
    TL_RETURN_IF_ERROR(status);
    result_.affected_rows = row_count_;
    const TableId table_id = statement_.table ? hidden_tables_[0].id : 0;
    std::ranges::move(ReportRestoredConstraints(name_, table_id, job_),
                      std::back_inserter(result_.warnings));
    if (!statement_.table && name_ != source_.name) ReportRoutinesOfSource();
    return result_;
  }

 private:
  // The text of a routine is restored unchanged, so a copy could write to the original database.
  void ReportRoutinesOfSource() {
    for (const auto& [id, routine] : source_.routines) {
      if (!absl::StrContains(routine->body(), source_.name + ".") &&
          !absl::StrContains(routine->body(), source_.name + "`.")) {
        continue;
      }
      result_.warnings.push_back(MakeError(
          errors::kInternal, "The restored {} {}.{} may still refer to the database '{}'",
          catalog::GetRoutineType(routine->is_function()), name_, routine->name(), source_.name));
    }
  }

  Status RunJob() {
    row_count_ = entry_count_ = 0;
    TL_RETURN_IF_ERROR(job_.Start([this](ChangeBuilder& builder) { return Plan(builder); }));
    context_.set_job_id(job_.id());
    const auto report_progress = [this](uint64_t row_count) {
      row_count_ = row_count;
      job_.ReportProgress(row_count);
      return job_.CheckRunning();
    };
    Status status = RunTasks(BackupTask::LOAD, report_progress).status();
    if (status.ok() && !hidden_tables_.empty()) status = RecordKeyViolation(MergeRuns());
    return job_.Finish(status, row_count_);
  }

  // Turns an access::DuplicateEntry into error 1062. Returns any other status unchanged.
  Status RecordKeyViolation(const Status& status) {
    const auto duplicate = access::DuplicateEntry::FromStatus(status);
    if (!duplicate) return status;
    for (size_t i = 0; i < hidden_tables_.size(); ++i) {
      const auto violation = execution::FindKeyViolation(*duplicate, hidden_tables_[i]);
      if (!violation) continue;
      const catalog::Index& index = *violation->index;
      const bool is_row_key = index.is_hidden || &index == &hidden_tables_[i].GetPrimaryIndex();
      violated_keys_.emplace(i, is_row_key ? kRowKeyName : index.name);
      return MakeError(errors::kDuplicateEntry,
                       "{}; the next job restores all rows without that key", violation->message);
    }
    return files_.MakeDamageError("it repeats a key of an unknown table");
  }

  // Returns the table at `table_index` of the context, with new storage and no violated key in use.
  Table MakeTable(size_t table_index, ChangeBuilder& builder) const {
    const Table& source =
        *source_tables_.at(context_.tables(static_cast<int>(table_index)).table_id());
    Table table = source;
    table.id = builder.AllocateId();
    table.version = 1;
    if (statement_.table) table.materialized_views.clear();
    // The creator may not exist in this cluster.
    for (catalog::MaterializedView& view : table.materialized_views) {
      view.is_restored = builder.session().active_version >= cluster_version::kSafetyFixes;
      if (!view.is_restored) view.creator_name = view.creator_host = "";
    }
    ReplaceStorage(table, builder);
    for (catalog::Index& index : table.indexes)
      index.folds_dotted_i &= builder.session().active_version >= cluster_version::kSafetyFixes;
    for (size_t i = 1; i < table.indexes.size(); ++i) {
      catalog::Index& index = table.indexes[i];
      const bool is_violated =
          source.indexes[i].has_duplicates || violated_keys_.contains({table_index, index.name});
      if (is_violated && !index.is_hidden) DisableUniqueKey(index);
    }
    if (violated_keys_.contains({table_index, kRowKeyName})) ReplaceRowKey(table, builder);
    return table;
  }

  // Verifies the files, and determines the definitions that are restored.
  Status ReadSource() {
    TL_ASSIGN_OR_RETURN(const Manifest manifest, files_.ReadManifest());
    topology::CatalogState state;
    *state.mutable_entries() = manifest.catalog_entries();
    TL_ASSIGN_OR_RETURN(const catalog::CatalogPointer backup, catalog::Catalog::Decode(state));
    const int timeline_count = manifest.archive_position().timelines_size();
    if (backup->databases().size() != 1 ||
        (manifest.has_archive_position() && timeline_count != manifest.partitions_size())) {
      return files_.MakeDamageError("the manifest is inconsistent");
    }
    if (statement_.has_accounts) TL_RETURN_IF_ERROR(ReadAccounts(manifest));
    source_ = backup->databases().begin()->second;
    // The log can still change the children in this database, so those are counted after it.
    for (const auto& [id, count] : manifest.child_counts()) {
      if (const catalog::TablePointer table = backup->FindTable(id))
        child_counts_[id] = count - std::min<size_t>(count, CountChildren(*table));
    }
    for (const PartitionContents& contents : manifest.partitions()) {
      *AddTask().mutable_contents() = contents;
    }
    context_.set_backup_name(files_.name());
    context_.set_source_partition_count(manifest.partitions_size());
    context_.set_task_count(tasks_.size());
    const auto verify_files = [this] {
      return RunTasks(BackupTask::VERIFY,
                      [this](uint64_t /*row_count*/) { return job_.CheckInterrupt(); });
    };
    if (!statement_.replays_log) {
      TL_RETURN_IF_ERROR(verify_files().status());
    } else {
      *context_.mutable_archive_position() = manifest.archive_position();
      const auto verify_log = [&]() -> StatusOr<std::vector<TaskReport>> {
        if (!pin_) TL_RETURN_IF_ERROR(PinLog(manifest.archive_position()));
        return verify_files();
      };
      TL_ASSIGN_OR_RETURN(
          const std::vector<TaskReport> reports,
          LocateRestorePoint(statement_.until, job_, context_, tasks_, verify_log, result_));
      TL_ASSIGN_OR_RETURN(const topology::SchemaChangeAddress last_change,
                          FindLastSchemaChange(job_, manifest, source_.name, reports, context_,
                                               statement_.until ? nullptr : &result_.warnings));
      TL_ASSIGN_OR_RETURN(source_, RebuildDefinitions(source_, manifest, last_change, reports));
      if (!statement_.until) {
        result_.notes.push_back(
            MakeError(errors::kInternal, "The restored state is that of {}",
                      FormatTimestamp(context_.until_wall_time(), job_.session().time_zone)));
      }
    }
    for (const auto& [name, table] : source_.tables) {
      if (table->FindTtlColumn()) child_counts_[table->id] += CountChildren(*table);
    }
    if (statement_.table) TL_RETURN_IF_ERROR(SelectTable(*statement_.table));
    for (const auto& [name, table] : source_.tables) {
      source_tables_[table->id] = table;
      if (backup->FindTable(table->id) == nullptr &&
          table->GetPrimaryIndex().id < manifest.archive_position().first_unused_id()) {
        return MakeError(errors::kInvalidArgument,
                         "Table '{}' was moved from another database after backup '{}'. Use a "
                         "later backup, or RESTORE TABLE for the other tables",
                         name, files_.name());
      }
    }
    context_.MergeFrom(MakeTaskContext(files_, source_));
    return OkStatus();
  }

  // Returns the number of foreign keys in `source_` that reference `parent`.
  size_t CountChildren(const Table& parent) const {
    size_t count = 0;
    for (const auto& [name, table] : source_.tables) {
      count += std::ranges::count_if(table->foreign_keys, [&](const catalog::ForeignKey& key) {
        return key.References(parent);
      });
    }
    return count;
  }

  // Keeps `table` from expiring the rows of children that a later statement may restore.
  void PlanExpirationHold(TableId source_id, const Table& table, Step& publication,
                          ChangeBuilder& builder) const {
    const auto entry = child_counts_.find(source_id);
    // No other child can reference a copy.
    if (entry == child_counts_.end() || !table.FindTtlColumn() || name_ != source_.name ||
        statement_.table.value_or(table.name) != table.name ||
        CountChildren(table) >= entry->second) {
      return;
    }
    AddExpirationHold(table.id, entry->second, builder.evaluation().statement_time, publication);
  }

  Status PinLog(const ArchivePosition& position) {
    const Resources& resources = job_.resources();
    TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files,
                        archive::ArchiveFiles::Locate(resources.environment, resources.storage,
                                                      position.settings()));
    pin_.emplace(resources.environment, *resources.control_client, *resources.storage_fibers, files,
                 position.start_timestamp());
    return OkStatus();
  }

  Status ReadAccounts(const Manifest& manifest) {
    const auto& entries = manifest.account_entries();
    result_.account_entries.insert(entries.begin(), entries.end());
    if (!entries.empty()) return OkStatus();
    return MakeError(errors::kInvalidArgument, "Backup '{}' was not made WITH ACCOUNTS",
                     files_.name());
  }

  // Reduces the source to the table `name`, under its new name.
  Status SelectTable(const std::string& name) {
    const auto entry = source_.tables.find(name);
    if (entry == source_.tables.end()) {
      return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist at the restored moment",
                       source_.name, name);
    }
    auto table = std::make_shared<Table>(*entry->second);
    // A copy must neither restrict the changes of the original's parents nor follow them.
    if (name != statement_.new_table) table->foreign_keys.clear();
    table->name = statement_.new_table;
    source_.tables = {{table->name, table}};
    return OkStatus();
  }

  // Like the tasks, it waits for unavailable partitions until the statement is cancelled.
  Status MergeRuns() {
    return RetryUntilCancelled(
        [this] { return job_.CheckRunning(); },
        [this] { return BuildRuns(hidden_tables_[0], context_.load_id(), entry_count_, job_); });
  }

  // Adds the steps that turn the runs into rows.
  void PlanIngestion(Step& ingestion, Step& completion, Step& rollback, ChangeBuilder& builder) {
    context_.set_load_id(builder.AllocateId());
    builder.job().set_table_id(hidden_tables_[0].id);
    AddVersionChange(hidden_tables_[0].id, ingestion);
    RowTask& task = *ingestion.add_tasks();
    task.set_kind(RowTask::INGEST_RUNS);
    task.set_storage_id(context_.load_id());
    AddVersionChange(hidden_tables_[0].id, completion);
    completion.mutable_tables(0)->add_ingested_load_ids(context_.load_id());
    rollback.mutable_tables(0)->add_obsolete_load_ids(context_.load_id());
  }

  BackupTask& AddTask() {
    BackupTask& task = tasks_.emplace_back();
    task.set_partition(tasks_.size() - 1);
    return task;
  }

  StatusOr<std::vector<TaskReport>> RunTasks(BackupTask::Kind kind,
                                             TaskService::ProgressHandler on_progress) {
    for (BackupTask& task : tasks_) task.set_kind(kind);
    TL_ASSIGN_OR_RETURN(
        std::vector<TaskReport> reports,
        task_service_.RunTasks(context_, tasks_, kRestoreTasksPerLeaf, on_progress));
    for (const TaskReport& report : reports) entry_count_ += report.entry_count();
    return reports;
  }

  Status ValidateTarget(ChangeBuilder& builder) {
    name_ = statement_.database;
    if (!statement_.table) {
      builder.DescribeJob("RESTORE DATABASE", {name_});
      return ValidateNewDatabaseName(name_, builder.catalog());
    }
    TL_ASSIGN_OR_RETURN(const sql::TableName target,
                        builder.Qualify({name_, statement_.new_table}));
    name_ = target.database;
    builder.DescribeJob("RESTORE TABLE", target);
    TL_RETURN_IF_ERROR(builder.GetDatabase(name_).status());
    TL_RETURN_IF_ERROR(ValidateName(target.name, NameKind::kTable));
    return builder.IsNameTaken(target) ? MakeTableExistsError(target) : OkStatus();
  }

  std::string RenameDatabase(const std::string& name) const {
    return name == source_.name ? name_ : name;
  }

  Status Plan(ChangeBuilder& builder) {
    TL_RETURN_IF_ERROR(ValidateTarget(builder));
    Step& load = *builder.job().add_steps();
    Step& ingestion = *builder.job().add_steps();
    Step& ingestion_completion = *builder.job().add_steps();
    Step& publication = *builder.job().add_steps();
    Step& rollback = *builder.job().add_rollback_steps();
    load.set_is_reversible(true);

    builder.AcceptDefects();
    hidden_tables_.clear();
    for (TaskContext::Table& entry : *context_.mutable_tables()) {
      Table table = MakeTable(hidden_tables_.size(), builder);
      entry.set_target_table_id(table.id);
      table.database = name_;
      for (catalog::ForeignKey& key : table.foreign_keys) {
        key.parent_database = RenameDatabase(key.parent_database);
      }
      TableChange& change = AddDefinition(table, publication);
      builder.AddParentVersions(table, publication);
      PlanExpirationHold(entry.table_id(), table, publication, builder);
      if (statement_.table) {
        table.name = MakeInternalName(table.name);
      } else {
        // The job counts towards the size limit of the catalog.
        change.clear_definition();
        change.set_new_database(name_);
        table.database = MakeInternalName(name_);
      }
      // No visible parent may act on the hidden table.
      for (catalog::ForeignKey& key : table.foreign_keys) {
        key.parent_database = MakeInternalName(key.parent_database);
      }
      AddDefinition(table, load);
      AddDrop(table, rollback);
      TL_RETURN_IF_ERROR(builder.LockTable(table));
      hidden_tables_.push_back(std::move(table));
    }
    if (!hidden_tables_.empty()) PlanIngestion(ingestion, ingestion_completion, rollback, builder);
    return statement_.table ? OkStatus() : PlanDatabase(load, publication, rollback, builder);
  }

  // Adds the entries of the database and of its views and routines.
  Status PlanDatabase(Step& load, Step& publication, Step& rollback, ChangeBuilder& builder) const {
    const catalog::Database& source = source_;
    const std::string hidden_name = MakeInternalName(name_);
    const auto rename_database = [this](const std::string& name) { return RenameDatabase(name); };
    catalog::CatalogEditor hidden_entries(builder.catalog());
    hidden_entries.PutDatabase({hidden_name, source.collation});
    AddEntries(hidden_entries, load);
    catalog::CatalogEditor entries(builder.catalog());
    entries.DeleteDatabase(hidden_name);
    AddEntries(entries, rollback);
    entries.PutDatabase({name_, source.collation});
    for (auto [view_name, view] : source.views) {
      // The creator may not exist in this cluster.
      std::erase_if(view.sources, [&](const auto& table) { return table.first == source.name; });
      view.is_restored = builder.session().active_version >= cluster_version::kSafetyFixes;
      view.database = name_;
      view.default_database = rename_database(view.default_database);
      TL_ASSIGN_OR_RETURN(const sql::QueryPointer query, sql::ParseQuery(view.query));
      view.query = sql::FormatQuery(*query, {.rename_database = rename_database});
      entries.PutView(view);
    }
    for (const auto& [id, stored] : source.routines) {
      if (builder.session().active_version < cluster_version::kPeakLoad) {
        return MakeUnsupportedError("stored routines before FINALIZE UPGRADE");
      }
      catalog::Routine routine = *stored;
      routine.set_database(name_);
      entries.PutRoutine(std::move(routine));
    }
    AddEntries(entries, publication);
    return OkStatus();
  }

  const sql::BackupStatement& statement_;
  const BackupFiles& files_;
  OwnedJob& job_;
  TaskService& task_service_;
  std::string name_;  // Of the target database.
  StatementResult result_;
  std::map<TableId, size_t> child_counts_;  // See Manifest.child_counts.
  catalog::Database source_;                // With only the tables that are restored.
  std::map<TableId, catalog::TablePointer> source_tables_;
  TaskContext context_;
  std::optional<archive::ArchivePin> pin_;
  std::vector<Table> hidden_tables_;  // In the order of the context's tables.
  // The index of a table in that order, and the name of a unique key that its rows violate.
  std::set<std::pair<size_t, std::string>> violated_keys_;
  std::vector<BackupTask> tasks_;
  uint64_t row_count_ = 0;
  uint64_t entry_count_ = 0;  // Of the stored runs.
};

}  // namespace

StatusOr<StatementResult> RestoreDatabase(const sql::BackupStatement& statement,
                                          const BackupFiles& files, OwnedJob& job,
                                          TaskService& task_service) {
  return Restorer(statement, files, job, task_service).Run();
}

}  // namespace twinleaf::ddl
