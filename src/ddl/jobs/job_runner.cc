#include "ddl/jobs/job_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "ddl/backup/export_barrier.h"
#include "ddl/jobs/cutover_completer.h"
#include "ddl/jobs/leaf_worker.h"
#include "ddl/jobs/row_task.h"
#include "ddl/jobs/sorted_index_build.h"
#include "ddl/jobs/task_executor.h"
#include "ddl/migrations/job_migration.h"
#include "ddl/parallel.h"
#include "ddl/recovery/rewrite_history.h"
#include "execution/maintenance/backup_scan.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr size_t kConcurrentFenceCount = 4;
constexpr Duration kMinTableLockTimeout = 100ms;
constexpr Duration kMaxTableLockTimeout = 20s;
// The least time for which a job holds its lock while it waits for the transactions of one table.
constexpr Duration kMinLockedWaitTimeout = 500ms;
constexpr uint32_t kMaxTakeoverCount = 5;
constexpr Duration kPersistentErrorTimeout = 15s;
constexpr Duration kExportRetryDelay = 1s;

// Returns whether two states of one job are at the same task of the same step.
bool IsSameTask(const Job& left, const Job& right) {
  return left.state() == right.state() && left.steps_size() == right.steps_size() &&
         left.steps(0).tasks_size() == right.steps(0).tasks_size() &&
         (left.steps(0).tasks().empty() ||
          left.steps(0).tasks(0).cancellation() == right.steps(0).tasks(0).cancellation());
}

Status MakeChangedJobError(uint64_t job_id) {
  return MakeError(errors::kStaleSchema, "Schema job {} has changed", job_id);
}

bool IsOwnerAlive(const Job& job, const topology::ClusterMap& map) {
  const topology::Node* owner = map.FindNode(job.owner_node_id());
  return owner != nullptr && !owner->is_down() && owner->boot_id() == job.owner_boot_id();
}

// Returns the tables that have the lock of `job`.
std::vector<catalog::TablePointer> ListLockableTables(const Job& job,
                                                      const catalog::Catalog& catalog) {
  std::set<TableId> ids = {job.table_id()};
  for (const TableChange& change : job.steps(0).tables()) ids.insert(change.table_id());
  std::vector<catalog::TablePointer> tables;
  for (const TableId id : ids) {
    const catalog::TablePointer table = catalog.FindTable(id);
    if (table != nullptr && table->lock) tables.push_back(table);
  }
  return tables;
}

}  // namespace

JobRunner::JobRunner(const Resources& resources, CatalogStore& store, jobs::TaskService& tasks)
    : resources_(resources), store_(store), tasks_(tasks), fibers_(resources.environment.loop) {
  const auto start_jobs = [runner = weak_factory_.GetPointer()] {
    if (runner) runner->StartJobs();
  };
  resources.control_client->AddMapListener(start_jobs);
  resources.environment.loop->Post(start_jobs);
}

void JobRunner::StartJobs() {
  const bool is_takeover = !std::exchange(was_master_, store_.IsMaster());
  if (!store_.IsMaster()) return;
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  if (!snapshot.ok()) {
    spdlog::error("Cannot read the schema jobs: {}", GetMessage(snapshot.status()));
    return;
  }
  for (const auto& [id, job] : (*snapshot)->jobs) {
    if (HasEnded(job) || !running_job_ids_.insert(id).second) continue;
    fibers_.Start([this, job_id = id, is_takeover] {
      RunJob(job_id, is_takeover);
      running_job_ids_.erase(job_id);
    });
  }
}

void JobRunner::RunJob(uint64_t job_id, bool is_takeover) {
  uint32_t takeover_count = 0;
  Status last_error;
  const io::Clock& clock = *resources_.environment.clock;
  MonotonicTime error_deadline = MonotonicTime::max();
  while (store_.IsMaster()) {
    const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
    const Job* job = snapshot.ok() ? (*snapshot)->FindJob(job_id) : nullptr;
    if (job == nullptr || HasEnded(*job)) return;
    if (takeover_count == 0) takeover_count = job->takeover_count() + 1;
    const Status status = ContinueStep(*job, **snapshot, is_takeover ? takeover_count : 0);
    const MonotonicTime now = clock.GetMonotonicTime();
    if (status.ok() || IsTransient(status) || HasErrorCode(status, errors::kNoMaster)) {
      error_deadline = MonotonicTime::max();
    } else if (now < error_deadline) {
      error_deadline = std::min(error_deadline, now + kPersistentErrorTimeout);
    } else if (job->step_error().empty()) {
      RecordPersistentError(*job, status).IgnoreError();
    }
    if (status.ok()) {
      is_takeover = false;
      continue;
    }
    if (status != last_error && !HasErrorCode(status, errors::kStaleSchema)) {
      spdlog::warn("Schema job {} retries after error {}", job_id, GetErrorCode(status).number);
    }
    last_error = status;
    io::SleepFiber(kRetryDelay);
  }
}

Status JobRunner::RecordPersistentError(const Job& job, const Status& error) {
  return store_.UpdateJob(job.id(), [&](Job stored_job, JobEditor& editor) -> Status {
    if (!IsSameTask(stored_job, job)) {
      return MakeChangedJobError(job.id());
    }
    if (IsReversible(stored_job)) return editor.RollBackJob(std::move(stored_job), error);
    stored_job.set_step_error(EncodeStatus(error));
    editor.PutJob(std::move(stored_job));
    return OkStatus();
  });
}

Status JobRunner::RecordTakeover(uint64_t job_id, uint32_t takeover_count) {
  return store_.UpdateJob(job_id, [&](const Job& job, JobEditor& editor) -> Status {
    if (!IsReversible(job)) {
      return MakeChangedJobError(job_id);
    }
    if (takeover_count >= kMaxTakeoverCount) {
      return editor.RollBackJob(
          job,
          MakeError(
              errors::kInterrupted,
              "{} was rolled back, because {} masters in a row stopped before it made progress",
              job.operation(), takeover_count));
    }
    Job next_job = job;
    next_job.set_takeover_count(takeover_count);
    editor.PutJob(std::move(next_job));
    return OkStatus();
  });
}

Status JobRunner::ContinueStep(const Job& job, const CatalogSnapshot& snapshot,
                               uint32_t takeover_count) {
  if (NeedsMigration(job)) {
    return store_.UpdateJob(job.id(), [&](const Job& stored_job, JobEditor& editor) {
      return NeedsMigration(stored_job) ? MigrateJob(stored_job, *snapshot.catalog, editor)
                                        : MakeChangedJobError(job.id());
    });
  }
  Job next_job = job;
  next_job.clear_takeover_count();
  next_job.clear_step_error();
  Status failure;
  const Step& step = job.steps(0);
  const bool commits_load = !step.tasks().empty() && step.tasks(0).kind() == RowTask::COMMIT_LOAD;
  const catalog::TablePointer table = snapshot.catalog->FindTable(job.table_id());
  const std::vector<catalog::TablePointer> lockable_tables =
      ListLockableTables(job, *snapshot.catalog);
  if ((commits_load || step.ends_under_table_lock()) && lockable_tables.empty()) {
    return MakeError(errors::kCorruption, "The table of schema job {} has no lock", job.id());
  }
  const auto has_task = [&](RowTask::Kind kind) {
    return !step.tasks().empty() && step.tasks(0).kind() == kind;
  };
  if (has_task(RowTask::SORT_INDEX_ENTRIES) && !job.has_loss_epoch_sum()) {
    return store_.UpdateJob(job.id(), [&](Job stored_job, JobEditor& editor) {
      if (!IsSameTask(stored_job, job) || stored_job.has_loss_epoch_sum())
        return MakeChangedJobError(job.id());
      stored_job.set_loss_epoch_sum(
          topology::SumLossEpochs(resources_.control_client->GetMap()->state()));
      editor.PutJob(std::move(stored_job));
      return OkStatus();
    });
  }
  if (commits_load) {
    TL_RETURN_IF_ERROR(DecideLoad(
        resources_, table, step.tasks(0), [&] { return LockTables(job, lockable_tables); },
        &failure));
  } else if (job.owner_node_id() != 0) {
    if (IsOwnerAlive(job, *resources_.control_client->GetMap())) {
      store_.WaitForChange(snapshot.catalog->version(), 1s);
      return OkStatus();
    }
    failure =
        MakeError(errors::kInterrupted, "The aggregator that ran {} stopped", job.operation());
  } else {
    if (job.cursors().empty()) TL_RETURN_IF_ERROR(store_.WaitForDistribution());
    if (step.fences_views()) {
      TL_RETURN_IF_ERROR(RaiseViewBarrier(*snapshot.catalog, *resources_.data_client));
    }
    // A task's cursors exist only once its step has been fenced.
    if (job.cursors().empty()) TL_RETURN_IF_ERROR(RaiseTableBarriers(job.steps(0)));
    if (step.ends_under_table_lock() && table != nullptr) {
      TL_RETURN_IF_ERROR(ExportMovedRows(*table, next_job));
    }
    TL_RETURN_IF_ERROR(ExportLoadedRows(job));
    if (!job.steps(0).tasks().empty()) {
      // Only work on rows can stop a master, so one that stops during the waits above is not
      // counted.
      if (takeover_count != 0 && IsReversible(job)) return RecordTakeover(job.id(), takeover_count);
      if (job.cursors().empty() && table != nullptr) TL_RETURN_IF_ERROR(PrepareTask(job, *table));
      failure = RunTaskSlice(next_job);
      // The rows were read at different times, so only locks can tell whether the key is repeated.
      if (has_task(RowTask::MERGE_RUNS) && access::DuplicateEntry::FromStatus(failure)) {
        AbandonSortedIndexBuild(next_job);
        failure = OkStatus();
      }
    }
  }
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  if (IsReversible(job)) failure.Update(CheckRewriteIsRepeatable(job, map->state()));
  if ((job.steps_size() == 2 || job.steps_size() == 3) && step.tasks_size() <= 1 &&
      std::ranges::all_of(next_job.cursors(), IsFinished)) {
    TL_RETURN_IF_ERROR(RetainFormerRows(map->state(), next_job));
  }
  if (!failure.ok() && !IsReversible(job) && !commits_load) return failure;
  const auto store_progress = [&](const Job& stored_job, JobEditor& editor) -> Status {
    if (!IsSameTask(stored_job, job)) {
      return MakeChangedJobError(job.id());
    }
    if (IsReversible(job)) {
      failure.Update(CheckSortedIndexBuild(next_job, resources_.control_client->GetMap()->state()));
    }
    if (!failure.ok()) return editor.RollBackJob(next_job, failure);
    if (std::ranges::all_of(next_job.cursors(), IsFinished)) return editor.AdvanceJob(next_job);
    editor.PutJob(next_job);
    return OkStatus();
  };
  if (!step.ends_under_table_lock()) return store_.UpdateJob(job.id(), store_progress);

  TL_ASSIGN_OR_RETURN(const execution::ExclusiveTableLock lock, LockTables(job, lockable_tables));
  // Insertions can then continue if a partition is lost before the fence.
  TL_RETURN_IF_ERROR(RestartSequence(resources_, *snapshot.catalog, job.table_id(), job.steps(1)));
  TL_RETURN_IF_ERROR(store_.UpdateJob(job.id(), store_progress));
  TL_RETURN_IF_ERROR(store_.WaitForDistribution());
  return RunForEachTable(lockable_tables, [&](const catalog::Table& locked) {
    return resources_.data_client->RaiseTableBarrier({locked.id, locked.version + 1}, {});
  });
}

Status JobRunner::RunForEachTable(std::span<const catalog::TablePointer> tables,
                                  absl::FunctionRef<Status(const catalog::Table&)> run) {
  return RunInParallel(resources_.environment.loop, tables.size(), kConcurrentFenceCount,
                       [&](size_t index) { return run(*tables[index]); });
}

Status JobRunner::CheckTask(const Job& job) {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const Job* stored_job = snapshot->FindJob(job.id());
  if (store_.IsMaster() && stored_job != nullptr && IsSameTask(*stored_job, job)) return OkStatus();
  return MakeChangedJobError(job.id());
}

Status JobRunner::ExportMovedRows(const catalog::Table& table, Job& job) {
  if (table.is_reference || FindNewPrimaryIndex(table) == nullptr) return OkStatus();
  const StatusOr<uint64_t> timestamp =
      WaitForExport(resources_, kPersistentErrorTimeout, [&] { return CheckTask(job); });
  if (timestamp.ok()) {
    if (job.has_rewrite()) job.mutable_rewrite()->set_archived_timestamp(*timestamp);
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(CheckTask(job));
  Status error = MakeError(errors::kRetryable, "The job waits for the log archive: {}",
                           GetMessage(timestamp.status()));
  if (job.step_error().empty()) {
    TL_RETURN_IF_ERROR(store_.UpdateJob(job.id(), [&](Job stored_job, JobEditor& editor) {
      if (!IsSameTask(stored_job, job)) return MakeChangedJobError(job.id());
      stored_job.set_step_error(EncodeStatus(error));
      editor.PutJob(std::move(stored_job));
      return OkStatus();
    }));
  }
  io::SleepFiber(kExportRetryDelay);
  return error;
}

Status JobRunner::ExportLoadedRows(const Job& job) {
  const auto ingests_runs = [](const TableChange& change) {
    return !change.ingested_load_ids().empty();
  };
  // The repair after FORCE completes the entries of a sorted index build.
  if (job.has_loss_epoch_sum() || std::ranges::none_of(job.steps(0).tables(), ingests_runs) ||
      TryExportLoad(resources_, [&] { return CheckTask(job); })) {
    return OkStatus();
  }
  // If a pair was lost meanwhile, this step must last until its successor has ingested the runs.
  return RaiseTableBarriers(job.steps(0));
}

// New transactions queue behind a request for the lock. So it first waits out the open ones without
// the lock, and its timeout grows only as far as the later ones require. If that wait shows that
// transactions overlap, DROP, TRUNCATE and RENAME queue new ones at once, as MySQL does. Other jobs
// do so once the longest regular timeout is reached.
StatusOr<execution::ExclusiveTableLock> JobRunner::LockTables(
    const Job& job, std::span<const catalog::TablePointer> tables) {
  access::DataClient& client = *resources_.data_client;
  const io::Clock& clock = *resources_.environment.clock;
  const bool is_drain = std::ranges::any_of(job.steps(0).tables(), &TableChange::lock_storage_id);
  Duration longest_wait{};
  for (Duration timeout = kMinTableLockTimeout;;
       timeout = std::min(2 * timeout, kMaxTableLockTimeout)) {
    const MonotonicTime start_time = clock.GetMonotonicTime();
    TL_RETURN_IF_ERROR(RunForEachTable(
        tables, [&](const catalog::Table& table) { return client.WaitForTransactions(table.id); }));
    TL_RETURN_IF_ERROR(CheckTask(job));
    if (is_drain || timeout == kMaxTableLockTimeout)
      longest_wait = std::max(longest_wait, clock.GetMonotonicTime() - start_time);
    auto lock = execution::ExclusiveTableLock::Acquire(
        client, *tables[0]->lock, std::max(timeout, 2 * longest_wait), resources_.environment.loop,
        [&] { return CheckTask(job); });
    if (lock.ok()) {
      // A transaction that has lost its shared lock in a failover stays open in other partitions.
      // The next fence would wait for it, while it may wait for a statement that the fence delays.
      std::optional<execution::ExclusiveTableLock> held_lock = *std::move(lock);
      io::Timer release_timer(resources_.environment.loop);
      TL_RETURN_IF_ERROR(RunForEachTable(tables, [&](const catalog::Table& table) {
        release_timer.Start(std::max(timeout, kMinLockedWaitTimeout), [&] { held_lock.reset(); });
        return client.WaitForTransactions(table.id);
      }));
      if (held_lock) return *std::move(held_lock);
    } else if (!HasErrorCode(lock.status(), errors::kLockWaitTimeout) &&
               !access::NeedsRestart(lock.status())) {
      return lock;
    }
    io::SleepFiber(timeout);
  }
}

Status JobRunner::RaiseTableBarriers(const Step& step) {
  if (step.ended_change_log_id() != 0) {
    TL_RETURN_IF_ERROR(
        execution::EndBackupChangeLog(*resources_.data_client, step.ended_change_log_id()));
  }
  const auto fence = [&](size_t index) {
    return RaiseTableBarrier(step.tables(static_cast<int>(index)), *resources_.data_client);
  };
  return RunInParallel(resources_.environment.loop, step.tables_size(), kConcurrentFenceCount,
                       fence);
}

Status JobRunner::PrepareTask(const Job& job, const catalog::Table& table) const {
  const RowTask& task = job.steps(0).tasks(0);
  // The fence before MERGE_RUNS has waited until all runs are in the row stores.
  if (task.kind() != RowTask::SORT_INDEX_ENTRIES) return OkStatus();
  execution::BackupScan scan{.change_log_id = task.change_log_id()};
  scan.tables.push_back({table.GetPrimaryIndex().id});
  return execution::StartBackupChangeLog(*resources_.data_client, scan);
}

bool JobRunner::RunsOnLeaves(const Job& job) {
  const RowTask& task = job.steps(0).tasks(0);
  // These only send commands to the leaves.
  if (task.kind() == RowTask::RESTART_SEQUENCE || task.kind() == RowTask::EQUALIZE_ALLOCATORS ||
      task.kind() == RowTask::INGEST_RUNS || task.kind() == RowTask::MERGE_RUNS) {
    return false;
  }
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  const catalog::TablePointer table =
      snapshot.ok() ? (*snapshot)->catalog->FindTable(job.table_id()) : nullptr;
  if (table == nullptr) return true;
  // Each leaf would claim its own block of the sequence, and leave a gap that shows in a small
  // table.
  const bool uses_sequence =
      task.kind() == RowTask::ADVANCE_SEQUENCE ||
      std::ranges::any_of(table->columns, [&](const catalog::Column& column) {
        return column.sequence_id != 0 && std::ranges::count(task.column_ids(), column.id) != 0;
      });
  return !uses_sequence || IsTableLarge(*resources_.data_client, *table);
}

Status JobRunner::RunTaskSlice(Job& job) {
  if (job.cursors().empty())
    *job.mutable_cursors() = MakePassCursors(*resources_.control_client->GetMap());
  const bool runs_on_leaves = RunsOnLeaves(job);
  const MonotonicTime checkpoint_time =
      resources_.environment.clock->GetMonotonicTime() + kCheckpointInterval;
  FallbackLimiter limiter(resources_.environment.clock);
  Status task_failure;
  const auto run_batch = [&](Cursor& cursor) {
    const Status status = AdvanceCursor(job, runs_on_leaves, checkpoint_time, limiter, cursor);
    // A task's own failure is final, also if it tells the client to retry.
    if (!status.ok() && EncodeStatus(status) == job.steps(0).tasks(0).failure())
      task_failure = status;
    // This node may only lack the newest version of a related table.
    return ConvertStaleSchemaError(status);
  };
  const PartitionTask task{
      .run_batch = run_batch,
      .check_cancellation = [&] { return task_failure.ok() ? CheckTask(job) : task_failure; },
      .limits = {.memory_timeout = kPersistentErrorTimeout}};
  const Status status = RunTask(resources_.environment, task, *job.mutable_cursors(),
                                job.cursors_size(), checkpoint_time);
  TL_RETURN_IF_ERROR(task_failure);
  // A job reports a full disk with one error code, whichever check finds it first.
  if (HasErrorCode(status, errors::kTemporarySpaceFull))
    return MakeError(errors::kIo, "No space left on device: {}", GetMessage(status));
  // A cancellation or another master is no failure of the job.
  return HasErrorCode(status, errors::kStaleSchema) ? OkStatus() : status;
}

Status JobRunner::AdvanceCursor(const Job& job, bool runs_on_leaves, MonotonicTime end_time,
                                FallbackLimiter& limiter, Cursor& cursor) {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const catalog::TablePointer table = snapshot->catalog->FindTable(GetTaskTableId(job));
  if (table == nullptr) {
    return MakeError(errors::kCorruption, "The table of schema job {} is missing", job.id());
  }
  const auto check_interrupt = [&] {
    return CheckTask(job).ok()
               ? OkStatus()
               : MakeError(errors::kRetryable, "The task of schema job {} has ended", job.id());
  };
  const RowTask& task = job.steps(0).tasks(0);
  if (runs_on_leaves) {
    return RunSliceWithFallback(resources_, tasks_, limiter, *snapshot->catalog, table, task,
                                end_time, cursor, check_interrupt);
  }
  return RunPacedBatch(resources_, *snapshot->catalog, table, task, cursor, check_interrupt);
}

}  // namespace twinleaf::ddl
