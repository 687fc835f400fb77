#include "ddl/jobs/leaf_worker.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "ddl/jobs/row_task.h"
#include "ddl/standby/partition_applier.h"
#include "jobs/job_threads.h"

namespace twinleaf::ddl {
namespace {

constexpr Duration kCatalogRetention = std::chrono::seconds(10);
constexpr uint32_t kMinCursorCount = 8;
// The cursors of a schema job are stored in the catalog.
constexpr uint32_t kMaxCursorCount = 512;

Status RunSliceOnLeaf(jobs::TaskService& tasks, const topology::ClusterMap& map,
                      const catalog::Table& table, const RowTask& task, Duration duration,
                      Cursor& cursor, absl::FunctionRef<Status()> check_cancellation) {
  const std::optional<rpc::Endpoint> worker = jobs::FindJobThread(map, cursor.partition());
  if (!worker) {
    return MakeError(errors::kRetryable, "partition {} has no primary", cursor.partition());
  }
  TaskSlice slice;
  slice.set_table_id(table.id);
  slice.set_table_version(table.version);
  *slice.mutable_task() = task;
  *slice.mutable_cursor() = cursor;
  slice.set_duration_milliseconds(std::max(duration, Duration::zero()) /
                                  std::chrono::milliseconds(1));
  const Status status = tasks.RunAttempt(*worker, jobs::TaskMessage::Start::ROW_PASS, slice, cursor,
                                         check_cancellation);
  const Cursor& start = slice.cursor();
  if (cursor.end_partition() != start.end_partition() ||
      cursor.partition() - start.partition() > 1) {
    cursor = start;
    return MakeError(errors::kCorruption, "A leaf has returned a cursor outside partition {}",
                     start.partition());
  }
  return HasErrorCode(status, errors::kLostAttempt)
             ? MakeErrorFromText(errors::kRetryable, GetMessage(status))
             : status;
}

}  // namespace

LeafWorker::LeafWorker(const io::Environment& environment, rpc::Transport* transport,
                       topology::ControlClient* control, access::DataClient* data_client,
                       const archive::StorageOptions& storage)
    : sequences_(environment.clock),
      load_stages_(environment, transport, control),
      resources_{environment, data_client, control, &sequences_, storage, transport, &load_stages_},
      catalog_timer_(environment.loop),
      tasks_(environment, transport, control, data_client),
      view_maintainer_(resources_, transport->GetLocalEndpoint()) {
  tasks_.SetHandler<TaskSlice, Cursor>(
      jobs::TaskMessage::Start::ROW_PASS,
      [this](const TaskSlice& slice, const jobs::Attempt& attempt, Cursor& cursor) {
        return RunSlice(slice, attempt, cursor);
      });
  ServeStandbyTasks(resources_, tasks_);
}

Status LeafWorker::RunSlice(const TaskSlice& slice, const jobs::Attempt& attempt, Cursor& cursor) {
  cursor = slice.cursor();
  if (cursor.partition() >= resources_.data_client->GetPartitionCount()) {
    return MakeError(errors::kCorruption, "A task names the unknown partition {}",
                     cursor.partition());
  }
  const io::Clock& clock = *resources_.environment.clock;
  const MonotonicTime end_time =
      clock.GetMonotonicTime() + std::chrono::milliseconds(slice.duration_milliseconds());
  do {
    TL_RETURN_IF_ERROR(attempt.check_cancellation());
    const uint64_t sum = resources_.control_client->GetMap()->loss_epoch_sum();
    if (std::exchange(loss_epoch_sum_, sum) != sum) sequences_.DiscardAllBlocks();
    TL_ASSIGN_OR_RETURN(const catalog::CatalogPointer catalog, GetCatalog());
    const catalog::TablePointer table = catalog->FindTable(slice.table_id());
    if (table == nullptr || table->version != slice.table_version()) {
      return MakeError(errors::kStaleSchema, "Table {} no longer has version {}", slice.table_id(),
                       slice.table_version());
    }
    if (const uint64_t version = slice.task().admitted_catalog_version();
        version != 0 && version != catalog->version()) {
      return MakeError(errors::kRetryable, "The catalog no longer has version {}", version);
    }
    TL_RETURN_IF_ERROR(RunPacedBatch(resources_, *catalog, table, slice.task(), cursor,
                                     attempt.check_cancellation));
  } while (!cursor.key().empty() && clock.GetMonotonicTime() < end_time);
  return OkStatus();
}

StatusOr<catalog::CatalogPointer> LeafWorker::GetCatalog() {
  const topology::CatalogState& state = resources_.control_client->GetMap()->state().catalog();
  if (catalog_ == nullptr || catalog_->version() != state.version()) {
    TL_ASSIGN_OR_RETURN(catalog_, catalog::Catalog::Decode(state, catalog_.get()));
  }
  catalog_timer_.Start(kCatalogRetention, [this] { catalog_ = nullptr; });
  return catalog_;
}

Cursors MakePassCursors(const topology::ClusterMap& map) {
  uint32_t thread_count = 0;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.role() == topology::Node::LEAF) thread_count += node.shard_count();
  }
  const uint32_t count = std::clamp(thread_count, kMinCursorCount, kMaxCursorCount);
  return MakeCursors(0, map.partition_count(), (map.partition_count() + count - 1) / count);
}

Status RunSliceWithFallback(const Resources& resources, jobs::TaskService& tasks,
                            FallbackLimiter& limiter, const catalog::Catalog& catalog,
                            const catalog::TablePointer& table, const RowTask& task,
                            MonotonicTime end_time, Cursor& cursor,
                            absl::FunctionRef<Status()> check_cancellation) {
  const io::Clock& clock = *resources.environment.clock;
  const PartitionId partition = cursor.partition();
  Status status = RunSliceOnLeaf(tasks, *resources.control_client->GetMap(), *table, task,
                                 end_time - clock.GetMonotonicTime(), cursor, check_cancellation);
  if (!HasErrorCode(status, errors::kRetryable) || cursor.partition() != partition) return status;
  do {
    TL_RETURN_IF_ERROR(limiter.RunBatch([&]() -> Status {
      TL_RETURN_IF_ERROR(check_cancellation());
      return RunPacedBatch(resources, catalog, table, task, cursor, check_cancellation);
    }));
  } while (!cursor.key().empty() && clock.GetMonotonicTime() < end_time);
  return OkStatus();
}

}  // namespace twinleaf::ddl
