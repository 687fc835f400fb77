#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "archive/settings.h"
#include "base/errors.h"
#include "catalog/routine.h"
#include "ddl/backup/backup.h"
#include "ddl/backup/log_archive.h"
#include "ddl/backup/segment_file.h"
#include "ddl/backup/task_attempt.h"
#include "ddl/jobs/task_executor.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "execution/maintenance/backup_scan.h"
#include "execution/maintenance/schema_change.h"
#include "execution/sequences/sequence_allocators.h"
#include "topology/change_log_state.h"

namespace twinleaf::ddl {
namespace {

using execution::BackupBlock;
using execution::BackupScan;

// Each occupies one scan thread. Two leave most of a leaf's disk bandwidth to other statements.
constexpr size_t kBackupTasksPerLeaf = 2;
// Of one task, before compression. Blocks that arrive evenly delay other statements less than
// bursts do; 75 GB of primaries still take a leaf only about 8 minutes. See
// journal/design/backup.md.
constexpr uint64_t kMaxBytesPerMicrosecond = 80;
// Of one call, so that no snapshot keeps a leaf from compacting for long.
constexpr uint64_t kMaxScanSize = uint64_t{64} << 20;
// It outlasts a failover, and the restart of a pair, several times over.
constexpr RetryLimits kBackupLimits{.stall_timeout = std::chrono::seconds(60),
                                    .memory_timeout = Duration::zero()};

Status RunWithRetries(const Resources& resources, CancellationCheck check_cancellation,
                      absl::FunctionRef<Status(Cursor&)> run) {
  Status status = RunSingleBatch(resources.environment, {run, check_cancellation, kBackupLimits});
  if (!HasErrorCode(status, errors::kStaleSchema)) return status;
  return MakeError(errors::kInterrupted, "The job of the backup was cancelled");
}

BackupScan MakeScan(const TaskContext& context) {
  BackupScan scan{context.change_log_id(), context.checksum_seed()};
  for (const TaskContext::Table& table : context.tables()) {
    scan.tables.push_back({table.primary_index_id(), table.is_reference()});
  }
  return scan;
}

class BackupWriter {
 public:
  BackupWriter(const BackupFiles& files, OwnedJob& job, TaskService& task_service)
      : files_(files),
        job_(job),
        task_service_(task_service),
        client_(*job.resources().data_client) {}

  StatusOr<StatementResult> Run(const std::string& database) {
    const auto& accounts = job_.session().account_entries;
    manifest_.mutable_account_entries()->insert(accounts.begin(), accounts.end());
    TL_RETURN_IF_ERROR(StartArchivePosition());
    TL_RETURN_IF_ERROR(job_.Start([&](ChangeBuilder& builder) { return Plan(database, builder); }));
    // It only names the files. The job's own id can equal that of another cluster's backup.
    context_.set_job_id((*job_.resources().environment.random)());
    context_.set_checksum_seed((*job_.resources().environment.random)());
    Status status = files_.ReserveDirectory(context_.job_id());
    if (status.ok()) {
      status = WriteFiles();
      files_.ReleaseDirectory(context_.job_id(), status.ok() ? manifest_ : Manifest())
          .IgnoreError();
    }
    // The end of the change log needs every partition, so a failure is reported without it. A
    // backup with a manifest is complete, even if its job was cancelled after that.
    if (IsTransient(status)) {
      job_.EndFirstStep(status, row_count_).IgnoreError();
    } else {
      job_.Finish(status, row_count_).IgnoreError();
    }
    TL_RETURN_IF_ERROR(status);
    return StatementResult{row_count_};
  }

 private:
  const topology::ClusterState& GetClusterState() const {
    return job_.resources().control_client->GetMap()->state();
  }

  Status StartArchivePosition() {
    TL_RETURN_IF_ERROR(job_.store().Synchronize().status());
    const archive::Settings settings = archive::ReadSettings(GetClusterState().catalog());
    if (settings.location().empty()) return OkStatus();
    ArchivePosition& position = *manifest_.mutable_archive_position();
    *position.mutable_settings() = settings;
    // A barrier that refuses nothing still exchanges the clock with all partitions.
    const auto exchange_clocks = [this] {
      return RunWithRetries(
          job_.resources(), [this] { return job_.CheckInterrupt(); },
          [this](Cursor& /*cursor*/) { return client_.RaiseTableBarrier({}, {}); });
    };
    TL_RETURN_IF_ERROR(exchange_clocks());
    position.set_start_timestamp(client_.ReadClock());
    return exchange_clocks();
  }

  // `catalog` is that of the current map.
  void RecordCatalogPosition(const catalog::Catalog& catalog) {
    ArchivePosition& position = *manifest_.mutable_archive_position();
    position.set_first_unused_id(catalog.next_id());
    position.clear_timelines();
    for (const topology::Partition& partition : GetClusterState().partitions()) {
      position.add_timelines(partition.loss_epoch());
    }
    catalog::CatalogEditor entries(catalog);
    for (const auto& [name, database] : catalog.databases()) entries.PutDatabase(database);
    topology::CatalogChange change = entries.change();
    topology::PutChangeLogState(topology::ReadChangeLogState(GetClusterState().catalog()), change);
    *manifest_.mutable_replay_entries() = change.puts();
  }

  Status Plan(const std::string& name, ChangeBuilder& builder) {
    builder.DescribeJob("BACKUP DATABASE", {name});
    TL_ASSIGN_OR_RETURN(const catalog::Database* database, builder.GetDatabase(name));
    database_ = *database;
    Status lock_status;
    for (const auto& [table_name, table] : database->tables) {
      // The log could not complete an unfinished table, so then the backup waits for it.
      if (IsUnfinishedTableName(table_name)) database_.tables.erase(table_name);
      if (!IsUnfinishedTableName(table_name) || manifest_.has_archive_position()) {
        lock_status.Update(builder.LockTable(*table));
      }
    }
    TL_RETURN_IF_ERROR(lock_status);
    manifest_.clear_child_counts();
    for (const auto& [table_name, table] : database_.tables) {
      if (!table->FindTtlColumn()) continue;
      (*manifest_.mutable_child_counts())[table->id] =
          builder.catalog().GetReferencingKeys(*table).size();
    }
    if (manifest_.has_archive_position()) RecordCatalogPosition(builder.catalog());
    context_ = MakeTaskContext(files_, database_);
    context_.set_change_log_id(builder.AllocateId());
    builder.job().add_steps()->set_is_reversible(true);
    builder.job().add_steps()->set_ended_change_log_id(context_.change_log_id());
    builder.job().add_rollback_steps()->set_ended_change_log_id(context_.change_log_id());
    return OkStatus();
  }

  Status WriteFiles() {
    const auto check_job = [this] { return job_.CheckRunning(); };
    TL_RETURN_IF_ERROR(RunWithRetries(job_.resources(), check_job, [this](Cursor& /*cursor*/) {
      return execution::StartBackupChangeLog(client_, MakeScan(context_));
    }));
    TL_RETURN_IF_ERROR(CopyPartitions());
    const uint64_t copy_timestamp = client_.ReadClock();
    uint32_t attempt_number = 0;
    TL_RETURN_IF_ERROR(RunWithRetries(job_.resources(), check_job, [&](Cursor& cursor) {
      return CopyChanges(++attempt_number, cursor);
    }));
    if (manifest_.has_archive_position()) {
      ArchivePosition& position = *manifest_.mutable_archive_position();
      position.set_copy_timestamp(copy_timestamp);
      position.set_end_timestamp(client_.ReadClock());
      position.set_end_wall_time(ReadWallTime(job_.resources()));
    }
    for (const PartitionContents& partition : manifest_.partitions()) {
      row_count_ += partition.changes().entry_count();
    }
    TL_RETURN_IF_ERROR(RunWithRetries(job_.resources(), check_job,
                                      [this](Cursor& /*cursor*/) { return CopyDefinitions(); }));
    TL_RETURN_IF_ERROR(job_.CheckRunning());
    TL_RETURN_IF_ERROR(files_.WriteManifest(manifest_));
    if (job_.resources().transport->GetClusterVersion() >= cluster_version::kSafetyFixes)
      row_count_ = CountSnapshotRows().value_or(row_count_);
    return OkStatus();
  }

  // Only the files show which of the changed rows had been copied.
  StatusOr<uint64_t> CountSnapshotRows() {
    uint64_t row_count = 0;
    std::vector<BackupTask> tasks;
    for (const PartitionContents& contents : manifest_.partitions()) {
      if (contents.changes().entry_count() == 0) {
        row_count += contents.rows().entry_count();
        continue;
      }
      BackupTask& task = tasks.emplace_back();
      task.set_kind(BackupTask::COUNT_ROWS);
      task.set_partition(tasks.size() - 1);
      *task.mutable_contents() = contents;
    }
    if (tasks.empty()) return row_count;
    TL_ASSIGN_OR_RETURN(
        const std::vector<TaskReport> reports,
        task_service_.RunTasks(context_, tasks, kBackupTasksPerLeaf,
                               [this](uint64_t /*row_count*/) { return job_.CheckRunning(); }));
    for (const TaskReport& report : reports) row_count += report.row_count();
    return row_count;
  }

  // Runs after the snapshot, so a restored table generates no value that was in use before it, even
  // if that row has been deleted.
  Status CopyDefinitions() {
    const catalog::Catalog empty_catalog;
    catalog::CatalogEditor entries(empty_catalog);
    entries.PutDatabase(database_);
    for (const auto& [name, view] : database_.views) entries.PutView(view);
    for (const auto& [id, routine] : database_.routines) entries.PutRoutine(*routine);
    for (const auto& [name, source] : database_.tables) {
      TL_ASSIGN_OR_RETURN(const execution::AutoIncrementValue value,
                          execution::ReadAutoIncrementValue(client_, *source));
      if (!value.has_all_allocators) {
        return MakeError(errors::kRetryable,
                         "A partition that allocates AUTO_INCREMENT values for '{}' is unavailable",
                         name);
      }
      catalog::Table table = *source;
      table.auto_increment_start = value.next;
      entries.PutTable(table);
    }
    *manifest_.mutable_catalog_entries() = entries.change().puts();
    return OkStatus();
  }

  Status CopyPartitions() {
    std::vector<BackupTask> tasks(client_.GetPartitionCount());
    for (PartitionId id = 0; id < tasks.size(); ++id) {
      tasks[id].set_kind(BackupTask::COPY_PARTITION);
      tasks[id].set_partition(id);
    }
    TL_ASSIGN_OR_RETURN(
        const std::vector<TaskReport> reports,
        task_service_.RunTasks(context_, tasks, kBackupTasksPerLeaf, [this](uint64_t row_count) {
          row_count_ = row_count;
          job_.ReportProgress(row_count);
          return job_.CheckRunning();
        }));
    for (const TaskReport& report : reports) {
      *manifest_.add_partitions()->mutable_rows() = report.segment();
    }
    return OkStatus();
  }

  Status CopyChanges(uint32_t attempt_number, Cursor& cursor) {
    BackupScan scan = MakeScan(context_);
    scan.reads_changes = true;
    std::vector<PartitionId> partitions(manifest_.partitions_size());
    std::iota(partitions.begin(), partitions.end(), 0);
    const auto get_segment = [this](PartitionId id) -> Segment& {
      return *manifest_.mutable_partitions(static_cast<int>(id))->mutable_changes();
    };
    for (const PartitionId id : partitions) {
      get_segment(id).Clear();
      get_segment(id).set_checksum_seed(scan.GetChecksumSeed(id));
    }
    SegmentWriter writer(files_, context_.job_id(), fmt::format("changes-{}", attempt_number));
    TL_RETURN_IF_ERROR(
        execution::RunBackupScan(client_, scan, partitions, [&](const BackupBlock& block) {
          if (block.partition >= partitions.size()) {
            return MakeError(errors::kInternal, "A leaf returned rows of the unknown partition {}",
                             block.partition);
          }
          cursor.set_row_count(cursor.row_count() + block.entry_count);
          TL_RETURN_IF_ERROR(job_.CheckRunning());
          return writer.AppendBlock(block, get_segment(block.partition));
        }));
    return writer.Finish();
  }

  const BackupFiles& files_;
  OwnedJob& job_;
  TaskService& task_service_;
  access::DataClient& client_;
  catalog::Database database_;
  TaskContext context_;
  Manifest manifest_;
  uint64_t row_count_ = 0;
};

}  // namespace

TaskContext MakeTaskContext(const BackupFiles& files, const catalog::Database& database) {
  TaskContext context;
  context.set_backup_name(files.name());
  for (const auto& [name, table] : database.tables) {
    TaskContext::Table& entry = *context.add_tables();
    entry.set_table_id(table->id);
    entry.set_primary_index_id(table->GetPrimaryIndex().id);
    entry.set_is_reference(table->is_reference);
  }
  std::sort(context.mutable_tables()->begin(), context.mutable_tables()->end(),
            [](const TaskContext::Table& left, const TaskContext::Table& right) {
              return left.primary_index_id() < right.primary_index_id();
            });
  return context;
}

// The calls need no common snapshot, so after a failover the copy continues behind its last block.
Status CopyPartition(const TaskAttempt& attempt) {
  const PartitionId partition = attempt.request.task().partition();
  BackupScan scan = MakeScan(attempt.request.context());
  scan.max_size = kMaxScanSize;
  SegmentWriter writer(attempt.files, attempt.request.context().job_id(),
                       fmt::format("{}-{:x}", partition, attempt.id));
  Segment segment;
  segment.set_checksum_seed(scan.GetChecksumSeed(partition));
  const io::Clock& clock = *attempt.resources.environment.clock;
  MonotonicTime next_block_time;
  uint64_t scanned_size = 0;
  const auto scan_next_rows = [&](Cursor& cursor) {
    scanned_size = 0;
    return execution::RunBackupScan(
        *attempt.resources.data_client, BackupScan(scan), {&partition, 1},
        [&](const BackupBlock& block) -> Status {
          const MonotonicTime now = clock.GetMonotonicTime();
          if (now < next_block_time) io::SleepFiber(next_block_time - now);
          next_block_time = std::max(next_block_time, now) +
                            std::chrono::microseconds(block.entries_size / kMaxBytesPerMicrosecond);
          TL_RETURN_IF_ERROR(attempt.check_cancellation());
          TL_RETURN_IF_ERROR(writer.AppendBlock(block, segment));
          scan.start_key.assign(block.last_key).push_back('\0');
          scanned_size += block.entries_size;
          attempt.report.set_row_count(segment.entry_count());
          cursor.set_row_count(cursor.row_count() + block.entry_count);
          return OkStatus();
        });
  };
  do {
    TL_RETURN_IF_ERROR(
        RunWithRetries(attempt.resources, attempt.check_cancellation, scan_next_rows));
  } while (scanned_size >= kMaxScanSize);
  TL_RETURN_IF_ERROR(writer.Finish());
  *attempt.report.mutable_segment() = std::move(segment);
  return OkStatus();
}

Status CountRows(const TaskAttempt& attempt) {
  constexpr uint64_t kRowsPerYield = 4096;
  BackupRowCursor rows(attempt.files, attempt.request.task().contents());
  uint64_t row_count = 0;
  while (rows.Next()) {
    if (++row_count % kRowsPerYield != 0) continue;
    io::YieldFiber();
    TL_RETURN_IF_ERROR(attempt.check_cancellation());
  }
  attempt.report.set_row_count(row_count);
  return rows.status();
}

StatusOr<StatementResult> BackUpDatabase(const sql::BackupStatement& statement,
                                         const BackupFiles& files, OwnedJob& job,
                                         TaskService& task_service) {
  return BackupWriter(files, job, task_service).Run(statement.database);
}

}  // namespace twinleaf::ddl
