#ifndef TWINLEAF_DDL_STANDBY_STANDBY_STATE_H_
#define TWINLEAF_DDL_STANDBY_STANDBY_STATE_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "archive/archive_files.h"
#include "archive/recovery_point.h"
#include "base/status.h"
#include "ddl/context.h"
#include "ddl/standby/standby.pb.h"

// What a standby stores in its catalog and in its partitions.
namespace twinleaf::ddl {

using archive::kStandbyStateKey;
// It starts with topology::kChangeLogKeyPrefix.
inline constexpr std::string_view kStandbyProgressKey = "\xfeLOGA";

inline bool IsStandby(const topology::CatalogState& catalog) {
  return catalog.entries().contains(kStandbyStateKey);
}

// Fails if `change` would give a standby definitions of its own.
Status CheckStandbyAllows(const topology::CatalogChange& change,
                          const topology::CatalogState& catalog);

// Fails unless IsStandby(catalog).
StatusOr<StandbyState> ReadStandbyState(const topology::CatalogState& catalog);

// Fails if the cluster with `map` cannot apply the log of the cluster that has written `point`.
Status CheckStandbySource(const archive::RecoveryPoint& point, const topology::ClusterMap& map);

// Returns the files at `location` that all activations share. It performs no I/O.
StatusOr<archive::ArchiveFiles> LocateSource(const Resources& resources,
                                             const std::string& location);

// Fails if the source has stopped or moved the archive at `location` after the last recovery point
// there, so that the archive lacks its later writes. Needs a fiber.
Status CheckArchiveContinues(const Resources& resources, const std::string& location);

// Returns the time of the last recovery point that all partitions have reached, or zero.
uint64_t GetReachedWallTime(std::span<const StandbyProgress> progress);

// Returns the progress by partition. Needs a fiber.
StatusOr<std::vector<StandbyProgress>> ListStandbyProgress(const Resources& resources);

// Like ListStandbyProgress(), but it also makes all tasks so far fail, including those of earlier
// masters. Fails if a master after that of `state` has done the same.
StatusOr<std::vector<StandbyProgress>> FenceStandbyTasks(const Resources& resources,
                                                         const StandbyState& state);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_STANDBY_STATE_H_
