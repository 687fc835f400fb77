#include "ddl/backup/owned_job.h"

#include "base/errors.h"
#include "ddl/parallel.h"

namespace twinleaf::ddl {
namespace {

Status CheckOwnership(const Job& job) {
  if (job.owner_node_id() != 0) return OkStatus();
  return MakeError(errors::kInterrupted, "Schema job {} was cancelled", job.id());
}

}  // namespace

Status OwnedJob::Start(JobClient::Planner plan) {
  const auto plan_with_owner = [&](ChangeBuilder& builder) -> Status {
    TL_RETURN_IF_ERROR(client_.SetOwner(builder.job()));
    loss_epoch_sum_ = SumLossEpochs(resources_.control_client->GetMap()->state());
    return plan(builder);
  };
  StatementResult unused_result;
  TL_ASSIGN_OR_RETURN(id_, client_.StartJob(plan_with_owner, &unused_result));
  next_report_time_ = resources_.environment.clock->GetMonotonicTime() + kCheckpointInterval;
  return OkStatus();
}

// A forced copy can lack the job's runs, its rows or its change log.
bool OwnedJob::HasAcceptedDataLoss() const {
  return SumLossEpochs(resources_.control_client->GetMap()->state()) != loss_epoch_sum_;
}

Status OwnedJob::CheckRunning() {
  TL_RETURN_IF_ERROR(CheckInterrupt());
  if (HasAcceptedDataLoss()) {
    return MakeError(errors::kInterrupted, "A FORCE command has cancelled schema job {}", id_);
  }
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const Job* job = snapshot->FindJob(id_);
  return CheckOwnership(job == nullptr ? Job::default_instance() : *job);
}

void OwnedJob::ReportProgress(uint64_t row_count) {
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  if (now < next_report_time_) return;
  next_report_time_ = now + kCheckpointInterval;
  store_
      .UpdateJob(id_,
                 [&](Job job, JobEditor& editor) {
                   TL_RETURN_IF_ERROR(CheckOwnership(job));
                   job.set_row_count(row_count);
                   editor.PutJob(std::move(job));
                   return OkStatus();
                 })
      .IgnoreError();
}

Status OwnedJob::EndFirstStep(const Status& outcome, uint64_t row_count) {
  while (true) {
    const Status status = store_.UpdateJob(id_, [&](Job job, JobEditor& editor) {
      TL_RETURN_IF_ERROR(CheckOwnership(job));
      job.set_row_count(row_count);
      return outcome.ok() ? editor.AdvanceJob(std::move(job))
                          : editor.RollBackJob(std::move(job), outcome);
    });
    if (!IsTransient(status) && !HasErrorCode(status, errors::kNoMaster)) {
      // The job would otherwise wait for its owner, and the owner for the job.
      if (outcome.ok() && !status.ok()) EndFirstStep(status, row_count).IgnoreError();
      return OkStatus();
    }
    if (const Status reason = outcome.ok() ? CheckInterrupt() : outcome; !reason.ok()) {
      TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
      if (const Job* job = snapshot->FindJob(id_)) store_.AbandonJob(job->token(), reason);
      if (!outcome.ok()) return outcome;
      // The master may have stored the success before it failed.
      return MakeError(errors::kOutcomeUnknown,
                       "{} while there was no master. SHOW SCHEMA JOBS will report the outcome",
                       GetMessage(reason));
    }
    io::SleepFiber(kRetryDelay);
  }
}

Status OwnedJob::Replace(JobClient::Planner plan) {
  StatementResult unused_result;
  TL_ASSIGN_OR_RETURN(const uint64_t id, client_.StartJob(plan, &unused_result));
  return client_.WaitForJob(id);
}

Status OwnedJob::Finish(const Status& outcome, uint64_t row_count) {
  TL_RETURN_IF_ERROR(EndFirstStep(outcome, row_count));
  TL_RETURN_IF_ERROR(client_.WaitForJob(id_));
  if (!HasAcceptedDataLoss()) return OkStatus();
  return MakeError(
      errors::kOutcomeUnknown,
      "Schema job {} has finished, but a FORCE command may have discarded some of its rows", id_);
}

}  // namespace twinleaf::ddl
