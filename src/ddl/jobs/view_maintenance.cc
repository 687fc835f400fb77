#include "ddl/jobs/view_maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "ddl/jobs/job.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "jobs/job_threads.h"
#include "planner/views/view_binding.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

// Lets one look at the catalog serve many of its versions.
constexpr Duration kLoadDelay = 500ms;
// The interval between two passes adapts so that a batch finds about this many entries. More would
// slow the queries, and fewer would repeat the fixed cost of a batch more often.
constexpr uint64_t kTargetEntryCount = 512;
constexpr Duration kMinInterval = 125ms;
constexpr Duration kMaxInterval = 4s;
// A pause includes at least one pass.
constexpr Duration kMinBuildPause = 2 * kMaxInterval;
constexpr Duration kMaxBuildPause = 60s;
constexpr size_t kMaxRunningPassCount = 32;
// A merger has two copies of its table's definition. With more views, only the busy ones keep
// theirs.
constexpr size_t kMaxIdleMergerCount = 1024;

// A job ends only after it has fenced the table's older versions, which may lack a view.
bool CanBuildViews(const catalog::Table& table, const JobMap& jobs) {
  return std::ranges::none_of(jobs, [&](const auto& entry) {
    return std::ranges::count(entry.second.locked_table_ids(), table.id) != 0;
  });
}

// Without a transport, only the oldest formats are known to be safe.
ClusterVersion GetActiveVersion(const Resources& resources) {
  return resources.transport == nullptr ? cluster_version::kBaseline
                                        : resources.transport->GetClusterVersion();
}

}  // namespace

Status BuildView(const Resources& resources, const catalog::TablePointer& table,
                 catalog::StorageId view_id, execution::TablePosition& position) {
  const auto& views = table->materialized_views;
  const auto view = std::ranges::find(views, view_id, &catalog::MaterializedView::id);
  if (view == views.end()) {
    return MakeError(errors::kCorruption, "Table '{}' lacks materialized view {}", table->name,
                     view_id);
  }
  TL_ASSIGN_OR_RETURN(const plan::ViewDefinition definition,
                      planner::BindMaterializedView(table, view - views.begin()));
  const auto progress = execution::ViewMerger(definition)
                            .RunBatch(*resources.data_client, position.partition,
                                      /*can_build=*/true, GetActiveVersion(resources));
  // A job that waited for space would keep DROP TABLE from freeing it. Only the text distinguishes
  // this refusal of a commit from other retryable errors.
  if (HasErrorCode(progress.status(), errors::kRetryable) &&
      GetMessage(progress.status()).starts_with("No space left on device")) {
    return MakeErrorFromText(errors::kIo, GetMessage(progress.status()));
  }
  TL_RETURN_IF_ERROR(progress.status());
  position.row_count += progress->row_count;
  // The partition stores the real position.
  position.AdvanceTo(progress->has_more ? "\1" : "");
  return OkStatus();
}

ViewMaintainer::ViewMaintainer(const Resources& resources, rpc::Endpoint job_thread)
    : resources_(resources),
      job_thread_(job_thread),
      pass_timer_(resources.environment.loop),
      load_timer_(resources.environment.loop),
      fibers_(resources.environment.loop) {
  const auto handle_map_change = [maintainer = weak_factory_.GetPointer()] {
    if (maintainer) maintainer->HandleMapChange();
  };
  resources.control_client->AddMapListener(handle_map_change);
  resources.environment.loop->Post(handle_map_change);
}

void ViewMaintainer::HandleMapChange() {
  const topology::ClusterMapPointer& map = resources_.control_client->GetMap();
  if (load_timer_.is_pending() || map->state().catalog().version() == catalog_version_) return;
  load_timer_.Start(kLoadDelay, [this] {
    if (const Status status = LoadViews(); !status.ok()) {
      spdlog::error("Materialized views are not maintained: {:?}", GetMessage(status));
    }
    StartPassTimer();
  });
}

Status ViewMaintainer::LoadViews() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  const topology::CatalogState& state = map->state().catalog();
  catalog_version_ = state.version();
  for (auto& [id, view] : views_) {
    view.table = nullptr;
    view.merger = nullptr;
  }
  TL_ASSIGN_OR_RETURN(const std::vector<catalog::TablePointer> tables,
                      catalog::DecodeTablesWithMaterializedViews(state));
  if (tables.empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const JobMap jobs, DecodeJobs(state));
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  for (const catalog::TablePointer& table : tables) {
    // RESTORE writes the rows of its internal tables without log entries.
    if (IsInternalName(table->database) || IsInternalName(table->name)) continue;
    const bool can_build = CanBuildViews(*table, jobs);
    for (uint32_t position = 0; position < table->materialized_views.size(); ++position) {
      const catalog::MaterializedView& definition = table->materialized_views[position];
      // A job is building or replacing it.
      if (!definition.is_readable) continue;
      const auto [entry, is_new] =
          views_.try_emplace(definition.id, MaintainedView{.interval = kMinInterval});
      if (is_new) schedule_.emplace(now, definition.id);
      entry->second.table = table;
      entry->second.position = position;
      entry->second.can_build = can_build;
    }
  }
  return OkStatus();
}

void ViewMaintainer::StartDuePasses() {
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  // The loop is also bounded if the passes end without a wait.
  for (size_t count = running_pass_count_;
       count < kMaxRunningPassCount && !schedule_.empty() && schedule_.begin()->first <= now;
       ++count) {
    ++running_pass_count_;
    fibers_.Start([this, id = schedule_.extract(schedule_.begin()).value().second] {
      MaintainView(id);
      --running_pass_count_;
      StartPassTimer();
    });
  }
  StartPassTimer();
}

void ViewMaintainer::StartPassTimer() {
  if (schedule_.empty() || running_pass_count_ == kMaxRunningPassCount) return;
  const Duration delay =
      schedule_.begin()->first - resources_.environment.clock->GetMonotonicTime();
  pass_timer_.Start(std::max(delay, Duration::zero()), [this] { StartDuePasses(); });
}

void ViewMaintainer::MaintainView(catalog::StorageId id) {
  MaintainedView& view = views_.at(id);
  if (view.table == nullptr) {
    views_.erase(id);
    return;
  }
  const io::Clock& clock = *resources_.environment.clock;
  const MonotonicTime start_time = clock.GetMonotonicTime();
  const execution::ViewMerger::Progress progress = RunPass(view);
  if (progress.entry_count > 2 * kTargetEntryCount)
    view.interval = std::max(view.interval / 2, kMinInterval);
  if (progress.entry_count < kTargetEntryCount)
    view.interval = std::min(2 * view.interval, kMaxInterval);
  if (views_.size() > kMaxIdleMergerCount && progress.entry_count == 0) view.merger = nullptr;
  // A build is paced like a schema job, but merges must keep up with the writers.
  const MonotonicTime now = clock.GetMonotonicTime();
  const Duration build_time = progress.row_count == 0 ? 0s : now - start_time;
  schedule_.emplace(now + (progress.has_more ? std::min(build_time, kRetryDelay) : view.interval),
                    id);
}

execution::ViewMerger::Progress ViewMaintainer::RunPass(MaintainedView& view) {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  std::vector<PartitionId> partitions;
  for (PartitionId id = 0; id < map->partition_count(); ++id) {
    if (jobs::FindJobThread(*map, id) == job_thread_) partitions.push_back(id);
  }
  execution::ViewMerger::Progress total;
  if (partitions.empty()) return total;
  // LoadViews() can change `view` during the pass.
  const catalog::TablePointer table = view.table;
  const bool can_build = view.can_build;
  const auto report_error = [&](const Status& error, PartitionId partition) {
    if (IsTransient(ConvertStaleSchemaError(error)) ||
        HasErrorCode(std::exchange(view.last_error, error), GetErrorCode(error))) {
      return;
    }
    spdlog::warn("A materialized view of table {} is not merged in partition {}: {:?}", table->id,
                 partition, GetMessage(error));
  };
  if (view.merger == nullptr) {
    const auto definition = planner::BindMaterializedView(table, view.position);
    if (!definition.ok()) {
      report_error(definition.status(), partitions.front());
      return total;
    }
    view.merger = std::make_shared<execution::ViewMerger>(*definition);
  }
  const std::shared_ptr<const execution::ViewMerger> merger = view.merger;
  using LargeBatch = execution::ViewMerger::LargeBatch;
  std::vector<PartitionId> deferred_partitions;
  const auto run_batch = [&](PartitionId partition, LargeBatch large_batch) {
    const auto progress = RunBatch(*merger, can_build, partition, large_batch, view);
    if (progress.ok() && progress->is_deferred) {
      deferred_partitions.push_back(partition);
    } else if (progress.ok()) {
      total.entry_count = std::max(total.entry_count, progress->entry_count);
      total.row_count += progress->row_count;
      total.has_more |= progress->has_more;
    } else {
      report_error(progress.status(), partition);
    }
  };
  // A job thread serves about this many leaf threads.
  constexpr size_t kConcurrentBatchCount = 4;
  RunInParallel(resources_.environment.loop, partitions.size(), kConcurrentBatchCount,
                [&](size_t index) {
                  run_batch(partitions[index], LargeBatch::kDefer);
                  return OkStatus();
                })
      .IgnoreError();
  for (const PartitionId partition : std::exchange(deferred_partitions, {}))
    run_batch(partition, LargeBatch::kRun);
  return total;
}

// A row can need more memory than the leaf has. A build then waits at that row until it is changed.
// A merge cannot wait, because the log keeps the row, so the partition starts a new build instead.
StatusOr<execution::ViewMerger::Progress> ViewMaintainer::RunBatch(
    const execution::ViewMerger& merger, bool can_build, PartitionId partition,
    execution::ViewMerger::LargeBatch large_batch, MaintainedView& view) {
  const io::Clock& clock = *resources_.environment.clock;
  const auto old_pause = view.build_pauses.find(partition);
  const bool is_paused =
      old_pause != view.build_pauses.end() && clock.GetMonotonicTime() < old_pause->second.end_time;
  const ClusterVersion version = GetActiveVersion(resources_);
  auto progress = merger.RunBatch(*resources_.data_client, partition, can_build && !is_paused,
                                  version, large_batch);
  if (progress.ok() && !is_paused && !progress->has_more) view.build_pauses.erase(partition);
  const bool lacks_memory = LacksMemory(progress.status());
  // A build also pauses on a nearly full disk, so that the merges of the log continue.
  if (!lacks_memory && !HasErrorCode(progress.status(), errors::kIo)) return progress;
  if (!is_paused) {
    BuildPause& pause = view.build_pauses[partition];
    pause.duration = std::clamp(2 * pause.duration, kMinBuildPause, kMaxBuildPause);
    pause.end_time = clock.GetMonotonicTime() + pause.duration;
  } else if (lacks_memory && GetReservedMemory() < GetMemoryBudget() / 2 &&
             version >= cluster_version::kSafetyFixes) {
    // Neither a build nor other statements have taken the memory.
    TL_RETURN_IF_ERROR(merger.RestartBuild(*resources_.data_client, partition));
    spdlog::warn("A materialized view is built again in partition {}: {:?}", partition,
                 GetMessage(progress.status()));
  }
  return progress;
}

}  // namespace twinleaf::ddl
