#include "ddl/standby/round_planner.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "archive/base_copy.h"
#include "archive/recovery_point.h"
#include "base/errors.h"
#include "ddl/parallel.h"
#include "ddl/standby/standby_state.h"
#include "transaction/log/metadata.h"

namespace twinleaf::ddl {
namespace {

using archive::LogRange;
using archive::RecoveryPoint;

constexpr size_t kConcurrentReadCount = 8;

class RoundPlanner {
 public:
  RoundPlanner(const Resources& resources, const StandbyState& state,
               std::span<const StandbyProgress> progress, archive::ArchiveFiles files)
      : resources_(resources), state_(state), progress_(progress), files_(std::move(files)) {
    for (const StandbyProgress& partition : progress) {
      min_timestamp_ = std::max(min_timestamp_, partition.target_timestamp());
    }
  }

  StatusOr<StandbyRound> Plan() {
    TL_ASSIGN_OR_RETURN(const RecoveryPoint latest, FindPoint(UINT64_MAX));
    TL_RETURN_IF_ERROR(SelectActivation(latest.activation_id()));
    std::vector<uint64_t> timestamps = {min_timestamp_};
    for (const archive::TimestampRange& range : inventory_.ListCompleteRanges(progress_.size())) {
      if (range.end > timestamps.back()) timestamps.push_back(range.end);
    }
    Status status;
    for (const uint64_t timestamp : std::views::reverse(timestamps)) {
      StatusOr<StandbyRound> round = PlanUpTo(timestamp);
      status.Update(round.status());
      // After an error of the storage, a promotion must not fall back to an earlier point.
      if (!round.ok() && !HasErrorCode(round.status(), errors::kRetryable)) return round;
      if (!round.ok()) continue;
      round->later_point_status = status;
      return round;
    }
    return status;
  }

 private:
  StatusOr<RecoveryPoint> FindPoint(uint64_t max_timestamp) const {
    TL_ASSIGN_OR_RETURN(std::optional<RecoveryPoint> point,
                        FindRecoveryPoint(files_, max_timestamp));
    if (!point || point->timestamp() < min_timestamp_) {
      return MakeError(errors::kRetryable, "Log archive '{}' has no usable recovery point",
                       state_.location());
    }
    if (point->cluster_id() != state_.source_cluster_id()) {
      return MakeError(errors::kInvalidArgument, "'{}' is the log archive of another cluster",
                       state_.location());
    }
    return *std::move(point);
  }

  Status SelectActivation(uint64_t id) {
    if (settings_.id() == id) return OkStatus();
    settings_.set_location(state_.location());
    settings_.set_id(id);
    TL_ASSIGN_OR_RETURN(files_, archive::ArchiveFiles::Locate(resources_.environment,
                                                              resources_.storage, settings_));
    TL_ASSIGN_OR_RETURN(inventory_, files_.ReadInventory());
    return OkStatus();
  }

  // Returns errors::kRetryable if the archive lacks something.
  StatusOr<StandbyRound> PlanUpTo(uint64_t max_timestamp) {
    StandbyRound round;
    TL_ASSIGN_OR_RETURN(round.point, FindPoint(max_timestamp));
    const Status status = CheckStandbySource(round.point, *resources_.control_client->GetMap());
    // A promotion must not give up writes that it can apply after FINALIZE UPGRADE.
    if (state_.is_promoting()) TL_RETURN_IF_ERROR(status);
    if (!status.ok()) return MakeErrorFromText(errors::kRetryable, GetMessage(status));
    TL_RETURN_IF_ERROR(SelectActivation(round.point.activation_id()));
    for (PartitionId id = 0; id < progress_.size(); ++id) {
      const StandbyProgress& progress = progress_[id];
      if (progress.is_copy_loaded() && progress.applied_timestamp() == round.point.timestamp()) {
        continue;
      }
      round.tasks.push_back(PlanTask(round.point, id));
      if (round.tasks.back().runs().empty() && copies_.empty()) {
        TL_ASSIGN_OR_RETURN(copies_, archive::ListAllBaseCopies(files_.location()));
        if (copies_.empty()) return MakeMissingCopyError(id);
      }
    }
    TL_RETURN_IF_ERROR(RunInParallel(
        resources_.environment.loop, round.tasks.size(), kConcurrentReadCount, [&](size_t index) {
          StandbyTask& task = round.tasks[index];
          return task.runs().empty() ? AddBaseCopy(round.point, task) : OkStatus();
        }));
    return round;
  }

  static bool ReachesPoint(const LogRange* range, const RecoveryPoint& point, PartitionId id) {
    return range != nullptr && range->timeline == point.timelines(static_cast<int>(id)) &&
           range->closed_timestamp >= point.timestamp();
  }

  // The task has no runs if it needs a base copy.
  StandbyTask PlanTask(const RecoveryPoint& point, PartitionId id) const {
    const StandbyProgress& progress = progress_[id];
    StandbyTask task;
    task.set_partition(id);
    *task.mutable_progress() = progress;
    *task.mutable_settings() = settings_;
    task.set_target_timestamp(point.timestamp());
    task.set_target_wall_time(point.wall_time());
    const LogRange* range = inventory_.FindContinuation(
        id, progress.timeline(), progress.applied_lsn(), progress.applied_timestamp());
    if (progress.is_copy_loaded() && ReachesPoint(range, point, id)) {
      task.mutable_runs()->Assign(range->runs.begin(), range->runs.end());
    }
    return task;
  }

  // Adds the latest base copy that the log continues up to `point`, and that has no later change.
  Status AddBaseCopy(const RecoveryPoint& point, StandbyTask& task) const {
    const PartitionId id = task.partition();
    if (!copies_.contains(id)) return MakeMissingCopyError(id);
    for (const archive::BaseCopy& copy : copies_.at(id)) {
      const LogRange* range = FindContinuation(inventory_, copy);
      if (!ReachesPoint(range, point, id)) continue;
      TL_ASSIGN_OR_RETURN(const auto reader,
                          archive::BaseCopyReader::Open(files_.location(), copy));
      const transaction::MetadataKey key(transaction::MetadataKind::kCeiling);
      if (FindMetadata<uint64_t>(reader.metadata(), key).value_or(0) > point.timestamp()) continue;
      task.mutable_base_copy()->set_timeline(copy.timeline);
      task.mutable_base_copy()->set_epoch(copy.position.epoch);
      task.mutable_base_copy()->set_lsn(copy.position.lsn);
      task.mutable_base_copy()->set_wall_time(copy.wall_time);
      task.mutable_runs()->Assign(range->runs.begin(), range->runs.end());
      return OkStatus();
    }
    return MakeMissingCopyError(id);
  }

  Status MakeMissingCopyError(PartitionId id) const {
    return MakeError(
        errors::kRetryable, "Log archive '{}' has {}no usable base copy of partition {}",
        state_.location(), progress_[id].is_copy_loaded() ? "a gap, and after it " : "", id);
  }

  const Resources& resources_;
  const StandbyState& state_;
  const std::span<const StandbyProgress> progress_;
  uint64_t min_timestamp_ = 0;
  // These three are of one activation.
  archive::Settings settings_;
  archive::ArchiveFiles files_;
  archive::Inventory inventory_{std::vector<archive::Run>()};
  std::map<PartitionId, std::vector<archive::BaseCopy>> copies_;  // Read on demand.
};

}  // namespace

StatusOr<StandbyRound> PlanStandbyRound(const Resources& resources, const StandbyState& state,
                                        std::span<const StandbyProgress> progress) {
  TL_ASSIGN_OR_RETURN(archive::ArchiveFiles files, LocateSource(resources, state.location()));
  return RoundPlanner(resources, state, progress, std::move(files)).Plan();
}

}  // namespace twinleaf::ddl
