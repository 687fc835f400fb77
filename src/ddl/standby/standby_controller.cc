#include "ddl/standby/standby_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include "archive/recovery_point.h"
#include "archive/settings.h"
#include "base/cluster_version.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/backup/log_archive.h"
#include "ddl/parallel.h"
#include "ddl/standby/promotion.h"
#include "ddl/standby/standby_state.h"
#include "io/await_callback.h"
#include "jobs/job_threads.h"
#include "topology/change_log_state.h"

namespace twinleaf::ddl {
namespace {

constexpr Duration kRoundPeriod = std::chrono::milliseconds(500);
// It outlasts a failover.
constexpr Duration kErrorReportDelay = std::chrono::seconds(5);
constexpr size_t kMaxConcurrentTaskCount = 1024;

}  // namespace

StandbyController::StandbyController(const Resources& resources, CatalogStore& store,
                                     jobs::TaskService& tasks)
    : resources_(resources),
      store_(store),
      tasks_(tasks),
      reached_wall_time_(archive::CountMicroseconds(resources.environment.clock->GetWallTime())),
      status_time_(resources.environment.clock->GetMonotonicTime()) {
  timer_.StartPeriodic(kRoundPeriod, [this] { HandleTick(); });
}

Status StandbyController::CheckTerm(uint64_t term) const {
  const topology::ClusterState& state = GetClusterState();
  if (store_.IsMaster() && state.term() == term && IsStandby(state.catalog())) return OkStatus();
  return MakeError(errors::kRetryable, "This node is no longer the master of a standby");
}

void StandbyController::HandleTick() {
  const io::Clock& clock = *resources_.environment.clock;
  const uint64_t now = ReadWallTime(resources_);
  if (!store_.IsMaster() || !IsStandby(GetClusterState().catalog())) {
    reached_wall_time_ = now;
    status_time_ = clock.GetMonotonicTime();
  } else if (fibers_.size() == 0) {
    fibers_.Start([this] { RecordStatus(RunRound()); });
  }
  if (resources_.report_standby_lag) {
    resources_.report_standby_lag(now - std::min(now, reached_wall_time_));
  }
}

Status StandbyController::RunRound() {
  const uint64_t term = GetClusterState().term();
  // Afterwards, no earlier master can complete a promotion.
  TL_RETURN_IF_ERROR(UpdateState(term, [&](StandbyState& next) { next.set_master_term(term); }));
  TL_ASSIGN_OR_RETURN(const StandbyState state, ReadStandbyState(GetClusterState().catalog()));
  TL_RETURN_IF_ERROR(CheckTerm(term));
  if (progress_.empty() || progress_[0].master_term() != term) {
    TL_ASSIGN_OR_RETURN(progress_, FenceStandbyTasks(resources_, state));
    const uint64_t wall_time = GetReachedWallTime(progress_);
    reached_wall_time_ = wall_time != 0 ? wall_time : state.start_wall_time();
  }
  TL_ASSIGN_OR_RETURN(const StandbyRound round, PlanStandbyRound(resources_, state, progress_));
  // A round can take long, and an earlier error has ended if it runs.
  recovery_timer_.Start(kErrorReportDelay, [this] { fibers_.Start([this] { StoreError(""); }); });
  Status status = VerifyLogs(round, term);
  if (status.ok()) status = RunTasks(round.tasks, term);
  recovery_timer_.Cancel();
  if (!status.ok() || state.is_promoting()) progress_.clear();
  TL_RETURN_IF_ERROR(status);
  reached_wall_time_ = round.point.wall_time();
  // `state` is older than the plan, so the point is the last one as of the request.
  if (state.is_promoting()) return Promote(state, round.point);
  if (!round.tasks.empty() || !round.later_point_status.ok()) return round.later_point_status;
  TL_RETURN_IF_ERROR(CheckArchiveContinues(resources_, state.location()));
  return MakeError(errors::kRetryable,
                   "Log archive '{}' gets no later recovery point. The source or one of its "
                   "partitions is unavailable, or it no longer writes there",
                   state.location());
}

// Once one partition has advanced, no earlier point is consistent. So a lost object must show
// first.
Status StandbyController::VerifyLogs(const StandbyRound& round, uint64_t term) {
  if (GetClusterState().cluster_version() < cluster_version::kSafetyFixes) return OkStatus();
  std::vector<StandbyTask> tasks = round.tasks;
  for (StandbyTask& task : tasks) task.set_is_verification(true);
  return RunTasks(tasks, term);
}

Status StandbyController::RunTasks(std::span<const StandbyTask> tasks, uint64_t term) {
  // After a failure, the other tasks stop too, so that the next round does not wait for long ones.
  Status first_error;
  const auto run_task = [&](size_t index) {
    const StandbyTask& task = tasks[index];
    const PartitionId id = task.partition();
    const auto worker = jobs::FindJobThread(*resources_.control_client->GetMap(), id);
    first_error.Update(
        worker ? tasks_.RunAttempt(*worker, jobs::TaskMessage::Start::STANDBY, task, progress_[id],
                                   [&] { return first_error.ok() ? CheckTerm(term) : first_error; })
               : MakeError(errors::kRetryable, "Partition {} has no primary", id));
    return first_error;
  };
  return RunInParallel(resources_.environment.loop, tasks.size(), kMaxConcurrentTaskCount,
                       run_task);
}

Status StandbyController::Promote(const StandbyState& state, const archive::RecoveryPoint& point) {
  TL_ASSIGN_OR_RETURN(const auto files, LocateSource(resources_, state.location()));
  TL_ASSIGN_OR_RETURN(topology::CatalogState source, ReadCatalog(files, point));
  // A forced recovery of this cluster can have taken a partition back since its last task.
  TL_ASSIGN_OR_RETURN(const auto stored_progress, FenceStandbyTasks(resources_, state));
  for (const StandbyProgress& progress : stored_progress) {
    if (progress.is_copy_loaded() && progress.applied_timestamp() == point.timestamp()) continue;
    return MakeError(errors::kRetryable, "A partition has lost a part of the applied log");
  }

  // The partitions' fences have versions of the source's catalog, and rows have its timestamps.
  topology::MapChange change;
  change.mutable_catalog()->set_expected_version(GetClusterState().catalog().version());
  change.mutable_catalog()->set_min_version(source.version());
  topology::ChangeLogState log_state = ReadChangeLogState(GetClusterState().catalog());
  log_state.set_min_timestamp(std::max(log_state.min_timestamp(), point.timestamp()));
  // A binary log that has run so far would create the tables without their rows.
  log_state.clear_binary_log();
  log_state.clear_index_storage_ids();
  PutChangeLogState(log_state, *change.mutable_catalog());
  const auto submit_change = [&] {
    return io::AwaitCallback<Status>(
        [&](auto callback) { resources_.control_client->SubmitChange(change, callback); });
  };
  TL_RETURN_IF_ERROR(submit_change());
  *change.mutable_settings() = AdoptSourceSettings(point, GetClusterState().settings());
  TL_RETURN_IF_ERROR(submit_change());

  TL_RETURN_IF_ERROR(CheckTerm(state.master_term()));
  TL_ASSIGN_OR_RETURN(const StandbyState current, ReadStandbyState(GetClusterState().catalog()));
  if (!current.is_promoting()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  catalog::CatalogEditor editor(*snapshot->catalog);
  TL_RETURN_IF_ERROR(resources_.restrict_source_accounts(GetClusterState().catalog(), source));
  TL_RETURN_IF_ERROR(AdoptSourceCatalog(std::move(source), GetClusterState().catalog(),
                                        resources_.environment.clock->GetWallTime(), editor));
  TL_RETURN_IF_ERROR(store_.Submit(editor));
  spdlog::info("The standby is promoted with the state of {} UTC",
               FormatTimestamp(point.wall_time(), TimeZone()));
  return OkStatus();
}

void StandbyController::RecordStatus(const Status& status) {
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  if (!status.ok() && now < status_time_ + kErrorReportDelay) return;
  status_time_ = now;
  if (!status.ok()) spdlog::warn("The standby does not advance: {}", GetMessage(status));
  StoreError(status.ok() ? "" : GetMessage(status));
}

void StandbyController::StoreError(std::string_view error) {
  const auto set_error = [&](StandbyState& state) { state.set_error(std::string(error)); };
  UpdateState(GetClusterState().term(), set_error).IgnoreError();
}

Status StandbyController::UpdateState(uint64_t term, StateEdit edit) {
  TL_RETURN_IF_ERROR(CheckTerm(term));
  TL_ASSIGN_OR_RETURN(StandbyState state, ReadStandbyState(GetClusterState().catalog()));
  const std::string old_entry = catalog::SerializeEntry(state);
  edit(state);
  if (catalog::SerializeEntry(state) == old_entry) return OkStatus();
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  catalog::CatalogEditor editor(*snapshot->catalog);
  editor.PutEntry(kStandbyStateKey, catalog::SerializeEntry(state));
  return store_.Submit(editor);
}

}  // namespace twinleaf::ddl
