#include "ddl/catalog_store.h"

#include <utility>

#include "base/errors.h"
#include "ddl/parallel.h"
#include "ddl/schema_change_log.h"
#include "ddl/standby/standby_state.h"
#include "topology/change_log_state.h"

namespace twinleaf::ddl {
namespace {

// The callback owns its state, because a fiber can be unwound while it waits.
Status AwaitStatus(absl::FunctionRef<void(StatusCallback)> start) {
  const auto state = std::make_shared<std::pair<io::FiberEvent, Status>>();
  start([state](Status status) {
    state->second = std::move(status);
    state->first.Notify();
  });
  state->first.Wait();
  return state->second;
}

}  // namespace

CatalogStore::CatalogStore(const Resources& resources) : resources_(resources) {
  resources.control_client->AddMapListener([store = weak_factory_.GetPointer()] {
    if (!store) return;
    for (const auto& waiter : store->waiters_) waiter->Notify();
  });
}

StatusOr<SnapshotPointer> CatalogStore::GetSnapshot() {
  const topology::CatalogState& state = resources_.control_client->GetMap()->state().catalog();
  if (snapshot_ != nullptr && snapshot_->catalog->version() == state.version()) return snapshot_;
  auto snapshot = std::make_shared<CatalogSnapshot>();
  if (resources_.get_catalog) {
    snapshot->catalog = resources_.get_catalog();
  } else {
    TL_ASSIGN_OR_RETURN(
        snapshot->catalog,
        catalog::Catalog::Decode(state, snapshot_ == nullptr ? nullptr : snapshot_->catalog.get()));
  }
  TL_ASSIGN_OR_RETURN(snapshot->jobs, DecodeJobs(state));
  snapshot->has_binary_log = topology::ReadChangeLogState(state).has_binary_log();
  snapshot->has_auto_global_indexes =
      resources_.has_auto_global_indexes && resources_.has_auto_global_indexes();
  return snapshot_ = std::move(snapshot);
}

StatusOr<SnapshotPointer> CatalogStore::Synchronize() {
  TL_RETURN_IF_ERROR(AwaitStatus([this](StatusCallback callback) {
    resources_.control_client->SynchronizeMap(std::move(callback));
  }));
  return GetSnapshot();
}

Status CatalogStore::Submit(const catalog::CatalogEditor& editor) {
  TL_RETURN_IF_ERROR(
      CheckStandbyAllows(editor.change(), resources_.control_client->GetMap()->state().catalog()));
  topology::MapChange change;
  *change.mutable_catalog() = editor.change();
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, GetSnapshot());
  TL_RETURN_IF_ERROR(LogSchemaChange(resources_, *snapshot->catalog, *change.mutable_catalog()));
  return AwaitStatus([&](StatusCallback callback) {
    resources_.control_client->SubmitChange(std::move(change), std::move(callback));
  });
}

Status CatalogStore::WaitForDistribution() {
  topology::ControlClient& control = *resources_.control_client;
  const topology::ClusterMapPointer map = control.GetMap();
  if (map->state().master_id() != control.GetNodeId()) return OkStatus();
  // The poll does not wait for the master's own answer.
  const uint64_t version = map->state().voter_ids_size() > 1 ? map->version() : 0;
  return AwaitStatus([&](StatusCallback callback) {
    control.FetchMapFromPeers([version, callback = std::move(callback)](uint64_t reported) mutable {
      callback(reported >= version
                   ? OkStatus()
                   : MakeError(errors::kRetryable, "Most voters lack map version {}", version));
    });
  });
}

void CatalogStore::WaitForChange(uint64_t version, Duration timeout) {
  if (resources_.control_client->GetMap()->state().catalog().version() > version) return;
  const auto event = std::make_shared<io::FiberEvent>();
  waiters_.push_back(event);
  io::Timer timer(resources_.environment.loop);
  timer.Start(timeout, [event] { event->Notify(); });
  event->Wait();
  std::erase(waiters_, event);
}

Status CatalogStore::UpdateJob(uint64_t job_id,
                               absl::FunctionRef<Status(const Job&, JobEditor&)> edit) {
  TL_ASSIGN_OR_RETURN(SnapshotPointer snapshot, GetSnapshot());
  while (true) {
    const Job* job = snapshot->FindJob(job_id);
    if (job == nullptr) {
      return MakeError(errors::kInvalidArgument, "There is no schema job with the id {}", job_id);
    }
    catalog::CatalogEditor editor(*snapshot->catalog);
    JobEditor job_editor(*snapshot, editor, resources_.environment.clock->GetWallTime());
    TL_RETURN_IF_ERROR(edit(*job, job_editor));
    if (Status status = Submit(editor); !HasErrorCode(status, errors::kVersionConflict)) {
      return status;
    }
    TL_ASSIGN_OR_RETURN(snapshot, Synchronize());
  }
}

void CatalogStore::AbandonJob(uint64_t token, const Status& reason) {
  const auto roll_back = [this, token, reason]() -> Status {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, Synchronize());
    const Job* job = snapshot->FindJobByToken(token);
    if (job == nullptr || job->owner_node_id() == 0) return OkStatus();
    catalog::CatalogEditor editor(*snapshot->catalog);
    JobEditor job_editor(*snapshot, editor, resources_.environment.clock->GetWallTime());
    TL_RETURN_IF_ERROR(job_editor.RollBackJob(*job, reason));
    return Submit(editor);
  };
  fibers_.Start([roll_back] {
    while (!roll_back().ok()) io::SleepFiber(kRetryDelay);
  });
}

}  // namespace twinleaf::ddl
