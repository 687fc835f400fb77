#include "ddl/standby/standby_state.h"

#include <algorithm>
#include <optional>

#include "archive/recovery_point.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "catalog/entry_keys.h"
#include "ddl/parallel.h"
#include "ddl/schema_change_log.h"

namespace twinleaf::ddl {
namespace {

using execution::RepairTransaction;

constexpr size_t kConcurrentPartitionCount = 64;

// Calls `read` for each partition, in a transaction of its own.
StatusOr<std::vector<StandbyProgress>> CollectProgress(
    const Resources& resources,
    absl::FunctionRef<StatusOr<StandbyProgress>(PartitionId, RepairTransaction&)> read) {
  std::vector<StandbyProgress> result(resources.data_client->GetPartitionCount());
  const auto read_partition = [&](size_t id) {
    RepairTransaction transaction = BeginChangeLogTransaction(*resources.data_client);
    const StatusOr<StandbyProgress> progress = read(id, transaction);
    if (progress.ok()) result[id] = *progress;
    return transaction.Finish(progress.status());
  };
  TL_RETURN_IF_ERROR(RunInParallel(resources.environment.loop, result.size(),
                                   kConcurrentPartitionCount, read_partition));
  return result;
}

}  // namespace

Status CheckStandbyAllows(const topology::CatalogChange& change,
                          const topology::CatalogState& catalog) {
  const auto is_definition = [](const auto& put) { return catalog::IsDefinitionKey(put.first); };
  if (!IsStandby(catalog) || std::ranges::count(change.deletes(), kStandbyStateKey) != 0 ||
      std::none_of(change.puts().begin(), change.puts().end(), is_definition)) {
    return OkStatus();
  }
  return MakeError(errors::kReadOnlyMode,
                   "This cluster is a standby, so it refuses schema changes until PROMOTE STANDBY");
}

StatusOr<StandbyState> ReadStandbyState(const topology::CatalogState& catalog) {
  if (!IsStandby(catalog)) {
    return MakeError(errors::kInvalidArgument, "This cluster is not a standby");
  }
  return catalog::ParseEntry<StandbyState>(catalog.entries().at(kStandbyStateKey));
}

Status CheckStandbySource(const archive::RecoveryPoint& point, const topology::ClusterMap& map) {
  if (point.cluster_id() == map.state().cluster_id()) {
    return MakeError(errors::kInvalidArgument, "A cluster cannot be its own standby");
  }
  if (point.timelines_size() != map.state().partitions_size()) {
    return MakeError(errors::kInvalidArgument,
                     "The source has {} partitions, and this cluster has {}; they must be equal",
                     point.timelines_size(), map.partition_count());
  }
  if (point.cluster_version() > map.state().cluster_version()) {
    return MakeError(errors::kInvalidArgument,
                     "The source has cluster version {}, and this cluster has {}; upgrade it",
                     point.cluster_version(), map.state().cluster_version());
  }
  return OkStatus();
}

StatusOr<archive::ArchiveFiles> LocateSource(const Resources& resources,
                                             const std::string& location) {
  archive::Settings settings;
  settings.set_location(location);
  return archive::ArchiveFiles::Locate(resources.environment, resources.storage, settings);
}

Status CheckArchiveContinues(const Resources& resources, const std::string& location) {
  TL_ASSIGN_OR_RETURN(archive::ArchiveFiles files, LocateSource(resources, location));
  TL_ASSIGN_OR_RETURN(const std::optional<archive::RecoveryPoint> point, FindRecoveryPoint(files));
  if (!point) return OkStatus();
  archive::Settings settings;
  settings.set_location(location);
  settings.set_id(point->activation_id());
  TL_ASSIGN_OR_RETURN(
      files, archive::ArchiveFiles::Locate(resources.environment, resources.storage, settings));
  TL_ASSIGN_OR_RETURN(const std::optional<std::string> next_location, files.ReadEndMark());
  if (!next_location) return OkStatus();
  return MakeError(
      errors::kInvalidArgument,
      "Log archive '{}' lacks the later writes of the source, which has {}", location,
      next_location->empty() ? "stopped it" : fmt::format("moved it to '{}'", *next_location));
}

uint64_t GetReachedWallTime(std::span<const StandbyProgress> progress) {
  return std::ranges::min_element(progress, {}, &StandbyProgress::wall_time)->wall_time();
}

StatusOr<std::vector<StandbyProgress>> ListStandbyProgress(const Resources& resources) {
  const auto read = [](PartitionId id, RepairTransaction& scan) -> StatusOr<StandbyProgress> {
    TL_ASSIGN_OR_RETURN(const auto entries,
                        scan.ScanEntries(id, MakePrefixRange(kStandbyProgressKey),
                                         /*max_count=*/1));
    if (entries.empty()) return StandbyProgress();
    return catalog::ParseEntry<StandbyProgress>(entries[0].value);
  };
  return CollectProgress(resources, read);
}

StatusOr<std::vector<StandbyProgress>> FenceStandbyTasks(const Resources& resources,
                                                         const StandbyState& state) {
  const auto fence = [&](PartitionId id,
                         RepairTransaction& transaction) -> StatusOr<StandbyProgress> {
    execution::StoredEntry entry{id, std::string(kStandbyProgressKey)};
    TL_ASSIGN_OR_RETURN(const auto values,
                        transaction.ReadValues({&entry, 1}, access::LockMode::kExclusive));
    StandbyProgress progress;
    if (const std::optional<std::string>& value = values[0]) {
      TL_ASSIGN_OR_RETURN(progress, catalog::ParseEntry<StandbyProgress>(*value));
    }
    if (progress.master_term() > state.master_term()) {
      return MakeError(errors::kRetryable, "The master of term {} has fenced partition {}",
                       progress.master_term(), id);
    }
    if (progress.source_cluster_id() != state.source_cluster_id()) progress.Clear();
    progress.set_source_cluster_id(state.source_cluster_id());
    progress.set_master_term(state.master_term());
    progress.set_fence_count(progress.fence_count() + 1);
    entry.value = catalog::SerializeEntry(progress);
    transaction.PutEntry(entry);
    return progress;
  };
  return CollectProgress(resources, fence);
}

}  // namespace twinleaf::ddl
