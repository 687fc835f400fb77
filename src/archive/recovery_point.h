#ifndef TWINLEAF_ARCHIVE_RECOVERY_POINT_H_
#define TWINLEAF_ARCHIVE_RECOVERY_POINT_H_

#include <cstddef>
#include <cstdint>
#include <optional>

#include "archive/archive_files.h"
#include "base/time.h"
#include "topology/cluster_map.pb.h"

// The files of recovery points, which all activations at a location share. All calls need a fiber.
namespace twinleaf::archive {

// A cluster whose catalog has this entry is a standby, and records no points.
inline constexpr const char* kStandbyStateKey = "standby";

// Writes the points of one master and activation. Most hold only the changes of the catalog.
class RecoveryPointWriter {
 public:
  // Adds `catalog` to `point`, and stores it. It depends on no file that is `max_base_age` older.
  // A base that the storage has lost is replaced within ten points.
  Status WritePoint(const ArchiveFiles& files, RecoveryPoint point,
                    const topology::CatalogState& catalog, Duration max_base_age);

 private:
  void AddChangedEntries(const topology::CatalogState& catalog, RecoveryPoint& point) const;

  RecoveryPoint base_;
  size_t change_size_ = 0;  // Of the entries in all points since `base_`.
  uint64_t point_count_ = 0;
};

// Returns the last point at or below `max_timestamp`, if there is one.
StatusOr<std::optional<RecoveryPoint>> FindRecoveryPoint(const ArchiveFiles& files,
                                                         uint64_t max_timestamp = UINT64_MAX);

// Returns the wall time of a commit `timestamp` by a nearby point, or `timestamp` if there is none.
StatusOr<uint64_t> EstimateWallTime(const ArchiveFiles& files, uint64_t timestamp);

StatusOr<topology::CatalogState> ReadCatalog(const ArchiveFiles& files, const RecoveryPoint& point);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_RECOVERY_POINT_H_
