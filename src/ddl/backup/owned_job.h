#ifndef TWINLEAF_DDL_BACKUP_OWNED_JOB_H_
#define TWINLEAF_DDL_BACKUP_OWNED_JOB_H_

#include <cstdint>

#include "base/status.h"
#include "ddl/catalog_store.h"
#include "ddl/jobs/job_client.h"

namespace twinleaf::ddl {

// A job whose first step this aggregator carries out, because it has the files or the client. The
// master rolls the job back if this aggregator dies. Used on fibers of one loop.
class OwnedJob {
 public:
  // All arguments must outlive this object.
  OwnedJob(const Resources& resources, CatalogStore& store, const SessionContext& session)
      : resources_(resources),
        store_(store),
        session_(session),
        client_(resources, store, session) {}

  const Resources& resources() const { return resources_; }
  CatalogStore& store() const { return store_; }
  const SessionContext& session() const { return session_; }
  uint64_t id() const { return id_; }

  // `plan` adds a reversible first step. After success the caller must end that step. Another job
  // can start once Finish() has seen the end of this one.
  Status Start(JobClient::Planner plan);

  Status CheckInterrupt() const { return client_.CheckInterrupt(); }
  // Fails if the statement was interrupted or the job cancelled, or after a FORCE command.
  Status CheckRunning();
  // Publishes `row_count` for SHOW SCHEMA JOBS, if it has not done so recently.
  void ReportProgress(uint64_t row_count);

  // Ends the first step, or starts the rollback if `outcome` is an error. Without a master, a
  // success waits for one until the statement is interrupted. An error is then returned, and the
  // rollback is left to the background.
  Status EndFirstStep(const Status& outcome, uint64_t row_count);
  // The same, and then waits for the end of the job. Returns the job's outcome.
  Status Finish(const Status& outcome, uint64_t row_count);
  // Replaces the job with the one that `plan` builds, and returns the outcome of that. After an
  // error the caller must still end the first step.
  Status Replace(JobClient::Planner plan);

 private:
  bool HasAcceptedDataLoss() const;

  const Resources& resources_;
  CatalogStore& store_;
  const SessionContext& session_;
  JobClient client_;
  uint64_t id_ = 0;
  uint64_t loss_epoch_sum_ = 0;  // When the job started.
  MonotonicTime next_report_time_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_OWNED_JOB_H_
