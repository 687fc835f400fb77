#include "ddl/jobs/job_client.h"

#include <xxhash.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "ddl/definitions/cutover_steps.h"
#include "ddl/jobs/sorted_index_build.h"
#include "ddl/migrations/view_migration.h"
#include "execution/maintenance/schema_version_check.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
// How long a waiting statement sees no change before it asks whether there is a master.
constexpr Duration kMasterCheckInterval = 3s;
constexpr Duration kElectionTimeout = 20s;

// Returns whether `status`, of a submitted change, means that the catalog may have a later version.
bool NeedsNewSnapshot(const Status& status) {
  return status.ok() || HasErrorCode(status, errors::kOutcomeUnknown) ||
         HasErrorCode(status, errors::kVersionConflict);
}

// A queued job has no plan yet, so all its tables count.
std::vector<TableId> ListChangedTables(const Job& job, const catalog::Catalog& catalog) {
  std::vector<TableId> ids;
  if (job.is_queued()) ids.assign(job.locked_table_ids().begin(), job.locked_table_ids().end());
  for (const Step& step : job.steps()) {
    for (const TableChange& change : step.tables()) ids.push_back(change.table_id());
  }
  std::erase_if(ids, [&](TableId id) { return catalog.FindTable(id) == nullptr; });
  return ids;
}

// Returns whether `job` lacks a drain step, so that all statements on its tables would fail until
// an unavailable partition has returned and raised their fence.
bool WouldAwaitUnavailablePartition(Job job, const catalog::Catalog& catalog,
                                    access::DataClient& client) {
  catalog::CatalogEditor unused_editor(catalog);
  return AddDrainStep(catalog, unused_editor, job) &&
         HasErrorCode(client.RaiseTableBarrier({execution::kViewBarrierId, 0}, {}),
                      errors::kRetryable);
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

Status JobClient::SetOwner(Job& job) const {
  const topology::ControlClient& control = *resources_.control_client;
  const topology::Node* node = control.GetMap()->FindNode(control.GetNodeId());
  if (node == nullptr)
    return MakeError(errors::kRetryable, "This aggregator has not joined the cluster");
  job.set_owner_node_id(node->id());
  job.set_owner_boot_id(node->boot_id());
  return OkStatus();
}

// Several tables may never be free at one instant, unless later jobs are kept from taking them.
StatusOr<Job> JobClient::MakeQueuedJob(const Job& blocked, const Job* replaced_job) const {
  const std::set<TableId> ids(blocked.locked_table_ids().begin(), blocked.locked_table_ids().end());
  Job job;
  if (ids.size() < 2 ||
      (replaced_job != nullptr && (!replaced_job->is_queued() ||
                                   std::ranges::includes(replaced_job->locked_table_ids(), ids)))) {
    return job;
  }
  job.set_is_queued(true);
  job.set_operation(blocked.operation());
  job.set_database(blocked.database());
  job.set_table_name(blocked.table_name());
  job.add_steps()->set_is_reversible(true);
  TL_RETURN_IF_ERROR(SetOwner(job));
  if (replaced_job != nullptr) job = *replaced_job;
  job.mutable_locked_table_ids()->Assign(ids.begin(), ids.end());
  return job;
}

StatusOr<uint64_t> JobClient::ChooseToken() {
  if (session_.shared_statement == nullptr) return (*resources_.environment.random)();
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.Synchronize());
  const std::string name = fmt::format("{} {}", token_count_++, session_.shared_statement->id);
  for (uint64_t attempt = 0;; ++attempt) {
    const uint64_t token = XXH3_64bits_withSeed(name.data(), name.size(), attempt);
    const Job* job = snapshot->FindJobByToken(token);
    if (job == nullptr || job->error().empty()) return token;
  }
}

StatusOr<uint64_t> JobClient::StartJob(Planner plan, StatementResult* result) {
  TL_ASSIGN_OR_RETURN(const uint64_t token, ChooseToken());
  bool has_submitted = false;
  StatusOr<uint64_t> id = SubmitJob(plan, token, result, has_submitted);
  if (has_submitted && id.value_or(0) == 0) {
    store_.AbandonJob(token, id.ok() ? MakeError(errors::kInterrupted, "Nothing was left to change")
                                     : id.status());
  }
  return id;
}

StatusOr<uint64_t> JobClient::SubmitJob(Planner plan, uint64_t token, StatementResult* result,
                                        bool& has_submitted) {
  const uint64_t previous_id = std::exchange(owned_job_id_, 0);
  const auto record_start = [this](uint64_t id, const Job& job) {
    if (job.owner_node_id() != 0) owned_job_id_ = id;
    return id;
  };
  bool may_have_started = false;
  const bool supports_drain =
      resources_.transport->GetClusterVersion() >= cluster_version::kSafetyFixes;
  bool allows_drain = supports_drain;
  while (true) {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        may_have_started ? WaitForMaster() : store_.Synchronize());
    const Job* own_job = snapshot->FindJobByToken(token);
    if (own_job != nullptr && !own_job->is_queued()) return record_start(own_job->id(), *own_job);
    if (own_job == nullptr) own_job = snapshot->FindJob(previous_id);
    if (own_job != nullptr && !own_job->error().empty()) return DecodeStatus(own_job->error());
    // The new map may have ended the session, together with a user-level lock that guards the job.
    TL_RETURN_IF_ERROR(CheckInterrupt());
    // Submit() fails if a job starts after `snapshot`, and so after this check.
    if (session_.shared_statement != nullptr) {
      TL_RETURN_IF_ERROR(session_.shared_statement->check_incomplete());
    }
    if (const auto migration = MigrateViews(*snapshot->catalog, session_.find_virtual_table)) {
      // If the catalog has no room for the migration, DROP must still work.
      if (NeedsNewSnapshot(store_.Submit(*migration))) continue;
    }
    const WallTime now = resources_.environment.clock->GetWallTime();
    ChangeBuilder builder(*snapshot, session_, now, own_job);
    builder.set_size_probe([this](const catalog::Table& table) {
      return IsTableLarge(*resources_.data_client, table);
    });
    JobEditor editor(*snapshot, builder.editor(), now);
    Job& job = builder.job();
    Status status = plan(builder);
    if (status.ok()) status = builder.FinishJob();
    bool has_drain = false;
    if (HasErrorCode(status, errors::kLockWaitTimeout)) {
      TL_ASSIGN_OR_RETURN(job, MakeQueuedJob(job, own_job));
      if (job.steps().empty()) {
        store_.WaitForChange(snapshot->catalog->version(), kPollInterval);
        continue;
      }
    } else {
      TL_RETURN_IF_ERROR(status);
      *result = builder.result();
      if (job.steps().empty()) return 0;
      if (!supports_drain &&
          WouldAwaitUnavailablePartition(job, *snapshot->catalog, *resources_.data_client)) {
        store_.WaitForChange(snapshot->catalog->version(), kPollInterval);
        continue;
      }
      has_drain = allows_drain && AddDrainStep(*snapshot->catalog, builder.editor(), job);
      const HeldUserLocks& locks = session_.user_locks;
      job.set_connection_id(locks.connection_id);
      job.mutable_user_lock_names()->Assign(locks.names.begin(), locks.names.end());
      if (own_job != nullptr) editor.DeleteJob(own_job->id());
    }
    // If the catalog changes during this wait, Submit() fails and the job is planned again.
    if (session_.admit_changed_tables) {
      TL_RETURN_IF_ERROR(session_.admit_changed_tables(ListChangedTables(job, *snapshot->catalog)));
    }
    job.set_token(token);
    job.set_omits_binary_log(session_.omits_binary_log);
    if (const SharedStatement* shared = session_.shared_statement) {
      job.set_shared_source_hash(XXH3_64bits(shared->source.data(), shared->source.size()));
      job.set_shared_statement_hash(XXH3_64bits(shared->id.data(), shared->id.size()));
    }
    uint64_t id = job.id();
    if (id != 0) {
      editor.PutJob(job);
    } else {
      TL_ASSIGN_OR_RETURN(id, editor.StartJob(job));
    }
    status = store_.Submit(builder.editor());
    if (status.ok() && !job.is_queued()) return record_start(id, job);
    // A full catalog accepts a DROP only if its first step frees space.
    if (has_drain && HasErrorCode(status, errors::kInvalidArgument)) {
      allows_drain = false;
      continue;
    }
    const bool is_unknown = HasErrorCode(status, errors::kOutcomeUnknown);
    has_submitted |= status.ok() || is_unknown;
    may_have_started |= is_unknown && !job.is_queued();
    const bool can_repeat =
        NeedsNewSnapshot(status) || (may_have_started && HasErrorCode(status, errors::kNoMaster));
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
    if (HasEnded(*job) && job_id == owned_job_id_) owned_job_id_ = 0;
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
