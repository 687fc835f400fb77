#include "ddl/loss_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "ddl/parallel.h"
#include "ddl/rewrite_history.h"
#include "ddl/table_repair.h"
#include "execution/schema_change.h"
#include "io/await_callback.h"

namespace twinleaf::ddl {
namespace {

catalog::Table CopyWithDisabledIndexes(catalog::Table table,
                                       const std::set<catalog::StorageId>& index_ids) {
  for (catalog::Index& index : table.indexes) {
    if (index_ids.contains(index.id) && index.state == catalog::SchemaState::kPublic)
      index.state = catalog::SchemaState::kWriteOnly;
  }
  return table;
}

Status DisablePendingIndexes(const std::set<catalog::StorageId>& index_ids, Step& step) {
  for (TableChange& change : *step.mutable_tables()) {
    if (change.definition().empty()) continue;
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                        catalog::DecodeTable(change.definition()));
    change.set_definition(catalog::EncodeTable(CopyWithDisabledIndexes(*table, index_ids)));
  }
  return OkStatus();
}

// Returns whether `job` is about to turn the runs of a load into entries of the table `id`.
bool IsPublishingLoad(const Job& job, TableId id) {
  return !HasEnded(job) &&
         std::ranges::any_of(job.steps(0).tables(), [&](const TableChange& change) {
           return change.table_id() == id && !change.ingested_load_ids().empty();
         });
}

}  // namespace

LossRepairer::LossRepairer(const Resources& resources, CatalogStore& store)
    : resources_(resources), store_(store), fibers_(resources.environment.loop) {
  const auto handle_map_change = [repairer = weak_factory_.GetPointer()] {
    if (repairer) repairer->HandleMapChange();
  };
  resources.control_client->AddMapListener(handle_map_change);
  resources.environment.loop->Post(handle_map_change);
}

const topology::ClusterState& LossRepairer::GetState() const {
  return resources_.control_client->GetMap()->state();
}

bool LossRepairer::IsMaster() const {
  return GetState().master_id() == resources_.control_client->GetNodeId();
}

bool LossRepairer::NeedsRepair() const {
  return std::ranges::any_of(GetState().partitions(), [](const topology::Partition& partition) {
    return partition.unrepaired_epoch() != 0;
  });
}

std::optional<Job> LossRepairer::FindJobWithUnneededRows() {
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  if (!snapshot.ok()) return std::nullopt;
  for (const auto& [id, job] : (*snapshot)->jobs) {
    if (HasEnded(job) && !job.rewrite().stale_partitions().empty() &&
        !AreFormerRowsNeeded(job.rewrite(), GetState()))
      return job;
  }
  return std::nullopt;
}

bool LossRepairer::HasWork() { return IsMaster() && (NeedsRepair() || FindJobWithUnneededRows()); }

void LossRepairer::HandleMapChange() {
  // An allocator that has gone back does not know of the blocks that it has handed out.
  const uint64_t loss_epoch_sum = SumLossEpochs(GetState());
  if (std::exchange(loss_epoch_sum_, loss_epoch_sum) != loss_epoch_sum)
    resources_.sequences->DiscardAllBlocks();

  if (is_running_ || !HasWork()) return;
  is_running_ = true;
  fibers_.Start([this] {
    for (Status last_error; HasWork();) {
      const Status status =
          NeedsRepair() ? RepairTables() : DeleteFormerRows(*FindJobWithUnneededRows());
      if (status.ok()) continue;
      if (std::exchange(last_error, status) != status)
        spdlog::warn("The repair of tables is retried: {:?}", GetMessage(status));
      io::SleepFiber(kRetryDelay);
    }
    is_running_ = false;
  });
}

Status LossRepairer::RepairTables() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  const uint64_t loss_epoch_sum = SumLossEpochs(map->state());
  TL_RETURN_IF_ERROR(RollBackReversibleJobs());
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  for (const auto& [id, table] : snapshot->catalog->tables()) {
    spdlog::info("Repairing table {:?} of database {:?} after FORCE", table->name, table->database);
    TL_RETURN_IF_ERROR(RetryUntilCancelled(
        [&] { return CheckRepair(loss_epoch_sum); },
        [&, table_id = id] { return RepairCurrentTable(table_id, map->state()); }));
  }
  topology::MapChange change;
  change.set_repaired_loss_epoch_sum(loss_epoch_sum);
  return io::AwaitCallback<Status>(
      [&](auto callback) { resources_.control_client->SubmitChange(std::move(change), callback); });
}

Status LossRepairer::CheckRepair(uint64_t loss_epoch_sum) const {
  if (IsMaster() && NeedsRepair() && SumLossEpochs(GetState()) == loss_epoch_sum) return OkStatus();
  return MakeError(errors::kInterrupted,
                   "The master has changed, or another FORCE command has run");
}

Status LossRepairer::RollBackReversibleJobs() {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const Status reason = MakeError(
      errors::kRetryable, "A FORCE command may have discarded writes of the job; run it again");
  for (const auto& [id, job] : snapshot->jobs) {
    if (!IsReversible(job)) continue;
    TL_RETURN_IF_ERROR(store_.UpdateJob(id, [&](const Job& stored_job, JobEditor& editor) {
      return IsReversible(stored_job) ? editor.RollBackJob(stored_job, reason) : OkStatus();
    }));
  }
  return OkStatus();
}

Status LossRepairer::RepairCurrentTable(TableId id, const topology::ClusterState& state) {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const catalog::TablePointer table = snapshot->catalog->FindTable(id);
  if (table == nullptr) return OkStatus();
  for (const auto& [job_id, job] : snapshot->jobs) {
    if (IsPublishingLoad(job, id))
      return MakeError(errors::kRetryable, "Schema job {} is adding rows", job_id);
  }
  const uint64_t loss_epoch_sum = SumLossEpochs(state);
  TL_ASSIGN_OR_RETURN(const std::set<catalog::StorageId> violated_ids,
                      RepairTable(resources_, state, snapshot->jobs, *table,
                                  [&] { return CheckRepair(loss_epoch_sum); }));
  return violated_ids.empty() ? OkStatus() : DisableIndexes(id, violated_ids);
}

Status LossRepairer::DisableIndexes(TableId id, const std::set<catalog::StorageId>& index_ids) {
  while (true) {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.Synchronize());
    const catalog::TablePointer table = snapshot->catalog->FindTable(id);
    if (table == nullptr) return OkStatus();
    catalog::Table next_table = CopyWithDisabledIndexes(*table, index_ids);
    ++next_table.version;
    catalog::CatalogEditor editor(*snapshot->catalog);
    editor.PutTable(next_table);
    for (auto [job_id, job] : snapshot->jobs) {
      if (HasEnded(job)) continue;
      for (auto* steps : {job.mutable_steps(), job.mutable_rollback_steps()}) {
        for (Step& step : *steps) TL_RETURN_IF_ERROR(DisablePendingIndexes(index_ids, step));
      }
      JobEditor(*snapshot, editor, resources_.environment.clock->GetWallTime()).PutJob(job);
    }
    const Status status = store_.Submit(editor);
    if (HasErrorCode(status, errors::kVersionConflict)) continue;
    TL_RETURN_IF_ERROR(status);
    spdlog::error("{:?}", GetMessage(next_table.CheckUniqueKeys()));
    return OkStatus();
  }
}

Status LossRepairer::DeleteFormerRows(const Job& job) {
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                      catalog::DecodeTable(job.rewrite().definition()));
  const KeyRange range = execution::GetStorageRange(definition->GetPrimaryIndex().id);
  TL_RETURN_IF_ERROR(resources_.data_client->FenceTable({job.table_id(), 0}, {&range, 1}));
  return store_.UpdateJob(job.id(), [](Job stored_job, JobEditor& editor) {
    stored_job.mutable_rewrite()->clear_stale_partitions();
    editor.PutJob(std::move(stored_job));
    return OkStatus();
  });
}

}  // namespace twinleaf::ddl
