#include "ddl/standby/recovery_point_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "archive/settings.h"
#include "base/errors.h"
#include "ddl/backup/log_archive.h"
#include "ddl/recovery/data_loss_report.h"
#include "ddl/standby/standby_state.h"
#include "execution/maintenance/schema_version_check.h"
#include "io/await_callback.h"

namespace twinleaf::ddl {
namespace {

constexpr Duration kPointPeriod = std::chrono::milliseconds(500);
constexpr Duration kMaxBaseAge = std::chrono::minutes(10);
constexpr int kMaxAttemptCount = 50;

// Writes continue without a master, so the first other aggregator then records the points.
bool IsRecordingNode(const topology::ControlClient& control) {
  const topology::ClusterState& state = control.GetMap()->state();
  if (control.HasMaster()) return state.master_id() == control.GetNodeId();
  const auto first = std::ranges::find_if(state.nodes(), [&](const topology::Node& node) {
    return node.role() == topology::Node::AGGREGATOR && !node.is_down() &&
           node.id() != state.master_id();
  });
  return first != state.nodes().end() && first->id() == control.GetNodeId();
}

}  // namespace

RecoveryPointRecorder::RecoveryPointRecorder(const Resources& resources) : resources_(resources) {
  timer_.StartPeriodic(kPointPeriod, [this] {
    if (fibers_.size() != 0 || !IsPointNeeded()) return;
    fibers_.Start([this] {
      const Status status = RecordPoint();
      if (std::exchange(has_failed_, !status.ok()) || status.ok()) return;
      spdlog::warn("Cannot add a recovery point to the log archive: {}", GetMessage(status));
    });
  });
}

bool RecoveryPointRecorder::IsPointNeeded() const {
  const topology::ClusterState& state = resources_.control_client->GetMap()->state();
  // The tables are inconsistent until the repair after FORCE has ended.
  return IsRecordingNode(*resources_.control_client) &&
         !archive::ReadSettings(state.catalog()).location().empty() &&
         !IsStandby(state.catalog()) &&
         !state.catalog().entries().contains(kOpenDataLossReportKey) &&
         std::ranges::all_of(state.partitions(), [](const topology::Partition& partition) {
           return partition.unrepaired_epoch() == 0;
         });
}

Status RecoveryPointRecorder::RecordPoint() {
  topology::ControlClient& control = *resources_.control_client;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (!IsPointNeeded()) return OkStatus();
    const topology::ClusterMapPointer map = control.GetMap();
    const topology::ClusterState& state = map->state();
    archive::RecoveryPoint point;
    point.set_wall_time(ReadWallTime(resources_));
    TL_ASSIGN_OR_RETURN(const uint64_t timestamp,
                        execution::ReadClusterTimestamp(*resources_.data_client));
    // If the catalog was the same before and after the snapshot, the two belong together.
    TL_RETURN_IF_ERROR(io::AwaitCallback<Status>([&](auto callback) {
      control.HasMaster() ? control.SynchronizeMap(callback)
                          : control.SynchronizeMapWithVoters(callback);
    }));
    if (control.GetMap()->state().catalog().version() != state.catalog().version() ||
        SumLossEpochs(control.GetMap()->state()) != SumLossEpochs(state)) {
      continue;
    }
    const archive::Settings settings = archive::ReadSettings(state.catalog());
    point.set_timestamp(timestamp);
    point.set_cluster_id(state.cluster_id());
    point.set_cluster_version(state.cluster_version());
    point.set_is_election_manual(state.settings().is_election_manual());
    point.set_spare_delay_seconds(state.settings().spare_delay_seconds());
    point.set_activation_id(settings.id());
    for (const auto& partition : state.partitions()) point.add_timelines(partition.loss_epoch());
    TL_ASSIGN_OR_RETURN(const auto files, LocateSource(resources_, settings.location()));
    return writer_.WritePoint(files, std::move(point), state.catalog(),
                              std::min(kMaxBaseAge, GetMaxCopyAge(settings)));
  }
  return MakeError(errors::kRetryable, "The catalog has changed during {} snapshots in a row",
                   kMaxAttemptCount);
}

}  // namespace twinleaf::ddl
