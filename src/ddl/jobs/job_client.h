#ifndef TWINLEAF_DDL_JOBS_JOB_CLIENT_H_
#define TWINLEAF_DDL_JOBS_JOB_CLIENT_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/status.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/definitions/change_builder.h"

namespace twinleaf::ddl {

// One statement's side of jobs: it starts them and waits for them. Used on a fiber.
class JobClient {
 public:
  using Planner = absl::FunctionRef<Status(ChangeBuilder&)>;

  // All arguments must outlive this object.
  JobClient(const Resources& resources, CatalogStore& store, const SessionContext& session)
      : resources_(resources), store_(store), session_(session) {}

  // Plans a job against the newest catalog and stores it, exactly once even if the master fails
  // meanwhile. Waits while its tables belong to other jobs. Returns its id, or 0 if it has no
  // steps. If the previous call has started a job that still waits for its owner, the new job
  // replaces it and gets its tables.
  StatusOr<uint64_t> StartJob(Planner plan, StatementResult* result);
  // Makes this boot of this aggregator the owner of `job`.
  Status SetOwner(Job& job) const;

  // Returns the outcome of the job. An interrupt cancels it if that is still possible.
  Status WaitForJob(uint64_t job_id);

  // Starts the rollback of the job, with `reason` as its outcome.
  Status CancelJob(uint64_t job_id, const Status& reason);

  Status CheckInterrupt() const;

  // Like CatalogStore::Synchronize(), but outlasts the election of a new master.
  StatusOr<SnapshotPointer> WaitForMaster();

 private:
  // All sessions get the same token for a job of a SharedStatement, unless that job has failed.
  StatusOr<uint64_t> ChooseToken();
  // Sets `has_submitted` once a job with `token` may exist.
  StatusOr<uint64_t> SubmitJob(Planner plan, uint64_t token, StatementResult* result,
                               bool& has_submitted);
  // Returns a job without steps unless the queue must change for the `blocked` job.
  StatusOr<Job> MakeQueuedJob(const Job& blocked, const Job* replaced_job) const;
  MonotonicTime GetTime() const { return resources_.environment.clock->GetMonotonicTime(); }

  const Resources& resources_;
  CatalogStore& store_;
  const SessionContext& session_;
  uint64_t owned_job_id_ = 0;
  int token_count_ = 0;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_JOB_CLIENT_H_
