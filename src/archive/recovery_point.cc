#include "archive/recovery_point.h"

#include <utility>

#include "archive/settings.h"

namespace twinleaf::archive {
namespace {

constexpr uint64_t kPointsPerBaseCheck = 10;

}  // namespace

Status RecoveryPointWriter::WritePoint(const ArchiveFiles& files, RecoveryPoint point,
                                       const topology::CatalogState& catalog,
                                       Duration max_base_age) {
  return files.location().RunOnWorker([&](io::Disk& disk) -> Status {
    if (base_.timestamp() != 0 && ++point_count_ % kPointsPerBaseCheck == 0 &&
        IsLostObjectError(files.ReadRecoveryPoint(disk, base_.timestamp()).status())) {
      base_.Clear();
    }
    // Each point repeats the changes since its base, so a new base eventually costs less.
    if (point.activation_id() != base_.activation_id() || change_size_ > base_.ByteSizeLong() ||
        point.timestamp() - base_.timestamp() > CountMicroseconds(max_base_age)) {
      base_.Clear();
    }
    point.set_catalog_version(catalog.version());
    point.set_base_timestamp(base_.timestamp());
    if (catalog.version() != base_.catalog_version()) AddChangedEntries(catalog, point);
    TL_RETURN_IF_ERROR(files.WriteRecoveryPoint(point));
    for (const auto& [key, value] : point.entries()) change_size_ += key.size() + value.size();
    if (point.base_timestamp() == 0) {
      base_ = std::move(point);
      change_size_ = 0;
    }
    return OkStatus();
  });
}

void RecoveryPointWriter::AddChangedEntries(const topology::CatalogState& catalog,
                                            RecoveryPoint& point) const {
  for (const auto& [key, value] : catalog.entries()) {
    const auto base_entry = base_.entries().find(key);
    if (base_entry == base_.entries().end() || base_entry->second != value) {
      (*point.mutable_entries())[key] = value;
    }
  }
  for (const auto& [key, value] : base_.entries()) {
    if (!catalog.entries().contains(key)) point.add_deleted_keys(key);
  }
}

StatusOr<std::optional<RecoveryPoint>> FindRecoveryPoint(const ArchiveFiles& files,
                                                         uint64_t max_timestamp) {
  std::optional<RecoveryPoint> point;
  TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk& disk) -> Status {
    TL_ASSIGN_OR_RETURN(const uint64_t timestamp, files.FindLastRecoveryPoint(max_timestamp));
    if (timestamp == 0) return OkStatus();
    TL_ASSIGN_OR_RETURN(point, files.ReadRecoveryPoint(disk, timestamp));
    return OkStatus();
  }));
  return point;
}

StatusOr<uint64_t> EstimateWallTime(const ArchiveFiles& files, uint64_t timestamp) {
  // The first timestamp of the archive can precede its first point.
  for (const uint64_t max_timestamp : {timestamp, timestamp + CountMicroseconds(kMaxClockSkew)}) {
    TL_ASSIGN_OR_RETURN(const std::optional<RecoveryPoint> point,
                        FindRecoveryPoint(files, max_timestamp));
    if (point) return point->wall_time() + timestamp - point->timestamp();
  }
  return timestamp;
}

StatusOr<topology::CatalogState> ReadCatalog(const ArchiveFiles& files,
                                             const RecoveryPoint& point) {
  topology::CatalogState catalog;
  catalog.set_version(point.catalog_version());
  TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk& disk) -> Status {
    if (point.base_timestamp() == 0) return OkStatus();
    TL_ASSIGN_OR_RETURN(RecoveryPoint base, files.ReadRecoveryPoint(disk, point.base_timestamp()));
    catalog.mutable_entries()->swap(*base.mutable_entries());
    return OkStatus();
  }));
  for (const std::string& key : point.deleted_keys()) catalog.mutable_entries()->erase(key);
  for (const auto& [key, value] : point.entries()) (*catalog.mutable_entries())[key] = value;
  return catalog;
}

}  // namespace twinleaf::archive
