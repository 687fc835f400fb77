#include "ddl/load/load_commit.h"

#include <optional>

#include "base/errors.h"
#include "ddl/jobs/task_executor.h"
#include "ddl/load/bulk_load.h"
#include "ddl/parallel.h"
#include "execution/maintenance/schema_change.h"

namespace twinleaf::ddl {
namespace {

constexpr Duration kWatchPeriod = std::chrono::milliseconds(500);

Status RunInAllPartitions(const Resources& resources, absl::FunctionRef<Status(PartitionId)> run) {
  return RunOncePerPartition(resources.environment,
                             MakeCursors(0, resources.data_client->GetPartitionCount()), SIZE_MAX,
                             kNoRetries, run);
}

Status CheckStoredRows(const Resources& resources, const catalog::TablePointer& table,
                       const RowTask& task) {
  access::DataClient& client = *resources.data_client;
  if (!task.failure().empty()) {
    TL_ASSIGN_OR_RETURN(const bool has_rows, execution::HasRows(client, table));
    return has_rows ? DecodeStatus(task.failure()) : OkStatus();
  }
  return RunInAllPartitions(resources, [&](PartitionId partition) {
    return execution::CheckLoadedKeys(client, *table, partition, task.storage_id());
  });
}

}  // namespace

Status DecideLoad(const Resources& resources, const catalog::TablePointer& table,
                  const RowTask& task, TableLocker lock_table, Status* outcome) {
  // The stored outcome counts, because a deposed master may decide concurrently.
  while (true) {
    TL_ASSIGN_OR_RETURN(const std::optional<Status> stored_outcome,
                        execution::ReadLoadOutcome(*resources.data_client, *table->lock));
    if (stored_outcome.has_value()) {
      *outcome = *stored_outcome;
      break;
    }
    TL_ASSIGN_OR_RETURN(execution::ExclusiveTableLock lock, lock_table());
    const bool is_cancelled = !task.cancellation().empty();
    Status status =
        is_cancelled ? DecodeStatus(task.cancellation()) : CheckStoredRows(resources, table, task);
    if (!is_cancelled && IsTransient(status)) return status;
    TL_RETURN_IF_ERROR(lock.CommitLoadOutcome(status));
  }
  if (!outcome->ok()) return OkStatus();
  return RunInAllPartitions(resources, [&](PartitionId partition) {
    // A copy that misses this ingests the runs when it applies the record of the next fence.
    AdvanceLoad(resources, *table, partition, task.storage_id(), access::LoadStage::kIngest,
                OkStatus)
        .IgnoreError();
    return OkStatus();
  });
}

LoadWatcher::LoadWatcher(const Resources& resources, CatalogStore& store)
    : resources_(resources),
      store_(store),
      timer_(resources.environment.loop),
      fibers_(resources.environment.loop) {
  timer_.StartPeriodic(kWatchPeriod, [this] {
    if (resources_.control_client->HasMaster() || fibers_.size() > 0) return;
    fibers_.Start([this] { IngestCommittedLoads().IgnoreError(); });
  });
}

Status LoadWatcher::IngestCommittedLoads() {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  Status status;
  for (const catalog::TableLock& lock : snapshot->catalog->table_locks()) {
    if (!lock.is_load || finished_load_ids_.contains(lock.storage_id)) continue;
    status.Update(IngestIfCommitted(*snapshot->catalog->FindTable(lock.table_id)));
  }
  return status;
}

Status LoadWatcher::IngestIfCommitted(const catalog::Table& table) {
  access::DataClient& client = *resources_.data_client;
  const access::LoadId load_id = table.lock->storage_id;
  TL_ASSIGN_OR_RETURN(const std::optional<Status> outcome,
                      execution::ReadLoadOutcome(client, *table.lock));
  if (!outcome.has_value()) return OkStatus();
  if (outcome->ok()) {
    TL_RETURN_IF_ERROR(client.RaiseTableBarrierAndIngest({table.id, table.version}, load_id));
  }
  finished_load_ids_.insert(load_id);
  return OkStatus();
}

}  // namespace twinleaf::ddl
