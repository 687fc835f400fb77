#include "ddl/recovery/forced_recovery_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "access/sorted_run.h"
#include "base/errors.h"
#include "ddl/jobs/constraint_validation.h"
#include "ddl/parallel.h"
#include "ddl/recovery/data_loss_reporter.h"
#include "ddl/recovery/key_change_replay.h"
#include "ddl/recovery/rewrite_history.h"
#include "ddl/recovery/table_repair.h"
#include "execution/maintenance/schema_change.h"
#include "execution/recovery/key_change_record.h"
#include "execution/table_codec.h"
#include "execution/table_lock.h"
#include "io/await_callback.h"
#include "topology/partition_rules.h"

namespace twinleaf::ddl {
namespace {

// More would displace the other events from the cluster's history.
constexpr size_t kMaxWarningCount = 200;
constexpr size_t kConcurrentTableCount = 8;
constexpr Duration kProgressPeriod = std::chrono::milliseconds(500);
constexpr Duration kKeyChangeTimerPeriod = std::chrono::seconds(10);

int64_t GetKeyChangePeriodIndex(WallTime time) {
  return time.time_since_epoch() / (kKeyChangeRetention / 4);
}

catalog::Table CopyWithDisabledIndexes(catalog::Table table,
                                       const std::set<catalog::StorageId>& index_ids) {
  for (catalog::Index& index : table.indexes) {
    if (!index_ids.contains(index.id) || index.state != catalog::SchemaState::kPublic) continue;
    index.state = catalog::SchemaState::kWriteOnly;
    index.has_duplicates = true;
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

bool IsDecidingLoad(const Job& job) {
  return !HasEnded(job) && !job.steps(0).tasks().empty() &&
         job.steps(0).tasks(0).kind() == RowTask::COMMIT_LOAD;
}

// Returns whether `job` is about to turn the runs of a load into entries of the table `id`.
bool IsPublishingLoad(const Job& job, TableId id) {
  return !HasEnded(job) &&
         std::ranges::any_of(job.steps(0).tables(), [&](const TableChange& change) {
           return change.table_id() == id && !change.ingested_load_ids().empty();
         });
}

}  // namespace

ForcedRecoveryJob::ForcedRecoveryJob(const Resources& resources, CatalogStore& store)
    : resources_(resources),
      store_(store),
      key_change_period_index_(GetKeyChangePeriodIndex(resources.environment.clock->GetWallTime())),
      key_change_timer_(resources.environment.loop),
      fibers_(resources.environment.loop) {
  key_change_timer_.StartPeriodic(kKeyChangeTimerPeriod, [this] { ScheduleKeyChangeDeletion(); });
  const auto handle_map_change = [repairer = weak_factory_.GetPointer()] {
    if (repairer) repairer->HandleMapChange();
  };
  resources.control_client->AddMapListener(handle_map_change);
  resources.environment.loop->Post(handle_map_change);
}

const topology::ClusterState& ForcedRecoveryJob::GetState() const {
  return resources_.control_client->GetMap()->state();
}

bool ForcedRecoveryJob::IsMaster() const {
  return GetState().master_id() == resources_.control_client->GetNodeId();
}

bool ForcedRecoveryJob::NeedsRepair() const {
  return std::ranges::any_of(GetState().partitions(), [](const topology::Partition& partition) {
    return partition.unrepaired_epoch() != 0;
  });
}

std::optional<Job> ForcedRecoveryJob::FindJobWithUnneededRows() {
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  if (!snapshot.ok()) return std::nullopt;
  for (const auto& [id, job] : (*snapshot)->jobs) {
    if (HasEnded(job) &&
        (job.rewrite().retains_former_rows() || job.rewrite().is_needed_by_stale_copy()) &&
        !AreFormerRowsNeeded(job.rewrite(), GetState()))
      return job;
  }
  return std::nullopt;
}

ForcedRecoveryJob::Availability ForcedRecoveryJob::GetAvailability() const {
  return {GetState().term(), SumLossEpochs(GetState()), ListServingPartitions(GetState())};
}

bool ForcedRecoveryJob::HasOpenReport() const {
  return GetState().catalog().entries().contains(kOpenDataLossReportKey);
}

bool ForcedRecoveryJob::CanDecideTransactions() const {
  return (NeedsRepair() || HasOpenReport()) && !decision_availability_.Includes(GetAvailability());
}

bool ForcedRecoveryJob::CanFindCutTransactions() const {
  return HasOpenReport() && !CanDecideTransactions() &&
         !scan_availability_.Includes(GetAvailability());
}

bool ForcedRecoveryJob::CanCloseReport() const {
  return HasOpenReport() && !NeedsRepair() && scan_availability_.Includes(GetAvailability()) &&
         std::ssize(scan_availability_.serving_partitions) == GetState().partitions_size();
}

bool ForcedRecoveryJob::HasWork() {
  return IsMaster() &&
         (NeedsRepair() || CanDecideTransactions() || CanFindCutTransactions() ||
          CanCloseReport() || GetState().needs_validation() || FindJobWithUnneededRows() ||
          CanDeleteUnusedStorage() || CanDeleteMoveRecords() || CanDeleteKeyChangeRecords());
}

void ForcedRecoveryJob::HandleMapChange() {
  // An allocator that has gone back does not know of the blocks that it has handed out.
  const uint64_t loss_epoch_sum = SumLossEpochs(GetState());
  if (std::exchange(loss_epoch_sum_, loss_epoch_sum) != loss_epoch_sum)
    resources_.sequences->DiscardAllBlocks();

  if (is_running_ || !HasWork()) return;
  is_running_ = true;
  fibers_.Start([this] {
    for (Status last_error; HasWork();) {
      const Status status = RunNextTask();
      if (status.ok()) continue;
      if (std::exchange(last_error, status) != status)
        spdlog::warn("The repair of tables is retried: {:?}", GetMessage(status));
      io::SleepFiber(kRetryDelay);
    }
    is_running_ = false;
  });
}

Status ForcedRecoveryJob::RunNextTask() {
  warnings_.clear();
  if (CanDecideTransactions()) return DecideTransactions();
  if (NeedsRepair()) {
    Status status = RepairTables();
    if (!IsMaster() || !CanFindCutTransactions()) return status;
  }
  if (CanFindCutTransactions()) return FindCutTransactions();
  if (CanCloseReport()) return CloseReport();
  if (GetState().needs_validation()) return ValidateTables();
  if (CanDeleteMoveRecords()) return DeleteMoveRecords();
  const std::optional<Job> job = FindJobWithUnneededRows();
  if (job) return DeleteFormerRows(*job);
  return CanDeleteUnusedStorage() ? DeleteUnusedStorage() : DeleteKeyChangeRecords();
}

Status ForcedRecoveryJob::DecideTransactions() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  Availability availability = GetAvailability();
  TL_RETURN_IF_ERROR(CancelUndecidedJobs());
  DataLossReporter reporter(resources_, store_, map->state());
  TL_RETURN_IF_ERROR(reporter.RecordLostIntervals());
  TL_RETURN_IF_ERROR(reporter.DecideTransactions());
  TL_RETURN_IF_ERROR(AnnounceFindings(map->state()));
  decision_availability_ = std::move(availability);
  scan_availability_ = {};
  return OkStatus();
}

Status ForcedRecoveryJob::FindCutTransactions() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  Availability availability = GetAvailability();
  TL_RETURN_IF_ERROR(DataLossReporter(resources_, store_, map->state()).RecordCutTransactions());
  TL_RETURN_IF_ERROR(AnnounceFindings(map->state()));
  scan_availability_ = std::move(availability);
  return OkStatus();
}

Status ForcedRecoveryJob::CloseReport() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  TL_RETURN_IF_ERROR(AnnounceFindings(map->state()));
  return DataLossReporter(resources_, store_, map->state()).CloseReport();
}

Status ForcedRecoveryJob::AnnounceFindings(const topology::ClusterState& state) {
  const auto announce = [&](const std::vector<std::string>& warnings) {
    warnings_.insert(warnings_.end(), warnings.begin(), warnings.end());
    topology::RepairProgress progress;
    progress.set_loss_epoch_sum(SumLossEpochs(state));
    *progress.mutable_table_ids() = GetState().repaired_table_ids();
    return SubmitProgress(std::move(progress));
  };
  return DataLossReporter(resources_, store_, state).AnnounceFindings(announce);
}

Status ForcedRecoveryJob::RepairTables() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  const auto& repaired_ids = map->state().repaired_table_ids();
  TL_ASSIGN_OR_RETURN(const DataLossReport report,
                      DataLossReporter(resources_, store_, map->state()).ReadReport());
  const LossSummary loss = SummarizeLoss(report);
  TL_RETURN_IF_ERROR(CancelUndecidedJobs());
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  topology::RepairProgress progress;
  progress.set_loss_epoch_sum(SumLossEpochs(map->state()));
  std::set<TableId> table_ids(repaired_ids.begin(), repaired_ids.end());
  const auto submit_progress = [&] {
    progress.mutable_table_ids()->Assign(table_ids.begin(), table_ids.end());
    return SubmitProgress(progress);
  };

  // A table that needs a lost pair does not delay the others.
  Status first_error;
  std::vector<catalog::TablePointer> tables;
  for (const auto& [id, table] : snapshot->catalog->tables()) {
    if (!table_ids.contains(id)) tables.push_back(table);
  }
  const auto repair_table = [&](size_t index) -> Status {
    const catalog::Table& table = *tables[index];
    const Status status = RepairCurrentTable(table.id, map->state(), loss);
    TL_RETURN_IF_ERROR(CheckRepair(map->state()));
    if (status.ok()) {
      table_ids.insert(table.id);
    } else {
      first_error.Update(MakeError(GetErrorCode(status), "table '{}.{}': {}", table.database,
                                   table.name, GetMessage(status)));
    }
    return OkStatus();
  };
  io::EventLoop* const loop = resources_.environment.loop;
  std::optional<Status> result;
  size_t submitted_count = table_ids.size();
  io::FiberEvent event;
  io::Timer timer(loop);
  timer.StartPeriodic(kProgressPeriod, [&event] { event.Notify(); });
  io::FiberGroup fibers(loop);
  fibers.Start([&] {
    result = RunInParallel(loop, tables.size(), kConcurrentTableCount, repair_table);
    event.Notify();
  });
  for (event.Wait(); !result; event.Wait()) {
    if (std::exchange(submitted_count, table_ids.size()) == table_ids.size()) continue;
    first_error.Update(submit_progress());
  }
  TL_RETURN_IF_ERROR(*result);
  // After the repair, a forced copy can be deleted with the log that the search needs.
  progress.set_is_complete(first_error.ok() && scan_availability_.Includes(GetAvailability()));
  TL_RETURN_IF_ERROR(submit_progress());
  return first_error;
}

Status ForcedRecoveryJob::ValidateTables() {
  topology::RepairProgress progress;
  progress.set_loss_epoch_sum(SumLossEpochs(GetState()));
  progress.set_is_validated(true);
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  const auto check_cancellation = [&] { return CheckRepair(map->state()); };
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  for (const auto& entry : snapshot->catalog->tables()) {
    TL_RETURN_IF_ERROR(RetryUntilCancelled(check_cancellation, [&]() -> Status {
      TL_ASSIGN_OR_RETURN(const SnapshotPointer current, store_.GetSnapshot());
      const catalog::TablePointer table = current->catalog->FindTable(entry.first);
      if (table == nullptr) return OkStatus();
      TL_ASSIGN_OR_RETURN(
          const std::vector<std::string> warnings,
          ValidateConstraints(resources_, *current->catalog, *table, check_cancellation));
      warnings_.insert(warnings_.end(), warnings.begin(), warnings.end());
      return OkStatus();
    }));
  }
  // After a forced election, storage that the catalog does not know can be all that is left of a
  // table.
  has_unused_storage_ = map->GetPartition(0).forced_epoch() == 0;
  if (CanDeleteUnusedStorage() && AreAllPartitionsServing(GetState())) {
    TL_RETURN_IF_ERROR(DeleteUnusedStorage());
  }
  return SubmitProgress(std::move(progress));
}

Status ForcedRecoveryJob::SubmitProgress(topology::RepairProgress progress) {
  std::vector<std::string> warnings = std::exchange(warnings_, {});
  if (warnings.size() > kMaxWarningCount) {
    for (const std::string& warning : warnings) spdlog::warn("{:?}", warning);
    warnings[kMaxWarningCount] =
        fmt::format("The master's log has {} further warnings", warnings.size() - kMaxWarningCount);
    warnings.resize(kMaxWarningCount + 1);
  }
  progress.mutable_warnings()->Assign(warnings.begin(), warnings.end());
  topology::MapChange change;
  *change.mutable_repair() = std::move(progress);
  const auto status = io::AwaitCallback<Status>(
      [&](auto callback) { resources_.control_client->SubmitChange(change, callback); });
  if (!status.ok()) warnings_.insert(warnings_.begin(), warnings.begin(), warnings.end());
  return status;
}

Status ForcedRecoveryJob::CheckRepair(const topology::ClusterState& state) const {
  if (IsMaster() && GetState().term() == state.term() &&
      SumLossEpochs(GetState()) == SumLossEpochs(state) && !CanDecideTransactions())
    return OkStatus();
  return MakeError(
      errors::kInterrupted,
      "The master has changed, a partition has returned, or another FORCE command has run");
}

Status ForcedRecoveryJob::CancelUndecidedJobs() {
  // Jobs on the tables that are open again have begun after the cancellation.
  if (!NeedsRepair() || !GetState().repaired_table_ids().empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const Status reason = MakeError(
      errors::kRetryable, "A FORCE command may have discarded writes of the job; run it again");
  for (const auto& [id, job] : snapshot->jobs) {
    if (!IsReversible(job) && !IsDecidingLoad(job)) continue;
    TL_RETURN_IF_ERROR(store_.UpdateJob(id, [&](Job stored_job, JobEditor& editor) {
      if (IsReversible(stored_job)) return editor.RollBackJob(std::move(stored_job), reason);
      if (!IsDecidingLoad(stored_job)) return OkStatus();
      stored_job.mutable_steps(0)->mutable_tasks(0)->set_cancellation(EncodeStatus(reason));
      editor.PutJob(std::move(stored_job));
      return OkStatus();
    }));
  }
  return OkStatus();
}

Status ForcedRecoveryJob::RepairCurrentTable(TableId id, const topology::ClusterState& state,
                                             const LossSummary& loss) {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const catalog::TablePointer table = snapshot->catalog->FindTable(id);
  if (table == nullptr) return OkStatus();
  for (const auto& [job_id, job] : snapshot->jobs) {
    if (IsPublishingLoad(job, id))
      return MakeError(errors::kRetryable, "Schema job {} is adding rows", job_id);
  }
  // Without an outcome in an open partition, a load fails, unless the closed ones have all its
  // runs.
  if (table->lock && table->lock->is_load &&
      std::ranges::count(state.partitions(), 0U, &topology::Partition::unrepaired_epoch) != 0) {
    access::DataClient& client = *resources_.data_client;
    TL_ASSIGN_OR_RETURN(const std::optional<Status> outcome,
                        execution::ReadLoadOutcome(client, *table->lock));
    if (outcome == OkStatus()) {
      TL_RETURN_IF_ERROR(
          client.RaiseTableBarrierAndIngest({id, table->version}, table->lock->storage_id));
    }
  }
  TL_ASSIGN_OR_RETURN(const RepairResult result,
                      RepairTable(resources_, store_, state, snapshot->jobs, loss, *table,
                                  &large_scan_count_, [&] { return CheckRepair(state); }));
  if (result.has_uncertain_moves) {
    TL_RETURN_IF_ERROR(DataLossReporter(resources_, store_, state).RecordUncertainMoves(*table));
  }
  // Another FORCE starts the repair again, also in the partitions in which the table is open by
  // then.
  for (const auto& [job_id, job] : snapshot->jobs) {
    if (job.table_id() != id || !job.rewrite().retains_former_rows()) continue;
    TL_RETURN_IF_ERROR(store_.UpdateJob(job_id, [&](Job stored_job, JobEditor& editor) {
      if (RecordRepair(state, *stored_job.mutable_rewrite())) editor.PutJob(std::move(stored_job));
      return OkStatus();
    }));
  }
  if (!result.violated_index_ids.empty()) {
    TL_RETURN_IF_ERROR(DisableIndexes(id, result.violated_index_ids));
  }
  warnings_.insert(warnings_.end(), result.warnings.begin(), result.warnings.end());
  for (const catalog::Index& index : table->indexes) {
    if (index.is_hidden) continue;
    if (!index.has_duplicates && !result.violated_index_ids.contains(index.id)) continue;
    warnings_.push_back(fmt::format(
        "Rows violate unique key '{}' of table '{}.{}', which refuses writes until that is dropped",
        index.name, table->database, table->name));
  }
  return OkStatus();
}

Status ForcedRecoveryJob::DisableIndexes(TableId id,
                                         const std::set<catalog::StorageId>& index_ids) {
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

// A running job has storage that no table names.
bool ForcedRecoveryJob::CanDeleteUnusedStorage() {
  if (!has_unused_storage_) return false;
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  return snapshot.ok() && std::ranges::all_of((*snapshot)->jobs, [](const auto& entry) {
           return HasEnded(entry.second);
         });
}

Status ForcedRecoveryJob::DeleteUnusedStorage() {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  std::set<catalog::StorageId> used_ids = {snapshot->catalog->next_id()};
  for (const auto& [id, table] : snapshot->catalog->tables()) {
    for (const catalog::StorageId storage_id : table->GetStorageIds()) used_ids.insert(storage_id);
  }
  for (const auto& [id, job] : snapshot->jobs) {
    if (!job.rewrite().retains_former_rows()) continue;
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                        catalog::DecodeTable(job.rewrite().definition()));
    used_ids.insert(definition->GetPrimaryIndex().id);
  }
  std::vector<KeyRange> ranges = {
      {access::GetLoadRange(1).begin, access::GetLoadRange(snapshot->catalog->next_id()).begin}};
  if (ranges[0].begin >= ranges[0].end) ranges.clear();
  catalog::StorageId first_unused_id = 1;
  for (const catalog::StorageId id : used_ids) {
    if (id > first_unused_id) {
      ranges.push_back({execution::MakeKeyPrefix(first_unused_id), execution::MakeKeyPrefix(id)});
    }
    first_unused_id = id + 1;
  }
  if (!ranges.empty()) TL_RETURN_IF_ERROR(resources_.data_client->RaiseTableBarrier({}, ranges));
  has_unused_storage_ = false;
  return OkStatus();
}

bool ForcedRecoveryJob::AreAllCopiesCurrent() const {
  const auto has_stale_copy = [](const topology::Partition& partition) {
    return HasStaleCopy(partition, partition.epoch());
  };
  return !NeedsRepair() && std::ranges::none_of(GetState().partitions(), has_stale_copy) &&
         AreAllPartitionsServing(GetState());
}

bool ForcedRecoveryJob::CanDeleteMoveRecords() const {
  return resources_.data_client->ReadLocalMapCounter(access::kMoveRecordStorageId).value_or(0) !=
             0 &&
         AreAllCopiesCurrent();
}

Status ForcedRecoveryJob::DeleteMoveRecords() {
  const KeyRange range{MakePrefixRange(execution::MakeKeyChangePrefix()).end,
                       execution::GetStorageRange(access::kMoveRecordStorageId).end};
  // A deposed master's map could lack a later failure.
  TL_RETURN_IF_ERROR(store_.Synchronize().status());
  if (!CanDeleteMoveRecords()) return OkStatus();
  TL_RETURN_IF_ERROR(resources_.data_client->RaiseTableBarrier({}, {&range, 1}));
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  catalog::CatalogEditor editor(*snapshot->catalog);
  editor.DeleteEntry(access::MakeMapCounterKey(access::kMoveRecordStorageId));
  return store_.Submit(editor);
}

void ForcedRecoveryJob::ScheduleKeyChangeDeletion() {
  const std::optional<WallTime> now = resources_.control_client->GetConfirmedWallTime();
  if (!now) return;
  const int64_t index = GetKeyChangePeriodIndex(*now);
  if (std::exchange(key_change_period_index_, index) == index || !IsMaster()) return;
  next_key_change_partition_ = next_key_change_partition_.value_or(0);
  HandleMapChange();
}

bool ForcedRecoveryJob::CanDeleteKeyChangeRecords() const {
  return next_key_change_partition_ && IsMaster() && AreAllCopiesCurrent();
}

Status ForcedRecoveryJob::DeleteKeyChangeRecords() {
  const PartitionId id = next_key_change_partition_.value_or(0);
  TL_RETURN_IF_ERROR(store_.Synchronize().status());
  // ScheduleKeyChangeDeletion() has seen a confirmed time.
  const WallTime now = resources_.control_client->GetConfirmedWallTime().value();
  TL_RETURN_IF_ERROR(DeleteExpiredKeyChangeRecords(*resources_.data_client, id, now, [this] {
    return CanDeleteKeyChangeRecords()
               ? OkStatus()
               : MakeError(errors::kInterrupted, "The master or a leaf has failed");
  }));
  next_key_change_partition_ = id + 1;
  if (id + 1 == resources_.data_client->GetPartitionCount()) next_key_change_partition_.reset();
  return OkStatus();
}

Status ForcedRecoveryJob::DeleteFormerRows(const Job& job) {
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                      catalog::DecodeTable(job.rewrite().definition()));
  const KeyRange range = execution::GetStorageRange(definition->GetPrimaryIndex().id);
  if (job.rewrite().retains_former_rows()) {
    TL_RETURN_IF_ERROR(resources_.data_client->RaiseTableBarrier({job.table_id(), 0}, {&range, 1}));
  }
  return store_.UpdateJob(job.id(), [](Job stored_job, JobEditor& editor) {
    stored_job.mutable_rewrite()->clear_retains_former_rows();
    stored_job.mutable_rewrite()->clear_is_needed_by_stale_copy();
    editor.PutJob(std::move(stored_job));
    return OkStatus();
  });
}

}  // namespace twinleaf::ddl
