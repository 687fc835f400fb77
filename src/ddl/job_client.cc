#include "ddl/job_client.h"

#include <algorithm>

#include "base/errors.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
// How long a waiting statement sees no change before it asks whether there is a master.
constexpr Duration kMasterCheckInterval = 3s;
constexpr Duration kElectionTimeout = 20s;

// A table's owner relies on its version, which a change of a view or of a child table raises too.
Status LockChangedTables(ChangeBuilder& builder) {
  const Job& job = builder.job();
  for (const Step& step : job.steps()) {
    for (const TableChange& change : step.tables()) {
      const catalog::TablePointer table = builder.catalog().FindTable(change.table_id());
      if (table == nullptr || std::ranges::count(job.locked_table_ids(), table->id) != 0) continue;
      TL_RETURN_IF_ERROR(builder.LockTable(*table));
    }
  }
  return OkStatus();
}

}  // namespace

Status JobClient::CheckInterrupt() const {
  return session_.check_interrupt ? session_.check_interrupt() : OkStatus();
}

StatusOr<SnapshotPointer> JobClient::WaitForMaster() {
  const MonotonicTime deadline = GetTime() + kElectionTimeout;
  while (true) {
    StatusOr<SnapshotPointer> snapshot = store_.Synchronize();
    if (!HasErrorCode(snapshot.status(), errors::kNoMaster)) return snapshot;
    if (GetTime() > deadline || !CheckInterrupt().ok()) {
      return MakeError(errors::kOutcomeUnknown,
                       "The master failed during the schema change, and no new one has taken over. "
                       "SHOW SCHEMA JOBS will report the outcome");
    }
    io::SleepFiber(kPollInterval);
  }
}

StatusOr<uint64_t> JobClient::StartJob(Planner plan, StatementResult* result) {
  const uint64_t token = (*resources_.environment.random)();
  bool may_have_started = false;
  while (true) {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        may_have_started ? WaitForMaster() : store_.Synchronize());
    for (const auto& [id, job] : snapshot->jobs) {
      if (job.token() == token) return id;
    }
    // The new map may have ended the session, together with a user-level lock that guards the job.
    TL_RETURN_IF_ERROR(CheckInterrupt());
    const WallTime now = resources_.environment.clock->GetWallTime();
    ChangeBuilder builder(*snapshot, session_, now);
    Status status = plan(builder);
    if (status.ok()) status = LockChangedTables(builder);
    if (HasErrorCode(status, errors::kLockWaitTimeout)) {
      store_.WaitForChange(snapshot->catalog->version(), kPollInterval);
      continue;
    }
    TL_RETURN_IF_ERROR(status);
    *result = builder.result();
    if (builder.job().steps().empty()) return 0;
    builder.job().set_token(token);
    const HeldUserLocks& locks = session_.user_locks;
    builder.job().set_connection_id(locks.connection_id);
    builder.job().mutable_user_lock_names()->Assign(locks.names.begin(), locks.names.end());
    TL_ASSIGN_OR_RETURN(const uint64_t id,
                        JobEditor(*snapshot, builder.editor(), now).StartJob(builder.job()));
    status = store_.Submit(builder.editor());
    if (status.ok()) return id;
    may_have_started |= HasErrorCode(status, errors::kOutcomeUnknown);
    const bool can_repeat = HasErrorCode(status, errors::kVersionConflict) ||
                            HasErrorCode(status, errors::kOutcomeUnknown) ||
                            (may_have_started && HasErrorCode(status, errors::kNoMaster));
    if (!can_repeat) return status;
  }
}

Status JobClient::WaitForJob(uint64_t job_id) {
  uint64_t seen_version = 0;
  MonotonicTime next_master_check;
  while (true) {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
    const Job* job = snapshot->FindJob(job_id);
    if (job == nullptr) {
      return MakeError(errors::kOutcomeUnknown, "The outcome of schema job {} has expired", job_id);
    }
    if (job->state() == Job::SUCCEEDED) return OkStatus();
    if (job->state() == Job::FAILED) return DecodeStatus(job->error());
    if (Status interrupt = CheckInterrupt(); !interrupt.ok()) {
      if (job->state() == Job::ROLLING_BACK || CancelJob(job_id, interrupt).ok()) return interrupt;
      return MakeError(GetErrorCode(interrupt), "{}, but schema job {} continues",
                       GetMessage(interrupt), job_id);
    }
    const uint64_t version = snapshot->catalog->version();
    const bool is_master_check_due = version == seen_version && GetTime() > next_master_check;
    if (is_master_check_due) TL_RETURN_IF_ERROR(WaitForMaster().status());
    if (is_master_check_due || version != seen_version) {
      next_master_check = GetTime() + kMasterCheckInterval;
    }
    seen_version = version;
    store_.WaitForChange(version, kPollInterval);
  }
}

Status JobClient::CancelJob(uint64_t job_id, const Status& reason) {
  TL_RETURN_IF_ERROR(store_.Synchronize().status());
  return store_.UpdateJob(job_id, [&](const Job& job, JobEditor& editor) {
    if (IsReversible(job)) return editor.RollBackJob(job, reason);
    return MakeError(errors::kInvalidArgument, "Schema job {} can no longer be cancelled", job_id);
  });
}

}  // namespace twinleaf::ddl
