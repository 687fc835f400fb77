#include "ddl/jobs/view_maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "base/errors.h"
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

// A job ends only after it has fenced the table's older versions, which may lack a view.
bool CanBuildViews(const catalog::Table& table, const JobMap& jobs) {
  return std::ranges::none_of(jobs, [&](const auto& entry) {
    return std::ranges::count(entry.second.locked_table_ids(), table.id) != 0;
  });
}

}  // namespace

Status BuildView(access::DataClient& client, const catalog::TablePointer& table,
                 catalog::StorageId view_id, execution::TablePosition& position) {
  const auto& views = table->materialized_views;
  const auto view = std::ranges::find(views, view_id, &catalog::MaterializedView::id);
  if (view == views.end()) {
    return MakeError(errors::kCorruption, "Table '{}' lacks materialized view {}", table->name,
                     view_id);
  }
  TL_ASSIGN_OR_RETURN(const plan::ViewDefinition definition,
                      planner::BindMaterializedView(table, view - views.begin()));
  TL_ASSIGN_OR_RETURN(
      const auto progress,
      execution::ViewMerger(definition).RunBatch(client, position.partition, /*can_build=*/true));
  position.row_count += progress.row_count;
  // The partition stores the real position.
  position.AdvanceTo(progress.has_more ? "\1" : "");
  return OkStatus();
}

ViewMaintainer::ViewMaintainer(const Resources& resources, rpc::Endpoint job_thread)
    : resources_(resources),
      job_thread_(job_thread),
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
    fibers_.Start([this] {
      if (const Status status = LoadViews(); !status.ok()) {
        spdlog::error("Materialized views are not maintained: {:?}", GetMessage(status));
      }
    });
  });
}

Status ViewMaintainer::LoadViews() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  const topology::CatalogState& state = map->state().catalog();
  catalog_version_ = state.version();
  for (auto& [id, view] : views_) view = nullptr;
  TL_ASSIGN_OR_RETURN(const std::vector<catalog::TablePointer> tables,
                      catalog::DecodeTablesWithMaterializedViews(state));
  if (tables.empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const JobMap jobs, DecodeJobs(state));
  for (const catalog::TablePointer& table : tables) {
    // RESTORE writes the rows of its internal tables without log entries.
    if (IsInternalName(table->database) || IsInternalName(table->name)) continue;
    for (uint32_t position = 0; position < table->materialized_views.size(); ++position) {
      const catalog::MaterializedView& view = table->materialized_views[position];
      // A job is building or replacing it.
      if (!view.is_readable) continue;
      TL_ASSIGN_OR_RETURN(const plan::ViewDefinition definition,
                          planner::BindMaterializedView(table, position));
      const MaintainedView maintained{table, execution::ViewMerger(definition),
                                      CanBuildViews(*table, jobs)};
      if (views_.insert_or_assign(view.id, std::make_shared<MaintainedView>(maintained)).second) {
        fibers_.Start([this, id = view.id] { MaintainView(id); });
      }
    }
  }
  return OkStatus();
}

void ViewMaintainer::MaintainView(catalog::StorageId id) {
  const io::Clock& clock = *resources_.environment.clock;
  Status last_error;
  Duration interval = kMinInterval;
  while (const std::shared_ptr<const MaintainedView> view = views_.at(id)) {
    const MonotonicTime start_time = clock.GetMonotonicTime();
    const execution::ViewMerger::Progress progress = RunPass(*view, last_error);
    if (progress.entry_count > 2 * kTargetEntryCount)
      interval = std::max(interval / 2, kMinInterval);
    if (progress.entry_count < kTargetEntryCount) interval = std::min(2 * interval, kMaxInterval);
    // A build is paced like a schema job, but merges must keep up with the writers.
    const Duration build_time =
        progress.row_count == 0 ? 0s : clock.GetMonotonicTime() - start_time;
    io::SleepFiber(progress.has_more ? std::min(build_time, kRetryDelay) : interval);
  }
  views_.erase(id);
}

execution::ViewMerger::Progress ViewMaintainer::RunPass(const MaintainedView& view,
                                                        Status& last_error) {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  std::vector<PartitionId> partitions;
  for (PartitionId id = 0; id < map->partition_count(); ++id) {
    if (jobs::FindJobThread(*map, id) == job_thread_) partitions.push_back(id);
  }
  execution::ViewMerger::Progress total;
  const auto run_batch = [&](size_t index) {
    const auto progress =
        view.merger.RunBatch(*resources_.data_client, partitions[index], view.can_build);
    if (progress.ok()) {
      total.entry_count = std::max(total.entry_count, progress->entry_count);
      total.row_count += progress->row_count;
      total.has_more |= progress->has_more;
    } else if (!IsTransient(ConvertStaleSchemaError(progress.status())) &&
               !HasErrorCode(std::exchange(last_error, progress.status()),
                             GetErrorCode(progress.status()))) {
      spdlog::warn("A materialized view of table {} is not merged in partition {}: {:?}",
                   view.table->id, partitions[index], GetMessage(progress.status()));
    }
    return OkStatus();
  };
  // A job thread serves about this many leaf threads.
  constexpr size_t kConcurrentBatchCount = 4;
  RunInParallel(resources_.environment.loop, partitions.size(), kConcurrentBatchCount, run_batch)
      .IgnoreError();
  return total;
}

}  // namespace twinleaf::ddl
