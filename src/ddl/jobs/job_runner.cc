#include "ddl/jobs/job_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "ddl/jobs/cutover_completer.h"
#include "ddl/jobs/row_task.h"
#include "ddl/jobs/task_executor.h"
#include "ddl/migrations/job_migration.h"
#include "ddl/parallel.h"
#include "ddl/recovery/rewrite_history.h"
#include "execution/maintenance/backup_scan.h"
#include "execution/maintenance/schema_version_check.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

// By default a pair has 32 partitions, so a large cluster runs about one batch at a time on each
// pair.
constexpr uint32_t kMaxPartitionsPerCursor = 32;
constexpr uint32_t kMinCursorCount = 8;
constexpr size_t kConcurrentFenceCount = 4;
constexpr Duration kMinTableLockTimeout = 100ms;
constexpr Duration kMaxTableLockTimeout = 20s;
constexpr uint32_t kMaxTakeoverCount = 5;
constexpr Duration kPersistentErrorTimeout = 15s;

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

}  // namespace

JobRunner::JobRunner(const Resources& resources, CatalogStore& store)
    : resources_(resources), store_(store), fibers_(resources.environment.loop) {
  const auto start_jobs = [runner = weak_factory_.GetPointer()] {
    if (runner) runner->StartJobs();
  };
  resources.control_client->AddMapListener(start_jobs);
  resources.environment.loop->Post(start_jobs);
}

bool JobRunner::IsMaster() const {
  return resources_.control_client->GetMap()->state().master_id() ==
         resources_.control_client->GetNodeId();
}

void JobRunner::StartJobs() {
  const bool is_takeover = !std::exchange(was_master_, IsMaster());
  if (!IsMaster()) return;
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
  while (IsMaster()) {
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
  if ((commits_load || step.ends_under_table_lock()) && (table == nullptr || !table->lock)) {
    return MakeError(errors::kCorruption, "The table of schema job {} has no lock", job.id());
  }
  if (commits_load) {
    TL_RETURN_IF_ERROR(DecideLoad(
        resources_, table, step.tasks(0), [&] { return LockTable(job, *table); }, &failure));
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
      TL_RETURN_IF_ERROR(
          resources_.data_client->RaiseTableBarrier({execution::kViewBarrierId, job.id()}, {}));
    }
    // A task's cursors exist only once its step has been fenced.
    if (job.cursors().empty()) TL_RETURN_IF_ERROR(RaiseTableBarriers(job.steps(0)));
    if (!job.steps(0).tasks().empty()) {
      // Only work on rows can stop a master, so one that stops during the waits above is not
      // counted.
      if (takeover_count != 0 && IsReversible(job)) return RecordTakeover(job.id(), takeover_count);
      failure = RunTaskSlice(next_job);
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
    if (!failure.ok()) return editor.RollBackJob(next_job, failure);
    if (std::ranges::all_of(next_job.cursors(), IsFinished)) return editor.AdvanceJob(next_job);
    editor.PutJob(next_job);
    return OkStatus();
  };
  if (!step.ends_under_table_lock()) return store_.UpdateJob(job.id(), store_progress);

  TL_ASSIGN_OR_RETURN(const execution::ExclusiveTableLock lock, LockTable(job, *table));
  // Insertions can then continue if a partition is lost before the fence.
  TL_RETURN_IF_ERROR(RestartSequence(resources_, *snapshot.catalog, table->id, job.steps(1)));
  TL_RETURN_IF_ERROR(store_.UpdateJob(job.id(), store_progress));
  TL_RETURN_IF_ERROR(store_.WaitForDistribution());
  return resources_.data_client->RaiseTableBarrier({table->id, table->version + 1}, {});
}

Status JobRunner::CheckTask(const Job& job) {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const Job* stored_job = snapshot->FindJob(job.id());
  if (IsMaster() && stored_job != nullptr && IsSameTask(*stored_job, job)) return OkStatus();
  return MakeChangedJobError(job.id());
}

// New transactions queue behind a request for the lock. So it first waits out the open ones without
// the lock, and its timeout grows only as far as the later ones require.
StatusOr<execution::ExclusiveTableLock> JobRunner::LockTable(const Job& job,
                                                             const catalog::Table& table) {
  access::DataClient& client = *resources_.data_client;
  for (Duration timeout = kMinTableLockTimeout;;
       timeout = std::min(2 * timeout, kMaxTableLockTimeout)) {
    TL_RETURN_IF_ERROR(client.WaitForTransactions(table.id));
    TL_RETURN_IF_ERROR(CheckTask(job));
    auto lock = execution::ExclusiveTableLock::Acquire(client, *table.lock, timeout);
    if (!HasErrorCode(lock.status(), errors::kLockWaitTimeout) &&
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

Status JobRunner::RunTaskSlice(Job& job) {
  if (job.cursors().empty()) {
    const uint32_t partition_count = resources_.data_client->GetPartitionCount();
    const uint32_t stride =
        std::clamp(partition_count / kMinCursorCount, 1U, kMaxPartitionsPerCursor);
    *job.mutable_cursors() = MakeCursors(0, partition_count, stride);
  }
  Status task_failure;
  const auto run_batch = [&](Cursor& cursor) {
    Status status = RunBatch(job, cursor);
    // A task's own failure is final, also if it tells the client to retry.
    if (!status.ok() && EncodeStatus(status) == job.steps(0).tasks(0).failure())
      task_failure = status;
    // This node may only lack the newest version of a related table.
    return HasErrorCode(status, errors::kStaleSchema)
               ? MakeErrorFromText(errors::kRetryable, GetMessage(status))
               : status;
  };
  const PartitionTask task{
      .run_batch = run_batch,
      .check_cancellation = [&] { return task_failure.ok() ? CheckTask(job) : task_failure; },
      .limits = {.memory_timeout = kPersistentErrorTimeout}};
  const MonotonicTime checkpoint_time =
      resources_.environment.clock->GetMonotonicTime() + kCheckpointInterval;
  const Status status = RunTask(resources_.environment, task, *job.mutable_cursors(),
                                job.cursors_size(), checkpoint_time);
  TL_RETURN_IF_ERROR(task_failure);
  // A cancellation or another master is no failure of the job.
  return HasErrorCode(status, errors::kStaleSchema) ? OkStatus() : status;
}

Status JobRunner::RunBatch(const Job& job, Cursor& cursor) {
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
  const io::Clock& clock = *resources_.environment.clock;
  const MonotonicTime start_time = clock.GetMonotonicTime();
  TL_RETURN_IF_ERROR(RunTaskBatch(resources_, *resources_.data_client->CreateSession(),
                                  *snapshot->catalog, table, job.steps(0).tasks(0), cursor,
                                  check_interrupt));
  // Idling as long as the batch took halves the task's share, and slows it on a busy leaf.
  if (!cursor.key().empty())
    io::SleepFiber(std::min(clock.GetMonotonicTime() - start_time, kRetryDelay));
  return OkStatus();
}

}  // namespace twinleaf::ddl
