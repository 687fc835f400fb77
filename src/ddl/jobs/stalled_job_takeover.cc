#include "ddl/jobs/stalled_job_takeover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "ddl/recovery/table_repair.h"
#include "execution/maintenance/schema_version_check.h"
#include "io/await_callback.h"
#include "topology/partition_rules.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 1s;
constexpr Duration kStallTimeout = 5s;  // It exceeds a failover.
// Each candidate waits this long for every aggregator that precedes it.
constexpr Duration kCandidateDelay = 300ms;

// It names the master, so that it does not count against a later one.
std::string EncodeMissingLinkError(const topology::ClusterMap& map) {
  const topology::Node* master = map.FindNode(map.state().master_id());
  return EncodeStatus(MakeError(errors::kRetryable,
                                "The master '{}' cannot reach the primary of every partition",
                                master == nullptr ? "" : master->name()));
}

std::string FormatPosition(const Job& job) {
  std::string position = fmt::format("{} {} {}", static_cast<int>(job.state()), job.steps_size(),
                                     job.steps().empty() ? 0 : job.steps(0).tasks_size());
  for (const Cursor& cursor : job.cursors())
    position += fmt::format(" {} {} {}", cursor.partition(), cursor.row_count(), cursor.key());
  return position;
}

bool CanBeMaster(const topology::Node& node) {
  return node.role() == topology::Node::AGGREGATOR && !node.is_down() && !node.is_stopping() &&
         !node.is_degraded();
}

}  // namespace

StalledJobTakeover::StalledJobTakeover(const Resources& resources, CatalogStore& store)
    : resources_(resources),
      store_(store),
      timer_(resources.environment.loop),
      fibers_(resources.environment.loop) {
  timer_.StartPeriodic(kCheckInterval, [this] { CheckJobs(); });
}

void StalledJobTakeover::CheckJobs() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  UpdateProgress(map->state().catalog(), now);
  for (auto& [id, progress] : progress_) {
    if (fibers_.size() != 0) return;
    const bool is_reported = progress.error == EncodeMissingLinkError(*map);
    if (!store_.IsMaster()) {
      if (is_reported && !map->state().settings().is_election_manual())
        fibers_.Start([this, master_id = map->state().master_id()] { ReplaceMaster(master_id); });
    } else if (!is_reported && now - progress.time >= kStallTimeout &&
               AreAllPartitionsServing(map->state())) {
      progress.time = now;
      fibers_.Start([this, job_id = id] { ReportMissingLink(job_id); });
    }
  }
}

// A snapshot of the CatalogStore would keep a second version of the catalog in memory.
void StalledJobTakeover::UpdateProgress(const topology::CatalogState& catalog, MonotonicTime now) {
  if (std::exchange(catalog_version_, catalog.version()) == catalog.version()) return;
  std::map<uint64_t, Progress> previous = std::exchange(progress_, {});
  const StatusOr<JobMap> jobs = DecodeJobs(catalog);
  if (!jobs.ok()) return;
  for (const auto& [id, job] : *jobs) {
    if (HasEnded(job)) continue;
    std::string position = FormatPosition(job);
    const MonotonicTime time = previous[id].position == position ? previous[id].time : now;
    progress_[id] = {std::move(position), time, job.step_error()};
  }
}

// No transaction delays a barrier at version 0, and it changes nothing.
bool StalledJobTakeover::ReachesAllPartitions() const {
  return resources_.data_client->RaiseTableBarrier({execution::kViewBarrierId, 0}, {}).ok();
}

void StalledJobTakeover::ReportMissingLink(uint64_t job_id) {
  if (ReachesAllPartitions()) return;
  // A leaf may have failed just now.
  io::SleepFiber(kStallTimeout);
  if (ReachesAllPartitions()) return;
  const auto store_error = [&](Job job, JobEditor& editor) {
    const topology::ClusterMap& map = *resources_.control_client->GetMap();
    if (HasEnded(job) || !store_.IsMaster() || !AreAllPartitionsServing(map.state()))
      return MakeError(errors::kStaleSchema, "Schema job {} has changed", job_id);
    job.set_step_error(EncodeMissingLinkError(map));
    editor.PutJob(std::move(job));
    return OkStatus();
  };
  store_.UpdateJob(job_id, store_error).IgnoreError();
}

void StalledJobTakeover::ReplaceMaster(NodeId master_id) {
  topology::ControlClient& control = *resources_.control_client;
  const topology::ClusterMapPointer map = control.GetMap();
  for (const topology::Node& node : map->state().nodes()) {
    if (!CanBeMaster(node) || node.id() == master_id) continue;
    if (node.id() != control.GetNodeId()) {
      io::SleepFiber(kCandidateDelay);
      continue;
    }
    if (!ReachesAllPartitions() || control.GetMap()->state().master_id() != master_id) return;
    const auto status = io::AwaitCallback<Status>(
        [&](auto callback) { control.BecomeMaster(/*force=*/false, callback); });
    spdlog::info("This aggregator {} the master, which cannot reach all partitions",
                 status.ok() ? "has replaced" : "could not replace");
    return;
  }
}

}  // namespace twinleaf::ddl
