#ifndef TWINLEAF_DDL_JOBS_JOB_RUNNER_H_
#define TWINLEAF_DDL_JOBS_JOB_RUNNER_H_

#include <cstdint>
#include <set>
#include <span>

#include "base/status.h"
#include "base/weak_pointer.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/jobs/fallback_limiter.h"
#include "ddl/jobs/row_expiration.h"
#include "ddl/jobs/stalled_job_takeover.h"
#include "ddl/load/load_commit.h"
#include "ddl/migrations/collation_upgrader.h"
#include "ddl/recovery/forced_recovery_job.h"
#include "io/fiber.h"
#include "jobs/task_service.h"

namespace twinleaf::ddl {

// Drives every unfinished job, each on a fiber, while this node is the master. All progress is in
// the catalog, so a new master continues where the last one stopped. A deposed master does no
// harm: its catalog changes are compare-and-set, and its data steps are idempotent or fenced.
class JobRunner {
 public:
  // The arguments must outlive this object.
  JobRunner(const Resources& resources, CatalogStore& store, jobs::TaskService& tasks);

 private:
  void StartJobs();
  // With `is_takeover`, another master or an earlier boot has run the job.
  void RunJob(uint64_t job_id, bool is_takeover);
  // Stores `takeover_count`, or rolls the job back if it may be what stops its masters.
  Status RecordTakeover(uint64_t job_id, uint32_t takeover_count);
  // Rolls `job` back with `error`. If it is too late for that, stores `error` for SHOW SCHEMA JOBS.
  Status RecordPersistentError(const Job& job, const Status& error);

  // Makes some progress with the current step of `job`, and stores it. A nonzero `takeover_count`
  // is recorded instead of running a task.
  Status ContinueStep(const Job& job, const CatalogSnapshot& snapshot, uint32_t takeover_count);
  Status RaiseTableBarriers(const Step& step);
  // Fails if `job` has left its current task.
  Status CheckTask(const Job& job);
  // If `job` moves the rows to a new primary index, this is retryable until the log archive has
  // that index. A pair that is restored without it would need the former rows of all pairs.
  Status ExportMovedRows(const catalog::Table& table, Job& job);
  // If the fences of the current step have ingested a load, waits briefly for the log archive.
  Status ExportLoadedRows(const Job& job);
  // Takes the lock that the job's `tables` share, which delays their writers.
  StatusOr<execution::ExclusiveTableLock> LockTables(const Job& job,
                                                     std::span<const catalog::TablePointer> tables);
  Status RunForEachTable(std::span<const catalog::TablePointer> tables,
                         absl::FunctionRef<Status(const catalog::Table&)> run);
  // Runs the current task for a limited time, and updates the cursors of `job`.
  Status RunTaskSlice(Job& job);
  // Advances `cursor` on its leaf until about `end_time`, or by one batch on this thread.
  Status AdvanceCursor(const Job& job, bool runs_on_leaves, MonotonicTime end_time,
                       FallbackLimiter& limiter, Cursor& cursor);
  // Precedes the first batch of the current task.
  Status PrepareTask(const Job& job, const catalog::Table& table) const;
  bool RunsOnLeaves(const Job& job);

  const Resources& resources_;
  CatalogStore& store_;
  std::set<uint64_t> running_job_ids_;
  bool was_master_ = false;  // In the previous map.
  jobs::TaskService& tasks_;
  ExpirationScheduler expiration_scheduler_{resources_, store_, tasks_};
  LoadWatcher load_watcher_{resources_, store_};
  ForcedRecoveryJob forced_recovery_job_{resources_, store_};
  CollationUpgrader collation_upgrader_{resources_, store_};
  StalledJobTakeover takeover_{resources_, store_};
  WeakPointerFactory<JobRunner> weak_factory_{this};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_JOB_RUNNER_H_
